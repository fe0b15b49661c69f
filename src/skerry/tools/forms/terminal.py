"""Arrays and meshes as text."""

from __future__ import annotations

import itertools
from typing import TYPE_CHECKING

import numpy as np

from skerry.api.handle import Handle
from skerry.layout import Shard
from skerry.layout.dims import Factor
from skerry.tools.forms import facts, values
from skerry.tools.text import grid, placed
from skerry.units import format_bytes

if TYPE_CHECKING:  # they import this package, when they are shown
    from skerry.api.array import Array
    from skerry.driver.mesh import Mesh

_WIDTH = 31


def array_values(x: Array, form: str | None = None) -> str:
    """`str(x)`, or `format(x, form)`."""
    if form:
        format(np.zeros((1,) * x.ndim, x.dtype), form)  # for NumPy's errors
    if (found := values.read_if_small(x)) is not None:
        return str(found) if form is None else format(found, form)
    return array_text(x) if x.ndim else f"Array({x._spec}, {facts.remark(x)})"


def array_text(x: Array, with_values: bool = False, names: facts.Names = ()) -> str:
    shown = values.preview(x) if with_values else ""
    spec, layout, remark = x._spec, x._spec.layout, facts.remark(x)
    lines = [
        f"Array({spec})",
        f"  {format_bytes(spec.nbytes)}, {facts.per_worker(spec)} per worker, on a mesh of "
        f"{grid(layout.mesh)}" + (f" ({remark})" if remark else ""),
    ]
    bars = list(facts.bars(layout, names))
    digits = max((len(bar.size) for bar in bars), default=0)
    width = max([6, *map(len, names)])
    lines += [
        f"  {b.label:<{width}} {b.size:>{digits}} [{_drawn(b.factor)}] {b.note}" for b in bars
    ]
    lines += [
        f"  mesh axis {axis}: {facts.role(layout, axis, names)}"
        for axis, placement in enumerate(layout.placements)
        if not isinstance(placement, Shard)
    ]
    return "\n".join([*lines, shown] if shown else lines)


def array_inline(x: Handle, width: int) -> str:
    """The longest form that fits beside a variable's name in xarray's list."""
    spec = x._spec
    forms = (
        f"skerry.Array<{spec.layout.placements}, {facts.per_worker(spec)} per worker>",
        f"skerry.Array<{spec.layout.placements}>",
        f"skerry.Array<{placed([spec])}>",
    )
    return next((form for form in forms if len(form) <= width), "skerry.Array")


def mesh_text(mesh: Mesh) -> str:
    state = facts.state(mesh._program)
    return f"Mesh({mesh.shape}{', ' * bool(state)}{state})"


def _drawn(factor: Factor) -> str:
    """One worker's part is filled in, and the cuts are marked."""
    cells = ["."] * _WIDTH
    ends = [cut * (_WIDTH + 1) // max(factor.size, 1) - 1 for cut in sorted(set(factor.cuts))]
    for end in ends[1:-1]:
        cells[max(end, 0)] = "|"
    for start, stop in itertools.islice(itertools.pairwise(ends), 1):
        cells[start + 1 : max(stop, 1)] = "#" * (max(stop, 1) - start - 1)
    return "".join(cells)
