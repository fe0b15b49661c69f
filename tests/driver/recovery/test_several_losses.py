"""Machines that are lost together are replaced together, wherever they are in the control tree."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import skerry as sk
from skerry.cluster import relay, session
from skerry.cluster.failover import state_machine
from tests.driver.recovery.test_blows import ROWS, bits, recovering, restarted, start, stir
from tests.driver.recovery.test_replacements import (
    calm,
    cases,
    machine_of,
    nothing_by_the_clock,
    paths,
    until,
)
from tests.support.faults import paused, signal_all

__all__ = ["nothing_by_the_clock"]
_USUAL_WAIT = state_machine._REPLACEMENT_WAIT


def test_silent_machines_are_not_given_up_one_in_each_tick(monkeypatch):
    def tick(*given, real=session.Session._tick):
        ticks.append(None)
        real(*given)

    def lost(child, how, real=relay.Child.lost):
        given_up_in.setdefault(child.machine, len(ticks))
        return real(child, how)

    ticks, given_up_in = [], {}
    monkeypatch.setattr(session.Session, "_tick", tick)
    monkeypatch.setattr(relay.Child, "lost", lost)
    with recovering(6, 6) as mesh:
        x = stir(start(), 2)
        with paused([process for k in range(1, 6) for process in machine_of(mesh, k)]):
            assert bits(stir(x)) == calm(3, 6)
        assert paths(mesh) == (5, 0) and sorted(given_up_in) == [1, 2, 3, 4, 5]
    assert len(set(given_up_in.values())) < 5


@pytest.mark.parametrize("is_silent", [False, True], ids=["killed", "silent"])
def test_a_machine_and_its_child_are_replaced_and_the_grandchild_stays(monkeypatch, is_silent):
    monkeypatch.setattr(session, "FAN_OUT", 1)
    with recovering(deadline=10) as mesh:
        x, before = stir(start(), 2), mesh.workers
        with paused(victims := machine_of(mesh, 0) + machine_of(mesh, 1)):
            if not is_silent:
                signal_all(victims, signal.SIGKILL)
            assert bits(stir(x)) == calm(3)
        assert paths(mesh) == (2, 0) and restarted(before, mesh) == [0, 1]
        assert mesh.recoveries == 1


def test_a_machine_that_dies_below_a_silent_one_is_replaced_though_its_links_break(monkeypatch):
    """Its neighbours say so long before the driver can know why."""
    monkeypatch.setattr(session, "FAN_OUT", 2)
    monkeypatch.setattr(state_machine, "_REPLACEMENT_WAIT", _USUAL_WAIT)
    with recovering(6, 6) as mesh:
        x, before, victims = stir(start(), 2), mesh.workers, machine_of(mesh, 3)
        with paused(machine_of(mesh, 0)[:1]):
            until(lambda: cases(mesh))
            signal_all(victims, signal.SIGKILL)
            assert bits(stir(x)) == calm(3, 6)
        assert paths(mesh) == (2, 0) and restarted(before, mesh) == [0, 3]


def test_a_stall_is_not_judged_while_a_second_machine_is_silent(monkeypatch):
    """A worker stops, and the machine above it falls silent before it could pass that on."""
    monkeypatch.setattr(session, "FAN_OUT", 2)
    with recovering(deadline=20) as mesh:
        x, own = stir(start(), 2), mesh._supervisor.current
        with ThreadPoolExecutor(1) as pool, paused(machine_of(mesh, 2)[1:]):
            stirred = pool.submit(lambda: bits(stir(x)))
            until(lambda: own.failover._stall.seconds > 8)
            with paused(machine_of(mesh, 0)):
                assert stirred.result() == calm(3)
        assert paths(mesh) == (2, 0)


def test_a_false_alarm_leaves_the_machines_below_where_they_were(monkeypatch):
    """The driver has called them meanwhile, and does so again when their parent is really lost."""
    monkeypatch.setattr(session, "FAN_OUT", 2)
    with recovering(deadline=25) as mesh:
        x, before, own = stir(start(), 2), mesh.workers, mesh._supervisor.current
        with paused(machine_of(mesh, 0)):
            until(lambda: {(2, 0), (3, 0)} <= own.coordinator._dialled.keys())
        until(lambda: not (cases(mesh) or own.coordinator._dialled))
        assert bits(x := stir(x)) == calm(3) and mesh.workers == before
        signal_all(machine_of(mesh, 0), signal.SIGKILL)
        assert bits(stir(x)) == calm(4) and paths(mesh) == (1, 0)


@pytest.mark.parametrize("fan_out", [32, 1])
def test_a_successor_whose_machine_is_lost_has_a_successor_too(tmp_path, monkeypatch, fan_out):
    def lose_machine_twice(row):
        if row[0] == 60 and len(list(tmp_path.iterdir())) < 2:
            (tmp_path / str(os.getpid())).touch()
            os.kill(os.getppid(), signal.SIGKILL)
            os.kill(os.getpid(), signal.SIGKILL)
        return row + 1

    monkeypatch.setattr(session, "FAN_OUT", fan_out)
    data = np.arange(240.0)[:, None] * np.ones(500)
    with recovering(audit=0, pure=False) as mesh:
        x, before = sk.asarray(data, placements=ROWS), mesh.workers
        x = sk.roll(sk.apply_along_axis(lose_machine_twice, 1, sk.roll(x, 1, axis=0)), 1, axis=0)
        np.testing.assert_array_equal(x.to_numpy(), np.roll(data + 1, 2, axis=0))
        assert paths(mesh) == (1, 0) and restarted(before, mesh) == [1]
        assert mesh.recovery_counts["further successors"] == mesh.recoveries == 1
