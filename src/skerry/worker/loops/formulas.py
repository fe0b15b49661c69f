"""Formulas: elementwise functions that are written once, in NumPy's terms, and also compiled.

A formula returns a tuple. Called on arrays, it is its own clone. Called on `Vector`s, it writes the
body of a loop. It may use only steps whose every bit is fixed, so both give the same bits.
"""

from collections.abc import Callable, Hashable
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.mixins import NDArrayOperatorsMixin

from skerry.worker.loops import cache
from skerry.worker.loops.codegen import Writer, element, register_bytes

Formula = Callable[..., tuple[Any, ...]]
NO_FRAME = np.empty(0)
_PIECE = 2**13  # elements that NumPy takes at once, so that its many temporaries stay small


class Vector(NDArrayOperatorsMixin):
    """A value in a loop that is being written. Its operands have its dtype, or are constants."""

    def __init__(self, w: Writer, name: str, dtype: Any) -> None:
        self._w, self.name, self.dtype = w, name, np.dtype(dtype)

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *operands: Any, **_: Any) -> "Vector":
        result = ufunc.resolve_dtypes((*[self.dtype] * ufunc.nin, None))[-1]
        names = [_name_of(x, self.dtype) for x in operands]
        name = self._w.step(ufunc.__name__, self.dtype.char, result.char, *names)
        return Vector(self._w, name, result)

    def __array_function__(self, function: Any, types: Any, operands: Any, _: Any) -> "Vector":
        assert function is np.where
        condition, *choices = operands
        dtype = next(x.dtype for x in choices if isinstance(x, Vector))
        names = [condition.name, *(_name_of(x, dtype) for x in choices)]
        return Vector(self._w, self._w.step("where", dtype.char, dtype.char, *names), dtype)

    def astype(self, dtype: Any) -> "Vector":
        if dtype == self.dtype:
            return self
        name = self._w.cast(self.dtype.char, np.dtype(dtype).char, self.name)
        return Vector(self._w, name, dtype)

    def view(self, dtype: Any) -> "Vector":
        old, new = (self._w.vector(np.dtype(x).char) for x in (self.dtype, dtype))
        return Vector(self._w, self._w.let(f"bitcast {old} {self.name} to {new}"), dtype)


def _name_of(x: Any, dtype: np.dtype) -> str:
    if isinstance(x, Vector):
        assert x.dtype == dtype
        return x.name
    # LLVM reads a constant of either precision as the bits of a double.
    text = hex(np.float64(dtype.type(x)).view("L")) if dtype.kind == "f" else int(x)
    return f"splat ({element(dtype.char)} {text})"


def tidied(x: Any) -> Any:
    """With every NaN the usual one. Which NaN arithmetic gives is not fixed."""
    return np.where(np.isnan(x), np.nan, x)


class Table(NamedTuple):
    """An operand that a formula may `take` from. It must keep within bounds whatever it is given,
    since the lanes past the end of the other operands are worked too."""

    entries: np.ndarray  # contiguous, and not empty


class _TableInLoop(NamedTuple):
    w: Writer
    start: str
    dtype: str

    def take(self, places: Vector) -> Vector:
        """By one load for each lane. The processors' own gathers are often slower."""
        w, kind, value = self.w, element(self.dtype), "poison"
        for lane in range(w.lanes):
            place = w.let(f"extractelement {w.vector('l')} {places.name}, i64 {lane}")
            place = w.offset(self.start, place, np.dtype(self.dtype).itemsize)
            entry = w.let(f"load {kind}, ptr {place}, align 1")
            into = f"{w.vector(self.dtype)} {value}"
            value = w.let(f"insertelement {into}, {kind} {entry}, i64 {lane}")
        return Vector(w, value, self.dtype)


class FormulaLoop(NamedTuple):
    """Its table has only the length. Its blocks are the operands and then the results."""

    formula: Formula
    options: tuple[Hashable, ...]
    roles: str  # each operand is an "a"rray, a "s"calar or a "t"able
    dtypes: str

    def assembly(self) -> str:
        w, results = Writer(register_bytes() // 8), _results_of(self)
        starts = block_starts(w, len(self.roles) + len(results))
        operands = list(zip(self.roles, starts, self.dtypes))
        fixed = {
            at: Vector(w, w.splat_at(at, dtype), dtype)
            if role == "s"
            else _TableInLoop(w, at, dtype)
            for role, at, dtype in operands
            if role != "a"
        }
        for ((index, mask),) in w.row(w.word("%table", 0)):
            given = [
                Vector(w, w.load(w.offset(at, index, np.dtype(dtype).itemsize), dtype, mask), dtype)
                if role == "a"
                else fixed[at]
                for role, at, dtype in operands
            ]
            for x, at in zip(self.formula(*self.options, *given), starts[len(given) :]):
                w.store(x.name, w.offset(at, index, x.dtype.itemsize), x.dtype.char, mask)
        return w.text()


def block_starts(w: Writer, count: int) -> list[str]:
    """The addresses of the arrays that `cache.run` was given."""
    return [w.let(f"inttoptr i64 {word} to ptr") for word in w.words("%b", count)]


@lru_cache(maxsize=256)
def _results_of(loop: FormulaLoop) -> list[np.dtype]:
    return [x.dtype for x in loop.formula(*loop.options, *(np.empty(0, x) for x in loop.dtypes))]


def if_compiled(
    formula: Formula, *operands: Any, options: tuple[Hashable, ...] = (), out: Any = None
) -> tuple[np.ndarray, ...] | None:
    """The results of `formula(*options, *operands)`, if its loop is ready.

    The operands are NumPy's scalars, `Table`s, and at least one flat array. The first result goes
    to `out`, if that is given.
    """
    roles = "".join(["t" if type(x) is Table else "a" if x.ndim else "s" for x in operands])
    blocks = [np.ascontiguousarray(x) for x in _plain(operands)]
    loop = FormulaLoop(formula, options, roles, "".join([x.dtype.char for x in blocks]))
    length = len(blocks[roles.index("a")])
    results = [] if out is None else [out]
    results += [np.empty(length, dtype) for dtype in _results_of(loop)[len(results) :]]
    has_run = cache.run(loop, np.int64(length).tobytes(), NO_FRAME, *blocks, *results)
    return tuple(results) if has_run else None


def evaluate(
    formula: Formula, *operands: Any, options: tuple[Hashable, ...] = (), out: Any = None
) -> tuple[np.ndarray, ...]:
    """Like `if_compiled`, but NumPy does the work until the loop is ready."""
    if results := if_compiled(formula, *operands, options=options, out=out):
        return results
    pieces, length = [], next(len(x) for x in operands if type(x) is not Table and x.ndim)
    for start in range(0, max(1, length), _PIECE):
        cut = (x[start : start + _PIECE] if getattr(x, "ndim", 0) else x for x in operands)
        with np.errstate(all="ignore"):
            pieces.append(formula(*options, *_plain(cut)))
    first, *others = zip(*pieces)
    return np.concatenate(first, out=out), *map(np.concatenate, others)


def _plain(operands: Any) -> list[Any]:
    return [x.entries if type(x) is Table else x for x in operands]
