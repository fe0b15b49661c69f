"""Placements that the user asks for."""

from collections.abc import Sequence

import numpy as np

from skerry.api.array import Array
from skerry.api.calls import operation, running
from skerry.driver import operations
from skerry.driver.special import donation
from skerry.layout import Layout, Placement
from skerry.ops import placing

Placements = Sequence[Placement] | None


def layout_for(shape: tuple[int, ...], dtype: np.dtype, placements: Placements) -> Layout:
    """The layout that `placements` name on the running operation's mesh, or else the default."""
    return placing.layout_for(running().mesh, running().policy, shape, dtype, placements)


@operation
def redistribute(x: Array, placements: Sequence[Placement], donate: bool) -> Array:
    if placements is None:
        raise TypeError("redistribute needs placements, one for each mesh axis")
    value = x._get()
    layout = layout_for(x.shape, x.dtype, placements)
    if not donate:
        return Array(operations.redistribute(value, layout))._as_scalar(x._is_scalar)
    result = Array(donation.donate(value, layout))
    x._give_up()
    return result._as_scalar(x._is_scalar)
