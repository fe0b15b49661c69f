"""Failover keeps its rules on a few hundred seeds, and the simulator can tell when it does not."""

import inspect
import os
import subprocess
import sys
import textwrap
from pathlib import Path

import pytest

from skerry.cluster.agent import Agent
from skerry.cluster.coordinator import Coordinator
from skerry.cluster.failover.balance import Balance
from skerry.cluster.failover.deaths import Deaths
from skerry.cluster.failover.partitions import Partitions
from skerry.cluster.failover.replacements import Replacements
from skerry.cluster.failover.state_machine import Failover
from skerry.cluster.failover.stragglers import LongSave, Starvation
from skerry.cluster.hosts import Hosts
from skerry.cluster.relay import Relay
from skerry.cluster.remote.spares import Spares
from tests.cluster.simulator import paths
from tests.cluster.simulator.running import run_seed
from tests.cluster.simulator.scenarios import ELASTIC, STARVED

SEEDS = [*range(-100, 500), *range(ELASTIC, ELASTIC + 48)]
STARVED_SEEDS = range(STARVED, STARVED + 30)


def test_every_seed_keeps_the_rules_and_every_path_is_reached():
    results = [run_seed(seed) for seed in [*SEEDS, *STARVED_SEEDS]]
    assert not {
        seed: x.violation for seed, x in zip([*SEEDS, *STARVED_SEEDS], results) if x.violation
    }
    assert not paths.ALL.difference(*(result.paths for result in results))


@pytest.mark.parametrize("hash_seed", ["1", "2"])
def test_a_seed_repeats_exactly_in_another_process(hash_seed):
    lines = []
    digest = run_seed(3, show=lines.append).digest
    printed = subprocess.run(
        [sys.executable, "-m", "tests.cluster.simulator", "--trace", "3"],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"PYTHONHASHSEED": hash_seed},
        capture_output=True,
        text=True,
        check=True,
    ).stdout
    assert "\n".join(lines) in printed and "Promote(" in printed and digest in printed


def test_the_digest_shows_one_message_more(monkeypatch):
    before = run_seed(3).digest
    plant(monkeypatch, Relay.promote, "self.broadcast(order)", "self.broadcast(order); " * 2)
    assert run_seed(3).digest != before


def plant(monkeypatch, method, right, wrong):
    """Change some words of one of the library's methods."""
    source, made = textwrap.dedent(inspect.getsource(method)), {}
    assert source.count(right) == 1
    exec(source.replace(right, wrong), method.__globals__, made)
    owner, name = method.__qualname__.split(".")
    monkeypatch.setattr(method.__globals__[owner], name, made[name])


# Each has its method, the words that are changed, and a part of the complaint that must follow.
BUGS = {
    "the old agent keeps its ranks": (
        *(Replacements._agents_with, " if agent.key != own.old.key", ""),
        "or has two",
    ),
    "a replacement is never counted": (
        *(Relay.promote, "for child in replacements:", "for child in ():"),
        "are not counted",
    ),
    "the old agent is still counted": (
        *(Relay.promote, "self.drop(child)", "pass"),
        "a replaced agent is counted",
    ),
    "a replaced worker's reply is used": (
        Relay.completed,
        "x for x in done.replies.items() if x[0] in child.ranks",
        "done.replies | merged.replies",
        "stale or missing",
    ),
    "a replaced worker's answer still counts": (
        *(Relay.drop, "answers.pop(child, None)", "pass"),
        "counts as finished without the owners",
    ),
    "a batch ends without the orphans": (
        *(Coordinator._adopt, "finished, not is_shadow,", "finished, False,"),
        "counts as finished without the owners",
    ),
    "nobody is fenced": (
        *(Replacements._go_on, " and not state.awaited", ""),
        "has no tally",
    ),
    "a shadow is sent unfinished batches": (
        *(Replacements._feed, "else epoch.finished", "else epoch.sent"),
        "has had no handover",
    ),
    "a shadow runs the user's function": (
        *(Replacements._feed, "team.gate is Gate.SHUT and", "False and"),
        "runs a function too soon",
    ),
    "a replaced worker's fence is awaited": (
        *(Replacements._retire, "state.awaited.difference_update(_workers_of([agent]))", "pass"),
        "'no restart' was broken",
    ),
    "a false alarm keeps its spare": (
        *(Coordinator._perform, "self._hosts.withdraw(generation)", "pass"),
        "never dismissed",
    ),
    "an orphan runs a batch twice": (
        *(Agent._obey, "message.number <= self._passed_on", "False"),
        "had finished batch",
    ),
    "an orphan keeps its answers to itself": (
        *(Agent._from_caller, "while self._answers:", "while False:"),
        "'no restart' was broken",
    ),
    "a cut link is waited for without end": (
        *(Partitions.watch, "self.held < _HOLD * self._deadline", "True"),
        "a wait has no deadline",
    ),
    "a short pause is blamed": (
        *(Relay.adopt, "self._deadline,", "self._deadline / 2,"),
        "'no worker is replaced' was broken",
    ),
    "a machine that is cut off goes on for ever": (
        *(Agent._tick, "self._parent_watchdog.expired(alive)", "False"),
        "neither raised nor ended",
    ),
    "a failure is raised late": (
        *(Failover._turn, "if self.reports:", "if self.reports and self._stall.seconds > 31:"),
        "neither raised nor ended",
    ),
    "each worker borrows all of its machine's cores": (
        *(Hosts.idle_cores, "return cores //", "return cores or"),
        "more cores than there are",
    ),
    "a reserve is asked for at every tick": (
        *(Spares.stand_by, "self._expected is None", "True"),
        "two reserves",
    ),
    "a lost replacement is still waited for": (
        *(Replacements.lose_member, "own.team.lose(key)", "pass"),
        "'no restart' was broken",
    ),
    "a sick machine is kept": (
        *(Deaths.is_sick, "counts[agent.name] >= _SICK", "False"),
        "'no restart' was broken",
    ),
    "a call alone adopts an agent": (
        *(Agent._admit, "self._caller = channel", "self._leave_parent(); self._caller = channel"),
        "'no worker is replaced' was broken",
    ),
    "a notice is not passed on": (
        *(Agent._tick, "if self._leaves_at:", "if False:"),
        "'ranks move before their machine goes' was broken",
    ),
    "a machine is overfilled": (
        *(Spares._memory, "return offer.memory if", "return 2 * offer.memory if"),
        "is overfilled",
    ),
}
ELASTIC_BUGS = {
    "the limit is not lowered on a crowded machine": (
        *(Spares._note_room, "if not self._is_closed", "if False"),
        "is overfilled",
    ),
    "the limit is not raised again": (
        *(Spares.dismiss, "self._note_room()", "pass"),
        "the limit stays lowered",
    ),
    "a machine that comes is left idle": (
        *(Failover._obey, "self._start.keeps_logs and self.is_settled", "False"),
        "'no machine stays crowded' was broken",
    ),
    "a slow machine passes for a sound one": (
        *(Balance.confirm, "if x < 1 and", "if False and"),
        "'a slow machine sheds ranks' was broken",
    ),
}
STARVED_BUGS = {
    "stolen time is ignored": (
        *(Starvation.find, "if x >= cost", "if 0 >= cost"),
        "'every starved machine is replaced' was broken",
    ),
    "any machine seems left behind in a save": (
        *(LongSave.is_left_behind, "return any(", "return True or any("),
        "begins a save again",
    ),
    "a starved machine cannot stand in for a lost one": (
        *(Spares._share_out, "raise MeshError(_NO_ROOM)", "raise MeshError('it has none')"),
        "'every starved machine is replaced' was broken by",
    ),
}


@pytest.mark.parametrize("bug", BUGS | ELASTIC_BUGS | STARVED_BUGS)
def test_a_planted_bug_is_caught(monkeypatch, bug):
    *change, complaint = (BUGS | ELASTIC_BUGS | STARVED_BUGS)[bug]
    plant(monkeypatch, *change)
    seeds = SEEDS[::-1] if bug in ELASTIC_BUGS else SEEDS  # which finds each of them sooner
    seeds = STARVED_SEEDS if bug in STARVED_BUGS else seeds
    assert any(complaint in (run_seed(seed).violation or "") for seed in seeds)
