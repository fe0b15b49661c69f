"""Noticing damage to spill during steps that cannot take its checksums as they go.

A sort or a selection only moves elements. So the sum of their bits must not change. An
assignment or a sum in any order changes that sum only by what it puts in and takes out.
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
from skerry.units import MiB
from skerry.worker.context import Worker
from skerry.worker.spill import pages_of, spill

Call = Callable[[Any, Worker, list[Any]], list[np.ndarray]]

MOST_COPIED = 8 * MiB
_balance: ContextVar[list[int] | None] = ContextVar("balance", default=None)
# The file that is being changed, and what that has added to its sum.
_changes: ContextVar[tuple[object, list[int]]] = ContextVar("changes", default=(False, []))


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
        (out,) = results = sort(task, worker, shards)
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
        with _keeping_balance() as balance:
            out, counts = distinct(task, worker, shards)
        _check(group, out[: counts[group.member]], balance[0])
        return [out, counts]

    return checked


def writing_once(route: Call) -> Call:
    """For a task that writes each element of a new result once, in any order, and must `account`
    for them. One that is not `fresh` changes an old array; see `changing`."""

    @functools.wraps(route)
    def checked(task: Any, worker: Worker, shards: list[Any]) -> list[np.ndarray]:
        if not (spill.is_taking and getattr(task, "fresh", True)):
            return route(task, worker, shards)
        with _keeping_balance() as balance:
            (out,) = route(task, worker, shards)
        _check(None, out, balance[0])
        return [out]

    return checked


@contextlib.contextmanager
def changing(out: np.ndarray, is_new: bool = False) -> Iterator[None]:
    """For a step that changes its result in any order, and only through `replace`."""
    if pages_of(out) is None:
        yield
        return
    before = 0 if is_new else _bits_in(out)  # A new file reads as zeros.
    token = _changes.set((pages_of(out), changes := [0]))
    try:
        yield
    finally:
        _changes.reset(token)
    _check(None, out, before + changes[0])


def is_changing(array: np.ndarray) -> bool:
    return bool(spill.mapped) and pages_of(array) is _changes.get()[0]


def replace(array: np.ndarray, key: Any, change: Callable[[np.ndarray], object]) -> None:
    """Change `array[key]`, which must have no element twice, and be a view unless `is_changing`.

    That is done to a copy where there is room, as damage to the elements in hand would otherwise
    pass for a part of the change.
    """
    elements, (_, changes) = array[key], _changes.get()
    if not is_changing(array):
        change(elements)
        return
    if pages_of(elements) and elements.nbytes <= MOST_COPIED:
        elements = elements.copy(order="K")
    changes[0] -= _bits_in(elements)
    change(elements)
    changes[0] += _bits_in(elements)
    if not pages_of(elements):
        array[key] = elements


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


def _check(group: Group | None, out: np.ndarray, expected: int) -> None:
    spill.finish(out)  # first, so that no damage falls between this check and the checksums
    own = np.array([(_bits_in(out) - expected) % 2**64, bool(spill.error)], np.uint64)
    change, errors = group.all_reduce(own, np.add) if group else own
    # A rank whose disk was full has sent zeros. Its own error spoils the result, and says why.
    if change and not errors:
        spill.error = spill.damaged("its elements are not those that were written")


def _bits_in(x: np.ndarray) -> int:
    """NumPy's sort may change a NaN's bits. The words are short, so a page never adds up to 0."""
    total = 0
    for box in tiles(x.shape):
        spill.trim()
        tile = np.ascontiguousarray(x[box]).reshape(-1)
        if tile.dtype.char in "gG":  # A long double has padding, which no copy need keep.
            with np.errstate(all="ignore"):
                tile = tile.astype(tile.dtype.char.replace("g", "d").replace("G", "D"))
        if tile.dtype.kind in "fc":
            tile = np.where(np.isnan(tile), np.nan, tile + 0).astype(tile.dtype, copy=False)
        total += int(tile.view(f"u{min(4, tile.itemsize)}").sum(dtype=np.uint64))
    return total
