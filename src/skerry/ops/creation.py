"""New arrays. Elements are functions of their global positions, so that no cut can change them.

A function's other arguments come with each call; see `Generate`.
"""

import math
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from skerry.layout import Dim, Layout, Spec
from skerry.layout.defaults import scattered
from skerry.layout.tiles import inside
from skerry.plan import Operands, Plan, PlanBuilder, Policy, rule
from skerry.plan.steps import Generate

Positions = Sequence[range | np.ndarray]
Generator = Callable[..., Any]


_THIN_MARGIN = 8  # a margin under this fraction of a shard is made where it is needed
_SHARED_INDEX = 64  # an index that would be repeated this often in a shard is broadcast instead


@rule
def creation(
    operands: Operands, policy: Policy, function: Generator, layout: Layout, dtype: np.dtype
) -> Plan:
    """zeros, arange, linspace, eye, random numbers and the like. Each worker makes its shard."""
    plan = PlanBuilder("create", operands, policy)
    made = Spec(scattered(layout, layout.partial), dtype)
    slot = plan.add(Generate(function, (made,), function is constant))
    return plan.returning(plan.redistribute(slot, layout))


@rule
def creation_like(operands: Operands, policy: Policy, function: Generator, dtype: np.dtype) -> Plan:
    """zeros_like, and the mask of a triangle: it lies where the operand does, which is not read."""
    return _made(operands, function, operands[0].layout.dims, dtype)


@rule
def index_along(operands: Operands, policy: Policy, axis: int) -> Plan:
    """An index for one dimension of the operand, and cut as that is. The operand is not read."""
    return _made(operands, flat_index, [operands[0].layout.dims[axis]], np.dtype(np.intp))


@rule
def index_among(operands: Operands, policy: Policy, axes: tuple[int, ...]) -> Plan:
    """argmax and argmin: an index of `axes`, which broadcasts to the operand. That is not read."""
    dims: Sequence[Dim] = operands[0].layout.dims
    if math.prod(dim.longest for d, dim in enumerate(dims) if d not in axes) >= _SHARED_INDEX:
        dims = [dim if d in axes else Dim.whole(1) for d, dim in enumerate(dims)]
    return _made(operands, flat_index, dims, np.dtype(np.intp))


@rule
def margin(operands: Operands, policy: Policy, axis: int, width: int) -> Plan:
    """pad: a constant margin for one axis of the operand, which is not read."""
    ((layout, dtype),) = operands
    dim = layout.dims[axis]
    axes = dim.axes if _THIN_MARGIN * width > dim.longest else ()
    dims = layout.with_dim(axis, Dim.balanced(width, axes, layout.mesh)).dims
    return _made(operands, constant, dims, dtype)


def _made(operands: Operands, function: Generator, dims: Sequence[Dim], dtype: np.dtype) -> Plan:
    plan, result = Plan("create", operands), Spec(Layout(operands[0].layout.mesh, dims), dtype)
    plan.asked = True
    return plan.returning(plan.add(Generate(function, (result,), function is constant)))


def pick(positions: list[range], data: np.ndarray) -> np.ndarray:
    """A part of a small array that came with the instruction."""
    return inside(data, tuple(slice(side.start, side.stop) for side in positions))


def grid(positions: Positions) -> tuple[np.ndarray, ...]:
    """Each dimension's indices, shaped to broadcast against the others'."""
    return np.ix_(*(np.arange(p.start, p.stop) if isinstance(p, range) else p for p in positions))


def constant(positions: Positions, fill: np.ndarray) -> np.ndarray:
    return fill


def own_positions(positions: Positions, *_: object) -> np.ndarray:
    """For a plan that makes its own index. The call's arguments are for its kernels."""
    return grid(positions)[0]


def stretches(positions: Positions, stops: np.ndarray, shifts: np.ndarray, last: int) -> Any:
    """An index that rises by ones up to each of `stops`, is `shifts` from its own positions there,
    and never passes `last`."""
    (index,) = grid(positions)
    return np.minimum(index + shifts[stops.searchsorted(index, "right")], last)


def in_runs(positions: Positions, starts: np.ndarray, values: np.ndarray) -> Any:
    """Each of `values` is repeated from its start up to the next."""
    return values[starts.searchsorted(grid(positions)[0], "right") - 1]


def progression(positions: Positions, head: np.ndarray) -> Any:
    """As NumPy's arange does it: the first two elements are given, and set the step."""
    (index,) = grid(positions)
    if len(head) < 2 or head.dtype.kind == "b":
        return head[index]
    work = head.astype(np.float32) if head.dtype == np.float16 else head
    terms = (work[0] + index.astype(work.dtype) * (work[1] - work[0])).astype(head.dtype)
    terms[index < 2] = head[index[index < 2]]
    return terms


def spans_nothing() -> bool:
    """Whether NumPy's `linspace` finds no span between equal infinities. Older ones find NaN."""
    with np.errstate(invalid="ignore"):
        return bool(np.linspace(np.inf, np.inf, 3)[1] == np.inf)


def evenly_spaced(
    positions: Positions, ends: np.ndarray, num: int, endpoint: bool, floor: bool
) -> Any:
    (index,) = grid(positions)
    (start, stop), gaps, steps = ends, num - endpoint, index.astype(ends.dtype)
    span = ends.dtype.type(0) if start == stop and spans_nothing() else stop - start
    if gaps <= 0:
        samples = steps * span
    else:  # a step too small to represent is reached in two stages
        step = span / gaps
        samples = steps * step if step != 0 else steps / gaps * span
    samples += start
    if endpoint and num > 1:
        samples[index == num - 1] = stop
    return np.floor(samples) if floor else samples


def tapered(positions: Positions, name: str, length: int, beta: float = 0) -> Any:
    """NumPy's window of that name, with two or more points."""
    index, gaps = grid(positions)[0].astype(float), length - 1
    if name == "kaiser":
        return np.i0(beta * np.sqrt(1 - ((index - gaps / 2) / (gaps / 2)) ** 2)) / np.i0(beta)
    offset = 2 * index - gaps
    if name == "bartlett":
        return 1 - abs(offset) / gaps
    first, second = {"hanning": (0.5, 0.5), "hamming": (0.54, 0.46), "blackman": (0.42, 0.5)}[name]
    taper = first + second * np.cos(np.pi * offset / gaps)
    return taper + 0.08 * np.cos(2 * np.pi * offset / gaps) if name == "blackman" else taper


def geometric(positions: Positions, ends: np.ndarray, num: int, endpoint: bool) -> Any:
    """`geomspace`, between two real numbers of one sign."""
    (index,) = grid(positions)
    terms = np.power(10.0, evenly_spaced(positions, np.log10(abs(ends)), num, endpoint, False))
    terms *= np.sign(ends[0])
    terms[index == 0] = ends[0]
    terms[(index == num - 1) & endpoint] = ends[1]
    return terms


def band(positions: Positions, low: float, high: float) -> Any:
    """Whether each element is on one of the diagonals from `low` to `high`."""
    rows, columns = grid(positions[-2:])
    offset = columns - rows
    return (low <= offset) & (offset <= high)


def flat_index(positions: Positions, strides: tuple[int, ...]) -> Any:
    return sum(index * stride for index, stride in zip(grid(positions), strides) if stride)
