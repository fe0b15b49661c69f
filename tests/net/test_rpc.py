"""Calls over TLS: who may make them, and how a slow server is told from a lost one."""

import collections
import contextlib
import errno
import os
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from skerry.net import rooms, rpc, tls, wire
from skerry.net.channel import Channel
from skerry.net.connections import connect, dial, listen, listen_locally, with_process
from skerry.net.quotas import Limits
from skerry.net.records import Records
from skerry.system import watchdog
from tests.io.store.support import eventually
from tests.support.clock import FakeClock

SECRET = b"a secret"


@contextlib.contextmanager
def serving(handle, **limits):
    listener = listen("127.0.0.1")
    server = rpc.Server(
        listener, tls.issue(SECRET, "disk n1"), handle, bool, lambda _: Limits(**limits)
    )
    with contextlib.closing(server):
        yield listener.getsockname()


def call(address, credentials, *arguments, name="disk n1", **options):
    with contextlib.closing(rpc.Client(address, credentials, name)) as client:
        return client.call(*arguments, **options)


def test_the_handler_is_told_the_name_that_was_proved():
    name = "user:ålice/" + "x" * 200
    with serving(lambda caller, *rest: [caller, *rest]) as address:
        assert call(address, tls.issue(SECRET, name), "who", {"a": 1}) == [name, "who", {"a": 1}]


def test_neither_end_accepts_another_secret_or_name():
    handled, ours, theirs = [], tls.issue(SECRET, "alice"), tls.issue(b"another", "alice")
    with serving(lambda *own: handled.append(own)) as address:
        with pytest.raises(PermissionError, match="another secret"):
            call(address, theirs, "x")
        with pytest.raises(PermissionError, match="and not 'disk n2'"):
            call(address, ours, "x", name="disk n2")
        with pytest.raises(ConnectionError):  # it trusts the server, which must not trust it
            call(address, theirs._replace(authority=ours.authority), "x")
        assert not handled
        call(address, ours, "x")
        assert handled


def test_credentials_cannot_vouch_for_another_name():
    from cryptography import x509
    from cryptography.hazmat.primitives import serialization as pem

    alice, bob = tls.issue(SECRET, "alice"), tls.issue(SECRET, "bob")
    key = pem.load_pem_private_key(alice.identity, None)
    own, model = (x509.load_pem_x509_certificates(x.identity)[0] for x in (alice, bob))
    dates = own.not_valid_before_utc, own.not_valid_after_utc
    subject = x509.Name.from_rfc4514_string("CN=forged")
    builder = x509.CertificateBuilder(
        own.subject, subject, key.public_key(), 2, *dates, list(model.extensions)
    )
    forged = builder.sign(key, None).public_bytes(pem.Encoding.PEM)
    private = key.private_bytes(pem.Encoding.PEM, pem.PrivateFormat.PKCS8, pem.NoEncryption())
    chain = alice._replace(identity=private + forged + own.public_bytes(pem.Encoding.PEM))
    with serving(lambda caller, _: caller) as address, pytest.raises(ConnectionError):
        call(address, chain, "who")


@pytest.mark.parametrize("size", [0, 1, 2**14 + 1, 3 * 2**20 + 7])
def test_a_buffer_goes_both_ways_and_lands_where_it_is_wanted(size):
    data, room = os.urandom(size), bytearray(size + 1)
    with serving(lambda _, __, chunk: bytes(chunk)[::-1]) as address:
        found = call(address, tls.issue(SECRET, "x"), "reverse", data, into=memoryview(room))
    assert found == data[::-1] == room[:size]


def test_a_slow_call_is_waited_for_and_its_error_is_passed_on(monkeypatch):
    monkeypatch.setattr(rpc, "TICK", 0.02)
    monkeypatch.setattr(rpc, "SILENCE", 1.0)

    def handle(*_):
        threading.Event().wait(2.0)
        raise OSError(errno.ENOENT, "no such chunk")

    with serving(handle) as address, pytest.raises(FileNotFoundError, match="no such chunk"):
        call(address, tls.issue(SECRET, "x"), "get")


ANN, BOB = (tls.issue(SECRET, name) for name in ("ann", "bob"))


def test_a_caller_with_many_calls_keeps_only_itself_waiting():
    def handle(caller, _):
        running.append(caller)
        return caller == "ann" or go.wait(60)

    running, go = [], threading.Event()
    with serving(handle, calls=32) as address, ThreadPoolExecutor(40) as pool:
        waiting = [pool.submit(call, address, BOB, "x") for _ in range(40)]
        eventually(lambda: len(running) == 32)
        assert call(address, ANN, "x") and running.count("bob") == 32
        go.set()
        assert all(x.result() for x in waiting)


def test_a_sender_waits_for_as_long_as_its_own_requests_take_its_memory(monkeypatch):
    def handle(caller, _, data):
        running.append(caller)
        return caller == "ann" or go.wait(60)

    for module in ("rpc", "quotas"):
        monkeypatch.setattr(f"skerry.net.{module}.TICK", 0.02)
    monkeypatch.setattr(rpc, "SILENCE", 1.0)
    running, go, data = [], threading.Event(), bytes(2**25)  # more than a socket's buffers
    with serving(handle, memory=2**20) as address, ThreadPoolExecutor(3) as pool:
        waiting = [pool.submit(call, address, BOB, "x", data) for _ in range(3)]
        eventually(lambda: running)
        assert not go.wait(2.0) and call(address, ANN, "x", data)
        assert running == ["bob", "ann"]
        go.set()
        assert all(x.result() for x in waiting)


def test_answers_that_are_never_read_hold_up_their_callers_next_calls():
    def handle(caller, _):
        made.append(caller)
        return bytes(2**25)

    made = []
    with serving(handle, memory=2**20, calls=2) as address, contextlib.ExitStack() as stack:
        for _ in range(8):
            link = stack.enter_context(contextlib.closing(connect(address, BOB, "disk n1", 30)))
            link.put(rpc.Request("get", []), 30)
        eventually(lambda: len(made) == 3)
        assert len(call(address, ANN, "get")) == 2**25 and made.count("bob") == 3


def test_too_many_links_cost_the_idlest_and_too_long_a_message_its_own():
    with serving(lambda *_: True, links=2, message=1000) as address:
        with contextlib.ExitStack() as stack:
            links = []
            for _ in range(3):
                link = stack.enter_context(contextlib.closing(connect(address, BOB, "disk n1", 30)))
                link.put(rpc.Request("x", []), 30)
                assert link.take(rpc.Answer, 30).result
                links.append(link)
            links[2].put_frame(wire.header_for(bytes(1000)), 30)
            for link in links[::2]:
                with pytest.raises(ConnectionResetError):
                    link.take(rpc.Answer, 30)
        assert call(address, BOB, "x")


def test_a_message_that_would_swell_when_decoded_is_refused():
    with serving(lambda *_: True, memory=2**20) as address:
        assert call(address, BOB, "x", "0" * 10**5)
        with pytest.raises(ConnectionError):
            call(address, BOB, "x", [[]] * 10**5)


def test_a_silent_server_is_given_up_by_the_clock(monkeypatch):
    clock = FakeClock(monkeypatch)
    with listen("127.0.0.1") as silent, ThreadPoolExecutor(1) as pool:
        outcome = pool.submit(connect, silent.getsockname(), tls.issue(SECRET, "x"), "y", 1e-3)
        with silent.accept()[0]:
            assert not threading.Event().wait(0.1) and not outcome.done()
            clock.advance(1)
            assert isinstance(outcome.exception(), TimeoutError)


def test_a_watchdog_does_not_count_our_own_pause(monkeypatch):
    clock, own = FakeClock(monkeypatch), watchdog.Watchdog(5, slack=1)

    def looks(*gaps, alive=False):
        return [clock.advance(gap) or own.expired(alive) for gap in gaps]

    assert looks(3600, 1, 1, 1, 1) == [False] * 4 + [True]
    assert looks(1, alive=True) + looks(2, 2, 1, 1) == [False] * 4 + [True]


def test_a_link_without_tls_is_only_for_the_process_that_was_named():
    with listen_locally() as listener, ThreadPoolExecutor(1) as pool:
        for pid in os.getpid(), os.getppid():
            outcome = pool.submit(dial, listener.getsockname().decode(), with_process(pid, "a"), 30)
            with listener.accept()[0] as sock:
                sock.send(b"?")
                assert isinstance(outcome.exception(), PermissionError) == (pid != os.getpid())


def test_a_handshake_that_is_slow_but_keeps_moving_is_waited_for():
    """As when a thousand others are calling. It takes 6 s in all."""

    def answer_slowly():
        with listener.accept()[0] as sock, contextlib.suppress(OSError):
            for _ in range(12):
                time.sleep(0.5)
                sock.sendall(b".")

    def handshake(sock):
        return (yield 12)

    with listen("127.0.0.1") as listener, ThreadPoolExecutor(1) as pool:
        pool.submit(answer_slowly)
        assert dial(listener.getsockname(), handshake, patience=4) == b"." * 12


def test_a_caller_at_the_back_of_a_crowd_waits_to_be_greeted(monkeypatch):
    monkeypatch.setattr(rpc, "SILENCE", 3.0)
    listener = listen("127.0.0.1")
    client = rpc.Client(listener.getsockname(), tls.issue(SECRET, "alice"), "disk n1", crowd=512)
    with contextlib.closing(client), ThreadPoolExecutor(1) as pool:
        answer = pool.submit(client.call, "who")
        time.sleep(4)
        server = rpc.Server(listener, tls.issue(SECRET, "disk n1"), lambda caller, _: caller)
        with contextlib.closing(server):
            assert answer.result() == "alice"


def test_a_server_that_keeps_hanging_up_counts_as_a_silent_one(monkeypatch):
    monkeypatch.setattr(rpc, "SILENCE", 3.0)
    with serving(print, attachment=9) as address, pytest.raises(TimeoutError):
        call(address, BOB, "x", bytes(10))


def test_calls_beyond_a_callers_links_wait_their_turn():
    """As when a thousand workers, each with several threads, write to one disk."""
    server = serving(lambda _, __, k: time.sleep(0.05) or k, links=4)
    with server as address, ThreadPoolExecutor(12) as pool:
        assert list(pool.map(lambda k: call(address, BOB, "x", k), range(24))) == [*range(24)]


@pytest.mark.parametrize("sizes", [[], [0, 5], [2**18, 1, 0, 2**20 + 3, 70_000], [999] * 700])
def test_pieces_arrive_as_one_buffer_that_starts_on_a_page(sizes):
    def handle(_, __, data):
        assert not data.readonly and np.asarray(data).ctypes.data % 4096 == 0
        return rpc.Pieces([data[7:], np.arange(3.0).data, data[:7]])

    pieces = [os.urandom(size) for size in sizes]
    with serving(handle) as address:
        found, whole = call(address, BOB, "x", rpc.Pieces(pieces)), b"".join(pieces)
    assert found == whole[7:] + np.arange(3.0).tobytes() + whole[:7]


def test_a_room_is_reused_but_not_while_any_view_of_it_lives():
    rooms.release()
    room = rooms.take(2**20)
    room[:] = b"a" * 2**20
    view = np.frombuffer(room[5:], np.uint8)[::2]
    del room
    assert (other := rooms.take(2**20))[5] == 0
    del view
    assert rooms.take(2**20 - 1)[5] == ord("a") and other[5] == 0


def test_no_damage_to_the_records_of_a_large_buffer_is_believed():
    """Nor does a wrong length make the receiver wait, as the sender stays connected."""

    def deliver(stream):
        near, far = socket.socketpair()
        with ThreadPoolExecutor(1) as pool, near, far:
            pool.submit(near.sendall, stream)
            channel = Channel(far, Records(SECRET, True, ""))
            channel.take_attachment(room := bytearray(len(data)), 30)
            return room

    data, sender, sealed = os.urandom(3 * 2**18), Records(SECRET, False, ""), []
    queued = collections.deque([memoryview(data)])
    while queued:
        sealed.append(bytes(sender.seal(queued)))
    sound = b"".join(sealed)
    assert deliver(sound) == data
    harmed = [b"".join(sealed[k] for k in order) for order in ((0, 2, 1), (0, 0, 1))]
    for at in (*range(9), 2**17, *range(len(sealed[0]) - 1, len(sealed[0]) + 9), len(sound) - 1):
        harmed.append(sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :])
    for stream in harmed:
        with pytest.raises(wire.Garbled):
            deliver(stream)


def test_a_listener_of_another_release_is_named_as_that():
    with listen("127.0.0.1") as listener, ThreadPoolExecutor(1) as pool:
        outcome = pool.submit(connect, listener.getsockname(), BOB, "x", 30)
        with listener.accept()[0] as sock:
            sock.send(b"skerry/2")
            assert "Upgrade Skerry to one release" in str(outcome.exception())


@pytest.mark.parametrize("is_taken_in", [True, False])
def test_a_peer_is_not_silent_while_it_takes_in_what_the_kernel_still_holds(
    monkeypatch, is_taken_in
):
    def a_second_later():
        looks.append(len(looks))
        if is_taken_in:
            peer.recv(2**16)
        if len(looks) == 16:
            peer.sendall(wire.frame(rpc.Working()))
        return looks[-1]

    with socket.create_server(("127.0.0.1", 0)) as listener, socket.socket() as sock:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**11)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2**18)
        sock.connect(listener.getsockname())
        sock.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            while sock.send(bytes(2**12)):
                pass
        looks, test = [], threading.current_thread()
        with listener.accept()[0] as peer, monkeypatch.context() as patch:
            patch.setattr(watchdog, "TICK", 0.05)
            patch.setattr(
                watchdog,
                "now",
                lambda: (
                    a_second_later if threading.current_thread() is test else time.monotonic
                )(),
            )
            with contextlib.nullcontext() if is_taken_in else pytest.raises(TimeoutError):
                Channel(sock).take(rpc.Working, silence=8)
