"""An array's uneven cuts, in its record. They decide the order of its sums, and so their bits."""

import math
from typing import Any

from skerry.io.store.format.manifest import Saved
from skerry.layout import Dim, Layout
from skerry.layout.dims import Factor
from skerry.units import MiB

# Saving and loading is also a way to spread out an array that a slice has left on a few workers.
_MOST_UNEVEN, _SMALL_SHARD = 2, 16 * MiB


def of(layout: Layout) -> Any:
    """`Saved.cuts`, for an array that lies like this."""
    if layout is Layout.of(layout.mesh, layout.shape, layout.placements):
        return None
    return layout.mesh, tuple(tuple((x.axes, x.cuts) for x in dim.factors) for dim in layout.dims)


def restored(saved: Saved, even: Layout) -> Layout:
    """The layout that was saved, if it has the placements of `even`. Otherwise `even`."""
    if not saved.cuts or saved.cuts[0] != even.mesh or not _is_sound(*saved.cuts):
        return even
    factors = ([Factor(cuts[-1], axes, cuts) for axes, cuts in dim] for dim in saved.cuts[1])
    layout = Layout(even.mesh, map(Dim, factors))
    if layout.shape != even.shape or layout.placements != even.placements:
        return even
    most = max(_MOST_UNEVEN * even.largest, _SMALL_SHARD // max(1, saved.itemsize))
    return layout if layout.largest <= most else even


def _is_sound(mesh: tuple[int, ...], dims: Any) -> bool:
    """Anybody may have written the record."""
    factors = [factor for dim in dims for factor in dim]
    used = [axis for axes, _ in factors for axis in axes]
    if len(dims) > 64 or len(set(used)) < len(used) or not set(used) <= set(range(len(mesh))):
        return False
    return all(
        len(cuts) == 1 + math.prod(mesh[axis] for axis in axes)
        and list(cuts) == [0, *sorted(cuts)[1:]]
        for axes, cuts in factors
    )
