"""The ways in which an agent or a holder could end as it starts. Each is survived, or explained."""

import contextlib
import signal
import socket
import subprocess
import sys
from functools import partial

import psutil
import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

import skerry as sk
from skerry.cluster import helpers, numerics
from skerry.cluster.local import AgentProcess
from skerry.cluster.messages import AgentInfo, AgentSettings
from skerry.cluster.remote import holder, launcher
from skerry.cluster.remote.pilot import Host, Pilot, link_secret
from skerry.cluster.remote.protocol import PILOT, Request, Starting, connect
from skerry.net.connections import listen
from skerry.units import GiB
from tests.io.store.support import eventually

SETTINGS = AgentSettings(0, (0,), "127.0.0.1", b"a secret", 60.0, tuple(sys.path))


def test_an_agent_that_finds_no_free_port_says_so():
    with listen("127.0.0.1") as taken:
        port = taken.getsockname()[1]
        agent = AgentProcess(SETTINGS._replace(ports=range(port, port + 1)))
        with pytest.raises(sk.MeshError, match=f"no port from {port} to {port} is free"):
            agent.info(60)
    helpers.end([agent], grace=0)


def test_an_agent_that_is_killed_while_it_imports_says_by_what():
    agent = AgentProcess(SETTINGS)
    agent.send_signal(signal.SIGKILL)
    with pytest.raises(sk.MeshError, match=r"killed by signal 9.*for want of memory"):
        agent.info(60)
    helpers.end([agent], grace=0)


def test_an_agent_that_leaves_by_itself_says_why():
    with sk.Mesh(2, machines=2) as mesh:
        mesh._launcher._processes[1].channel.hang_up()
        eventually(lambda: mesh._supervisor.failure)
        with pytest.raises(sk.MeshError, match=r"^machine 1 .*that started its workers has ended"):
            mesh.wait()


def test_a_script_may_ignore_its_children():
    script = "import signal, skerry as sk; signal.signal(signal.SIGCHLD, signal.SIG_IGN)\n"
    script += "with sk.Mesh(2): print(int(sk.arange(5).sum()))"
    assert subprocess.check_output([sys.executable, "-c", script]) == b"10\n"


def test_a_start_that_was_given_up_does_not_end_the_next_ones_agent():
    key = X25519PrivateKey.generate()
    pilot = Pilot(key.public_key().public_bytes_raw(), Host("a", "a", "127.0.0.1", 1, GiB), None)
    call = partial(connect, pilot.offer.place, link_secret(key, pilot.offer.key), PILOT, 60)
    with contextlib.closing(call()) as old, contextlib.closing(call()) as new:
        new.put(SETTINGS, 60)
        while isinstance(info := new.take(AgentInfo | Starting, 60), Starting):
            pass
        with pilot._lock:  # as if the machine had been too busy to read the older order till now
            old.put(SETTINGS, 60)
            old.sock.shutdown(socket.SHUT_WR)
        with pytest.raises(ConnectionError):
            while True:
                old.take(AgentInfo | Starting, 60)
        assert psutil.pid_exists(info.pid)
    pilot.stop()


def test_a_holder_may_take_long_to_import(tmp_path, monkeypatch):
    (tmp_path / "slow_holder.py").write_text(
        "import time; time.sleep(5)\n"
        "from skerry.cluster.remote.holder import serve_process\n"
        "def main(): serve_process(lambda request: int('an answer'))\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    monkeypatch.setattr(launcher, "_LEAST_SILENCE", 0.0)
    engine = launcher.Engine("here", "it", partial(holder.start_process, "slow_holder"), 0, True)
    with pytest.raises(sk.MeshError, match="an answer"):
        launcher.RemoteLauncher(engine, Request("me", 1, 1, b"", numerics.versions())).start(b"", 0)
