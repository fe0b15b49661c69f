"""Noticing damage to spill during a sort, which may write too much in one call to be shielded.

It only moves elements. So the sum of their bits must not change.
"""

import contextlib
import functools
import math
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any

import numpy as np

from skerry.layout.tiles import tiles
from skerry.ops.group import Group
from skerry.worker.context import Worker
from skerry.worker.memory import is_donated
from skerry.worker.spill import pages_of, spill

Call = Callable[[Any, Worker, list[Any]], list[np.ndarray]]

_balance: ContextVar[list[int] | None] = ContextVar("balance", default=None)


def conserving(sort: Call) -> Call:
    """For `SortLines.__call__`. The result of an argsort must have each position once a line."""

    @functools.wraps(sort)
    def checked(task: Any, worker: Worker, shards: list[Any]) -> list[np.ndarray]:
        (x,), dim = shards, task.result.dims[task.axis]
        shape, group = task.result.local_shape(worker.rank), Group(worker, dim.axes)
        itemsize = np.dtype(np.intp).itemsize if task.positions else x.itemsize
        if not _any(group, pages_of(x) is not None or spill.takes(math.prod(shape) * itemsize)):
            return sort(task, worker, shards)
        if task.positions:
            start, stop = dim.spans[task.result.part(task.axis, worker.rank)][0]
            parts = (np.arange(start + s.start, start + s.stop) for (s,) in tiles((stop - start,)))
            before = sum(map(_bits_in, parts)) * (math.prod(shape) // max(1, stop - start))
        else:
            before = _bits_in(x)
            if is_donated(x):
                spill.check_again(x)
        with _unchanged(x) if task.positions else contextlib.nullcontext():
            (out,) = results = sort(task, worker, shards)
        spill.seal_now(out)
        _check(group, out, before)
        return results

    return checked


def accounting(distinct: Call) -> Call:
    """For `Distinct.__call__`, which must `account` for what it takes in and for what it drops."""

    @functools.wraps(distinct)
    def checked(task: Any, worker: Worker, shards: list[Any]) -> list[np.ndarray]:
        group, itemsize = Group(worker, task.axes), shards[0].dtype.itemsize
        if not _any(group, spill.takes(task.capacity * itemsize)):
            return distinct(task, worker, shards)
        with _keeping_balance() as balance, _unchanged(shards[0]):
            out, counts = distinct(task, worker, shards)
        spill.seal_now(out)  # Its unused end has been written to as well.
        _check(group, out[: counts[group.member]], balance[0])
        return [out, counts]

    return checked


@contextlib.contextmanager
def _unchanged(x: np.ndarray) -> Iterator[None]:
    """For an operand that is only read. If it was donated, nothing else checks it afterwards."""
    before = spill.sum_of_bits(x) if pages_of(x) and is_donated(x) else None
    if before is not None:
        spill.check_again(x)
    yield
    if before is not None:
        spill.check_sum(x, before)


@contextlib.contextmanager
def _keeping_balance() -> Iterator[list[int]]:
    token = _balance.set(balance := [0])
    try:
        yield balance
    finally:
        _balance.reset(token)


def account(elements: np.ndarray, sign: int, where: Any = ...) -> None:
    """Note elements that are taken in (1) or dropped (-1), if a balance is being kept."""
    if balance := _balance.get():
        balance[0] += sign * _bits_in(elements[where])


def _any(group: Group, is_spilled: bool) -> bool:
    return bool(group.all_reduce(np.array([int(is_spilled)]), np.add)[0])


def _check(group: Group, out: np.ndarray, expected: int) -> None:
    own = np.array([(_bits_in(out) - expected) % 2**64, bool(spill.error)], np.uint64)
    change, errors = group.all_reduce(own, np.add)
    # A rank whose disk was full has sent zeros. Its own error spoils the result, and says why.
    if change and not errors:
        spill.error = spill.damaged("its elements are not those that were written")


def _bits_in(x: np.ndarray) -> int:
    """NumPy's sort may change a NaN's bits."""
    total = 0
    for box in tiles(x.shape):
        spill.trim()
        tile = np.ascontiguousarray(x[box]).reshape(-1)
        if tile.dtype.char in "gG":  # A long double has padding, which no copy need keep.
            with np.errstate(all="ignore"):
                tile = tile.astype(tile.dtype.char.replace("g", "d").replace("G", "D"))
        if tile.dtype.kind in "fc":
            tile = np.where(np.isnan(tile), np.nan, tile + 0).astype(tile.dtype, copy=False)
        total += spill.sum_of_bits(tile)
    return total
