"""A head that a crowd keeps busy. A listener that is slow to shake hands stands in for it."""

import contextlib
import socket
import threading
import time
from types import SimpleNamespace

import pytest

import skerry as sk
from skerry.cluster.remote import secret
from skerry.cluster.remote.finding import Finder
from skerry.cluster.remote.protocol import NODE, NodeCall, NodeStatus
from skerry.net import connections, tls
from skerry.net.channel import Channel
from skerry.node import daemon
from skerry.node.config import Config
from tests.support.clusters import free_ports

QUEUE = 3.0  # seconds for which each new caller waits, which is more than an idle node is given


@pytest.fixture
def head(tmp_path, monkeypatch):
    """Its Ray answers at once. `links` counts the handshakes that were finished."""
    monkeypatch.setenv(secret.VARIABLE, str(tmp_path / "secret"))
    credentials = tls.issue(secret.read_or_create(secret.location()), NODE)
    place = "127.0.0.1", free_ports(2)
    head = SimpleNamespace(place=place, status=NodeStatus((place,), "term", 0, None), links=0)

    def answer(sock):
        time.sleep(QUEUE)
        with sock, contextlib.suppress(OSError):
            steps = tls.accept(credentials, sock)
            try:
                wanted = next(steps)
                while data := sock.recv(wanted, socket.MSG_WAITALL):
                    wanted = steps.send(data)
            except StopIteration as end:
                link, head.links = Channel(sock, end.value), head.links + 1
                while link.take(NodeCall, 60):
                    link.put(head.status, 60)

    def serve(listener, welcome):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=welcome, args=listener.accept()[:1], daemon=True).start()

    with contextlib.ExitStack() as stack:
        for port, welcome in (place[1], socket.socket.close), (place[1] + 1, answer):
            listener = stack.enter_context(connections.listen(place[0], range(port, port + 1)))
            stack.callback(listener.shutdown, socket.SHUT_RDWR)
            threading.Thread(target=serve, args=(listener, welcome), daemon=True).start()
        yield head


def test_a_follower_outwaits_the_queue_and_never_joins_it_again(head, monkeypatch):
    stay = SimpleNamespace(head=head.place, term="term", ready=True, trouble=lambda *_: None)
    monkeypatch.setattr(daemon, "Membership", lambda *_: stay)  # which would start Ray
    settings = "b", "127.0.0.1", range(60), "/data", 1, 1, secret.location(), 15.0, 1.0
    node = daemon.Node(Config((head.place,), *settings))
    for _ in range(6):  # while the head's Ray is starting
        node._join()
    head.status = head.status._replace(gateway=head.place)
    node._join()
    assert node._membership is stay
    assert node._trouble(stay, 1.0) is None
    assert head.links == 1


def test_a_driver_does_not_take_it_for_a_cluster_that_ray_started(head):
    with pytest.raises(sk.MeshError, match="no cluster answers"):
        Finder("{}:{}".format(*head.place)).status(patience=0)
