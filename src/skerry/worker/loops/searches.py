"""`searchsorted` as formulas, with no branch to mispredict. See journal/formulas.md."""

from functools import lru_cache
from typing import Any

import numpy as np

from skerry.worker.functions import COMPILED
from skerry.worker.loops.formulas import Formula, Table, if_compiled

_FEWEST = 1024  # values. NumPy finds fewer in the time that it takes to check a table
_SHORT = 24  # entries, which are quicker to compare with than to fetch for each lane
_KEPT = 4096  # entries of a table whose search is kept for the next tile


def positions(table: np.ndarray, values: np.ndarray, side: str) -> np.ndarray | None:
    """None if no loop is ready, or if the table is not in order or would take long to check."""
    common, count = np.result_type(table, values).char, len(table)
    are_numbers = {common, values.dtype.char} <= set(COMPILED) - {"?"}
    if not (count and are_numbers and values.size >= max(_FEWEST, count)):
        return None
    choose = _search_of if count <= _KEPT else _search_of.__wrapped__
    if not (search := choose(table.astype(common, copy=False).tobytes(), common)):
        return None
    formula, options, operands = search
    found = if_compiled(formula, values.reshape(-1), *operands, options=(side, *options))
    return found[0].reshape(values.shape) if found else None


@lru_cache(maxsize=8)
def _search_of(entries: bytes, dtype: str) -> tuple[Formula, list[int], list[Any]] | None:
    """The formula that suits a table, its options after the side, and its operands after `x`."""
    count = len(table := np.frombuffer(entries, dtype))
    if not (table[0] == table[0] and (table[:-1] <= table[1:]).all()):
        return None
    if count <= _SHORT:
        return _by_counting, [], list(table)
    with np.errstate(all="ignore"):
        low, last = np.float64(table[0]), np.float64(count - 1)
        scale = low, last / (np.float64(table[-1]) - low), last
        if 0 < scale[1] < np.inf and (_nearest(table, *scale) == np.arange(count)).all():
            return _among_even, [], [Table(table), *scale]
    return _by_halving, [count.bit_length()], [Table(table), np.intp(count)]


def _by_counting(side: str, x: Any, *entries: Any) -> tuple[Any]:
    return (sum(_is_past(side, x, entry).astype("l") for entry in entries),)


def _nearest(x: Any, low: Any, density: Any, last: Any) -> Any:
    """The nearest of some evenly spaced entries, and the last for NaN."""
    place = (x.astype("d") - low) * density
    place = np.where(place < 0, 0, np.where(place < last, place, last))
    return (place + 2.0**52).view("l") & (2**52 - 1)


def _among_even(side: str, x: Any, table: Any, *scale: Any) -> tuple[Any]:
    """`_nearest` never falls as `x` rises, and gives each entry its own place. So however it
    rounds, `x` lies strictly between the neighbours of the entry that it names."""
    place = _nearest(x, *scale)
    return (place + _is_past(side, x, table.take(place)).astype("l"),)


def _by_halving(side: str, bits: int, x: Any, table: Any, count: Any) -> tuple[Any]:
    place = count * 0
    for bit in reversed(range(bits)):
        further = np.minimum(place + 2**bit, count)
        place = np.where(_is_past(side, x, table.take(further - 1)), further, place)
    return (place,)


def _is_past(side: str, x: Any, entry: Any) -> Any:
    """NaN is past every entry."""
    x = x.astype(entry.dtype)
    return ~(x <= entry if side == "left" else x < entry)
