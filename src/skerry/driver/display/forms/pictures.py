"""A layout in SVG: a bar for each dimension, beside the grid of workers.

A box cannot show four dimensions, or a dimension of several factors, and bars can. Each mesh axis
has one colour, in the grid's labels and in the bars that it cuts.
"""

import itertools
import math
from collections.abc import Iterator, Sequence
from html import escape

import numpy as np

from skerry.driver.display.forms import facts
from skerry.layout import Spec
from skerry.layout.layout import parts_by_rank

# Mid-tones, which read on both light and dark pages.
COLOURS = ("#2f7fd0", "#d9730d", "#1a9c77", "#b45fb0", "#c9484a", "#8a8f1f")
_GREY = "#8a939c"
_ROW, _BAR, _BARS_AT, _GRID_AT = 36, 256, 112, 410
_GRID = 290, 150  # the most room that the workers take


def layout_picture(spec: Spec, names: facts.Names = ()) -> str:
    layout, held = spec.layout, facts.held(spec)
    bars = list(facts.bars(layout, names))
    marks = [mark for row, bar in enumerate(bars) for mark in _bar(bar, 4 + row * _ROW)]
    # The workers that hold the same elements as the first that holds any.
    piece = parts_by_rank(layout.mesh, tuple(a for dim in layout.dims for a in dim.axes))
    marked = (piece == piece[np.argmax(held > 0)]) & (held > 0)
    shades = np.where(marked, 1, 0.06 + 0.34 * held / max(held.max(), 1))
    left = _GRID_AT if bars else 0
    cells, bottom = _cells(layout.mesh, [("#5f6b78", round(s, 1)) for s in shades], left)
    marks += cells
    if layout.partial:
        marks += _plus_signs(layout.mesh, np.flatnonzero(held), left)
    for axis in range(len(layout.mesh)):
        bottom += 16
        arrow = ":" if len(layout.mesh) == 1 else " \u2192" if axis else " \u2193"
        label = f"mesh axis {axis}{arrow} {facts.role(layout, axis, names)}"
        marks.append(_text(left, bottom, label, _colour(axis)))
    height = max(bottom, len(bars) * _ROW) + 18
    key = "Solid: one piece of the array, and every worker that holds "
    key += "a term of it." if layout.partial else "it."
    marks.append(_text(0, height, key, _GREY))
    return _svg(_GRID_AT + _GRID[0], height + 6, marks, f"How {spec} lies on its mesh")


def machines_picture(mesh: tuple[int, ...], machines: Sequence[int]) -> str:
    """The workers, coloured by their machine's number."""
    cells, bottom = _cells(mesh, [(_colour(machine), 0.75) for machine in machines], 0)
    return _svg(_GRID[0], bottom + 2, cells, "The workers, coloured by machine")


def columns_of(mesh: Sequence[int]) -> int:
    """The first axis runs down and the others across. A mesh of one axis is wrapped."""
    return math.prod(mesh[1:]) if len(mesh) > 1 else min(mesh[0], 32)


def _bar(bar: facts.Bar, top: int) -> Iterator[str]:
    size, axes, cuts = bar.factor
    colour = _colour(axes[0]) if axes else _GREY
    yield _text(0, top + 12, bar.label if len(bar.label) < 10 else f"{bar.label[:7]}\u2026")
    yield _text(_BARS_AT - 8, top + 12, bar.size, anchor="end")
    ends = sorted({_BAR * cut // max(size, 1) for cut in cuts})
    if len(ends) > _BAR // 3:  # too fine to draw each
        ends = [*range(0, _BAR - 2, 3), _BAR]
    boxes = [
        f"M{_BARS_AT + a} {top}h{b - a - 1}v15h{a + 1 - b}z" for a, b in itertools.pairwise(ends)
    ]
    yield _path(boxes[:1], colour, 1) + _path(boxes[1:], colour, 0.35)
    yield _text(_BARS_AT, top + 28, bar.note, colour)


def _geometry(mesh: tuple[int, ...]) -> tuple[int, int, float]:
    columns = columns_of(mesh)
    rows = -(-math.prod(mesh) // columns)
    side = min(26, _GRID[0] / columns, _GRID[1] / rows)
    return rows, columns, int(side) or side


def _cells(
    mesh: tuple[int, ...], paints: Sequence[tuple[str, float]], left: int
) -> tuple[list[str], int]:
    rows, columns, side = _geometry(mesh)
    inner = side - 1 if side > 3 else side
    by_paint: dict[tuple[str, float], list[str]] = {}
    for rank, paint in enumerate(paints):
        x, y = left + rank % columns * side, 4 + rank // columns * side
        by_paint.setdefault(paint, []).append(f"M{x:g} {y:g}h{inner:g}v{inner:g}h-{inner:g}z")
    return [_path(x, *paint) for paint, x in by_paint.items()], 4 + math.ceil(rows * side)


def _plus_signs(mesh: tuple[int, ...], ranks: np.ndarray, left: int) -> list[str]:
    _, columns, side = _geometry(mesh)
    arm, strokes = side // 4, []
    for rank in ranks:
        x, y = left + (rank % columns + 0.5) * side - 0.5, 3.5 + (rank // columns + 0.5) * side
        strokes.append(f"M{x - arm:g} {y:g}h{2 * arm:g}m-{arm:g} -{arm:g}v{2 * arm:g}")
    return [f'<path d="{"".join(strokes)}" stroke="#fff"/>'] if arm else []


def _colour(number: int) -> str:
    return COLOURS[number % len(COLOURS)]


def _path(outlines: Sequence[str], colour: str, opacity: float) -> str:
    return f'<path d="{"".join(outlines)}" fill="{colour}" opacity="{opacity:g}"/>'


def _text(
    x: float, y: float, text: str, colour: str = "currentColor", anchor: str = "start"
) -> str:
    return f'<text x="{x}" y="{y}" fill="{colour}" text-anchor="{anchor}">{escape(text)}</text>'


def _svg(width: int, height: int, marks: Sequence[str], label: str) -> str:
    return (
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}" '
        f'viewBox="0 0 {width} {height}" style="max-width:100%" font-family="sans-serif" '
        f'font-size="12" role="img" aria-label="{escape(label)}">{"".join(marks)}</svg>'
    )
