"""Tiles, and what can be written in place."""

import pytest

import skerry as sk
from skerry.plan.stages import Stage
from tests.driver.passes.support import SHARD, archive, planned, steps, stored, watching


@pytest.mark.parametrize("shape", [(40_000, 9000), (40, 3000, 3000), (6, 60, 1000, 1000)])
@pytest.mark.parametrize("turns", [1, 2, 5])
def test_a_stencil_of_any_size_is_written_over_its_operand(shape, turns):
    with sk.Mesh((2, 2), dry_run=True) as mesh:
        x = sk.random.default_rng(0).random(shape)
        mesh.wait()
        for _ in range(turns):
            x = x + 0.1 * (sk.roll(x, 1, -1) + sk.roll(x, -1, -2) + sk.roll(x, 1, -2) - 3 * x)
        assert planned(mesh, x).peak < x.nbytes / 4 / 8


def test_a_reversal_is_not_thought_to_be_in_place(dry):
    x = sk.asarray(stored(dry), placements=(sk.Shard(1),)) * 1
    dry.wait()
    x = x[::-1] + 1
    assert planned(dry, x).peak >= SHARD / 2


def test_chunks_too_large_for_the_limit_do_not_make_tiles_of_one_element(tmp_path):
    with sk.Mesh(2, dry_run=True, memory_limit="500 MiB") as mesh, watching(mesh) as schedules:
        archive(tmp_path, (2**30,), (2**24,)).sum().persist()
    assert min(steps(schedules[0], Stage)[0].extents) >= 1024
