import socket

from skerry.cluster.channel import Channel, frame
from skerry.cluster.messages import Failed, Heartbeat
from skerry.cluster.relay import Child, Relay


def test_a_host_is_not_blamed_for_a_beat_that_we_were_too_slow_to_read():
    relay, (ours, theirs) = Relay(deadline=2), socket.socketpair()
    relay.adopt(child := Child("machine 0", Channel(ours), frozenset([0]), machine=0))
    with theirs:
        assert isinstance(relay.tick(2), Heartbeat)
        theirs.send(frame(Heartbeat(True, [])))
        assert isinstance(relay.tick(2), Heartbeat)
        assert not list(relay.hear(child))
        assert isinstance(relay.tick(2), Heartbeat)  # we were held up, and have only just heard it
        assert isinstance(relay.tick(2), Heartbeat)
        assert isinstance(relay.tick(1), Failed)
    relay.close()
