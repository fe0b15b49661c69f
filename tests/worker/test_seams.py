"""A stencil takes each row whole, with its halo blended in at the ends, and no bit changes."""

import numpy as np
import pytest

import skerry as sk
from skerry.worker.loops.nest import Seam
from skerry.worker.stages.seams import Cell, joined
from tests.support.loops import compiled_loops
from tests.support.stages import recut


def band(rows, *cells):
    return [Cell((rows, columns), holders, {}) for columns, holders in cells]


def test_the_columns_of_a_halo_join_the_middle_of_their_rows():
    cells = [((0, 1), [1, 1, 0]), ((1, 2), [0, 1, 0]), ((2, 98), [0, 0, 0]), ((98, 99), [2, 0, 0])]
    beyond = {Seam(0, True): (1, 1), Seam(1, True): (1, 2), Seam(0, False): (2, 98)}
    assert joined(band((0, 1), *cells) + band((1, 9), *cells), "uuu") == [
        Cell((rows, (0, 99)), [0, 0, 0], beyond) for rows in [(1, 9), (0, 1)]
    ]


@pytest.mark.parametrize(("walks", "width"), [("uu", 60), ("gu", 50)])
def test_a_second_seam_or_a_strided_leaf_keeps_its_region(walks, width):
    cells = band((0, 9), ((0, 50), [0, 0]), ((50, 60), [1, 0]), ((60, 61), [2, 0]))
    widest, *rest = joined(cells, walks)
    assert widest.sides[-1] == (0, width)
    assert rest == [cell for cell in cells if cell.sides[-1][0] >= width]


def test_a_wide_cell_keeps_its_region():
    cells = band((0, 9), ((0, 60), [0, 0]), ((60, 110), [1, 0]))
    assert joined(cells, "uu") == cells


def masked(xp, x, wet):
    around = xp.roll(x, 1, -1) - xp.roll(x, -1, -1) * xp.roll(x, 1, -2)
    return xp.where(wet, x + around / 8, x)


def padded(xp, x, _):
    """Its seams have patches that stand still."""
    wide = xp.pad(x, ((0, 0), (0, 0), (1, 1)), constant_values=3)
    edge = xp.pad(x, ((0, 0), (0, 0), (1, 1)), "edge")
    wall = xp.broadcast_to(x[:1, :1, :1], (*x.shape[:-1], 1))
    east = xp.concat([x[..., 1:], wall], axis=-1) + xp.concat(
        [x[..., 1:], x[..., ::-1][..., :1]], axis=-1
    )
    return wide[..., 2:] - wide[..., :-2] / 2 + edge[..., :-2] * edge[..., 2:] / 4 + east * x / 16


def far(xp, x, _):
    """Seams lie several vectors from the ends, and one leaf has two at one end."""
    mixed = xp.concat([x[..., 5:6], x[..., :2], x[..., 3:]], axis=-1)
    return xp.roll(x, 2, -1) - xp.roll(x, 21, -1) / 2 + xp.roll(x, -19, -1) / 4 + x * mixed / 8


@pytest.mark.parametrize("dtype", ["f8", "f4"])
@pytest.mark.parametrize("step", [masked, padded, far])
@pytest.mark.parametrize("width", [13, 150])
@pytest.mark.parametrize("columns", [1, 2])
def test_chained_stencils_have_numpys_bits(meshes, columns, step, width, dtype):
    rng, mesh = np.random.default_rng(width), meshes((2, columns))
    data, wet = rng.standard_normal((3, 22, width)).astype(dtype), rng.random((22, width)) < 0.7
    want = step(np, step(np, step(np, data, wet), wet), wet)
    with mesh.as_default():
        x = sk.asarray(data, placements=(sk.Shard(1), sk.Shard(2)))
        mask = sk.asarray(wet, placements=(sk.Shard(0), sk.Shard(1)))
        with compiled_loops(mesh, True), recut(mesh, 3):
            got = step(sk, step(sk, step(sk, x, mask), mask), mask)
        assert got.to_numpy().tobytes() == want.tobytes()
