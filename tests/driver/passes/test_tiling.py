"""Tiles, and what can be written in place."""

import math

import numpy as np
import pytest

import skerry as sk
from skerry.api.functions.reducing import reduce_by_group
from skerry.driver.passes import tiling
from skerry.plan.stages import Stage
from skerry.worker.stages.boxes import Boxes
from tests.driver.passes.support import SHARD, archive, planned, steps, stored, watching


@pytest.mark.parametrize("shape", [(40_000, 9000), (40, 3000, 3000), (6, 60, 1000, 1000)])
@pytest.mark.parametrize("turns", [1, 2, 5])
def test_a_stencil_of_any_size_is_written_over_its_operand(shape, turns):
    with sk.Mesh((2, 2), dry_run=True, sandbox=False) as mesh:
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
    with (
        sk.Mesh(2, dry_run=True, sandbox=False, memory_limit="500 MiB") as mesh,
        watching(mesh) as schedules,
    ):
        archive(tmp_path, (2**30,), (2**24,)).sum().persist()
    assert min(steps(schedules[0], Stage)[0].extents) >= 1024


def test_a_group_by_takes_tiles_as_large_with_many_groups_as_with_few(dry, tmp_path):
    def tile(count):
        x, codes = archive(tmp_path, (3600, 400, 500), (30, 400, 500)), np.arange(3600) % count
        stages = steps(planned(dry, reduce_by_group("sum", x, codes, count, 0)), Stage)
        return max(stages, key=lambda stage: stage.decoded).extents

    assert tile(2) == tile(12)


def test_another_thread_may_clear_the_remembered_tilings_at_any_moment(dry, monkeypatch):
    class ClearedAtOnce(dict):
        def __setitem__(self, key, value):
            asked.append(key)

    asked, x = [], stored(dry)
    monkeypatch.setattr(tiling, "_known", ClearedAtOnce())
    assert steps(planned(dry, (x[3:] * 2 + 1).max(axis=1)), Stage) and asked


@pytest.mark.parametrize("columns", [3, 16, 360])
def test_the_totals_of_a_tall_matrix_are_not_taken_a_column_at_a_time(dry, columns):
    x = sk.random.default_rng(0).random((2**23 // columns, columns))
    dry.wait()
    (stage,) = (y.step for y in planned(dry, x.sum(0)).instructions if type(y.step) is Stage)
    assert stage.sinks[0].loops[0] is None


@pytest.mark.parametrize("shape", [(146, -1), (146, 900, 360)])
@pytest.mark.parametrize("has_gaps", [False, True])
def test_the_tiles_behind_an_uneven_reshape_are_not_tiny(dry, shape, has_gaps):
    x = sk.random.default_rng(0).random((730, 180, 360), placements=[sk.Shard(0)] * len(dry.shape))
    dry.wait()
    y = (sk.roll(x, 1, 2) if has_gaps else x).reshape(shape)
    for result in (y.sum(0), y.cumsum(0))[: 2 - has_gaps]:
        stages = (z.step for z in planned(dry, result).instructions if type(z.step) is Stage)
        assert all(math.prod(Boxes(z, 0, z.extents).grid) < 1000 for z in stages)


@pytest.mark.parametrize(("limit", "times"), [("8 GiB", 4), ("100 MiB", 1)])
def test_a_stage_that_calls_numpy_takes_larger_tiles_if_there_is_room(limit, times):
    with sk.Mesh(2, dry_run=True, sandbox=False, memory_limit=limit) as mesh:
        x = sk.random.default_rng(0).random(2**22, "f4").persist()
        with watching(mesh) as schedules:
            (x * x).persist(), np.exp(x).persist()
    plain, called = (stage.extents[0] for x in schedules for stage in steps(x, Stage))
    assert called == times * plain
