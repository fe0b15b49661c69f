"""`pad`: one concatenation for each axis, of the array and two thin margins."""

from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index

from skerry.api import chunks
from skerry.api.array import Array, as_array, by_rule
from skerry.api.calls import operation_with, publish
from skerry.api.functions.creation import linspace
from skerry.api.functions.elementwise import rint
from skerry.api.functions.manipulation import broadcast_to, concat, flip, stretch
from skerry.driver.program.deferred import detached
from skerry.ops import creation

_STATISTICS = {"maximum": np.max, "minimum": np.min, "mean": np.mean, "median": np.median}
_OPTIONS: dict[str, dict[str, Any]] = {
    "constant": {"constant_values": 0},
    "linear_ramp": {"end_values": 0},
    **{mode: {} for mode in ("edge", "wrap", "empty")},
    **{mode: {"reflect_type": "even"} for mode in ("reflect", "symmetric")},
    **{mode: {"stat_length": None} for mode in _STATISTICS},
}


@operation_with(chunks=chunks.like_first)
def pad(x: Array, /, pad_width: Any, mode: str = "constant", **options: Any) -> Array:
    x = original = as_array(x)
    if mode not in _OPTIONS:
        raise ValueError(f"mode {mode!r} is not supported")
    if unknown := options.keys() - _OPTIONS[mode].keys():
        raise ValueError(f"unsupported keyword arguments for mode {mode!r}: {unknown}")
    (option,) = (_OPTIONS[mode] | options).values() or [0]
    all_widths, settings = _widths(pad_width, x.ndim), _pairs(option, x.ndim)
    for axis, widths in enumerate(all_widths):
        if not any(widths):
            continue
        if not x.shape[axis] and mode not in ("constant", "empty"):
            raise ValueError(f"can't extend empty axis {axis} using mode {mode!r}")
        x = Array(detached(x._get()))
        if mode in ("reflect", "symmetric") and x.shape[axis] > 1:
            x = _mirrored(x, axis, widths, mode == "reflect", option == "odd")
            continue
        before, after = (
            _margin(x, axis, mode, width, settings[axis, end], end) if width else []
            for end, width in enumerate(widths)
        )
        x = concat([*before, x, *after], axis=axis)
    return x.copy("K") if x is original else x


def _margin(x: Array, axis: int, mode: str, width: int, option: Any, end: int) -> list[Array]:
    """What goes before the array, if `end` is 0, or after it."""

    def nearest(count: int) -> Array:
        return stretch(x, axis, -count, None) if end else stretch(x, axis, 0, count)

    if mode in ("constant", "empty"):
        return [_constant(x, axis, width, option)]
    if mode == "wrap":
        copies, rest = divmod(width, x.shape[axis])
        part = stretch(x, axis, 0, rest) if end else stretch(x, axis, x.shape[axis] - rest, None)
        return [*[x] * copies, part] if end else [part, *[x] * copies]
    edge = nearest(1)
    if mode == "linear_ramp":
        ramp = linspace(option, edge, width, endpoint=False, dtype=x.dtype).swapaxes(0, axis + 1)[0]
        return [flip(ramp, axis) if end else ramp]
    if mode in _STATISTICS:
        if option is not None and option < 1:
            raise ValueError("stat_length must be positive")
        statistic: Any = _STATISTICS[mode]
        edge = statistic(x if option is None else nearest(option), axis, keepdims=True)
        rounded = x.dtype.kind in "iu" and edge.dtype.kind == "f"
        edge = (rint(edge) if rounded else edge).astype(x.dtype, copy=False)
    return [broadcast_to(edge, (*x.shape[:axis], width, *x.shape[axis + 1 :]))]


def _constant(x: Array, axis: int, width: int, fill: Any) -> Array:
    element = np.empty((), x.dtype)
    element[()] = fill
    return by_rule(creation.margin, [x], axis, width, arguments=(element,))


def _mirrored(x: Array, axis: int, widths: list[int], skip_edge: bool, odd: bool) -> Array:
    """A margin wider than the array is made by reflecting again, a whole period at a time."""
    period = x.shape[axis] - skip_edge
    while any(widths):
        size = x.shape[axis]
        left, right = (min(width, (size - skip_edge) // period * period) for width in widths)
        before = flip(stretch(x, axis, int(skip_edge), skip_edge + left), axis)
        after = flip(stretch(x, axis, size - skip_edge - right, size - skip_edge), axis)
        if odd:
            before = (2 * stretch(x, axis, 0, 1) - before).astype(x.dtype, copy=False)
            after = (2 * stretch(x, axis, -1, None) - after).astype(x.dtype, copy=False)
        x, widths = concat([before, x, after], axis=axis), [widths[0] - left, widths[1] - right]
    return x


def _widths(pad_width: Any, ndim: int) -> list[list[int]]:
    if isinstance(pad_width, dict):
        given = {normalize_axis_index(axis, ndim): sides for axis, sides in pad_width.items()}
        pad_width = [np.broadcast_to(given.get(d, 0), 2) for d in range(ndim)]
    widths = np.asarray(pad_width)
    if widths.size and widths.dtype.kind not in "iu":
        raise TypeError("`pad_width` must be of integral type.")
    if (widths < 0).any():
        raise ValueError("index can't contain negative values")
    return [list(map(int, pair)) for pair in _pairs(widths, ndim)]


def _pairs(option: Any, ndim: int) -> Any:
    """One setting for each end of each axis."""
    return np.broadcast_to(np.asarray(option), (ndim, 2)) if ndim else []


publish(globals())
