"""A rehearsal sees what code does to files, and can touch nothing that it shares with us."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import signal
import socket
import threading
import time

import pytest

from skerry.linux import ProcessTree, is_readable
from skerry.ops.shipping.rehearsals import Act, Verdict, rehearse


def calls_of(run, patience=60):
    calls = []
    rehearse(run, lambda call, _: calls.append(call) or Verdict.ALLOW, patience, with_reads=True)
    return calls


@pytest.fixture(autouse=True)
def on_a_kernel_that_can():
    if not calls_of(lambda: open(__file__).close()):
        pytest.skip("this kernel cannot hold a process's calls")


def test_a_call_in_c_is_seen_and_can_be_stopped(tmp_path):
    (path := tmp_path / "table").write_text("rows")
    seen = []
    rehearse(
        lambda: ctypes.CDLL(None).unlink(bytes(path)),
        lambda call, _: seen.append(call[:2]) or Verdict.STOP,
        60,
    )
    assert seen == [(Act.REMOVE, str(path))] and path.exists()


def test_it_reaches_no_socket_signal_lock_position_or_shared_memory(tmp_path):
    (path := tmp_path / "table").write_text("rows")
    signals, shared = [], mmap.mmap(-1, 8)
    with contextlib.ExitStack() as stack:
        ours, theirs = map(stack.enter_context, socket.socketpair())
        server = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        address, parent = server.getsockname(), os.getpid()
        file = stack.enter_context(open(path, "rb", buffering=0))
        fcntl.flock(file, fcntl.LOCK_EX)
        handler = signal.signal(signal.SIGUSR2, lambda *_: signals.append(1))
        stack.callback(signal.signal, signal.SIGUSR2, handler)
        for harm in (
            lambda: theirs.send(b"x"),
            lambda: socket.create_connection(address),
            lambda: os.kill(parent, signal.SIGUSR2),
            lambda: (file.read(2), fcntl.flock(file, fcntl.LOCK_UN)),
            lambda: shared.write(b"x"),
        ):
            calls_of(harm)
        assert not (is_readable(ours, 0) or is_readable(server, 0) or signals or file.tell())
        assert shared[0] == 0
        with open(path) as other, pytest.raises(BlockingIOError):
            fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_a_copy_that_waits_for_one_of_our_threads_is_given_up():
    before = set(ProcessTree().children(os.getpid()))
    calls_of(threading.Event().wait, patience=0.3)
    assert set(ProcessTree().children(os.getpid())) <= before


def test_an_interruption_ends_the_copy():
    def judge(*_):
        raise KeyboardInterrupt

    before = set(ProcessTree().children(os.getpid()))
    with pytest.raises(KeyboardInterrupt):
        rehearse(lambda: (open(__file__).close(), time.sleep(600)), judge, 600)
    assert set(ProcessTree().children(os.getpid())) <= before
