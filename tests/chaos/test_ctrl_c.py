"""Ctrl-C at each point where Python would deliver it: as a function starts, or a C call returns."""

import contextlib
import random
import signal
import sys
import threading
import time

import numpy as np
import pytest

import skerry as sk
from skerry.cluster.local import LocalLauncher
from skerry.net.mailbox import Mailbox
from skerry.system import signals
from tests.support.stores import begun


@contextlib.contextmanager
def ctrl_c_at(point, within=("/skerry/", "/threading.py")):
    left = [point]

    def count(frame, event, called):
        if event in ("call", "c_return") and any(x in frame.f_code.co_filename for x in within):
            left[0] -= 1
            if not left[0] and getattr(called, "__name__", "") == "__enter__":
                signal.getsignal(signal.SIGINT)(signal.SIGINT, frame)  # as a real one is given that
            elif not left[0]:
                signal.raise_signal(signal.SIGINT)

    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    sys.setprofile(count)
    try:
        with contextlib.suppress(KeyboardInterrupt):
            yield left
            # Python swallows one that lands in a finaliser, and the library sends it again later.
            if left[0] <= 0:
                time.sleep(5)
    finally:
        sys.setprofile(None)
        signal.signal(signal.SIGINT, before)


def work(xp, x, formula):
    moved = xp.roll(formula, 1, axis=0) + formula.T
    return int(xp.sum(moved * x) + xp.max(formula))


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_ctrl_c_anywhere_leaves_the_mesh_usable_and_its_arrays_right(thorough):
    data = np.arange(90_000).reshape(300, 300) % 17
    want = work(np, data, data * 3 + 1)
    with sk.Mesh((2, 2), shard_above=0) as mesh:
        x = sk.asarray(data)
        work(sk, x, x * 3 + 1)
        formula = x * 3 + 1
        with ctrl_c_at(10**9) as left:
            work(sk, x, formula)
        points = range(1, 10**9 - left[0])
        for point in points if thorough else random.sample(points, 150):
            formula = x * 3 + 1
            with ctrl_c_at(point):
                work(sk, x, formula)
            assert work(sk, x, formula) == want, point
        del formula
        assert mesh.stats().held_bytes < 20 * data.nbytes


def test_ctrl_c_at_each_point_of_a_wait_leaves_no_lock_held():
    with sk.Mesh((2,), shard_above=0):
        x = sk.arange(10)
        for point in range(1, 80):
            with ctrl_c_at(point, within=("/session.py", "/threading.py")):
                int(x.sum())
            assert int(x.sum()) == 45, point


def test_a_second_ctrl_c_within_the_firsts_handler_leaves_no_lock_held():
    """It is given that handler's frame, as it is given the profiler's here."""
    lock = threading.Lock()

    def press(frame, event, called):
        if event == "c_return" and lock.locked():
            sys.setprofile(None)
            signal.raise_signal(signal.SIGINT)

    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt), signals.held_back_at_locks():
            sys.setprofile(press)
            with lock:
                while True:
                    time.sleep(0.01)
    finally:
        sys.setprofile(None)
        signal.signal(signal.SIGINT, before)
    assert not lock.locked()


@pytest.mark.parametrize("further_wrapper", [contextlib.nullcontext, signals.held_back_at_locks])
def test_ctrl_c_ends_a_wait_for_a_lock_that_is_never_freed(further_wrapper):
    def model(rows):
        lock, main = threading.Lock(), threading.get_ident()
        with further_wrapper(), lock:
            threading.Timer(0.1, signal.pthread_kill, (main, signal.SIGINT)).start()
            with lock:
                return rows

    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with sk.Mesh(1), pytest.raises(KeyboardInterrupt):
            sk.apply_gufunc(model, "(i)->(i)", sk.ones((2, 2)))
    finally:
        signal.signal(signal.SIGINT, before)


def test_ctrl_c_as_a_load_starts_its_threads_is_still_ctrl_c(tmp_path):
    with sk.Mesh((2,), machines=2, store=begun(tmp_path)):
        sk.save(sk.arange(10), "x")
        for point in range(1, 80):
            with ctrl_c_at(point, within=("/threading.py",)):
                sk.load("x")
        assert int(sk.load("x").sum()) == 45


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_an_interrupted_result_takes_no_later_array_with_it():
    """The next result got the same name, and was dropped in its place after its first use."""
    data = np.arange(10)
    with sk.Mesh((2,), shard_above=0) as mesh:
        x = sk.asarray(data)
        for point in range(1, 60):
            with ctrl_c_at(point, within=("/program.py", "/program/sending.py", "/graph.py")):
                x + 1
            later = x * 2
            for _ in range(2):
                assert (later.to_numpy() == data * 2).all(), point
            del later
            mesh.wait()


def test_ctrl_c_as_an_array_is_freed_is_not_lost():
    """Python drops an exception that is raised in a finaliser, so ours must run no Python."""
    with sk.Mesh((2,), shard_above=0) as mesh:
        for point in range(1, 8):
            x = sk.arange(10)
            arrays, went_on = [x, x[::2]], False
            del x
            with ctrl_c_at(point) as left:
                arrays.clear()
                went_on = True
            assert not (went_on and left[0] <= 0), point
        assert mesh.stats().held_bytes == 0


def test_ctrl_c_as_a_pin_or_a_mailbox_is_freed_is_not_lost(tmp_path):
    with sk.Mesh(1, store=begun(tmp_path.as_uri())) as mesh:
        sk.save(sk.ones(3), "x")
        for make in (lambda: mesh._store.pin("x")), (lambda: Mailbox(1, 8)):
            held, went_on = [make()], False
            with ctrl_c_at(1) as left:
                held.clear()
                went_on = True
            assert not (went_on and left[0] <= 0)


def test_ctrl_c_as_old_workers_are_ended_does_not_end_the_next(monkeypatch):
    """The old session's listener was still at it when new workers started, and took them too."""
    stop, start, has_started = LocalLauncher.stop, LocalLauncher.start, threading.Event()
    was_overtaken = []

    def slow_stop(launcher):
        monkeypatch.setattr(LocalLauncher, "stop", stop)
        time.sleep(0.2)  # so that the main thread is waiting for this one
        signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
        was_overtaken.append(has_started.wait(2))
        stop(launcher)

    def noted_start(*arguments):
        has_started.set()
        return start(*arguments)

    with sk.Mesh(1) as mesh:
        x = sk.arange(5).persist()
        monkeypatch.setattr(LocalLauncher, "stop", slow_stop)
        monkeypatch.setattr(LocalLauncher, "start", noted_start)
        with ctrl_c_at(10**9):
            mesh.release()
            pytest.fail("Ctrl-C did not come")
        assert int(x.sum()) == 10 and was_overtaken == [False]
