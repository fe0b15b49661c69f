"""What the driver, the hosts and the workers say to one another, spoilt."""

import collections
import contextlib
import socket
import types

import numpy as np
import pytest

import skerry as sk
from skerry.cluster.failover.deaths import Deaths
from skerry.cluster.hosts import Hosts
from skerry.cluster.messages import (
    FROM_ABOVE,
    FROM_BELOW,
    Done,
    Failed,
    Heartbeat,
    Reading,
    Start,
    Stop,
    Work,
    link_name,
)
from skerry.cluster.relay import Relay
from skerry.cluster.session import Session
from skerry.net import values
from skerry.net.channel import Channel
from skerry.net.wire import frame
from tests.fuzzing.harm import damaged
from tests.fuzzing.peers import Peer, host_at, spoilt, wrong
from tests.support.faults import processes_of
from tests.support.processes import assert_all_end


def heard(stream):
    near, far = socket.socketpair()
    with near, far, contextlib.suppress(ConnectionError):
        near.sendall(stream)
        near.shutdown(socket.SHUT_WR)
        channel = Channel(far)
        while True:
            yield from channel.receive(FROM_ABOVE | FROM_BELOW)


def test_a_damaged_message_is_never_believed(trials, monkeypatch):
    real, broadcast, hear = [], Relay.broadcast, Relay.hear
    monkeypatch.setattr(Relay, "broadcast", lambda *own: (real.append(own[1]), broadcast(*own)))
    monkeypatch.setattr(Relay, "hear", lambda *own: (real.append(x) or x for x in hear(*own)))
    with sk.Mesh(2, shard_above=0):
        (sk.asarray(np.arange(9.0)) + 1).to_numpy()
    assert {Start, Work, Done, Stop} <= set(map(type, real))
    frames = [bytes(frame(message)) for message in real]

    @trials(1_000, 500_000)
    def check(rng):
        sent = rng.choices(frames, k=2)
        found = list(heard(stream := damaged(b"".join(sent), rng)))
        for message in found:  # Damage may leave a whole message, or a copy of one, but no other.
            whole = bytes(frame(message))
            assert whole in sent and stream.startswith(whole)
            stream = stream[len(whole) :]


def test_a_message_of_an_unknown_class_breaks_the_link():
    """As one from a later version of the library might."""
    later = collections.namedtuple("Pause", Stop._fields)
    assert list(heard(frame(Stop("")))) and not list(heard(frame(later("")) + frame(Stop(""))))


def test_a_driver_that_hears_nonsense_from_an_agent(trials):
    reading = Reading(0, 1, False, 1, 0, 0.5, 1, 0, 9, 0.1, 0.1, 0, 0.5, 0.5, 0.5, 0.0)
    sound = [
        Done(0, {}),
        Heartbeat(True, (reading,)),
        Done(1, {0: values.encode(7)}),
        Failed("no", 1),
    ]

    def nothing(*_):
        pass

    methods = "trouble", "was_evicted", "note_failure", "stop", "end_last_session"
    idle = dict.fromkeys(methods, nothing) | {
        "partition_ends": (),
        "hosts": Hosts([]),
        "deaths": Deaths(),
    }

    @trials(100, 20_000)
    def check(rng):
        def start(secret, _):
            agent = cleanup.enter_context(contextlib.closing(Peer(link_name(0), secret)))
            agent.says = spoilt(sound, rng)
            return [host_at(agent.place)]

        session, launcher = Session.__new__(Session), types.SimpleNamespace(start=start, **idle)
        with contextlib.ExitStack() as cleanup, pytest.raises(sk.MeshError):
            session.__init__(Start((1,)), launcher, 2.0, str, contextlib.nullcontext)
            with contextlib.closing(session):
                for _ in range(2):  # it never says that the second batch is done
                    session.submit(b"")
                session.wait()
        assert session.finished in (-1, 0, 1)
        assert all(reading.position + reading.filed is not None for reading in session.readings)


def test_a_mesh_that_hears_nonsense_from_its_driver(trials):
    @trials(1, 400)
    def check(rng):
        with sk.Mesh(2, shard_above=0, deadline=2) as mesh:
            x, session, ours = sk.arange(9.0), mesh._supervisor.current, processes_of(mesh)
            sound = Work(9, b"", [(frozenset([0]), b"")]), Start((2,), session.agents, 32), Stop("")
            message = rng.choice(sound)
            junk = rng.choice([wrong(message, rng), damaged(frame(message), rng)])
            mesh.wait()
            with session._lock:
                session._relay.send(next(iter(session._relay.agents)).channel, junk)
            with contextlib.suppress(sk.MeshError):
                assert float(x.sum()) == 36
        assert_all_end(ours)


@pytest.mark.parametrize("transport", ["tcp", "mpi"])
def test_a_second_start_ends_the_mesh_at_once(transport):
    """The workers would forget their arrays, and might wait 25 s for MPI."""
    with sk.Mesh(2, shard_above=0) as mesh:
        x, session = sk.arange(9.0), mesh._supervisor.current
        mesh.wait()
        with session._lock:
            again = frame(Start((2,), session.agents, 32, transport))
            session._relay.send(next(iter(session._relay.agents)).channel, again)
        with pytest.raises(sk.MeshError, match="told to start twice"):
            float(x.sum())
