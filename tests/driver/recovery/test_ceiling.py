"""Workers that keep being killed are given less memory, so that the job ends."""

import contextlib
import math
import os
import signal

import pytest

import skerry as sk
from skerry.cluster.helpers import fate
from skerry.cluster.session import Session
from skerry.driver.ledger import Ledger
from skerry.driver.recovery.ceiling import Ceiling
from skerry.driver.recovery.replay import Replay
from skerry.units import GiB, MiB

KILLED, CRASHED = fate(-signal.SIGKILL), fate(-signal.SIGSEGV)
LENGTH = 2 * 5 * 2**20  # 40 MiB on each worker


@pytest.mark.parametrize("machines", [1, 2])
def test_a_job_ends_on_workers_that_are_killed_while_their_limit_is_high(machines, monkeypatch):
    def submit(session, *batch):
        if mesh.memory_limit > 100 * MiB and session not in struck:
            struck.append(session)
            os.kill(session.agents[0].workers[0].pid, signal.SIGKILL)
        real(session, *batch)

    struck, real = [], Session.submit
    monkeypatch.setattr("skerry.cluster.session.HAS_REPLACEMENTS", False)
    with sk.Mesh(2, machines=machines, on_failure="recover") as mesh:
        states = [sk.arange(LENGTH) + k for k in range(8)]
        mesh.wait()
        monkeypatch.setattr(Session, "submit", submit)
        assert [int(x.max()) for x in states] == [LENGTH - 1 + k for k in range(8)]
        assert len(struck) == 4 and mesh.recovery_counts["lowered limits"] == 2
        assert mesh.stats().held_bytes <= mesh.memory_limit <= 100 * MiB


def test_one_kill_counts_once_however_often_its_recovery_is_interrupted(monkeypatch):
    def run(replay, session):
        if len(interrupted) < 3:
            interrupted.append(session)
            raise KeyboardInterrupt
        real(replay, session)

    interrupted, real = [], Replay.run
    monkeypatch.setattr(Replay, "run", run)
    with sk.Mesh(2, on_failure="recover") as mesh:
        states = [sk.arange(LENGTH) + k for k in range(8)]
        mesh.wait()
        before = mesh.memory_limit
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        while len(interrupted) < 3:
            with contextlib.suppress(KeyboardInterrupt):
                states[0].max().item()
        assert [int(x.max()) for x in states] == [LENGTH - 1 + k for k in range(8)]
        assert mesh.memory_limit == before and not mesh.recovery_counts["lowered limits"]


@pytest.mark.parametrize(
    ("failures", "peak", "disk", "wanted"),
    [
        ([(KILLED, 1, 999), (KILLED, 1, 0), (KILLED, 1, 0)], GiB, GiB, GiB // 2),
        ([(KILLED, 2, 999), (KILLED, 1, 0)], GiB, GiB, GiB // 2),
        ([(KILLED, 1, 0)] * 2, GiB, GiB, math.inf),
        ([(KILLED, 1, 999)] * 9, GiB, GiB, math.inf),
        ([(KILLED, 1, 0), (KILLED, 1, 0), (CRASHED, 1, 0)] * 3, GiB, GiB, math.inf),
        ([(KILLED, 1, 0)] * 9, 100 * MiB, GiB, math.inf),
        ([(KILLED, 1, 0)] * 9, GiB, None, math.inf),
    ],
    ids=["thrice", "a replacement too", "twice", "far apart", "crashes", "small job", "no spill"],
)
def test_only_kills_in_a_row_of_large_workers_lower_the_limit(failures, peak, disk, wanted):
    (ledger := Ledger(8 * GiB, disk)).peak = peak
    ceiling = Ceiling(ledger)
    for failure in failures:
        ceiling.note_failure(*failure)
    assert ceiling.nbytes == wanted


def centred(x):
    """The array is one block, which a worker must hold whole."""
    return sk.map_blocks(lambda block: block - block.min(), x, dtype=x.dtype)


@pytest.mark.parametrize("is_replayed", [True, False], ids=["in the replay", "later"])
def test_a_lowered_limit_rises_again_for_work_that_needs_it(is_replayed, monkeypatch):
    monkeypatch.setattr("skerry.driver.recovery.ceiling._LONG_LIFE", math.inf)
    with sk.Mesh(2, on_failure="recover", memory_limit="1 GiB", audit=0) as mesh:
        states = [sk.arange(LENGTH) + k for k in range(4)]
        x = centred(states[0]) if is_replayed else states[0]
        mesh.wait()
        for _ in range(7):
            os.kill(mesh.workers[0].pid, signal.SIGKILL)
            assert int(x.min()) == 0
        assert mesh.recovery_counts["lowered limits"]
        assert int(centred(states[3]).max()) == LENGTH - 1
        raised = mesh.memory_limit
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        assert int(x.min()) == 0 and mesh.memory_limit == raised < GiB
        with pytest.raises(sk.PlanError, match=r"memory_limit is 1\.00 GiB"):
            centred(sk.arange(40 * LENGTH)).to_numpy()
