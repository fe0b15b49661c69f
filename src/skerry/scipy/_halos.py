"""The second mechanism: SciPy is given each block with its neighbours, and the middle is kept.

A block at the array's edge has nothing beyond it, so SciPy's own boundary modes apply, at every
pass of a filter that has several. Only "wrap" needs what lies at the far end.
"""

import warnings
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_tuple

from skerry.api.array import Array, by_rule
from skerry.api.calls import operation
from skerry.driver import operations
from skerry.integrations.wrapping import array_in
from skerry.ops.neighbourhoods import Filtered, neighbourhood
from skerry.ops.scipy_calls import Call, OnBlocks, Slot
from skerry.ops.windows import Overlapped
from skerry.scipy._lines import arrays_among, prepared, shipped, trial
from skerry.scipy._tables import Handler, argument, by_scipy, changed, takes

# How far a call looks to either side, along each of so many axes, or along all of them.
Reach = Callable[[Call, int], Any]

WRAPPING = "wrap", "grid-wrap", "circular"


@dataclass(frozen=True)
class Halo:
    """A row of a table, for a filter."""

    reach: Reach
    operands: str = "input mask"
    mode: str = "mode"  # the name of the parameter
    separable: bool = True  # floats get the same bits in any block, so it can be streamed
    is_whole: bool = False  # its reach is along every axis, whatever its `axes`

    def __call__(self, call: Call) -> Any:
        slots = arrays_among(call, self.operands.split())
        if not slots or not np.size(call.given[slots[0]]):
            return by_scipy(call)
        return _filtered(array_in(call.given.values()), self, call, slots)


def axes_in(call: Call, ndim: int) -> tuple[int, ...]:
    """Those that are filtered, in the order of the settings for them."""
    axes = argument(call, "axes")
    return tuple(range(ndim)) if axes is None else normalize_axis_tuple(axes, ndim)


def for_each(setting: Any, count: int) -> list[Any]:
    is_one = isinstance(setting, str) or not np.iterable(setting)
    return [setting] * count if is_one else list(setting)


def checked(call: Call, slots: Sequence[Slot]) -> np.dtype:
    """Raise SciPy's errors for the arguments, and find the result's dtype."""
    arrays = [call.given[slot] for slot in slots]
    if len({x.shape for x in arrays}) > 1:
        raise RuntimeError("mask and input must have equal sizes")
    samples = {slot: np.ones((3,) * x.ndim, x.dtype) for slot, x in zip(slots, arrays)}
    with warnings.catch_warnings(action="ignore", category=UserWarning):  # of so small an array
        return operations.checked_dtype(trial(call, samples).dtype)


@operation
def _filtered(ours: Any, row: Halo, call: Call, slots: Sequence[Slot]) -> Array:
    call = prepared(call, slots)
    dtype, arrays = checked(call, slots), [call.given[slot] for slot in slots]
    shape = arrays[0].shape
    axes = axes_in(call, len(shape))
    modes = for_each(argument(call, row.mode), len(axes))
    if row.is_whole and axes:
        axes, modes = tuple(range(len(shape))), modes[:1] * len(shape)
    reach = for_each(row.reach(call, len(axes)), len(axes)) if axes else []
    depths, ends = [(0, 0)] * len(shape), list(shape)
    for axis, far, mode in zip(axes, map(int, reach), modes, strict=True):
        if far:
            wraps = mode in WRAPPING
            far = far if wraps else min(far, shape[axis])  # which already gives it the whole axis
            depths[axis], ends[axis] = (far, far), 0 if wraps else shape[axis]
    function = OnBlocks(
        call.having(dict.fromkeys(slots)), tuple((k, ()) for k in slots), (((), ()),)
    )
    guarded = shipped(function, ours, [dtype])
    has_floats = bool({dtype.kind, arrays[0].dtype.kind} & {"f", "c"})
    is_fixed = guarded.function.kind != "ours" or (has_floats and not row.separable)
    kernel = (Overlapped if is_fixed else Filtered)(tuple(depths), tuple(ends))
    return by_rule(neighbourhood, arrays, kernel, dtype, arguments=(guarded,))


def with_output(handler: Handler) -> Handler:
    """For `ndimage`, whose `output` is a dtype, or an array to fill and return."""

    def filling(call: Call) -> Any:
        output = argument(call, "output") if takes(call, "output") else None
        if not isinstance(output, (Array, np.ndarray)):
            return handler(call)
        if output.shape != np.shape(argument(call, "input")):
            raise RuntimeError("output shape not correct")
        output[...] = handler(changed(call, output=output.dtype))
        return output

    return filling
