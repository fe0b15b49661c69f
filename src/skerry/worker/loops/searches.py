"""`searchsorted` as formulas, with no branch to mispredict. See journal/formulas.md."""

from typing import Any

import numpy as np

from skerry.worker.functions import COMPILED
from skerry.worker.loops.formulas import Table, if_compiled

_FEWEST = 1024  # values. NumPy finds fewer in the time that it takes to check a table


def positions(table: np.ndarray, values: np.ndarray, side: str) -> np.ndarray | None:
    """None if no loop is ready, or if the table is not in order or would take long to check."""
    common, count = np.result_type(table, values), len(table)
    if not count or values.size < max(_FEWEST, count) or common.char not in COMPILED.strip("?"):
        return None
    table, flat = table.astype(common, copy=False), values.astype(common, copy=False).reshape(-1)
    if not (table[0] == table[0] and (table[:-1] <= table[1:]).all()):
        return None
    with np.errstate(all="ignore"):
        low, last = np.float64(table[0]), np.float64(count - 1)
        scale = low, last / (np.float64(table[-1]) - low), last
        is_even = 0 < scale[1] < np.inf and (_nearest(table, *scale) == np.arange(count)).all()
    if is_even:
        found = if_compiled(_among_even, flat, Table(table), *scale, options=(side,))
    else:
        options = side, count.bit_length()
        found = if_compiled(_by_halving, flat, Table(table), np.intp(count), options=options)
    return found[0].reshape(values.shape) if found else None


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
    return ~(x <= entry if side == "left" else x < entry)
