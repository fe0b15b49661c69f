import socket

from skerry.cluster.messages import DRIVER, Failed, Heartbeat
from skerry.cluster.relay import Child, Relay
from skerry.net.channel import Channel
from skerry.net.wire import frame
from tests.support.clock import FakeClock


def test_an_agent_is_not_blamed_for_a_heartbeat_that_we_were_too_slow_to_read(monkeypatch):
    clock, relay = FakeClock(monkeypatch), Relay(2, DRIVER, b"")
    ours, theirs = socket.socketpair()
    relay.adopt(child := Child("machine 0", Channel(ours), frozenset([0]), machine=0))

    def tick(seconds):
        clock.advance(seconds)
        return relay.tick()

    with theirs:
        assert isinstance(tick(2), Heartbeat)
        theirs.send(frame(Heartbeat(True)))
        assert isinstance(tick(2), Heartbeat)
        clock.advance(2)
        assert not list(relay.hear(child))
        assert isinstance(tick(0), Heartbeat)  # we were held up, and have only just heard it
        assert isinstance(tick(2), Heartbeat)
        assert isinstance(tick(1), Failed)
    relay.close()
