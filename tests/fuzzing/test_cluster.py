"""What drivers, nodes and holders say to one another, spoilt; and a node's own files."""

import contextlib
import os
import resource
import socket
import time
from types import SimpleNamespace

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

import skerry as sk
from skerry.cluster import numerics
from skerry.cluster.messages import Failed
from skerry.cluster.remote import protocol as says
from skerry.cluster.remote import secret
from skerry.cluster.remote.finding import Finder, ask_nodes, best_head
from skerry.cluster.remote.launcher import Engine, RemoteLauncher
from skerry.cluster.remote.pilot import link_secret
from skerry.cluster.remote.placement import RayNode, shape_for
from skerry.net.channel import Channel
from skerry.net.wire import frame
from skerry.node import config, daemon
from skerry.units import GiB
from tests.fuzzing.harm import damaged
from tests.fuzzing.peers import KEY, MACHINE, Peer, host_at, spoilt, wrong
from tests.support.clusters import command, family, free_ports, has, wait_for

OWN = X25519PrivateKey.generate()
PUBLIC = OWN.public_key().public_bytes_raw()
REQUEST = says.Request("me", 2, 2, PUBLIC, numerics.versions(), fewest=1, avoid=("id",))


@pytest.fixture(autouse=True)
def secret_file(tmp_path, monkeypatch):
    (path := tmp_path / "secret").touch(0o600)
    path.write_bytes(KEY)
    monkeypatch.setenv(secret.VARIABLE, str(path))
    return path


def test_a_node_or_a_driver_that_hears_nonsense_from_a_head(trials, secret_file, monkeypatch):
    head, gateway = Peer(says.NODE), Peer(says.GATEWAY)
    place = head.place[0], head.place[1] - 1
    sound = says.NodeStatus((place,), "term", 3, gateway.place, (MACHINE,))
    gateway.says = frame(says.Meshes(()))
    stay = SimpleNamespace(head=place, term="term", ready=True, trouble=lambda *_: None)
    monkeypatch.setattr(daemon, "Membership", lambda *_: stay)  # which would start Ray
    monkeypatch.setattr(Finder, "_is_plain_ray", lambda *_: False)
    settings = (place,), "b", "127.0.0.1", range(60), "/data", 1, 1, secret_file, 15.0, 1.0

    @trials(150, 30_000)
    def check(rng):
        head.says = spoilt([sound], rng)
        node = daemon.Node(config.Config(*settings))
        node._join()
        node._trouble(stay, 1.0)
        assert node._next_call < time.monotonic() + 60
        with contextlib.suppress(sk.MeshError):
            assert Finder("{}:{}".format(*place)).status(patience=0).meshes == ()


def test_a_driver_that_hears_nonsense_from_its_holder_or_a_pilot(trials):
    holder, request = Peer(says.GATEWAY), says.Request("me", 1, 1, b"", numerics.versions())
    engine = Engine("here", "it", lambda: says.connect(holder.place, KEY, says.GATEWAY, 5), 0, True)

    @trials(200, 50_000)
    def check(rng):
        launcher = RemoteLauncher(engine, request)
        pilot = Peer(says.PILOT, link_secret(OWN, launcher._request.key))
        offer = says.Offer("id", "a", pilot.place, PUBLIC, 4, GiB, request.versions, ("v3",))
        endings = says.Granted((offer,)), says.Granted((offer,)), says.Ended("no", False, ("id",))
        news = says.Waiting("why"), says.Renewed(1), rng.choice(endings)
        answer = rng.choice([host_at(pilot.place), Failed("no")])
        if rng.random() < 0.5:
            holder.says, pilot.says = spoilt(news, rng), frame(answer)
        else:
            holder.says, pilot.says = b"".join(map(frame, news)), spoilt([answer], rng)
        with contextlib.suppress(sk.MeshError), contextlib.closing(pilot):
            agents = launcher.start(KEY, 2.0)
            assert [(agent.machine, *agent.workers) for agent in agents] == [(0, 0)]
        launcher.close()


def test_every_request_is_refused_or_given_a_shape(trials):
    nodes = [RayNode("id", 4, GiB), RayNode("other", 3, GiB)]

    @trials(500, 300_000)
    def check(rng):
        near, far = socket.socketpair()
        with near, far, contextlib.suppress(ConnectionError):
            near.send(wrong(REQUEST, rng))
            request = Channel(far).take(says.Request, 1.0)
            try:
                shape = shape_for(request, nodes, rng.choice([0.0, 7.0, 99.0]))
            except ValueError as error:
                assert "makes no sense" in str(error)
            else:
                assert min(shape.bundles) >= 1 and (shape.shortage or sum(shape.bundles) <= 7)


@pytest.mark.long
def test_a_real_gateway_outlives_any_request(trials, tmp_path):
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
                    channel.send(spoilt([rng.choice([REQUEST] * 5 + [says.AskMeshes()])], rng))
                    sock.settimeout(0.15)  # long enough for Ray to look at it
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
