"""Fourier transforms: of whole lines, and the pieces of the four-step method for a long one."""

import importlib
import math
import platform
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

import numpy as np

from skerry.layout import Dim, Spec
from skerry.layout.tiles import LONGEST_LINE
from skerry.ops import blockwise
from skerry.ops.blockwise import WithOptions, lines_fit
from skerry.ops.creation import Positions, grid
from skerry.plan import Offer, Operands, Plan, PlanBuilder, Policy, rule
from skerry.worker.copying import contiguous

_SHORTEST = 16  # a line that is worth splitting
# NumPy transforms some lines side by side in vectors, and the rest alone. Where its compiler may
# fuse a multiplication with an addition, the two could round differently.
_SAME_IN_LANES = platform.machine() == "x86_64"
_COMPLEX = 16  # bytes of the widest element
# NumPy copies a block into doubles. A copy of 1 MiB would come from the system, freshly cleared,
# and that took twice as long as the transform.
_BLOCK = 3 * 2**14


class Kind(NamedTuple):
    """One of NumPy's transforms. A real signal's spectrum is given by its first half."""

    function: Callable[..., np.ndarray]
    is_inverse: bool
    takes_half: bool = False
    gives_half: bool = False


@rule
def transform(
    operands: Operands,
    policy: Policy,
    kind: Kind,
    n: int,
    norm: str | None,
    dtype: np.dtype,
    axis: int,
    others: tuple[int, ...],
) -> Iterator[Offer]:
    """One of `numpy.fft`'s functions, on whole lines along `axis`.

    The same call transforms the `others` next. If they fit, all are made whole by one move.
    """
    (x,), options = operands, (("n", n), ("norm", norm))
    axis %= len(x.shape)
    is_single = x.dtype.char in "fF" and norm != "ortho" and kind.is_inverse == (norm == "forward")
    function = _Along(
        _in_singles if is_single else kind.function,
        (("kind", kind), ("n", n)) if is_single else options,
        _workspace(n),
        may_raise=False,
        separable=_SAME_IN_LANES,
        block=_BLOCK * (1 + (is_single and _SAME_IN_LANES)),
        makes_nans=True,
        axis=axis,
    )
    name, length = kind.function.__name__, n // 2 + 1 if kind.gives_half else n
    lines = blockwise.lines(operands, policy, name, function, (axis,), axis, length, dtype)
    if 0 < len(others) < len(x.shape) - 1 and lines_fit(x, policy, (*others, axis)):
        labels = (tuple(None if d in others else label for d, label in enumerate(lines.inputs[0])),)
        yield replace(lines, inputs=labels, outputs=labels)
    yield lines


@dataclass(frozen=True)
class _Along(WithOptions):
    """Each block is turned, and turned back, while it is in the cache. So the result lies as the
    operand did, and can be written over it."""

    axis: int = -1
    takes_views = True

    def __call__(self, *operands: Any) -> Any:
        lines = contiguous(operands[0].swapaxes(self.axis, -1))
        return super().__call__(lines).swapaxes(self.axis, -1)


def _in_singles(x: np.ndarray, kind: Kind, n: int) -> np.ndarray:
    """The unscaled transform. NumPy's functions work that one in doubles, though they round the
    result to singles, and work the scaled ones in singles. Its loops are private, so they may go.
    """
    try:
        loops: Any = importlib.import_module("numpy.fft._pocketfft_umath")
        if kind.gives_half:
            loop = loops.rfft_n_odd if n % 2 else loops.rfft_n_even
        else:
            loop = loops.irfft if kind.takes_half else loops.ifft if kind.is_inverse else loops.fft
        lines = x if kind.gives_half else x.astype("F", copy=False)
        lines = lines.conj() if kind.takes_half and not kind.is_inverse else lines
        shape = *x.shape[:-1], n // 2 + 1 if kind.gives_half else n
        out = loop(lines, np.float32(1), out=np.empty(shape, "f" if kind.takes_half else "F"))
    except (ImportError, AttributeError, TypeError):
        return kind.function(x, n=n, norm="forward" if kind.is_inverse else None)
    return np.conj(out, out) if kind.gives_half and kind.is_inverse else out


@rule
def whole_rows(operands: Operands, policy: Policy) -> Plan:
    """The four-step method's second transpose: it splits only the rows of each matrix."""
    plan, ((layout, _),) = PlanBuilder("whole rows", operands, policy), operands
    *batch, rows, columns = layout.dims
    split = Dim.balanced(rows.size, rows.axes + columns.axes, layout.mesh)
    dims = [*batch, split, Dim.whole(columns.size)]
    return plan.returning(plan.redistribute(0, layout.with_dims(dims)))


def is_long(x: Spec, policy: Policy, n: int, axis: int = -1) -> bool:
    """Whether the lines are too few and too long to share out whole."""
    count = math.prod(x.shape[:axis] + x.shape[axis:][1:])
    nbytes = _COMPLEX * max(n, x.shape[axis])
    return 0 < count < math.prod(x.layout.mesh) and n >= _SHORTEST and 4 * nbytes > policy.large


def is_in_place(x: Spec, policy: Policy, kind: Kind, n: int, axis: int) -> bool:
    """Whether a stage can write the transform over `x`. If not, the axis must be made the last, or
    the pages of `x` could not be freed as its lines were done."""
    is_alike = (
        x.dtype.kind == "c" and n == x.shape[axis] and not (kind.takes_half or kind.gives_half)
    )
    return _SAME_IN_LANES and is_alike and n <= LONGEST_LINE and not is_long(x, policy, n, axis)


def as_matrix(n: int, policy: Policy) -> tuple[int, int] | None:
    """The rows and columns for a line of `n`, unless it has no factor near its square root."""
    tried = np.arange(1, math.isqrt(n) + 1)
    rows = int(tried[n % tried == 0][-1])
    columns = n // rows
    lopsided = columns > 8 * rows and _COMPLEX * columns > policy.large // 16
    return None if lopsided else (rows, columns)


def _workspace(n: int) -> int:
    """Bytes for each element that NumPy takes, as measured: a few copies of the line in complex
    doubles, and many more for Bluestein's method, which it may use if a prime factor is large."""
    rest = n
    for factor in range(2, math.isqrt(min(n, 2**32)) + 1):
        while rest % factor == 0:
            rest //= factor
        if rest == 1:
            break
    return _COMPLEX * (4 if rest == 1 else 11)


def twiddles(positions: Positions, length: int, sign: int) -> Any:
    """exp(sign 2 pi i j k / length), where j and k are the last two indices."""
    rows, columns = grid(positions[-2:])
    return _turned(rows * columns, length, sign)


def chirp(positions: Positions, length: int, sign: int, period: int) -> Any:
    """exp(sign pi i k**2 / length), where k is the last index's distance from 0 or `period`."""
    (index,) = grid(positions[-1:])
    index = np.minimum(index, period - index)
    # The square may wrap, but so does the multiple taken from it, and their difference is small.
    whole = (index.astype(float) ** 2 // (2 * length)).astype(np.int64)
    return _turned((index * index - whole * (2 * length)) % (2 * length), 2 * length, sign)


def _turned(steps: np.ndarray, length: int, sign: int) -> np.ndarray:
    angle, turns = steps * (sign * 2 * np.pi / length), np.empty(steps.shape, complex)
    turns.real, turns.imag = np.cos(angle), np.sin(angle)
    return turns
