"""Strangers at every door of a working mesh."""

import contextlib
import os
import pickle
import select
import socket
from functools import partial

import psutil
import pytest

import skerry as sk
from skerry.cluster.remote import secret
from skerry.net import seal, tls
from skerry.net.connections import Acceptor, Connector, calling, dial, listen
from skerry.net.wire import header_for
from skerry.system.linux import allow_many_files
from skerry.units import MiB
from tests.support import faults
from tests.support.stores import begun


class Bomb:
    def __init__(self, path):
        self.path = str(path)

    def __reduce__(self):
        return os.mkdir, (self.path,)


def listeners(processes):
    found = (link for process in processes for link in process.net_connections("inet"))
    return [tuple(link.laddr) for link in found if link.status == psutil.CONN_LISTEN]


def test_a_local_mesh_is_out_of_reach_and_never_imports_ray(tmp_path):
    with sk.Mesh((2, 2), machines=2, store=begun(tmp_path)) as mesh:
        sk.save(sk.ones(5), "x")
        family = [psutil.Process(), *faults.processes_of(mesh)]
        assert {host for host, _ in listeners(family)} == {"127.0.0.1"}
        assert not any("_raylet" in part.path for p in family[1:] for part in p.memory_maps())


def test_junk_neither_stops_a_mesh_nor_grows_it(tmp_path):
    allow_many_files()
    with sk.Mesh((2, 1), machines=2, shard_above=0) as mesh, contextlib.ExitStack() as held:
        ours = faults.processes_of(mesh)
        before = {process: process.memory_info().rss for process in ours}
        pickled = pickle.dumps(Bomb(tmp_path / "exploded"))
        agents = {agent.address for agent in mesh._program.session.agents}
        for address in listeners(ours):  # no worker has yet linked to the other
            for junk in (
                b"\xff" * 8 * MiB,
                header_for(pickled) + pickled,
                pickled * 9,
                os.urandom(56),
            ):
                with socket.create_connection(address, 10) as sock, contextlib.suppress(OSError):
                    sock.sendall(junk)
            for k in range(1000):
                with contextlib.suppress(ConnectionError):
                    held.enter_context(socket.create_connection(address, 10)).send(b"x" * (k % 9))
            guess = partial(seal.call, b"a guess", 0, 1)
            if address in agents:
                guess = calling(tls.issue(b"a guess", "driver"), "agent 0")
            with pytest.raises(PermissionError):
                dial(address, guess, 10)
        assert all(process.memory_info().rss - before[process] < 4 * MiB for process in ours)
        assert all(process.num_fds() < 600 for process in ours)
        assert float(sk.arange(100.0).sum() + 1) == 4951
    assert not (tmp_path / "exploded").exists()


def test_a_recorded_handshake_is_worthless():
    with listen("127.0.0.1") as listener:
        door = Acceptor([listener], partial(seal.accept, b"secret", 7))
        address = listener.getsockname()

        def turn():
            select.select([door], [], [], 10)
            return list(door.admit())

        honest = Connector(address, partial(seal.call, b"secret", 3, 7))
        turn()
        select.select([honest.sock], [], [], 10)
        honest.advance()
        select.select([door], [], [], 10)
        (opening,) = door._pending.values()
        recorded = opening.sock.recv(100, socket.MSG_PEEK)
        assert [link.peer for link in turn()] == [3]
        with socket.create_connection(address) as thief:
            turn()
            thief.send(recorded)
            assert not turn() and not door._pending


def test_the_secret_is_made_private_and_must_stay_so(tmp_path):
    path = tmp_path / "folder" / "secret"
    assert secret.read_or_create(path) == secret.read_or_create(path)
    assert path.stat().st_mode & 0o777 == 0o600
    path.chmod(0o640)
    with pytest.raises(PermissionError, match="chmod 600"):
        secret.read(path)
