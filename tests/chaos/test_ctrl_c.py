"""Ctrl-C at each point where Python would deliver it: as a function starts, or a C call returns."""

import contextlib
import random
import signal
import sys
import traceback

import numpy as np
import pytest

import skerry as sk


@contextlib.contextmanager
def ctrl_c_at(point, within=("/skerry/", "/threading.py")):
    left = [point]

    def count(frame, event, _):
        if event in ("call", "c_return") and any(x in frame.f_code.co_filename for x in within):
            left[0] -= 1
            if not left[0]:
                signal.raise_signal(signal.SIGINT)

    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    sys.setprofile(count)
    try:
        with contextlib.suppress(KeyboardInterrupt):
            yield left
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


def test_ctrl_c_as_a_load_starts_its_threads_is_still_ctrl_c(tmp_path):
    with sk.Mesh((2,), machines=2, store=tmp_path):
        sk.save(sk.arange(10), "x")
        for point in range(1, 80):
            with ctrl_c_at(point, within=("/threading.py",)):
                sk.load("x")
        assert int(sk.load("x").sum()) == 45


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_a_result_that_only_a_traceback_holds_takes_no_later_array_with_it():
    """A notebook keeps the last traceback, and with it whatever the operation had half made."""
    with sk.Mesh((2,), shard_above=0):
        x = sk.asarray(np.arange(10))
        with ctrl_c_at(10**9, within=("/program.py", "/value.py")) as left:
            x + 1
        for point in range(1, 10**9 - left[0] + 1):
            kept = []
            with ctrl_c_at(point, within=("/program.py", "/value.py")):
                try:
                    x + 1
                except KeyboardInterrupt as error:
                    kept.append(error)
            later = x * 2
            assert int(later.sum()) == 90, point
            for error in kept:
                traceback.clear_frames(error.__traceback__)
            assert int(x.sum()) == 45, point
            assert int(later.sum()) == 90, point
