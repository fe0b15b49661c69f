"""For docs/pictures.md: what every worker really holds of a small matrix, as a picture."""

import numpy as np
from IPython.display import HTML

from skerry.driver.display.forms.pictures import COLOURS
from tests.support.arrays import shards_of

CELL, GAP, TITLE = 25, 22, 18


def draw(x):
    layout, (rows, columns) = x._spec.layout, x.mesh.shape
    width, height = max(x.shape[1], 4) * CELL + GAP, x.shape[0] * CELL + TITLE + GAP // 2
    marks = []
    for rank, shard in shards_of(x).items():
        left, top = rank % columns * width, rank // columns * height + TITLE
        held = np.full(x.shape, None)
        held[layout.box(rank)] = shard
        marks.append(f'<text x="{left}" y="{top - 5}">worker {divmod(rank, columns)}</text>')
        for (i, j), value in np.ndenumerate(held):
            a, b = left + j * CELL, top + i * CELL
            paint = "#8882" if value is None else COLOURS[rank % len(COLOURS)]
            marks.append(
                f'<rect x="{a}" y="{b}" width="{CELL - 1}" height="{CELL - 1}" fill="{paint}"/>'
            )
            if value is not None:
                marks.append(
                    f'<text x="{a + 12}" y="{b + 16}" text-anchor="middle" fill="#fff">'
                    f"{value}</text>"
                )
    return HTML(
        f"<p><code>{x.placements}</code></p>"
        f'<svg viewBox="0 0 {columns * width} {rows * height}" width="{columns * width}" '
        f'style="max-width:100%" font-size="12" fill="currentColor">{"".join(marks)}</svg>'
    )
