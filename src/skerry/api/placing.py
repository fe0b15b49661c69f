"""Placements that the user asks for."""

from collections.abc import Sequence

import numpy as np

from skerry.api.array import Array
from skerry.api.calls import operation, running
from skerry.driver.operations import follow
from skerry.driver.special import donation
from skerry.layout import MONOIDS, Layout, Placement
from skerry.layout.defaults import default_layout
from skerry.plan.movement import redistribution

Placements = Sequence[Placement] | None


def layout_for(shape: tuple[int, ...], dtype: np.dtype, placements: Placements) -> Layout:
    """The layout that `placements` name on the running operation's mesh, or else the default."""
    program = running()
    if placements is None:
        return default_layout(program.mesh, shape, dtype.itemsize, program.policy.shard_above)
    layout = Layout.of(program.mesh, shape, placements)
    if layout.monoid and dtype.kind not in MONOIDS[layout.monoid].kinds:
        able = [repr(name) for name, monoid in MONOIDS.items() if dtype.kind in monoid.kinds]
        raise ValueError(
            f"an array of {dtype} cannot be made Partial({layout.monoid!r}) without changing its "
            f"values; cast it, or use one of {', '.join(able)}"
        )
    return layout


@operation
def redistribute(x: Array, placements: Sequence[Placement], donate: bool) -> Array:
    if placements is None:
        raise TypeError("redistribute needs placements, one for each mesh axis")
    value = x._get()
    layout = layout_for(x.shape, x.dtype, placements)
    if not donate:
        return Array(follow(redistribution, value, layout))._as_scalar(x._is_scalar)
    result = Array(donation.donate(value, layout))
    x._give_up()
    return result._as_scalar(x._is_scalar)
