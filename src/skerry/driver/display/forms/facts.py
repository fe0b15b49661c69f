"""What there is to say about a layout, for both kinds of picture."""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from skerry.driver.program.program import Program
from skerry.layout import Layout, Partial, Shard, Spec
from skerry.layout.dims import Factor
from skerry.layout.layout import parts_by_rank
from skerry.units import format_bytes

Names = tuple[str, ...]  # xarray's, for the dimensions; or none


class Bar(NamedTuple):
    """A dimension, or one factor of a dimension that was made by merging others."""

    label: str
    size: str
    factor: Factor

    @property
    def note(self) -> str:
        axes, cuts = self.factor.axes, self.factor.cuts
        if not axes:
            return "whole"
        lengths = np.diff(cuts)
        filled, empty = lengths[lengths > 0], int((lengths == 0).sum())
        each = _between(*map(str, (filled.min(), filled.max()))) if filled.size else "0"
        parts = f"{len(filled)} part{'s' * (len(filled) != 1)} of {each}"
        by = f"axis {axes[0]}" if len(axes) == 1 else f"axes {', '.join(map(str, axes))}"
        return parts + (f" and {empty} empty" if empty else "") + f", by mesh {by}"


def name_of(dim: int, names: Names) -> str:
    return names[dim] if names else f"dim {dim}"


def bars(layout: Layout, names: Names = ()) -> Iterator[Bar]:
    for index, dim in enumerate(layout.dims):
        for k, factor in enumerate(dim.factors):
            yield Bar("" if k else name_of(index, names), f"{'x ' * bool(k)}{factor.size}", factor)


def role(layout: Layout, axis: int, names: Names = ()) -> str:
    """What the workers along one mesh axis hold."""
    placement, count = layout.placements[axis], layout.mesh[axis]
    if isinstance(placement, Shard):
        return f"splits {name_of(placement.dim, names)}"
    if isinstance(placement, Partial):
        return f"{count} term{'s' * (count > 1)} of a pending {placement.op}"
    return f"{count} equal copies" if count > 1 else "one copy"


def held(spec: Spec) -> np.ndarray:
    """Each rank's bytes."""
    layout = spec.layout
    nbytes = np.full(math.prod(layout.mesh), float(spec.dtype.itemsize))
    for dim in layout.dims:
        nbytes *= np.take(dim.lengths, parts_by_rank(layout.mesh, dim.axes))
    return nbytes


def per_worker(spec: Spec) -> str:
    each = held(spec)
    return _between(format_bytes(each.min()), format_bytes(each.max()))


def state(program: Program) -> str:
    """Empty for a mesh that is running."""
    session = program.session
    if program.closed or session is None:
        return "closed" if program.closed else "dry run"
    if getattr(session, "released", False):
        return "released"
    return "" if session.failure is None else "failed"


def _between(low: str, high: str) -> str:
    return low if low == high else f"{low} to {high}"
