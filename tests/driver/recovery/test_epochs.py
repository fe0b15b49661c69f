"""When a replacement can be had, what is said if it cannot, and what writers learn of one."""

import logging
import os
import signal
import threading

import pytest
import zarr

import skerry as sk
from skerry.cluster.failover import triage
from skerry.driver.recovery import baselines, checkpoints
from skerry.io.formats.zarr.publish import replacing
from tests.driver.recovery.test_blows import bits, lose, recovering, start, stir
from tests.driver.recovery.test_replacements import (
    calm,
    cases,
    nothing_by_the_clock,  # noqa: F401
    paths,
    until,
)
from tests.driver.recovery.test_shelf import secure
from tests.support.stores import begun


@pytest.fixture
def epochs_at_saves(monkeypatch):
    monkeypatch.setattr(baselines, "INTERVAL", 1e9)
    monkeypatch.setattr(baselines, "_MOST_BYTES", 2**16)
    monkeypatch.setattr(checkpoints, "_SMALL", 2**15)
    monkeypatch.setattr("skerry.driver.recovery.policy._SAVE_LATENCY", 1e9)


def test_no_epoch_begins_at_a_save_that_another_mesh_has_replaced(
    tmp_path, monkeypatch, epochs_at_saves
):
    def begin_later(self, session, begin=baselines.Baselines._begin_epoch):
        (saving := threading.Thread(target=replace)).start()
        saving.join()
        begin(self, session)

    def replace():
        sk.load("x", device=theirs.device)  # A mesh replaces only what it has seen.
        sk.save(theirs, "x")

    monkeypatch.setattr(baselines.Baselines, "_begin_epoch", begin_later)
    with sk.Mesh(1, store=begun(store := f"file://{tmp_path}")):
        theirs = sk.ones(3)
        with recovering(2, 2, store=store) as mesh:
            sk.save(x := stir(start()), "x")
            mesh.wait()
            x = stir(x)
            lose(mesh, 1)
            assert bits(stir(x)) == calm(3, 2) and paths(mesh) == (1, 0)
        assert sk.load("x").shape == (3,)


def test_a_checkpoint_that_a_restart_has_read_stays_for_a_replacement(tmp_path, monkeypatch):
    """The job has since made another, and so has discarded that one, but no epoch has begun."""
    monkeypatch.setattr(checkpoints, "_SMALL", 0)
    with recovering(2, 2, store=begun(tmp_path)) as mesh:
        x = stir(start())
        assert mesh.release()
        x = stir(x)
        mesh.wait()
        assert secure(mesh)
        restarts = mesh.recovery_counts["restarts"]
        lose(mesh, 1)
        assert bits(stir(x)) == calm(3, 2) and paths(mesh) == (1, restarts)
    assert not list(tmp_path.glob("*/versions/*")) and not list(tmp_path.glob("*/pins/*"))


@pytest.mark.parametrize("why", ["cancelled", "long"])
def test_a_save_begins_an_epoch_if_the_last_is_of_no_use(
    tmp_path, monkeypatch, epochs_at_saves, why
):
    """That is so however slow the last attempt was."""
    monkeypatch.setattr(baselines, "SHARE", 1e-9)
    with recovering(2, 2, store=begun(tmp_path)) as mesh:
        sk.save(x := stir(start()), "first")
        mesh.wait()
        x = stir(x)
        with monkeypatch.context() as patch:
            if why == "long":
                patch.setattr(triage, "RESTART", -1e9)
            else:
                mesh.cancel()
            sk.save(x, "second")
            mesh.wait()
            x = stir(x)
        assert mesh.recovery_counts["baselines"] == 2
        lose(mesh, 1)
        assert bits(x) == calm(3, 2) and paths(mesh) == (1, 0)


@pytest.mark.parametrize("why", ["work has been cancelled", "a restart would be sooner"])
def test_the_log_says_why_no_successor_was_tried(monkeypatch, caplog, why):
    caplog.set_level(logging.INFO, "skerry")
    with recovering(2, 2) as mesh:
        x = stir(start(), 2)
        if "cancelled" in why:
            mesh.cancel()
        else:
            monkeypatch.setattr(triage, "RESTART", -1e9)
        os.kill(mesh.workers[1].pid, signal.SIGKILL)
        until(lambda: mesh._supervisor.failure)
        assert bits(stir(x)) == calm(3, 2) and paths(mesh) == (0, 1)
    assert any("can have no successor" in x and why in x for x in caplog.messages)


def test_a_writer_knows_of_a_successor_while_another_is_still_starting(tmp_path, monkeypatch):
    """The old machine could wake, and write into what is about to be published."""

    def start_in_turn(key, *rest):
        if key == last:
            may_start.wait()
        return start_agents(key, *rest)

    place = zarr.storage.StorePath(zarr.storage.LocalStore(tmp_path), "x")
    with recovering(3, 3) as mesh:
        x, session, may_start = stir(start()), mesh._supervisor.current, threading.Event()
        mesh.wait()
        hosts, last = session.coordinator._launcher.hosts, session.agents[2].key
        start_agents = hosts.start
        monkeypatch.setattr(hosts, "start", start_in_turn)
        with replacing.staged_write_for(place, (), [mesh]) as staged_write:
            try:
                lose(mesh, 2)
                until(lambda: session.coordinator.pending)
                lose(mesh, 1)
                until(lambda: paths(mesh)[0] or any(x.is_promoted for x in cases(mesh)))
                assert staged_write.has_strays()
            finally:
                may_start.set()
        assert bits(x) == calm(1, 3)
