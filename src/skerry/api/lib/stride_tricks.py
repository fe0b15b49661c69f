"""Sliding windows."""

import numpy as np

from skerry.api import chunks
from skerry.api.arguments import axes_in, integers
from skerry.api.array import Array, as_array
from skerry.api.calls import operation_with, publish
from skerry.api.functions.manipulation import Axes, broadcast_to
from skerry.api.handle import Sliding
from skerry.ops.windows import Windowed, reach_of


@operation_with(chunks=chunks.recut)
def sliding_window_view(x: Array, /, window_shape: Axes, axis: Axes | None = None) -> Array:
    """A read-only view of every window. Only halos move, and no window is ever copied out."""
    x = as_array(x)
    lengths, axes = integers(window_shape), axes_in(x.ndim, axis, allow_duplicate=True)
    if len(lengths) != len(axes):
        raise ValueError(f"got {len(lengths)} window lengths for {len(axes)} axes")
    if min(lengths, default=1) < 1:
        raise ValueError(f"window lengths must be positive; got {lengths}")
    windows = tuple(zip(axes, lengths, strict=True))
    if any(x.shape[d] <= reach_of(windows, x.ndim)[d] for d in axes):
        raise ValueError("window shape cannot be larger than input array shape")
    if not windows:
        return broadcast_to(x, x.shape)
    key = Sliding(x._get().spec, Windowed.of(x.shape, windows))
    return x._slide(key, lambda a: np.lib.stride_tricks.sliding_window_view(a, lengths, axes))


publish(globals())
