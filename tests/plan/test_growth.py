"""Ten times the operands or the turns take no more than about ten times the work."""

from unittest import mock

import numpy as np
import pytest
import xarray as xr
import zarr

import skerry as sk
from skerry.driver.data import transfers
from skerry.driver.passes import schedule
from skerry.io.formats.reading import blocks
from skerry.plan.exchange import Exchange
from skerry.scipy import stats
from tests.driver.passes.support import steps, watching

S, R = sk.Shard, sk.Replicate()


def widest_exchange(seen):
    return max((x for found in seen for x in steps(found, Exchange)), key=lambda x: len(x.sources))


def test_a_stack_of_many_small_arrays_sends_each_in_one_piece(mesh):
    data = np.random.default_rng(0).random((40, 400))
    x = sk.asarray(data, placements=(S(0), S(1)))
    parts = [x + k for k in range(300)]
    mesh.wait()
    with watching(mesh) as seen:
        joined = sk.stack(parts)
        del parts
        np.testing.assert_array_equal(joined.to_numpy(), data + np.arange(300)[:, None, None])
    rounds = widest_exchange(seen).rounds
    assert (rounds.slices, len(rounds.by_source)) == (1, 300)
    assert rounds.total > 1


@pytest.mark.parametrize("donated", [False, True])
@pytest.mark.parametrize("axis", [0, 1, 2])
@pytest.mark.parametrize("join", [np.stack, np.concatenate])
def test_many_unlike_arrays_are_joined_in_rounds(mesh, monkeypatch, join, axis, donated):
    """They lie in several ways, and some are the same array, or views of one."""
    monkeypatch.setattr(mesh._program, "policy", mesh._program.policy._replace(floor=2**14))
    data = np.random.default_rng(axis).random((150, 6, 12, 50))
    places = [(S(1), S(2)), (S(2), R), (S(2), S(1)), (R, R)]
    base = sk.asarray(data[:20], placements=(S(2), S(3))) * 1
    parts = [sk.asarray(x, placements=places[k % 4]) * 1 for k, x in enumerate(data)]
    mesh.wait()
    before = mesh.stats().bytes_moved - mesh._program.ledger.moved
    joined = join([*base[:10], *parts, parts[0], *base[10:]], axis)
    if donated:
        del base, parts
    wanted = join([*data[:10], *data, data[0], *data[10:20]], axis)
    np.testing.assert_array_equal(joined.to_numpy(), wanted)
    assert mesh.stats().bytes_moved - mesh._program.ledger.moved == before


def test_a_loop_over_the_days_of_a_file_is_not_planned_again_and_again(tmp_path, monkeypatch):
    days, planned = 1500, []
    data = np.random.default_rng(0).integers(0, 9, (days, 4, 6)).astype(float)
    zarr.create_array(tmp_path / "days", data=data, chunks=(100, 4, 6))

    def count(name, batch, _):
        planned.append(len(batch.calls) * (name == "building"))

    monkeypatch.setattr(schedule, "observers", [count])
    with sk.Mesh(2) as mesh, mesh._program.lock:
        total = 0
        for day in sk.open_zarr(tmp_path / "days"):
            total = total + day
        np.testing.assert_array_equal(total.to_numpy(), data.sum(0))
    assert max(planned) < days


@pytest.mark.parametrize("groups", ["time.month", "time.year", "time.dayofyear"])
def test_a_loop_of_group_bys_over_forty_years_uploads_no_codes(mesh, groups):
    """Each upload ends a batch. Only days of the year change too often to go in an instruction."""
    data = np.random.default_rng(0).random((14_611, 7))
    plain = xr.DataArray(
        data, {"time": xr.date_range("1979-03-09", periods=len(data))}, ("time", "x")
    )
    ours = plain.copy(data=sk.asarray(data))
    with mock.patch.object(transfers, "_filled", wraps=transfers._filled) as upload:
        found = [(ours * k).groupby(groups).max() for k in range(3)]
    assert upload.called == (groups == "time.dayofyear")
    for k, x in enumerate(found):
        np.testing.assert_array_equal(x, (plain * k).groupby(groups).max())


def test_the_days_of_a_batch_are_listed_together(tmp_path, monkeypatch):
    zarr.create_array(tmp_path / "days", shape=(1200, 6), chunks=(1, 6), dtype="f8", fill_value=1)
    monkeypatch.setattr(blocks, "unless_silent", threads := mock.Mock(wraps=blocks.unless_silent))
    with sk.Mesh(2) as mesh, mesh._program.lock:
        days = sk.open_zarr(tmp_path / "days")
        np.testing.assert_array_equal(sum(days[k] for k in range(100)).to_numpy(), [100] * 6)
    assert 0 < threads.call_count < 10


def kalman_filter(x, observations):
    for column, value in observations:
        seen = x[:, column]
        spread = seen - seen.mean()
        variance = spread @ spread / (len(x) - 1) + 0.1
        gain = spread @ (x - x.mean(0)) / (len(x) - 1) / variance
        x = x + gain * (value - seen.mean()) - np.outer(spread, gain) / 2
    return x


@pytest.mark.parametrize("placements", [(S(1), S(1)), (S(0), S(1)), (R, R)])
def test_a_loop_over_observations_is_planned_only_at_first(mesh, monkeypatch, placements):
    rng, planned = np.random.default_rng(0), []
    data, count = rng.random((12, 600)), 400
    observations = list(zip(rng.integers(0, 600, count).tolist(), rng.random(count)))
    monkeypatch.setattr(schedule, "observers", [lambda name, *_: planned.append(name)])
    with watching(mesh) as batches, mesh._program.lock:
        found = kalman_filter(sk.asarray(data, placements=placements), observations).to_numpy()
    np.testing.assert_allclose(found, kalman_filter(data, observations), 1e-9)
    assert planned.count("building") <= 8 < len(batches) // 2


@pytest.mark.parametrize("method", ["linear", "nearest"])
@pytest.mark.parametrize(("old", "new"), [("D", "6h"), ("MS", "D"), ("D", "7h"), ("D", "3D")])
def test_an_archive_is_interpolated_to_other_times(mesh, method, old, new):
    """Some of the new times lie before the first, and some after the last."""
    times, data = xr.date_range("2001", periods=13, freq=old), np.random.default_rng(1).random
    field = xr.DataArray(data((13, 4, 5), "f4"), {"time": times}, ("time", "y", "x"))
    field[5, 1] = np.nan
    wanted = xr.date_range("2000-12-31T18", times[-1] + np.timedelta64(20, "h"), freq=new)
    ours = field.copy(data=sk.asarray(field.data, placements=(S(0), S(0))))
    found, expected = (x.interp(time=wanted, method=method) for x in (ours, field))
    xr.testing.assert_allclose(found.compute(), expected, rtol=1e-6)


@pytest.mark.parametrize("method", ["linear", "nearest"])
@pytest.mark.parametrize(("old", "count", "new"), [("D", 14_600, "6h"), ("MS", 480, "D")])
def test_interpolation_to_finer_times_is_streamed(tmp_path, method, old, count, new):
    times = xr.date_range("1980", periods=count, freq=old)
    zarr.create_array(tmp_path / "a", shape=(count, 1800, 3600), chunks=(1, 1800, 3600), dtype="f4")
    with sk.Mesh(8, dry_run=True, sandbox=False, memory_limit="1 GiB") as mesh:
        field = xr.DataArray(sk.open_zarr(tmp_path / "a"), {"time": times}, ("time", "y", "x"))
        finer = field.interp(time=xr.date_range(times[0], times[-1], freq=new), method=method)
        (finer.data**2).max().persist()
        cost = mesh.stats()
    assert cost.bytes_spilled < field.nbytes / 10
    assert cost.bytes_read < 1.2 * field.nbytes


def test_the_tables_of_siegels_slopes_are_counted():
    with sk.Mesh(2, dry_run=True, sandbox=False, memory_limit="300 MiB"):
        stats.siegelslopes(sk.ones((3650, 4)), axis=0).slope.persist()
        with pytest.raises(sk.PlanError, match="memory_limit"):
            stats.siegelslopes(sk.ones((7300, 4)), axis=0).slope.persist()
