"""The pilots that `skerry node` starts for its head's holders."""

import contextlib
import ctypes

import psutil
import pytest

import skerry as sk
from skerry.cluster.remote import rank_assignment, secret
from skerry.cluster.remote.protocol import NODE, Offer, StartPilot, connect
from skerry.system.watchdog import comes_true
from tests.support.clusters import command, family, free_ports, has, wait_for
from tests.support.processes import assert_all_end


def is_pilot(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return "run_pilot" in " ".join(process.cmdline())


def test_a_mesh_is_seated_as_the_last_and_its_pilots_end_with_it(tmp_path, monkeypatch):
    monkeypatch.setenv(secret.VARIABLE, str(tmp_path / "secret"))
    first, nodes = free_ports(200), []
    head = f"127.0.0.1:{first}"
    with contextlib.ExitStack() as stack:
        for k, name in enumerate("ab"):
            words = f"--data={tmp_path / name}", f"--ports={first + 100 * k}-{first + 100 * k + 99}"
            node = command("node", f"--head={head}", f"--name={name}", "--cores=1", *words)
            nodes.append(stack.enter_context(node))
        wait_for(head, has(*"ab"))
        with monkeypatch.context() as patched:
            patched.setattr(
                rank_assignment, "assigned", lambda positions, *_: list(positions)[::-1]
            )
            sk.Mesh(2, cluster=head).close()
        with sk.Mesh(2, cluster=head) as mesh:
            assert [worker.machine for worker in mesh.workers] == [*"ba"]
            pilots = [x for node in nodes for x in family(node) if is_pilot(x)]
        assert len(pilots) == 2
        assert_all_end(pilots)

        link = connect(("127.0.0.1", first + 1), secret.read(secret.location()), NODE, 30)
        with contextlib.closing(link), pytest.raises(ConnectionResetError):
            link.put(StartPilot("an earlier stay", bytes(range(32)), "id", 1), 30)
            link.take(Offer, 30)


def test_a_mesh_outlives_resets_of_its_link_to_the_head(tmp_path, monkeypatch):
    """First that of the holder which granted its cores, and then that of the next."""

    def answered_links():
        assert int(x.sum()) == 9
        return [link for link in allocation._links if link.answered and link not in reset]

    monkeypatch.setenv(secret.VARIABLE, str(tmp_path / "secret"))
    head, reset = f"127.0.0.1:{(first := free_ports(100))}", []
    words = f"--data={tmp_path / 'a'}", f"--ports={first}-{first + 99}", "--name=a", "--cores=1"
    with command("node", f"--head={head}", *words) as node:
        wait_for(head, has("a"))
        with sk.Mesh(1, cluster=head, deadline=60) as mesh:
            x, allocation = sk.ones(9).persist(), mesh._launcher._allocation
            pilots = list(filter(is_pilot, family(node)))
            for _ in range(2):
                assert comes_true(answered_links, 120)
                reset += answered_links()
                # To connect to no address sends a reset, as a firewall may.
                assert not ctypes.CDLL(None).connect(reset[-1].channel.sock.fileno(), bytes(16), 16)
            assert comes_true(answered_links, 120)
            wait_for(head, lambda status: [x.cores for x in status.meshes] == [{"a": 1}])
            assert int(x.sum()) == 9
        assert_all_end(pilots)
        wait_for(head, lambda status: not status.meshes)
