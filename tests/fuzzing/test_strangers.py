"""Any bytes at all, cut up in any way, at each parser of a socket. The store has its own tests.

Pickles are read only from a peer that has proved that it holds the secret. So for the control
channel, the broker and the nodes, what must withstand a stranger is the handshake.
"""

import contextlib
import itertools
import os
import select
import socket
from urllib.parse import urlsplit

import numpy as np
import pytest
from hypothesis import example, given
from hypothesis import strategies as st

import skerry as sk
from skerry.cluster.channel import Channel, frame
from skerry.net.auth import Acceptor, Connector, listen
from skerry.net.base import Tag
from skerry.net.link import Link

SIZES = st.lists(st.integers(1, 70), min_size=1, max_size=5)
TAG = Tag(5, 77)


def fuzz(*strategies):
    """Run the decorated check at once, so that all its examples share the test's sockets."""
    return lambda check: given(*strategies)(check)()


def pieces(data, sizes):
    for size in itertools.cycle(sizes):
        if not data:
            return
        yield data[:size]
        data = data[size:]


def flipped(data, bit):
    return (int.from_bytes(data, "little") ^ 1 << bit).to_bytes(len(data), "little")


def ready(*sockets):
    assert select.select(sockets, [], [], 30)[0]


@contextlib.contextmanager
def pair():
    near, far = socket.socketpair()
    with near, far:
        far.setblocking(False)
        yield near, far


def test_a_door_admits_only_the_true_claim():
    with listen("127.0.0.1") as listener, listen("127.0.0.1") as decoy:
        door = Acceptor([listener], b"secret", 7)

        def true_claim(nonce):
            dial = Connector(decoy.getsockname(), b"secret", 3, 7)
            with dial.sock, decoy.accept()[0] as middle:
                middle.send(nonce)
                ready(dial.sock)
                dial.advance()
                return middle.recv(100)

        @fuzz(st.none() | st.integers(0, 8 * 56 - 1) | st.binary(max_size=200), SIZES)
        def check(harm, sizes):
            with socket.create_connection(listener.getsockname()) as caller:
                ready(door)
                admitted, claim = list(door.admit()), true_claim(caller.recv(100))
                if harm is not None:
                    claim = flipped(claim, harm) if isinstance(harm, int) else harm
                with contextlib.suppress(OSError):
                    for piece in pieces(claim, sizes):
                        caller.send(piece)
                        admitted += door.admit()
                    caller.shutdown(socket.SHUT_WR)
                while door._pending:
                    ready(door)
                    admitted += door.admit()
            assert [identity for identity, _ in admitted] == [3] * (harm is None)


def test_a_caller_believes_no_stranger():
    with listen("127.0.0.1") as listener:

        @fuzz(st.binary(max_size=100) | st.binary(min_size=48, max_size=48))
        def check(answer):
            dial = Connector(listener.getsockname(), b"secret", 3, 7)
            with dial.sock, listener.accept()[0] as stranger, pytest.raises(OSError):
                stranger.sendall(answer)
                stranger.shutdown(socket.SHUT_WR)
                while not dial.advance():
                    ready(dial.sock)


def test_a_link_gives_what_was_sent_or_refuses_the_header():
    @fuzz(st.lists(st.binary(max_size=90), min_size=1, max_size=3), SIZES, st.integers(-200, 191))
    def check(messages, sizes, bit):
        sender, receiver = Link(1, None), Link(0, None)
        rooms = [np.zeros(len(message), np.uint8) for message in messages]
        for message, room in zip(messages, rooms):
            sender.will_send(TAG, np.frombuffer(message, np.uint8))
            receiver.will_receive(room)
        with pair() as (sender.sock, tap):
            sender.send()
            stream = tap.recv(1000)
        outcome = pytest.raises(sk.MeshError) if bit >= 0 else contextlib.nullcontext()
        with pair() as (near, receiver.sock), outcome:
            for piece in pieces(flipped(stream, bit) if bit >= 0 else stream, sizes):
                near.send(piece)
                receiver.receive(TAG)
            assert not receiver.events and [room.tobytes() for room in rooms] == messages


def test_a_link_within_a_machine_does_too_among_receipts_and_early_messages():
    """Addresses are left alone: like an array's own bytes, they have no checksum."""
    large = np.arange(70_000).astype(np.uint8)

    @fuzz(st.lists(st.booleans(), min_size=1, max_size=3), SIZES, st.integers(-200, 191), st.data())
    def check(direct, sizes, bit, data):
        sender, receiver = Link(1, os.getpid()), Link(0, os.getpid())
        messages = [large if is_direct else large[:32] for is_direct in direct]
        for message in messages:
            sender.will_send(TAG, message)
        headers = [x for x in sender._outgoing if isinstance(x, bytes)]
        victim = headers[data.draw(st.integers(0, len(headers) - 1))]
        parts = [flipped(x, bit) if x is victim and bit >= 0 else x for x in sender._outgoing]
        receipt = headers[0][:16] + bytes(16)
        rooms = [np.zeros_like(message) for message in messages]
        receiver.will_send(TAG, large)  # so it reads on for the receipt, and sets the rest aside
        with pair() as (near, receiver.sock), contextlib.suppress(sk.MeshError):
            receiver.send()
            for piece in pieces(b"".join([*parts, receipt]), sizes):
                near.send(piece)
                receiver.receive(TAG)
            for room in rooms:
                receiver.will_receive(room)
            receiver.catch_up(TAG)
            receiver.receive(TAG)
            receiver.send()
        right = not receiver.events and all(map(np.array_equal, rooms, messages))
        assert right == (bit < 0)


def test_a_channel_gives_only_whole_messages_wherever_it_is_cut():
    @fuzz(st.lists(st.binary(max_size=90), max_size=4), SIZES, st.integers(0, 400))
    def check(messages, sizes, cut):
        frames, got = [frame(message) for message in messages], []
        with pair() as (near, far):
            channel = Channel(far)
            for piece in pieces(b"".join(frames)[:cut], sizes):
                near.send(piece)
                got += channel.receive()
            near.close()
            with pytest.raises(OSError):
                channel.receive()
        assert got == messages[: sum(end <= cut for end in itertools.accumulate(map(len, frames)))]


def test_the_live_page_tells_a_stranger_nothing_and_prints_nothing(capfd):
    words = [b"/", b"//", b"[", b"?token=", b"state", b"%ff", b"%", b"\xe9", b"&", b"http:", b"\0"]
    paths = st.lists(st.sampled_from(words), max_size=6).map(b"".join)
    lines = st.builds(b"GET %s HTTP/1.1\r\n%s\r\n\r\n".__mod__, st.tuples(paths, st.binary()))
    with sk.Mesh(1) as mesh:
        link = urlsplit(mesh.dashboard())

        def ask(request):
            with socket.create_connection((link.hostname, link.port), 30) as sock:
                sock.sendall(request)
                sock.shutdown(socket.SHUT_WR)
                return sock.recv(12, socket.MSG_WAITALL)

        @fuzz(lines | st.binary())
        @example(b"GET http://[ HTTP/1.1\r\n\r\n")
        @example(b"GET /" + b"a" * 70_000)
        def check(request):
            with contextlib.suppress(OSError):
                assert not ask(request).endswith(b" 200")

        assert ask(f"GET /state?{link.query} HTTP/1.1\r\n\r\n".encode()).endswith(b" 200")
    assert not capfd.readouterr().err
