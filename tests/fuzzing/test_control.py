"""What the driver, the hosts and the workers say to one another, spoilt."""

import contextlib
import pickle
import socket
import sys
import types

import numpy as np
import pytest

import skerry as sk
from skerry.cluster.channel import Channel, frame
from skerry.cluster.messages import Done, Failed, Heartbeat, Reading, Start, Stop, Work
from skerry.cluster.relay import Relay
from skerry.cluster.session import Session
from tests.fuzzing.harm import PYTHON, altered, damaged
from tests.fuzzing.peers import Peer, host_at, spoilt
from tests.support.faults import processes_of
from tests.support.processes import assert_all_end


def heard(stream):
    near, far = socket.socketpair()
    with near, far, contextlib.suppress(ConnectionError):
        near.sendall(stream)
        near.shutdown(socket.SHUT_WR)
        channel = Channel(far)
        while True:
            yield from channel.receive()


def test_a_damaged_message_is_never_believed(trials, monkeypatch):
    real, broadcast, hear = [], Relay.broadcast, Relay.hear
    monkeypatch.setattr(Relay, "broadcast", lambda *own: (real.append(own[1]), broadcast(*own)))
    monkeypatch.setattr(Relay, "hear", lambda *own: (real.append(x) or x for x in hear(*own)))
    with sk.Mesh(2, shard_above=0):
        (sk.asarray(np.arange(9.0)) + 1).to_numpy()
    assert {Start, Work, Done, Stop} <= set(map(type, real))
    frames = [frame(pickle.loads(pickle.dumps(message, 5))) for message in real]

    @trials(1_000, 500_000)
    def check(rng):
        sent = rng.choices(frames, k=2)
        found = list(heard(stream := damaged(b"".join(sent), rng)))
        assert len(found) <= stream.startswith(sent[0]) + (sent[1] in stream)


def test_a_message_of_an_unknown_class_breaks_the_link(monkeypatch):
    """As one from a later version of the library might."""
    stream = frame(Stop())
    monkeypatch.delattr(sys.modules[Stop.__module__], "Stop")
    assert not list(heard(stream))


def test_a_driver_that_hears_nonsense_from_a_host(trials):
    host = Peer(0)
    reading = Reading(0, 1, False, 1, 0, 0.5, 1, 0, 9, 0.1, 0.1, 0, 0.5, 0.5, 0.5, 0.0)
    sound = [
        Done(0, {}),
        Heartbeat(True, [(0, 1, 2)], (reading,)),
        Done(1, {0: 7}),
        Failed("no", 1),
    ]

    def start(secret, _):
        host.door._secret = secret
        return [host_at(host.place)]

    def nothing(*_):
        pass

    idle = dict.fromkeys(["trouble", "was_evicted", "note_failure", "stop"], nothing)
    launcher = types.SimpleNamespace(start=start, **idle)

    @trials(100, 20_000)
    def check(rng):
        host.says = spoilt(sound, rng)
        session = Session.__new__(Session)
        with pytest.raises(sk.MeshError):
            session.__init__((1,), launcher, 2.0, str, contextlib.nullcontext)
            with contextlib.closing(session):
                for _ in range(2):  # it never says that the second batch is done
                    session.submit(b"")
                session.wait()
        assert session._finished in (-1, 0, 1)
        assert all(reading.position + reading.filed is not None for reading in session.readings)


def test_a_mesh_that_hears_nonsense_from_its_driver(trials):
    @trials(1, 400)
    def check(rng):
        with sk.Mesh(2, shard_above=0, deadline=2) as mesh:
            x, session, ours = sk.arange(9.0), mesh._supervisor.current, processes_of(mesh)
            sound = Work(9, b"", [(frozenset([0]), b"")]), Start((2,), session.hosts, 32), Stop("")
            message = rng.choice(sound)
            junk = rng.choice([frame(altered(message, rng, PYTHON)), damaged(frame(message), rng)])
            mesh.wait()
            with session._lock:
                session._relay.send(session._relay.hosts[0].channel, junk)
            with contextlib.suppress(sk.MeshError):
                assert float(x.sum()) == 36
        assert_all_end(ours)
