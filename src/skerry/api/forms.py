"""Arrays as text and as HTML. Only the elements of a small array are ever waited for."""

from __future__ import annotations

import itertools
from html import escape
from typing import TYPE_CHECKING, Any

import numpy as np

from skerry.api.calls import operation, running
from skerry.api.handle import Handle
from skerry.driver import unfinished
from skerry.driver.display.forms import facts, pictures
from skerry.driver.display.forms.meshes import card
from skerry.driver.display.forms.text import grid, placed
from skerry.layout import Shard
from skerry.layout.dims import Factor
from skerry.units import format_bytes

if TYPE_CHECKING:  # it imports this module
    from skerry.api.array import Array

_WIDTH = 31
_MOST_ELEMENTS = 10_000


def array_values(x: Array, form: str | None = None) -> str:
    """`str(x)`, or `format(x, form)`."""
    if form:
        format(np.zeros((1,) * x.ndim, x.dtype), form)  # for NumPy's errors
    if (elements := _read_if_small(x)) is not None:
        return str(elements) if form is None else format(elements, form)
    return array_text(x) if x.ndim else f"Array({x._spec}, {_remark(x)})"


def array_text(x: Array, with_values: bool = False, names: facts.Names = ()) -> str:
    shown = _preview(x) if with_values else ""
    spec, layout, remark = x._spec, x._spec.layout, _remark(x)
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


def array_html(x: Array, with_values: bool, names: facts.Names = ()) -> str:
    spec, shown = x._spec, _preview(x) if with_values else ""
    fields = {
        "shape": str(spec.shape),
        "dtype": str(spec.dtype),
        "size": format_bytes(spec.nbytes),
        "per worker": facts.per_worker(spec),
        "placements": str(spec.layout.placements),
        "mesh": grid(spec.layout.mesh),
    }
    body = f'<pre style="margin:0 0 10px;overflow:auto">{escape(shown)}</pre>' if shown else ""
    return card("skerry.Array", _remark(x), fields, body + pictures.layout_picture(spec, names))


def _remark(x: Handle) -> str:
    x = getattr(x, "ticks", x)  # which hold an array of dates
    if x._value is None and x._family is None:
        return "donated"
    return facts.state(x._program)


@operation
def output(*arrays: Array) -> None:
    """Count on a dry run the work of printing or writing these, which the job may then drop."""
    unfinished.plan_pass(running(), [x._get() for x in arrays])


def _read_if_small(x: Array) -> Any:
    """What NumPy would have in its place. None if it is large, or was never to have values.

    It is a read like any other, so it raises if the mesh has failed or closed.
    """
    if x.size > _MOST_ELEMENTS or _remark(x) == "donated":
        return None
    if x._program.session is None:
        if not x._program.closed:
            output(getattr(x, "ticks", x))
        return None
    elements = x.to_numpy()
    return elements[()] if x._is_scalar else elements


def _preview(x: Array) -> str:
    """For a notebook, where an error is shown in the place of the values."""
    recovers = getattr(x._program.session, "automatic", False)
    if _remark(x) == "closed" or (_remark(x) == "failed" and not recovers):
        return ""  # The remark says why.
    try:
        elements = _read_if_small(x)
    except Exception as error:
        return f"{type(error).__name__}: {error}"
    return "" if elements is None else str(elements)


def _drawn(factor: Factor) -> str:
    """One worker's part is filled in, and the cuts are marked."""
    cells = ["."] * _WIDTH
    ends = [cut * (_WIDTH + 1) // max(factor.size, 1) - 1 for cut in sorted(set(factor.cuts))]
    for end in ends[1:-1]:
        cells[max(end, 0)] = "|"
    for start, stop in itertools.islice(itertools.pairwise(ends), 1):
        cells[start + 1 : max(stop, 1)] = "#" * (max(stop, 1) - start - 1)
    return "".join(cells)
