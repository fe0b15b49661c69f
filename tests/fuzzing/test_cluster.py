"""What drivers, nodes and the broker say to one another, spoilt; and a node's own files."""

import contextlib
import os
import resource
import socket
import time
from types import SimpleNamespace

import pytest

import skerry as sk
from skerry.cluster.remote import protocol as says
from skerry.cluster.remote import secret
from skerry.cluster.remote.finding import Finder, ask_nodes, best_head
from skerry.cluster.remote.launcher import RemoteLauncher
from skerry.cluster.remote.queue import Ticket, schedule
from skerry.net.channel import Channel
from skerry.net.wire import frame
from skerry.tools.node import config, daemon
from skerry.units import GiB
from tests.fuzzing.harm import damaged
from tests.fuzzing.peers import KEY, MACHINE, Peer, host_at, spoilt, wrong
from tests.support.clusters import command, family, free_ports, has, wait_for

REQUEST = says.Request("me", 2, 2, MACHINE.versions, least=1, former=("id",), secret=KEY)


@pytest.fixture(autouse=True)
def secret_file(tmp_path, monkeypatch):
    (path := tmp_path / "secret").touch(0o600)
    path.write_bytes(KEY)
    monkeypatch.setenv(secret.VARIABLE, str(path))
    return path


def test_a_node_or_a_driver_that_hears_nonsense_from_a_head(trials, secret_file, monkeypatch):
    head, broker = Peer(says.NODE), Peer(says.BROKER)
    place = head.place[0], head.place[1] - 1
    sound = says.NodeStatus((place,), "term", 3, broker.place)
    broker.says = frame(says.Status("a", (MACHINE,), ()))
    stay = SimpleNamespace(head=place, term="term", ready=True, trouble=lambda *_: None)
    monkeypatch.setattr(daemon, "Membership", lambda *_: stay)  # which would start Ray
    monkeypatch.setattr(Finder, "_is_plain_ray", lambda *_: False)
    settings = (place,), "b", "127.0.0.1", range(60), None, 1, 1, secret_file, 15.0, 1.0

    @trials(150, 30_000)
    def check(rng):
        head.says = spoilt([sound], rng)
        node = daemon.Node(config.Config(*settings))
        node._join()
        node._trouble(stay, 1.0)
        assert node._next_call < time.monotonic() + 60
        with contextlib.suppress(sk.MeshError):
            assert Finder("{}:{}".format(*place)).status(patience=0).head == "a"


def test_a_driver_that_hears_nonsense_from_the_broker(trials):
    broker = Peer(says.BROKER)
    granted = says.Granted((says.Share(MACHINE, 1, range(1)),), "v3")
    status = says.Status("a", (MACHINE,), (says.MeshStatus("me", 2, 1.0, {"id": 2}, ""),))
    endings = says.Started((host_at(broker.place),)), says.Refused("no", (0,))

    @trials(200, 50_000)
    def check(rng):
        launcher = RemoteLauncher("127.0.0.1", 1)
        launcher._finder._broker = broker.place, KEY
        with contextlib.suppress(sk.MeshError):
            if rng.random() < 0.3:
                broker.says = spoilt([status], rng)
                found = launcher._finder.status()
                assert all(machine.cores + machine.silent is not None for machine in found.machines)
            else:
                sound = says.Waiting("why"), granted, says.Alive(False), rng.choice(endings)
                broker.says = spoilt(sound, rng)
                hosts = launcher.start(KEY, 2.0)
                assert [(host.machine, *host.workers) for host in hosts] == [(0, 0)]
        launcher.stop()


def test_no_request_upsets_the_queue(trials):
    machines = [MACHINE, MACHINE._replace(id="other", cores=3)]

    @trials(500, 300_000)
    def check(rng):
        near, far = socket.socketpair()
        with near, far, contextlib.suppress(ConnectionError):
            near.send(wrong(REQUEST, rng))
            request = says.read_request(Channel(far), 1.0)
            tickets = [Ticket(request, 0.0), Ticket(REQUEST, 0.0)]
            for now in (rng.choice([0.0, 7.0, 99.0]), 200.0):
                schedule(tickets, machines, now)
            if isinstance(grant := tickets[0].answer, says.Granted):
                ranks = [share.ranks for share in grant.shares]
                assert all(ranks) and sum(map(len, ranks)) == request.workers


@pytest.mark.long
def test_a_real_broker_outlives_any_request(trials, tmp_path):
    # Ray's head does not start under the others' limit, which counts its many threads' stacks.
    resource.setrlimit(resource.RLIMIT_DATA, (4 * GiB, resource.getrlimit(resource.RLIMIT_DATA)[1]))
    first = free_ports(200)
    address, place = f"127.0.0.1:{first}", ("127.0.0.1", first)
    words = f"--head={address}", f"--ports={first}-{first + 199}", "--name=a", "--cores=4"
    with command("node", *words, f"--data={tmp_path}/a") as node:
        wait_for(address, has("a"))
        before, finder = best_head(ask_nodes([place], KEY)), Finder(address)
        with sk.Mesh(2, cluster=address, shard_above=0):
            x = sk.arange(9.0)

            @trials(0, 3_000)
            def check(rng):
                with (channel := finder.connect(0)).sock as sock:
                    channel.send(spoilt([rng.choice([REQUEST] * 5 + [says.AskStatus()])], rng))
                    sock.settimeout(0.15)  # long enough for the queue to look at it
                    with contextlib.suppress(OSError):
                        sock.recv(1)
                assert float(x.sum()) == 36

        assert family(node) and best_head(ask_nodes([place], KEY)) == before
        with sk.Mesh(4, cluster=address, queue_timeout=60):  # no core has been leaked
            pass


def test_a_node_s_files(trials, tmp_path, secret_file):
    @trials(200, 50_000)
    def check(rng):
        (tmp_path / ".node").write_bytes(damaged(b"10.0.0.7:7500\n", rng))
        try:
            assert config.lasting_name(tmp_path, "10.0.0.7", range(7500, 7600), None).isprintable()
        except ValueError as error:
            assert ".node" in str(error)
        secret_file.write_bytes(content := damaged(KEY, rng))
        if is_vast := rng.random() < 0.01:
            os.truncate(secret_file, 2**32)
        try:
            assert secret.read(secret_file) == content.strip() and not is_vast
        except ValueError as error:
            assert str(secret_file) in str(error)
