"""Loops that fold each row of an array into a row of totals, in order: for group-bys and scans.

Their clones are in `ops.grouping` and `ops.scans`. See journal/folds.md.
"""

import contextlib
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np

from skerry.layout import MONOIDS
from skerry.worker.functions import COMPILED
from skerry.worker.loops import cache
from skerry.worker.loops.codegen import Writer, register_bytes
from skerry.worker.loops.formulas import NO_FRAME, Vector, block_starts, tidied

LATEST = "latest"  # in place of a monoid's name: the last term that is not missing
_AHEAD = 4096  # bytes of terms that are being prefetched


def missing(dtype: np.dtype) -> Any:
    """NaN, or for integers the bits of NaT."""
    return np.iinfo(dtype).min if dtype.kind == "i" else np.nan


def is_present(x: Any) -> Any:
    return x != missing(x.dtype) if x.dtype.kind == "i" else x == x


def winning_zero(monoid: str, dtype: np.dtype) -> float | None:
    """For extremes of floats, 0.0 counts as more than -0.0. NumPy's loops may keep either."""
    return {"max": 0.0, "min": -0.0}.get(monoid) if dtype.kind == "f" else None


def is_exactly(x: np.ndarray, zero: float) -> np.ndarray:
    return (x == 0) & (np.signbit(x) == np.signbit(zero))


def into_groups(
    monoid: str, x: np.ndarray, axis: int, codes: np.ndarray, totals: np.ndarray, *counts: Any
) -> bool:
    """Fold each row into the row of `totals` that its code names, unless that is negative.
    With `counts`, NaN is skipped and the other terms are counted. False if no loop is ready."""
    codes = np.ascontiguousarray(codes, np.int64)
    return _run(monoid, axis, [x, totals, *counts], codes)


def scan(monoid: str, x: np.ndarray, axis: int, totals: np.ndarray, out: np.ndarray) -> bool:
    """Fold each row into the one row of `totals`, and store that in `out` each time."""
    return _run(monoid, axis, [x, totals, out])


def _run(monoid: str, axis: int, arrays: list[np.ndarray], *codes: np.ndarray) -> bool:
    dtypes, strides = "".join([x.dtype.char for x in arrays]), [x.strides for x in arrays]
    call = _call_for(monoid, dtypes, not codes, axis, arrays[0].shape, *strides)
    return call is not None and cache.run(*call, NO_FRAME, *arrays, *codes)


class Fold(NamedTuple):
    """Its blocks are the terms, the totals, any counts or a scan's result, and any codes. Its table
    has how far ahead to prefetch, and then each loop's length and its stride in each array."""

    monoid: str
    dtypes: str
    is_scan: bool
    depth: int
    axis: int  # the loop over the rows
    is_dense: bool  # the innermost loop is not that one, and goes by unit steps

    def assembly(self) -> str:
        sizes, count = [np.dtype(x).itemsize for x in self.dtypes], len(self.dtypes)
        w = Writer(min(32, register_bytes() // max(sizes)) if self.is_dense else 1)
        ahead, *words = w.words("%table", 1 + self.depth * (1 + count))
        blocks = block_starts(w, count + (not self.is_scan))
        places, kept = blocks[:count], None
        with contextlib.ExitStack() as loops:
            for k in range(self.depth - self.is_dense):
                length, *strides = words[k * (1 + count) :][: 1 + count]
                if self.is_scan and k == self.axis == self.depth - 1:
                    # Each step waits for the last, so the total stays in a register.
                    kept = [[w.vector(self.dtypes[1]), w.load(places[1], self.dtypes[1], None)]]
                rows = [loops.enter_context(w.loop(0, length, carried=kept))] * count
                if k == self.axis and not self.is_scan:
                    rows[1:] = [w.word(blocks[-1], rows[0])] * (count - 1)
                    loops.enter_context(w.only_if(w.let(f"icmp sge i64 {rows[1]}, 0")))
                places = list(map(w.offset, places, rows, strides))
            if not self.is_dense:
                self._body(w, places, None, kept)
            for ((index, mask),) in w.row(words[-1 - count]) if self.is_dense else ():
                here = [w.offset(at, index, size) for at, size in zip(places, sizes)]
                w.prefetch(w.offset(here[0], ahead))
                self._body(w, here, mask, None)
        return w.text()

    def _body(
        self, w: Writer, places: list[str], mask: str | None, kept: list[list[str]] | None
    ) -> None:
        def load(k: int) -> Any:
            return Vector(w, w.load(places[k], self.dtypes[k], mask), self.dtypes[k])

        def store(k: int, value: Any) -> None:
            w.store(value.name, places[k], self.dtypes[k], mask)

        term, total = load(0), Vector(w, kept[0][1], self.dtypes[1]) if kept else load(1)
        if len(places) > 2 and not self.is_scan:
            store(2, load(2) + (term == term).astype(total.dtype))
            term = np.where(term == term, term, 0)
        total = _combined(self.monoid, total, term.astype(self.dtypes[-1]).astype(total.dtype))
        store(1, total)
        if kept:
            kept[0][1] = total.name
        if self.is_scan:
            out = total.astype(self.dtypes[2])
            store(2, tidied(out) if out.dtype.kind == "f" else out)


def _combined(monoid: str, total: Any, term: Any) -> Any:
    if monoid == LATEST:
        return np.where(is_present(term), term, total)
    if total.dtype == bool:
        return total | term if monoid in ("any", "max", "sum") else total & term
    result = MONOIDS[monoid].combine(total, term)
    if monoid in ("max", "min") and total.dtype.kind == "f":  # 0.0 counts as more than -0.0
        a, b = (x.view(f"i{x.dtype.itemsize}") for x in (total, term))
        tie = (a & b if monoid == "max" else a | b).view(total.dtype)
        return np.where(total == term, tie, result)
    return result


@lru_cache(maxsize=256)
def _call_for(
    monoid: str,
    dtypes: str,
    is_scan: bool,
    axis: int,
    shape: tuple[int, ...],
    *strides: tuple[int, ...],
) -> tuple[Fold, bytes] | None:
    """The loops go through the terms as they lie in memory. None if there can be no such loop."""
    is_undefined = dtypes[0] in "fd" and dtypes[-1] not in "fd?"  # see `ir.typed`
    if is_undefined or not set(dtypes) <= set(COMPILED):
        return None
    rows = [shape[axis], *(x[axis] for x in strides)]
    rows[2] *= not is_scan
    loops: list[list[int]] = []
    for d in sorted(range(len(shape)), key=lambda d: -abs(strides[0][d]) or -np.inf):
        steps = [x[d] for x in strides]
        if d == axis:
            loops.insert(len(loops) if shape[d] > 1 else 0, rows)
        elif loops and loops[-1] is not rows and loops[-1][1:] == [shape[d] * x for x in steps]:
            loops[-1] = [loops[-1][0] * shape[d], *steps]
        elif shape[d] != 1:
            loops.append([shape[d], *steps])
    place = next(k for k, loop in enumerate(loops) if loop is rows)
    length, *steps = loops[-1]
    is_dense = loops[-1] is not rows and steps == [np.dtype(x).itemsize for x in dtypes]
    is_short = is_dense and 0 < length * steps[0] < 4 * _AHEAD
    ahead = -(-_AHEAD // (length * steps[0])) * loops[-2][1] if is_short else _AHEAD
    table = np.array([ahead, *np.ravel(loops)], np.int64).tobytes()
    return Fold(monoid, dtypes, is_scan, len(loops), place, is_dense), table
