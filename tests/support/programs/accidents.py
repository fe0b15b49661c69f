"""Lines in which something may go wrong. Each checks its own outcome, and changes no array."""

import contextlib
import math
import os
import random
import signal
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
import zarr

import skerry as sk
from skerry.api.files import write_into

_OLD = 0.5  # which no array of whole numbers holds
chunk_sizes: set[int] = set()  # in elements, of all the files of the latest program


def noted(chunks: tuple[int, ...]) -> tuple[int, ...]:
    chunk_sizes.add(math.prod(chunks))
    return chunks


def failed_write(folder: str, x: sk.Array, seed: int) -> None:
    """Each element of the target keeps its old value or gets the right one."""

    def broken(block: np.ndarray) -> np.ndarray:
        if block.any():
            raise ValueError("a mistake in the user's function")
        return block

    everything = (slice(None),) * x.ndim
    chunks = noted((-(-len(x) // 4), *x.shape[1:]))
    with tempfile.TemporaryDirectory(dir=folder) as path:
        source, target = (
            zarr.create_array(f"{path}/{k}", data=np.full(x.shape, _OLD), chunks=chunks)
            for k in range(2)
        )
        halves = sk.open_zarr(f"{path}/0")
        if seed % 2:
            halves = sk.apply_gufunc(broken, "()->()", halves, output_dtypes=float)
        else:
            os.remove(f"{path}/0/c" + "/0" * source.ndim)
        with contextlib.suppress(ValueError, sk.StoreError):
            write_into([np.roll(halves, len(x) // 2, 0) + x + 0.25], [target], [everything])
            raise AssertionError("a write of what could not be computed has returned")
        written = target[...]
        is_sound = (written == _OLD) | (written == x.to_numpy() + _OLD + 0.25)
        assert is_sound.all(), "a failed write has invented values"


def swapped_file(folder: str, x: sk.Array, seed: int) -> None:
    """An open array gives its own values or raises, though the other's sizes and times match."""
    with tempfile.TemporaryDirectory(dir=folder) as path:
        for k in range(2):
            data = np.full(x.shape, float(k + 1))
            zarr.create_array(f"{path}/{k}", data=data, compressors=None)
            for inner, _, names in os.walk(f"{path}/{k}"):
                for name in names:
                    os.utime(os.path.join(inner, name), (seed, seed))
        opened = sk.open_zarr(f"{path}/0")
        os.rename(f"{path}/0", f"{path}/gone")
        os.rename(f"{path}/1", f"{path}/0")
        with contextlib.suppress(sk.StoreError):
            assert (opened.to_numpy() == 1).all(), "the values are those of another file"


def interrupted_write(folder: str, x: sk.Array, seed: int) -> None:
    """After Ctrl-C at a random moment within a write, an array and its views agree."""
    if threading.current_thread() is not threading.main_thread():
        return
    base = x[(slice(4),) * x.ndim] * 0

    def write(signal_at: int) -> int:
        views, moments = [base[...] for _ in range(100)], 0

        def count() -> None:
            nonlocal moments
            if (moments := moments + 1) == signal_at:
                signal.raise_signal(signal.SIGINT)

        with contextlib.suppress(KeyboardInterrupt):
            _at_each_moment(count, partial(base.__iadd__, 1))
            if 0 < signal_at <= moments:  # it landed in a finaliser, so it must come again shortly
                time.sleep(30)
                raise AssertionError("Ctrl-C has been lost")
        seen = {float(y.max()) for y in (views[0], views[-1], base)}
        assert len(seen) == 1, f"views of one array hold {seen}"
        return moments

    # A shell starts its background jobs with the signal ignored, and nothing would be interrupted.
    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        write(0)  # which fills the caches, so that the next two take the same course
        write(random.Random(seed).randint(1, write(0)))
    finally:
        signal.signal(signal.SIGINT, before)


def _at_each_moment(action: Callable[[], None], work: Callable[[], object]) -> None:
    """Act wherever Python would run a signal's handler: as a function starts, as a loop turns, and
    as a built-in returns. It never does at some other lines, such as the first of a `finally`."""

    def entered(*_: Any) -> Any:
        offset = -1

        def stepped(frame: Any, event: str, _: Any) -> Any:
            nonlocal offset
            offset, before = frame.f_lasti, offset
            if event == "line" and offset <= before:
                action()
            return stepped

        action()
        return stepped

    tracer, profiler = sys.gettrace(), sys.getprofile()
    try:
        sys.settrace(entered)
        sys.setprofile(lambda _, event, __: event == "c_return" and action())
        work()
    finally:
        sys.setprofile(profiler)
        sys.settrace(tracer)


def odd_times(folder: str, x: sk.Array, seed: int) -> None:
    """Durations and dates in rare uses give NumPy's answer, or are refused."""

    def result(xp: Any, x: Any) -> Any:
        hours = xp.abs(x).astype("i8").astype("m8[h]")
        days = xp.where(x > 7, np.iinfo(np.int64).min, x.astype("i8")).astype("M8[D]")  # some NaT
        dates = np.arange(9).astype("M8[D]")
        uses = [
            lambda: hours.mean(axis=0, where=x >= x.max(axis=0)),
            lambda: hours.max(axis=-1, initial=8),
            lambda: hours.sum(initial=1),
            lambda: np.searchsorted(xp.asarray(dates - dates[0]), x.astype("i8")),
            lambda: np.searchsorted(xp.asarray(dates), [dates[2], dates[5]]),
            lambda: np.pad(days.reshape(-1), 1, "maximum"),
            lambda: np.sort(days, axis=0) + hours,
        ]
        return uses[seed % len(uses)]()

    try:
        got = result(sk, x).to_numpy()
    except TypeError:
        return
    np.testing.assert_array_equal(got, result(np, x.to_numpy()))


ACCIDENTS: dict[str, Callable[[str, sk.Array, int], None]] = {
    accident.__name__: accident
    for accident in (failed_write, swapped_file, interrupted_write, odd_times)
}
