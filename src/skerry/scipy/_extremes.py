"""Extremes over a box, and ranks along a series, of data that may have gaps.

SciPy keeps a running queue for these. A NaN disorders it, even for later windows that have none,
so no halo gives its answer. They take whole lines, one axis after another, as SciPy does. Its
other windows are searched afresh at each element, and keep their halos.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry.api.array import Array
from skerry.api.calls import operation
from skerry.api.functions.reducing import is_split
from skerry.integrations.wrapping import array_in
from skerry.ops.scipy_calls import Call
from skerry.scipy._halos import Halo, axes_in, checked, for_each
from skerry.scipy._lines import Lines, arrays_among, prepared
from skerry.scipy._samples import has_gaps
from skerry.scipy._tables import argument, changed, takes

_WHOLE_LINES = Lines(
    "input",
    separable=True,
    advice="SciPy's answer after a NaN depends on all before it. Fill them first, as with np.where",
)


@dataclass(frozen=True)
class Ordered:
    """A row of a table, for a filter that compares the elements of a window."""

    halo: Halo

    def __call__(self, call: Call) -> Any:
        if not (slots := arrays_among(call, self.halo.operands.split())):
            return self.halo(call)
        return _ordered(array_in(call.given.values()), self.halo, call, slots[0])


@operation
def _ordered(ours: Any, halo: Halo, call: Call, slot: Any) -> Any:
    call = prepared(call, [slot])
    x, pads_gaps = call.given[slot], bool(np.isnan(argument(call, "cval", 0)))
    is_rank = call.__name__ not in _RECIPES and not takes(call, "axis")
    if is_rank and x.ndim == 1 and (output := argument(call, "output")) is not None:
        # SciPy would write the input's dtype into it, even past its end.
        return _ordered(ours, halo, changed(call, output=None), slot).astype(output)
    if not x.size or not (x.dtype.kind == "f" or pads_gaps):
        return halo(call)
    dtype = checked(call, [slot])
    is_1d = takes(call, "axis")
    axes = (argument(call, "axis") % x.ndim,) if is_1d else axes_in(call, x.ndim)
    sizes: Any = [argument(call, "size")] if is_1d else _box(call, len(axes))
    name: Any = sizes and _as_extreme(call, math.prod(sizes))
    is_series = is_1d or x.ndim == 1
    if not (is_series or name) or not (pads_gaps or _wants_lines(x, axes)):
        return halo(call)
    if is_series:
        return _WHOLE_LINES.over(call, {slot: axes})
    return _RECIPES[name](_Box(call, axes, sizes, dtype), x)


def _wants_lines(x: Array, axes: tuple[int, ...]) -> bool:
    """Unless its lines are whole already, it is worth a pass to learn that a halo will do."""
    is_too_long = any(x.shape[d] > _WHOLE_LINES.longest for d in axes)
    is_free = not is_too_long and not any(is_split(x, d) for d in axes)
    return is_free or has_gaps([x], in_dry_run=not is_too_long)


def _box(call: Call, count: int) -> list[int] | None:
    """The window's lengths, if it is full and flat."""
    if argument(call, "structure") is not None:
        return None
    if (footprint := argument(call, "footprint")) is not None:
        return list(np.shape(footprint)) if np.all(footprint) else None
    size = argument(call, "size", argument(call, "kernel_size"))
    return list(map(int, for_each(3 if size is None else size, count)))


def _as_extreme(call: Call, count: int) -> str | None:
    """The first and the last ranks are found as extremes are."""
    if call.__name__ in _RECIPES:
        return call.__name__
    rank = argument(call, "rank", count // 2)
    if (percent := argument(call, "percentile")) is not None:
        rank = min(int(count * (percent + 100 * (percent < 0)) / 100), count - 1)
    return {count - 1: "maximum_filter", 0: "minimum_filter"}.get(rank % count)


@dataclass(frozen=True)
class _Box:
    call: Call
    axes: tuple[int, ...]
    sizes: list[int]
    dtype: np.dtype

    def filtered(self, name: str, x: Array, is_last: bool = True, mirrored: bool = False) -> Any:
        origins, modes = (
            for_each(argument(self.call, key, default), len(self.axes))
            for key, default in (("origin", 0), ("mode", "constant"))
        )
        steps = list(zip(self.axes, origins, modes))
        if self.call.__name__ not in _RECIPES:  # A rank sorts its axes, and heeds none if all.
            is_all = len(steps) == x.ndim
            steps = list(zip(range(x.ndim), origins, modes)) if is_all else sorted(steps)
        dtype, result = self.dtype if is_last else x.dtype, x
        for (axis, origin, mode), size in zip(steps, self.sizes):
            if size > 1:
                origin = size % 2 - 1 - origin if mirrored else origin
                args = result, size, axis, dtype, mode, argument(self.call, "cval", 0), origin
                result = _WHOLE_LINES(Call(f"scipy.ndimage:{name}_filter1d", args, {}))
        return x.astype(dtype) if result is x else result

    def eroded(self, x: Array, is_last: bool = True) -> Any:
        return self.filtered("minimum", x, is_last)

    def dilated(self, x: Array, is_last: bool = True) -> Any:
        return self.filtered("maximum", x, is_last, mirrored=True)

    def opened(self, x: Array) -> Any:
        return self.dilated(self.eroded(x, False))

    def closed(self, x: Array) -> Any:
        return self.eroded(self.dilated(x, False))

    def less(self, x: Array, y: Array) -> Any:
        return (x ^ y if x.dtype == y.dtype == bool else x - y).astype(self.dtype, copy=False)


_RECIPES: dict[str, Callable[[_Box, Array], Any]] = {
    "black_tophat": lambda box, x: box.less(box.closed(x), x),
    "grey_closing": _Box.closed,
    "grey_dilation": _Box.dilated,
    "grey_erosion": _Box.eroded,
    "grey_opening": _Box.opened,
    "maximum_filter": lambda box, x: box.filtered("maximum", x),
    "minimum_filter": _Box.eroded,
    "morphological_gradient": lambda box, x: box.less(box.dilated(x, False), box.eroded(x, False)),
    "morphological_laplace": lambda box, x: box.dilated(x, False) + box.eroded(x, False) - x - x,
    "white_tophat": lambda box, x: box.less(x, box.opened(x)),
}
