"""Losses of several machines at once, in the simulator. Its seconds are not the computer's."""

import random

import pytest

from skerry.cluster.relay import Relay
from skerry.system import watchdog
from tests.cluster.simulator.faults import (
    destroy,
    give_notice,
    kill_agent,
    kill_worker,
    pause_machine,
    pause_worker,
    sicken,
    slow_down,
)
from tests.cluster.simulator.running import run
from tests.cluster.simulator.scenarios import (
    DEADLINE,
    NEWEST,
    NO_RESTART,
    WAIT,
    Fault,
    Scenario,
)
from tests.cluster.simulator.script import FINISHED
from tests.cluster.simulator.workers import EXCHANGE, LOCAL

_AT = 3.0


def lose(machines, faults, seed=0, **options):
    options = {"job": (EXCHANGE, EXCHANGE, WAIT) * 3, "spares": len(faults)} | options
    result = run(Scenario(machines, tuple(faults), promise=NO_RESTART, **options), seed)
    assert not result.violation
    assert len(result.promoted_at) == len(faults)
    return result


@pytest.mark.parametrize("rack", [range(1, 32), range(32, 63)], ids=["top", "below one machine"])
def test_a_silent_rack_is_given_up_as_soon_as_one_machine_would_be(rack):
    result = lose(64, [Fault(destroy, k, _AT) for k in rack])
    assert max(result.promoted_at) < _AT + DEADLINE + 3
    assert "false alarms" not in result.paths and result.recoveries == 1


def test_a_waiting_successor_is_promoted_at_the_deadline_and_not_at_the_next_tick(monkeypatch):
    """The silence counts from the last message's arrival, and is allowed one tick of slack."""

    def hear(relay, child, real=Relay.hear):
        heard[child.key] = watchdog.now()
        return real(relay, child)

    heard = {}
    monkeypatch.setattr(Relay, "hear", hear)
    for seed in range(20):
        (promoted,) = lose(4, [Fault(destroy, 1, _AT)], seed).promoted_at
        assert promoted - heard[1, 0] == pytest.approx(DEADLINE + 1, abs=0.01), seed


@pytest.mark.parametrize("below", [destroy, kill_agent, kill_worker, pause_machine])
@pytest.mark.parametrize("above", [destroy, kill_agent, pause_machine])
def test_a_machine_is_lost_with_its_child(above, below):
    """Machine 2 is below machine 0, and above machines 6 and 7, which must outlast both waits."""
    result = lose(8, [Fault(above, 0, _AT), Fault(below, 2, _AT)], fan_out=2)
    assert result.recoveries == 1 and "the link is back" not in result.paths


@pytest.mark.parametrize("job", [(EXCHANGE,) * 6, (LOCAL,) * 15], ids=["linked", "independent"])
def test_a_whole_branch_is_lost(job):
    lose(6, [Fault(destroy, k, _AT) for k in range(4)], fan_out=1, job=(*job, WAIT))


def test_a_loss_that_was_reported_to_a_dead_machine_is_reported_again():
    lose(4, [Fault(destroy, 0, _AT), Fault(kill_agent, 3, _AT + 1)], fan_out=1)


def test_a_thousand_machines_lose_thirty_one_at_random():
    victims = random.Random(0).sample(range(32, 1000), 29)
    victims += [victims[0] // 32 - 1, victims[1] // 32 - 1]  # two of their parents
    assert lose(1000, [Fault(destroy, k, _AT) for k in victims]).recoveries == 1


@pytest.mark.parametrize("at", [3.0, 3.3, 3.6, 3.9])
@pytest.mark.parametrize(("parent", "child"), [(1, 5), (4, 10)])
def test_a_death_that_only_its_neighbours_can_report_costs_no_restart(parent, child, at):
    """Their links to it break at once, but its parent is silent, and that takes a deadline."""
    faults = Fault(destroy, parent, at), Fault(kill_agent, child, at)
    lose(12, faults, fan_out=2, job=(*[EXCHANGE] * 8, WAIT))


def test_a_mesh_that_has_stalled_waits_for_a_second_silent_machines_deadline():
    """The first fault is reported to a machine that has meanwhile gone."""
    lose(4, [Fault(pause_worker, 2, _AT), Fault(destroy, 0, _AT + 10)], fan_out=2)


@pytest.mark.parametrize("chain", [(0, 2), (0, 2, 6)])
def test_a_silent_child_of_a_silent_parent_costs_no_second_deadline(chain):
    """Each level is called once the one above has been suspected, which takes up to four ticks."""
    result = lose(8, [Fault(destroy, k, _AT) for k in chain], fan_out=2)
    assert max(result.promoted_at) < _AT + DEADLINE + 4 * len(chain)


def test_a_launch_is_acted_on_at_once():
    """Only the simulated call's 5 ms lie between its beginning and the promotion."""
    for seed in range(10):
        lines = []
        result = run(Scenario(4, (Fault(kill_worker, 1, _AT),)), seed, lines.append)
        (called,) = (float(x.split()[0]) for x in lines if x.endswith("agent 1.1: dial"))
        assert result.promoted_at == [pytest.approx(called + 0.005, abs=0.001)]


@pytest.mark.parametrize("cue", ["dial", "Promote", "Handover"])
@pytest.mark.parametrize("harm", [destroy, kill_agent])
@pytest.mark.parametrize("ranks_each", [1, 2])
def test_a_successor_whose_machine_is_lost_has_a_successor_too(ranks_each, harm, cue):
    faults = Fault(kill_agent, 1, _AT), Fault(harm, NEWEST, 0, cue=cue)
    result = run(Scenario(4, faults, spares=4, ranks_each=ranks_each, promise=NO_RESTART))
    assert not result.violation and "further successors" in result.paths
    assert result.recoveries == 1


def test_the_third_lost_successor_in_a_row_restarts_everyone():
    again = Fault(kill_agent, NEWEST, 0, cue="Handover")
    result = run(Scenario(4, (Fault(kill_agent, 1, _AT), again, again, again), spares=8))
    assert not result.violation and result.outcome != FINISHED and len(result.promoted_at) == 3


def test_no_successor_is_put_beside_a_suspect():
    """There is no spare. Every machine has room, and the first would be chosen."""
    lines, faults = (
        [],
        (Fault(pause_machine, 0, _AT, 12), Fault(kill_agent, 2, _AT + 6)),
    )
    assert not run(Scenario(4, faults, room=2, promise=NO_RESTART), 0, lines.append).violation
    (launch,) = (x for x in lines if x.endswith("(2,): launch"))
    assert "n0" not in launch


def test_a_trial_that_is_still_launching_gives_its_spare_to_a_loss():
    faults = Fault(slow_down, 1, 1), Fault(kill_agent, 2, 0, cue="launch")
    job = (EXCHANGE, WAIT, EXCHANGE) * 15
    results = [run(Scenario(4, faults, job, spares=1, promise=NO_RESTART), k) for k in range(5)]
    assert not any(x.violation for x in results)
    assert any("fault: kill_agent" in x.paths for x in results)


def test_a_restart_is_not_put_down_to_a_slow_machine_whose_successor_died():
    faults = Fault(slow_down, 1, 1), Fault(kill_worker, NEWEST, 0, cue="Promote")
    job = (EXCHANGE, WAIT, EXCHANGE) * 15
    outcomes = {run(Scenario(4, faults, job, spares=1), k).outcome for k in range(5)} - {FINISHED}
    assert outcomes and all("has ended" in x for x in outcomes)


def test_a_sick_machine_is_left_at_its_second_death():
    result = run(Scenario(4, (Fault(sicken, 1, _AT),), spares=1, promise=NO_RESTART))
    assert not result.violation and len(result.promoted_at) == 2
    assert {"sick machines", "a replacement starts on a spare"} <= result.paths


def test_a_machine_with_two_deaths_is_kept_if_no_other_has_room():
    faults = Fault(kill_worker, 1, _AT), Fault(kill_worker, NEWEST, 13)
    assert "sick machines" not in lose(4, faults, spares=0, job=(EXCHANGE, WAIT) * 12).paths


def test_deaths_on_every_machine_make_none_sick():
    faults = [Fault(kill_worker, k, _AT) for k in range(4)] + [Fault(kill_worker, NEWEST, 15)]
    assert "sick machines" not in lose(4, faults, job=(EXCHANGE, WAIT) * 12).paths


@pytest.mark.parametrize("machine", [0, 3])
def test_a_machine_that_gives_notice_is_replaced_before_it_goes(machine):
    """The epoch is too long to repeat in that time, so the script begins another."""
    faults = [Fault(give_notice, machine, 25, 20)]
    result = lose(4, faults, fan_out=2, job=(EXCHANGE, WAIT) * 45)
    assert {"notices", "baselines"} <= result.paths and result.promoted_at[0] < 25 + 20
    assert "has been silent for" not in result.paths


def test_a_successor_that_is_behind_takes_over_just_before_the_notice_ends():
    """The script is waiting for a long run of batches, and cannot checkpoint."""
    result = lose(4, [Fault(give_notice, 1, 6, 10)], job=(*[EXCHANGE] * 15, WAIT, EXCHANGE, WAIT))
    assert "notices" in result.paths and 6 + 5 < result.promoted_at[0] < 6 + 10
