"""Which values are stored, and which are computed by their readers."""

import numpy as np
import pytest

import skerry as sk
from skerry.api.grouping import reduce_groups
from skerry.driver.passes import schedule
from skerry.plan.stages import Stage
from tests.driver.passes.support import SHARD, archive, batch_of, planned, steps, stored, watching


def test_a_selection_reaches_its_source(dry):
    x = stored(dry)
    corner = sk.exp(x * 2 + sk.sin(x))[:8, :8].copy()
    assert planned(dry, corner).peak < SHARD / 8


def test_a_reduction_is_stored_though_its_readers_are_asked_to_compute_it(dry):
    """A reader took the first tile's part of each sum for the whole."""
    y = stored(dry).sum(axis=1) + 1
    batch = batch_of(dry, y)
    found = schedule.schedule(batch._replace(rematerialised=frozenset(range(len(batch.calls)))))
    lazy = [stage.members[-1].step.name for stage in steps(found, Stage) if stage.lazy]
    assert "reduce" not in lazy


def test_a_scan_across_a_files_order_is_computed_once(tmp_path):
    """Each block that was written once had whole columns computed again."""
    with sk.Mesh(2, dry_run=True, sandbox=False, past_writes=True) as mesh, watching(mesh) as seen:
        x = archive(tmp_path, (3650, 180, 360), (10, 180, 360))
        x = x.redistribute((sk.Shard(1),))
        sk.to_zarr(sk.cumulative_sum(x - 15, axis=0) / 7, tmp_path / "out", chunks=(10, 90, 360))
    lazy = [x for each in seen for x in steps(each, Stage) if x.lazy]
    assert not any(member.step.name == "scan" for x in lazy for member in x.members)


@pytest.mark.parametrize("is_normalised", [False, True])
def test_a_total_over_the_turns_of_a_loop_does_not_hold_every_turn(dry, is_normalised):
    x, total = stored(dry), stored(dry)
    with dry._program.lock:
        for _ in range(40):
            x = x + 0.1 * (sk.roll(x, 1, 0) + sk.roll(x, -1, 0) - 2 * x)
            x = x / x.max() if is_normalised else x
            total = total + x
        assert planned(dry, x, total).peak < 3 * SHARD


@pytest.mark.parametrize("is_turned", [False, True])
def test_nor_does_a_total_over_turns_that_are_independent(dry, is_turned):
    x, total = stored(dry), stored(dry)
    with dry._program.lock:
        for k in range(30):
            y = sk.sin(x * k)
            y = sk.sort(y, axis=0).redistribute(x.placements) if is_turned else y - y.mean(axis=0)
            total = total + y
        del y
        assert planned(dry, total).peak < 5 * SHARD


@pytest.mark.parametrize(("days", "limit"), [(5, "3 GiB"), (30, "3.62 GiB")])
def test_the_panels_of_a_group_by_are_sent_straight_from_the_file(tmp_path, days, limit):
    """A chunk of 30 days has 538 MiB, and four of those are counted for reading part of one."""
    with sk.Mesh(16, dry_run=True, sandbox=False, memory_limit=limit, spill=False) as mesh:
        x = archive(tmp_path, (7305, 1534, 3068), (days, 1534, 3068)).transpose(1, 2, 0)
        reduce_groups(x, np.arange(7305) % 365, 365, "max").persist()
        assert mesh.stats().bytes_read < 1.01 * x.nbytes


def test_maps_that_must_be_stored_are_not_stored_as_time_series(tmp_path):
    """Each map then touched every page of the spill, and a percentile took ten times as long."""
    with (
        sk.Mesh(4, memory_limit="50 MiB", dry_run=True, sandbox=False, past_writes=True) as mesh,
        watching(mesh) as seen,
    ):
        series = sk.moveaxis(archive(tmp_path, (3650, 180, 360), (10, 180, 360)), 0, -1)
        sk.to_zarr(sk.quantile(series, 0.9, axis=-1), tmp_path / "out")
    spilled = [x for each in seen for x in each.instructions if each.spilled & {*x.results}]
    assert [x.step.results[0].shape for x in spilled] == [(3650, 180, 360)]
