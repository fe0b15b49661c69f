"""Differences, derivatives and integrals along an axis."""

import itertools
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index

from skerry.api import chunks
from skerry.api.arguments import Axis, axes_in, one_or_all
from skerry.api.array import Array, as_array
from skerry.api.calls import operation, operation_with, publish
from skerry.api.chunks import alike
from skerry.api.functions.elementwise import isfinite, unless, where
from skerry.api.functions.keys import fitted, select
from skerry.api.functions.manipulation import atleast_1d, broadcast_to, concat, roll, stretch
from skerry.api.functions.padding import pad
from skerry.api.lib.stride_tricks import sliding_window_view
from skerry.api.wrappers import unmasked
from skerry.driver import operations
from skerry.driver.program.deferred import detached

_ORDERS_AT_ONCE = 4  # each one more doubles the length of the formula


@operation_with(chunks=chunks.like_first)
def diff(x: Array, /, n: int = 1, axis: int = -1, prepend: Any = None, append: Any = None) -> Array:
    x = as_array(x)
    if n == 0:
        return x
    if n < 0:
        raise ValueError(f"order must be non-negative but got {n}")
    if not x.ndim:
        raise ValueError("diff requires input that is at least one dimensional")
    axis = normalize_axis_index(axis, x.ndim)
    if prepend is not None or append is not None:
        edge = (*x.shape[:axis], 1, *x.shape[axis + 1 :])
        parts = [as_array(part) for part in (prepend, x, append) if part is not None]
        x = concat([part if part.ndim else broadcast_to(part, edge) for part in parts], axis=axis)
    for done in range(0, n, _ORDERS_AT_ONCE):
        x = _differences(x, axis, min(n - done, _ORDERS_AT_ONCE))
    return x


@operation
def ediff1d(ary: Array, /, to_end: Any = None, to_begin: Any = None) -> Array:
    x = as_array(ary).reshape(-1)
    parts = [as_array(p).reshape(-1) for p in (to_begin, x[1:] - x[:-1], to_end) if p is not None]
    return concat(parts, dtype=x.dtype) if len(parts) > 1 else parts[0]


@operation_with(chunks=chunks.like_first)
def gradient(f: Array, /, *varargs: Any, axis: Axis = None, edge_order: int = 1) -> Array | Any:
    f = as_array(f)
    axes = axes_in(f.ndim, axis)
    spacings = list(varargs) or [1.0]
    if len(spacings) == 1 and not np.ndim(spacings[0]):
        spacings *= len(axes)
    if len(spacings) != len(axes):
        raise TypeError("invalid number of arguments")
    if edge_order > 2:
        raise ValueError("'edge_order' greater than 2 not supported")
    if any(f.shape[d] <= edge_order for d in axes):
        raise ValueError(
            "Shape of array too small to calculate a numerical gradient, "
            "at least (edge_order + 1) elements are required."
        )
    return one_or_all(_derivative(f, d, h, edge_order) for d, h in zip(axes, spacings, strict=True))


@operation
def trapezoid(y: Array, /, x: Any = None, dx: Any = 1.0, axis: int = -1) -> Array:
    y = as_array(y)
    dim = normalize_axis_index(axis, y.ndim)  # the steps may have more dimensions than `y`
    if x is not None:
        x = as_array(x)
        dx = _standing(diff(x), dim, y.ndim) if x.ndim == 1 else diff(x, axis=axis)
    return ((stretch(y, dim, 1, None) + stretch(y, dim, None, -1)) * dx / 2.0).sum(axis)


@operation
def convolve(a: Array, v: Array, /, mode: str = "full") -> Array:
    """Direct, so the shorter of the two should be short."""
    if max(np.ndim(a), np.ndim(v)) > 1:
        raise ValueError("convolve needs arrays of one dimension")
    a, v = sorted((atleast_1d(a), atleast_1d(v)), key=len, reverse=True)
    if not len(v):
        raise ValueError("cannot convolve an empty array")
    reach = len(v) - 1
    margins = {"full": (reach, reach), "same": (len(v) // 2, reach // 2), "valid": (0, 0)}
    if mode not in margins:
        raise ValueError("mode must be one of 'valid', 'same', or 'full'")
    if mode != "valid":  # it would spoil the zeros beyond the ends
        message = f"the shorter array must be finite in mode {mode!r}"
        v = unless(v, ~isfinite(v), ValueError, message)
    return sliding_window_view(pad(a, margins[mode]), len(v)) @ v[::-1]


@operation
def correlate(a: Array, v: Array, /, mode: str = "valid") -> Array:
    if len(a) < len(v):
        return correlate(v, a, mode)[::-1].conj()
    return convolve(a, as_array(v)[::-1].conj(), mode)


@operation
def unwrap(p: Array, /, discont: Any = None, axis: int = -1, *, period: float = 2 * np.pi) -> Array:
    p = as_array(p)
    if (dtype := np.result_type(p.dtype, period)).kind != "f":
        raise TypeError("unwrap needs floats on a mesh; pass a float as the period")
    if np.unwrap(np.array([1, 0], np.uint8))[1] == 0:  # Before 2.6, NumPy lets differences wrap.
        p = p.astype(dtype, copy=False)
    steps, half = diff(p, axis=axis), period / 2
    short = (steps + half) % period - half
    short = where((short == -half) & (steps > 0), half, short)
    jumps = where(abs(steps) < (half if discont is None else discont), 0, short - steps)
    return p + pad(jumps.cumsum(axis), {axis: (1, 0)}, constant_values=-0.0)


def _differences(x: Array, axis: int, order: int) -> Array:
    """One formula of shifted slices, since to slice a lower order's would be to store it."""
    count = max(0, x.shape[axis] - order)
    terms = [stretch(x, axis, k, k + count) for k in range(order + 1)]
    if order > 1:
        layout = operations.resolve(terms[order // 2]._get()).layout
        terms = [Array(operations.align(term._get(), layout)) for term in terms]
    for _ in range(order):
        terms = [b != a if x.dtype.kind == "b" else b - a for a, b in itertools.pairwise(terms)]
    return terms[0]


def _derivative(f: Array, axis: int, spacing: Any, edge_order: int) -> Array:
    """One formula of rolled copies, which are halos, with one-sided differences at the ends."""
    dtype = f.dtype if f.dtype.kind in "fc" else np.dtype(float)

    def terms(*arrays: Array) -> list[Array]:
        return [x if x.dtype.kind == "b" else x.astype(dtype, copy=False) for x in arrays]

    f, steps = alike(Array(detached(f._get())), f), _steps(spacing, f.shape[axis])
    before, here, after = terms(roll(f, 1, axis), f, roll(f, -1, axis))
    if np.ndim(steps):
        h1, h2 = pad(steps, (1, 0), "edge"), pad(steps, (0, 1), "edge")
        weights = -h2 / (h1 * (h1 + h2)), (h2 - h1) / (h1 * h2), h1 / (h2 * (h1 + h2))
        slopes = _weighted([_standing(w, axis, f.ndim) for w in weights], (before, here, after))
    else:
        slopes = (after - before) / (2.0 * steps)
    slopes = slopes.astype(dtype, copy=False)
    for end, inward in ((0, 1), (f.shape[axis] - 1, -1)):
        places = [end + k * inward for k in range(edge_order + 1)]
        near = terms(*(stretch(f, axis, k, k + 1) for k in places))
        h = [steps[min(pair)] if np.ndim(steps) else steps for pair in itertools.pairwise(places)]
        if edge_order == 1:
            edge = (near[1] - near[0] if inward > 0 else near[0] - near[1]) / h[0]
        else:
            sided = _one_sided(*h) if np.ndim(steps) else (-1.5 / steps, 2.0 / steps, -0.5 / steps)
            edge = _weighted([inward * w for w in sided][::inward], near[::inward])
        # A write in place would be refused unless the whole result could be stored.
        window = select((slice(None),) * axis + (slice(end, end + 1),), f.shape)
        slopes = alike(Array(window.put(slopes._get(), fitted(edge, slopes, window.shape))), slopes)
    return slopes


def _one_sided(h1: Array, h2: Array) -> tuple[Array, Array, Array]:
    """The weights of an end and its two neighbours. They cancel, so they must round as NumPy's."""
    return -(2.0 * h1 + h2) / (h1 * (h1 + h2)), (h1 + h2) / (h1 * h2), -h1 / (h2 * (h1 + h2))


def _steps(spacing: Any, length: int) -> Any:
    """A scalar if the points are evenly spaced, and otherwise the distances between them."""
    if not np.ndim(spacing):
        return spacing
    if np.shape(spacing) != (length,):
        raise ValueError("distances must be scalars, or 1d and as long as their dimension")
    points = spacing if isinstance(spacing, Array) else np.asarray(unmasked(spacing))
    steps = np.diff(points.astype(float) if points.dtype.kind in "iu" else points)
    is_even = (steps == steps[0]).all()
    if isinstance(is_even, Array) and is_even.mesh.dry_run:
        is_even.persist()  # the batch ends here in a real run, which reads it
        return as_array(steps)
    return steps[0] if is_even else as_array(steps)


def _weighted(weights: Sequence[Any], terms: Sequence[Array]) -> Array:
    return terms[0] * weights[0] + terms[1] * weights[1] + terms[2] * weights[2]


def _standing(line: Array, axis: int, ndim: int) -> Array:
    return line[(slice(None), *(None,) * (ndim - 1 - axis))]


publish(globals())
