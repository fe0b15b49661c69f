"""A result is written over its input whatever the tiles read, and never before they have."""

from unittest import mock

import numpy as np
import pytest

import skerry as sk
from skerry.worker import memory
from skerry.worker.stages import patches, writeback
from skerry.worker.stages.boxes import Span
from tests.support.loops import compiled_loops
from tests.support.stages import recut

PROGRAMS = {
    "elementwise": lambda xp, x: x * 2 + 1,
    "stencil": lambda xp, x: xp.roll(x, 1, 0) + xp.roll(x, -1, 0) * 3 - xp.roll(x, 2, 1),
    "shift": lambda xp, x: xp.concat([x[:1], x[:-1]]) * 2,
    "reversal": lambda xp, x: x[::-1, ::-1] * 2,
    "transpose": lambda xp, x: x + 2 * x.T,
    "reshape": lambda xp, x: x.reshape(-1)[::-1].reshape(x.shape) - x,
    "broadcast": lambda xp, x: x - x[:1] * x[:, -1:],
    "kernel": lambda xp, x: xp.cos(x[::-1] * 0) + x,
    "sum": lambda xp, x: xp.sum(x[:, :, None] * x.T[:, None, :], axis=2),
    "max": lambda xp, x: xp.max(x[:, :, None] - x.T[None, :, :], axis=2),
}


@pytest.mark.parametrize("compiled", [False, True], ids=["numpy", "compiled"])
@pytest.mark.parametrize("name", PROGRAMS)
def test_any_tiles_can_be_written_over_their_input(meshes, name, compiled):
    mesh, data = meshes((1,)), np.random.default_rng(0).permutation(23.0 * np.arange(529))
    data, policy = data.reshape(23, 23), mesh._program.policy._replace(tile=256)
    with mesh.as_default(), mock.patch.object(mesh._program, "policy", policy):
        x = sk.asarray(data)
        mesh.wait()
        with compiled_loops(mesh, compiled), recut(mesh, 25) as written_over:
            result = PROGRAMS[name](sk, x)
        assert sum(written_over)
        assert np.array_equal(result.to_numpy(), PROGRAMS[name](np, data))


def test_a_periodic_stencil_keeps_only_a_few_rows_waiting():
    rows, everything = np.arange(100), Span(np.array([0]), np.array([8]))
    spans = Span(rows, rows + 1), everything
    # Each row reads those on both sides, and the first and the last read each other.
    shifts = [((1, 100), -1), ((0, 99), 1), ((0, 1), 99), ((99, 100), -99)]
    reads = [
        writeback.Read(patches.Patch((side, (0, 8)), patches.Block(3), 64 * by, (64, 8)), spans, 8)
        for side, by in shifts
    ]
    assert writeback.Delay((100,), [range(100)], (100, 8), 8, spans, reads).slots == 3


def test_a_box_that_no_patch_holds_is_refused():
    held = [patches.Patch((side,), patches.Block(3), 0, (8,)) for side in [(0, 4), (5, 9)]]
    patches.check_covered(held, (9,), (Span(np.array([0, 5]), np.array([4, 9])),), "roll")
    with pytest.raises(RuntimeError, match=r"needs the box \[\(4, 5\)\] of roll"):
        patches.check_covered(held, (9,), (Span(np.array([0, 4]), np.array([4, 9])),), "roll")


def test_the_workers_of_this_suite_poison_fresh_memory(mesh):
    def fresh(comm):
        return min(memory.empty((9,), np.dtype(float)).min(), memory.Scratch(64).bytes[:64].min())

    assert sk.local_map(fresh, placements=(sk.Replicate(),) * mesh.ndim).to_numpy() == 0x7F
