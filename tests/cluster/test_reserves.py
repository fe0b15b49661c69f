"""What is kept ready for a successor."""

import contextlib
import signal
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

import skerry as sk
from skerry.cluster import helpers, local
from tests.cluster.test_start_up import SETTINGS
from tests.driver.recovery.test_blows import bits, lose, recovering, start, stir
from tests.driver.recovery.test_successors import calm, machine_of, paths, until
from tests.driver.recovery.test_successors import nothing_by_the_clock as nothing_by_the_clock
from tests.support.processes import is_alive


def reserve_of(mesh):
    until(lambda: mesh._launcher.hosts._reserve)
    return psutil.Process(mesh._launcher.hosts._reserve.pid)


def test_each_successor_is_a_reserve_and_the_last_ends_with_the_mesh():
    with recovering() as mesh:
        x = stir(start(), 2)
        for machine in 1, 2:
            reserve = reserve_of(mesh)
            lose(mesh, machine)
            x = stir(x)
            assert machine_of(mesh, machine)[0] == reserve or mesh.recovery_counts["false alarms"]
        assert bits(x) == calm(4) and mesh.recovery_counts["reserves"]
        reserve = reserve_of(mesh)
    assert not is_alive(reserve.pid)


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_a_reserve_that_is_harmed_is_passed_over(number):
    with recovering() as mesh:
        x = stir(start(), 2)
        (reserve := reserve_of(mesh)).send_signal(number)
        until(lambda: not is_alive(reserve.pid) or reserve.status() == psutil.STATUS_STOPPED)
        lose(mesh, 1)
        assert bits(stir(x, 2)) == calm(4) and paths(mesh) == (1, 0)
        assert not is_alive(reserve.pid)


def test_a_reserve_is_passed_over_once_the_environment_has_changed(monkeypatch):
    with recovering() as mesh:
        x, reserve = stir(start(), 2), reserve_of(mesh)
        monkeypatch.setenv("OCEAN", "Arctic")
        lose(mesh, 1)
        assert bits(stir(x, 2)) == calm(4) and paths(mesh) == (1, 0)
        assert machine_of(mesh, 1)[0].environ()["OCEAN"] == "Arctic" and not is_alive(reserve.pid)


def test_a_reserve_refuses_its_ranks_if_the_files_are_no_longer_the_drivers():
    with contextlib.ExitStack() as stack:
        reserve = local.AgentProcess(SETTINGS._replace(ranks=()))
        stack.callback(helpers.end, [reserve], 0)
        assert reserve.take_on(SETTINGS._replace(source="another"))
        with pytest.raises(sk.MeshError, match="have changed"):
            reserve.info(60)


def test_a_reserve_ends_with_a_killed_script_whose_fork_keeps_their_link_open():
    script = (
        "import os, skerry as sk; mesh = sk.Mesh(2, machines=2, on_failure='recover')\n"
        "if os.fork(): print(mesh._launcher.hosts._reserve.pid, flush=True)\n"
        "os.read(0, 1); os._exit(0)"
    )
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", script], **pipes) as driver:
        pid = int(driver.stdout.readline())
        until(lambda: "numpy" in Path(f"/proc/{pid}/maps").read_text())
        driver.kill()
        until(lambda: not is_alive(pid))
