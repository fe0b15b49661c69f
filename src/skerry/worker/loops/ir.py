"""A fused expression as a flat list of typed steps, with NumPy's hidden casts written out."""

from collections.abc import Iterable, Sequence
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np

from skerry.plan.kernel import Typed
from skerry.worker import elementary
from skerry.worker.functions import COMPILED, FLOATS, SIMPLE, Cast, Function

# Which NaN these give depends on the order of operands, which compilers feel free to change.
# So where their result is stored or merely passed on, every NaN is replaced by the usual one.
_ARITHMETIC = np.add, np.subtract, np.multiply, np.square, np.divide, np.sqrt
_MAKE_NANS = {"maximum", "minimum", "cast", *(function.__name__ for function in _ARITHMETIC)}


class Line(NamedTuple):
    """`name` is a ufunc's, or "leaf", "cast", "where" or "tidy". Operands are earlier lines."""

    name: str
    dtype: str  # of its result, as NumPy's one character
    operands: tuple[int, ...]  # for a leaf: its place among the leaves


def typed(function: Function, kinds: tuple[Any, ...], result: np.dtype) -> Typed | None:
    """How a compiled loop runs a function, if it can. Each of `kinds` is an array's dtype, or a
    scalar's type and an example of it."""
    given = tuple(_weak(kind[0]) if type(kind) is tuple else kind for kind in kinds)
    step = _typed(function, given, result)
    if function is np.where and result.kind == "f" and any(map(_is_huge_integer, kinds)):
        return None  # `where` rounds it once, and a loop's constant goes through a double
    try:
        with np.errstate(all="ignore"):
            for kind, dtype in zip(kinds, step.operands if step else ()):
                np.array(kind[1] if type(kind) is tuple else 0, dtype)
    except OverflowError:  # NumPy compares an integer with one that its dtype cannot hold
        return None
    return step


def makes_nans(step: Typed, operands: list[Any], result: np.dtype) -> bool:
    """Whether a loop would replace every NaN in this step's result by the usual one."""
    is_cast = not step.name and operands[0].dtype != result and operands[0].dtype.char in FLOATS
    return result.char in FLOATS and (is_cast or step.name in _MAKE_NANS)


def _is_huge_integer(kind: Any) -> bool:
    return type(kind) is tuple and kind[0] is int and abs(kind[1]) > 2**53


def _weak(scalar: type) -> Any:
    return scalar if scalar in (int, float, complex) else np.dtype(scalar)


def _typed(function: Function, given: tuple[Any, ...], result: np.dtype) -> Typed | None:
    if result.char not in COMPILED or any(np.dtype(x).char not in COMPILED for x in given):
        return None
    if isinstance(function, Cast):  # a float out of an integer's range has no agreed result
        undefined = given[0].char in FLOATS and result.kind in "iu"
        return None if undefined else Typed("", (result.char,))
    if function is np.where:
        return Typed("where", ("?", result.char, result.char))
    if function not in SIMPLE and function not in elementary.FORMULAS:
        return None
    assert isinstance(function, np.ufunc)
    loop = {x.char for x in function.resolve_dtypes((*given, None))[:-1]}
    dtypes = SIMPLE.get(function) or elementary.FUSED.get(function.__name__, "")
    if len(loop) > 1 or not loop <= set(dtypes):
        return None
    common = "?" if function.__name__.startswith("logical") else loop.pop()
    return Typed(function.__name__, (common,) * len(given))


class Expression:
    """Built from the leaves up. Equal steps are listed once."""

    def __init__(self) -> None:
        self.lines: list[Line] = []
        self._numbers: dict[Line, int] = {}

    def leaf(self, place: int, dtype: str) -> int:
        return self._add(Line("leaf", dtype, (place,)))

    def apply(self, step: Typed, operands: list[int], result: str) -> int:
        # This comes before the hidden casts, which keep a NaN's sign when the step runs alone.
        if step.name and step.name not in _MAKE_NANS and result in FLOATS:
            operands = [self.tidy(line) for line in operands]
        operands = [
            line if self.lines[line].dtype == dtype else self._add(Line("cast", dtype, (line,)))
            for line, dtype in zip(operands, step.operands, strict=True)
        ]
        if not step.name:
            return operands[0]
        return self._add(Line(step.name, result, tuple(operands)))

    def tidy(self, line: int) -> int:
        name, dtype, operands = self.lines[line]
        source = self.lines[operands[0]].dtype if name == "cast" else dtype
        makes_nans = name in _MAKE_NANS and dtype in FLOATS and source in FLOATS
        return self._add(Line("tidy", dtype, (line,))) if makes_nans else line

    def _add(self, line: Line) -> int:
        if line not in self._numbers:
            self._numbers[line] = len(self.lines)
            self.lines.append(line)
        return self._numbers[line]


def alone(dtype: str) -> tuple[Line, ...]:
    """The expression that is only a leaf."""
    return (Line("leaf", dtype, (0,)),)


def ignores_nans_bits(lines: tuple[Line, ...], results: Sequence[int], place: int) -> bool:
    """Whether the results are the same whichever NaNs a leaf has, so that it need not be tidied."""
    (leaf,) = (k for k, x in enumerate(lines) if x.name == "leaf" and x.operands == (place,))
    users = (x for x in lines if x.name != "leaf" and leaf in x.operands)
    return leaf not in results and all(
        x.dtype == "?" or x.name in _MAKE_NANS - {"cast"} for x in users
    )


def sources(lines: tuple[Line, ...], results: Iterable[int]) -> set[int]:
    """The lines that some results are computed from, and the results themselves."""
    needed = set(results)
    for number in reversed(range(len(lines))):
        if number in needed and lines[number].name != "leaf":
            needed.update(lines[number].operands)
    return needed


def pruned(
    lines: tuple[Line, ...], results: Sequence[int]
) -> tuple[tuple[Line, ...], tuple[int, ...], list[int]]:
    """The expression for only these results, their lines in it, and its leaves' old places."""
    numbers = {old: new for new, old in enumerate(sorted(sources(lines, results)))}
    kept, places = [], list[int]()
    for line in map(lines.__getitem__, numbers):
        if line.name == "leaf":
            kept.append(line._replace(operands=(len(places),)))
            places += line.operands
        else:
            kept.append(line._replace(operands=tuple(numbers[k] for k in line.operands)))
    return tuple(kept), tuple(numbers[k] for k in results), places


@lru_cache(maxsize=1024)
def _last_uses(lines: tuple[Line, ...]) -> dict[int, int]:
    return {k: n for n, line in enumerate(lines) if line.name != "leaf" for k in line.operands}


def interpret(
    lines: tuple[Line, ...], leaves: list[np.ndarray], results: tuple[int, ...]
) -> list[np.ndarray]:
    """Run an expression on one tile. Temporaries go early, so that the next reuses warm memory."""
    values: list[Any] = []
    last_use = _last_uses(lines)
    for number, (name, dtype, operands) in enumerate(lines):
        if name == "leaf":
            values.append(leaves[operands[0]])
            continue
        given = [values[k] for k in operands]
        if name == "cast":
            values.append(given[0].astype(dtype))
        elif name == "tidy":
            nans = np.isnan(given[0])
            values.append(
                np.where(nans, np.dtype(dtype).type("nan"), given[0]) if nans.any() else given[0]
            )
        elif name in elementary.FUSED:
            values.append(elementary.step(name, *given))
        else:
            values.append(getattr(np, name)(*given))
        for k in operands:
            if last_use[k] == number and k not in results:
                values[k] = None
    return [values[k] for k in results]
