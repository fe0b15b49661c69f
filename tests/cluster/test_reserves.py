"""What is kept ready for a replacement."""

import contextlib
import os
import signal
import subprocess
import sys
from functools import partial
from pathlib import Path

import psutil
import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

import skerry as sk
from skerry.cluster import helpers, local
from skerry.cluster.messages import AgentInfo
from skerry.cluster.remote import ballast
from skerry.cluster.remote.pilot import Host, Pilot, link_secret
from skerry.cluster.remote.protocol import PILOT, Expect, Starting, connect
from skerry.system.threads import in_background
from skerry.units import MiB
from tests.cluster.test_start_up import SETTINGS
from tests.driver.recovery.test_blows import bits, lose, recovering, start, stir
from tests.driver.recovery.test_replacements import calm, machine_of, paths, until
from tests.driver.recovery.test_replacements import nothing_by_the_clock as nothing_by_the_clock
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


def test_a_spare_keeps_a_reserve_and_memory_only_while_it_is_asked_to():
    key, block = X25519PrivateKey.generate(), ballast.BLOCK
    host = Host("a", "a", "127.0.0.1", 1, 2 * block)
    pilot = Pilot(key.public_key().public_bytes_raw(), host, None)
    call = partial(connect, pilot.offer.place, link_secret(key, pilot.offer.key), PILOT, 60)
    with contextlib.closing(call()) as idle:
        idle.put(SETTINGS._replace(ranks=()), 60)
        until(lambda: pilot._reserve)
        idle.put(Expect(9 * block), 60)
        for _ in range(2):  # The first is a false alarm.
            until(lambda: pilot._reserve and len(pilot._ballast.blocks) == 2)
            with contextlib.closing(call()) as link:
                link.put(SETTINGS, 60)
                while isinstance(info := link.take(AgentInfo | Starting, 60), Starting):
                    pass
                assert info.was_reserve
                until(lambda: not pilot._ballast.blocks)
        until(lambda: pilot._reserve and pilot._ballast.blocks)
        pid = pilot._reserve.pid
    until(lambda: not (is_alive(pid) or pilot._ballast.blocks))


def test_ballast_gives_way_as_a_process_grows(monkeypatch):
    monkeypatch.setattr(ballast, "BLOCK", 8 * MiB)
    held, script = ballast.Ballast(), "input(); x = b'x' * 2**27; input()"
    while held.grow(128 * MiB):
        pass
    with subprocess.Popen([sys.executable, "-S", "-c", script], stdin=subprocess.PIPE) as process:
        thread = in_background(held.give_way, [process.pid])
        until(lambda: len(held.blocks) < 16)
        assert len(held.blocks) > 4
        os.write(process.stdin.fileno(), b"\n")
        thread.join(60)
        assert not held.blocks
        os.write(process.stdin.fileno(), b"\n")


@pytest.mark.parametrize("has_balloon", [False, True])
def test_ballast_precedes_a_process_if_the_host_takes_pages(tmp_path, monkeypatch, has_balloon):
    (tmp_path / ("virtio0" if has_balloon else "uevent")).touch()
    for name, value in ("BLOCK", 8 * MiB), ("_BALLOONS", tmp_path), ("_GROWING", 100):
        monkeypatch.setattr(ballast, name, value)
    monkeypatch.setattr(os, "sched_setscheduler", lambda *_: None)  # No core may ever be idle.
    script = "print(flush=True); input(); x = b'x' * 2**27; input()"
    held, pipes = ballast.Ballast(), {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", script], bufsize=0, **pipes) as process:
        process.stdout.readline()
        thread = in_background(held.precede, 96 * MiB, [process.pid])
        until(lambda: len(held.blocks) >= 8 if has_balloon else not thread.is_alive())
        assert len(held.blocks) in ((8, 9) if has_balloon else (0,))
        process.stdin.write(b"\n")
        until(lambda: not thread.is_alive())
        assert not held.blocks and process.poll() is None
        process.stdin.write(b"\n")
