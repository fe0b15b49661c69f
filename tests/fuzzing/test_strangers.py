"""Any bytes at all, cut up in any way, at each parser of a socket. The store has its own tests.

Nothing is parsed until a peer has proved that it holds the secret. So what must withstand a
stranger is the handshake: TLS on a channel, and our own between workers.
"""

import contextlib
import itertools
import os
import select
import socket
from functools import partial
from urllib.parse import urlsplit

import numpy as np
import pytest
from hypothesis import example, given
from hypothesis import strategies as st

import skerry as sk
from skerry.net import seal, tls
from skerry.net.channel import Channel
from skerry.net.connections import Acceptor, Connector, acceptor, calling, listen
from skerry.net.link import LocalLink, RemoteLink
from skerry.net.transport import Tag
from skerry.net.wire import Garbled, frame

SIZES = st.lists(st.integers(1, 70), min_size=1, max_size=5)
TAG = Tag(5, 77)
CALLS = {
    "worker": partial(seal.call, b"secret", 3, 7),
    "channel": calling(tls.issue(b"secret", "caller"), "listener"),
}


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


def test_a_worker_admits_only_the_true_claim():
    with listen("127.0.0.1") as listener, listen("127.0.0.1") as decoy:
        door = Acceptor([listener], partial(seal.accept, b"secret", 7))

        def true_claim(nonce):
            dial = Connector(decoy.getsockname(), CALLS["worker"])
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
            assert [link.peer for link in admitted] == [3] * (harm is None)


def test_a_channel_is_opened_only_by_an_unaltered_handshake():
    """One bit is flipped somewhere in what the caller sends."""
    with listen("127.0.0.1") as listener, listen("127.0.0.1") as decoy:
        door = acceptor([listener], tls.issue(b"secret", "listener"))

        @fuzz(st.none() | st.integers(0, 8 * 600), SIZES)
        def check(bit, sizes):
            caller, admitted = Connector(decoy.getsockname(), CALLS["channel"]), []
            near, far = decoy.accept()[0], socket.create_connection(listener.getsockname())
            passed, is_harmed, channel = 0, False, None
            with caller.sock, near, far, contextlib.suppress(OSError):
                # A wrong length leaves both ends waiting, which is the caller's to time out.
                while not channel:
                    patience = 0.05 if is_harmed else 30
                    found = select.select([door, caller.sock, near, far], [], [], patience)[0]
                    if not found:
                        break
                    admitted += door.admit()
                    if far in found:
                        near.sendall(data := far.recv(9999))
                        if not data:
                            break
                    channel = caller.advance()
                    if near in found:
                        data = near.recv(9999)
                        # TLS ignores the minor version in a header that is not yet encrypted.
                        at = -1 if bit is None else bit // 8 - passed
                        if 0 <= at < len(data) and at != 2:
                            data, is_harmed = flipped(data, bit - 8 * passed), True
                        passed += len(data)
                        for piece in pieces(data, sizes):
                            far.send(piece)
                            admitted += door.admit()
            assert [own.peer for own in admitted] == ["caller"] * (not is_harmed)


@pytest.mark.parametrize("kind", CALLS)
def test_a_caller_believes_no_stranger(kind):
    with listen("127.0.0.1") as listener:
        starts = st.sampled_from([b"", tls._GREETING, tls._GREETING + b"\x16\x03\x03\x00\x20"])

        @fuzz(starts, st.binary(max_size=100) | st.binary(min_size=48, max_size=48))
        def check(start, answer):
            dial, answer = Connector(listener.getsockname(), CALLS[kind]), start + answer
            with dial.sock, listener.accept()[0] as stranger, pytest.raises(OSError):
                stranger.sendall(answer)
                stranger.shutdown(socket.SHUT_WR)
                while not dial.advance():
                    ready(dial.sock)


@pytest.mark.parametrize("kind", ["local", "checked", "encrypted"])
def test_a_link_gives_what_was_sent_or_refuses_it(kind):
    """Between machines any bit may be flipped, and within one any bit of the first header."""
    lengths = st.integers(1, 90) | st.integers(2040, 2060)

    def link(rank, sock):
        found = LocalLink(1 - rank, None)
        if kind != "local":
            found = RemoteLink(rank, 1 - rank, encrypt=kind == "encrypted")
        found.open(seal.Opened(1 - rank, sock, b"key"))
        return found

    @fuzz(st.lists(lengths, min_size=1, max_size=3), SIZES, st.floats(-1, 1, exclude_max=True))
    def check(lengths, sizes, where):
        messages = [np.arange(length).astype(np.uint8) for length in lengths]
        rooms = [np.zeros_like(message) for message in messages]
        with pair() as (near, tap):
            sender = link(0, near)
            for message in messages:
                sender.will_send(TAG, message)
            sender.send()
            stream = tap.recv(9999)
        bit = int(where * (192 if kind == "local" else 8 * len(stream)))
        outcome = pytest.raises((sk.MeshError, Garbled)) if bit >= 0 else contextlib.nullcontext()
        with pair() as (near, far), outcome:
            receiver = link(1, far)
            for room in rooms:
                receiver.will_receive(room)
            for piece in pieces(flipped(stream, bit) if bit >= 0 else stream, sizes):
                near.send(piece)
                receiver.receive(TAG)
            assert not receiver.events and all(map(np.array_equal, rooms, messages))


@pytest.mark.parametrize("encrypt", [False, True])
def test_a_record_cannot_be_repeated_moved_or_reflected(encrypt):
    data = np.arange(5000).astype(np.uint8)
    sender = seal.Seal(b"key", 0, 1, encrypt)
    first, second = ([np.frombuffer(x, np.uint8) for x in sender.wrap(data)] for _ in range(2))
    assert (data.tobytes() in b"".join(first)) != encrypt
    for ends, order in ((0, 1), [first, first]), ((0, 1), [second]), ((1, 0), [first]):
        receiver = seal.Seal(b"key", *ends, encrypt)
        for record in order[:-1]:
            receiver.unwrap(record, data.copy())
        with pytest.raises(Garbled):
            receiver.unwrap(order[-1], data.copy())


def test_a_link_within_a_machine_does_too_among_receipts_and_early_messages():
    """Addresses are left alone: like an array's own bytes, they have no checksum."""
    large = np.arange(70_000).astype(np.uint8)

    @fuzz(st.lists(st.booleans(), min_size=1, max_size=3), SIZES, st.integers(-200, 191), st.data())
    def check(direct, sizes, bit, data):
        sender, receiver = LocalLink(1, os.getpid()), LocalLink(0, os.getpid())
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
                got += channel.receive(bytes)
            near.close()
            with pytest.raises(OSError):
                channel.receive(bytes)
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


@pytest.mark.parametrize("size", [1, 2**14])
def test_a_handshake_that_goes_on_and_on_is_cut_short(size):
    hello = b"\x01" + (131_000).to_bytes(3) + bytes(max(200, 3 * size))
    junk = b"".join(b"\x16\x03\x01" + len(x).to_bytes(2) + x for x in pieces(hello, [size]))
    send_and_be_dropped(junk)


def test_a_caller_that_never_finishes_its_handshake_is_dropped(monkeypatch):
    monkeypatch.setattr("skerry.net.connections._LONGEST_HANDSHAKE", 0.5)
    send_and_be_dropped(b"\x16\x03")


def send_and_be_dropped(junk):
    """It waits for less than the time that a handshake is usually given."""
    door = acceptor([listener := listen("127.0.0.1")], tls.issue(b"secret", "listener"))
    door.attend(print)
    sock = socket.create_connection(listener.getsockname(), 20)
    with contextlib.closing(door), sock, contextlib.suppress(ConnectionError):
        sock.sendall(junk)
        while sock.recv(100):
            pass
