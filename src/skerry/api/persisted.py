"""What a write through one view does to the persisted elements of another.

Their common ancestor may be in a file that has gone, so nothing here reads its elements.
"""

import itertools
import math
from collections.abc import Sequence
from typing import Any

import numpy as np

from skerry.driver import operations
from skerry.driver.program.graph import Value
from skerry.layout import chunks, overlap
from skerry.ops import views

Chain = Sequence[Any]  # of `handle.View`


def after_write(whole: Value, chain: Chain, old: Value, writer: Chain, new: Value) -> Value:
    """`old` is at the end of `chain`, and `new` is put at that of `writer`, both from `whole`."""
    if not writer:
        return taken(stretched(new, whole), chain)
    (ours, is_ours_all), (theirs, is_theirs_all) = _window(whole, chain), _window(whole, writer)
    if not (ours and theirs and all(common := tuple(map(_common, ours[0], theirs[0])))):
        return old
    if is_ours_all and is_theirs_all:
        part = put_back(new, theirs)
        sides = zip(common, theirs[0], part.shape, strict=True)
        key = tuple(chunks.within(x, side) if n > 1 else range(1) for x, side, n in sides)
        operands = [operations.rearrange(views.slicing, [part], key), put_back(old, ours)]
        place = tuple(map(chunks.within, common, ours[0]))
        (box,) = operations.apply(views.assignment, operands, place)
        return operations.apply(views.arrangement, [box], tuple(map(range, box.shape)), ours[1])[0]
    blank = operations.full_like(whole, 0)
    if all(view.put for view in chain):
        return taken(_put(_put(blank, chain, old), writer, new), chain)
    if not whole.dtype == old.dtype == new.dtype:
        raise ValueError("a persisted read-only view cannot follow this write; persist a copy")
    marks, news = (
        taken(_put(blank, writer, x), chain) for x in (operations.full_like(new, 1), new)
    )
    return operations.elementwise(np.where, [marks, news, old])


def stretched(new: Value, old: Value) -> Value:
    """What is assigned need only broadcast to what it replaces."""
    return new if new.shape == old.shape else operations.apply(views.broadcast, [new], old.shape)[0]


def taken(whole: Value, chain: Chain) -> Value:
    for view in chain:
        whole = view.take(whole)
    return whole


def put_back(part: Value, window: views.Arrangement) -> Value:
    """With the dimensions of the array that it is a window of."""
    key, kept = window
    back = tuple(kept.index(d) if d in kept else None for d in range(len(key)))
    return operations.apply(views.arrangement, [part], tuple(map(range, part.shape)), back)[0]


def _put(whole: Value, chain: Chain, part: Value) -> Value:
    for depth in reversed(range(len(chain))):
        part = chain[depth].put(taken(whole, chain[:depth]), part)
    return part


def _window(whole: Value, chain: Chain) -> tuple[views.Arrangement | None, bool]:
    """A window that holds the chain's end, or None if that is empty, and whether they are one."""
    window: views.Arrangement = tuple(map(range, whole.shape)), tuple(range(len(whole.shape)))
    leading = list(itertools.takewhile(bool, (view.arranges for view in chain)))
    for arrangement in leading:
        if not all(arrangement[0]):
            return None, False
        window = views.composed(window, arrangement)
    return window, len(leading) == len(chain)


def _common(a: range, b: range) -> range:
    """The indices of `a` that `b` has too."""
    near = overlap.within(a, min(b[0], b[-1]), max(b[0], b[-1]) + 1)
    period = math.lcm(a.step, b.step) // abs(a.step)
    return next((a[k : near.stop : period] for k in near[:period] if a[k] in b), range(0))
