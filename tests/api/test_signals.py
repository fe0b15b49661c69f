"""A signal's handler runs in the middle of whatever the driver is doing."""

import contextlib
import itertools
import signal
import sys
import threading

import pytest

import skerry as sk
from skerry.api import handle


@contextlib.contextmanager
def handling(handler):
    before = signal.signal(signal.SIGUSR1, handler)
    try:
        yield
    finally:
        sys.setprofile(None)
        sys.settrace(None)
        signal.signal(signal.SIGUSR1, before)


@pytest.mark.parametrize("outer", ["read", "wait"])
@pytest.mark.parametrize("inner", ["read", "wait"])
def test_a_handler_that_interrupts_a_call_is_refused(outer, inner):
    def handler(*_):
        with pytest.raises(RuntimeError, match="Set a flag in the handler") as refusal:
            calls[inner]()
        refusals.append(refusal.type)

    def at_send(frame, event, function):
        if event == "c_return" and function.__name__ in ("send", "sendall", "sendmsg"):
            sys.setprofile(None)
            signal.raise_signal(signal.SIGUSR1)

    with sk.Mesh(2) as mesh, handling(handler):
        x, refusals = sk.arange(9), []
        calls = {"read": lambda: int(x[5]) == 5, "wait": mesh.stats}
        sys.setprofile(at_send)
        assert calls[outer]()
        assert len(refusals) == 1
        assert int(x.sum()) == 36


def test_a_handler_between_calls_may_use_the_mesh(mesh):
    x, sums = sk.arange(9), []
    with handling(lambda *_: sums.append(int(x.sum()))):
        signal.raise_signal(signal.SIGUSR1)
    assert sums == [36]


def test_views_agree_whichever_line_of_a_write_is_interrupted(mesh):
    def interrupt(frame, event, _):
        if frame.f_code is not handle.Handle._write.__code__:
            return None
        if event == "line" and next(lines) == stop:
            raise TimeoutError
        return interrupt

    for stop in itertools.count():
        x, lines = sk.zeros((3, 2)), itertools.count()
        rows = list(x)
        with handling(signal.SIG_IGN), contextlib.suppress(TimeoutError):
            sys.settrace(interrupt)
            x += 1
        seen = {float(row[0]) for row in (*rows, x[0])}
        x[0, 1] = 5
        assert seen == {float(x[0, 0])}
        if next(lines) <= stop:
            break
    assert stop > 5


def test_ctrl_c_as_a_mesh_is_closed_leaves_no_lock_held():
    release, mesh = threading.Condition.__exit__.__code__, sk.Mesh(1)

    def interrupt(frame, *_):
        if frame.f_code is release:
            sys.settrace(None)
            signal.raise_signal(signal.SIGINT)

    earlier = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            sys.settrace(interrupt)
            mesh.close()
    finally:
        sys.settrace(None)
        signal.signal(signal.SIGINT, earlier)
    mesh.close()
