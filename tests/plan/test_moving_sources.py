"""Where an array repeats a smaller one's elements many times, it is the smaller one that moves."""

import numpy as np
import pytest
import xarray as xr
from numpy.lib.stride_tricks import sliding_window_view

import skerry as sk
from skerry import Shard
from tests.support.arrays import assert_matches

BY_TIME = Shard(0), Shard(0)
USES = {
    "quantile": lambda w: np.quantile(w, 0.9, axis=(0, -1)),
    "sort": lambda w: np.sort(w, axis=0),
    "transposed": lambda w: np.sort(w[1:, ::-1].T, axis=-1),
    "shuffle": lambda w: w[np.arange(len(w)) * 7 % len(w)],
    "both": lambda w: np.take_along_axis(w, np.argsort(w, axis=0, stable=True), axis=0),
}


def moved_by(mesh, function):
    mesh.wait()
    before = mesh.stats().bytes_moved
    result = function().persist()
    return result, mesh.stats().bytes_moved - before


@pytest.fixture
def small_is_large(mesh, monkeypatch):
    monkeypatch.setattr(mesh._program, "policy", mesh._program.policy._replace(large=2**16))


@pytest.mark.parametrize("use", USES)
def test_windows_that_are_needed_whole_move_only_their_source(mesh, small_is_large, use):
    a = np.random.default_rng(0).random((310, 12, 19))
    x = sk.asarray(a, placements=BY_TIME).persist()
    result, moved = moved_by(mesh, lambda: USES[use](sliding_window_view(x, 11, 0)))
    assert_matches(result, USES[use](sliding_window_view(a, 11, 0)))
    assert moved < (2 if use == "both" else 1.2) * a.nbytes


def test_windows_that_are_not_move_only_halos(mesh, small_is_large):
    x = sk.ones((600, 12, 19), placements=BY_TIME).persist()
    assert moved_by(mesh, lambda: np.sort(sliding_window_view(x, 11, 0)))[1] < x.nbytes / 10


def test_persisted_windows_do_not_need_their_file(mesh, small_is_large, tmp_path):
    a = np.random.default_rng(0).random((60, 12, 19))
    sk.to_zarr(sk.asarray(a), tmp_path / "a", chunks=(10, 12, 19))
    windows = sliding_window_view(sk.open_zarr(tmp_path / "a"), 5, 0)
    before = np.sort(windows, axis=0).placements
    windows.persist()
    (tmp_path / "a").rename(tmp_path / "gone")
    after = np.sort(windows, axis=0)
    assert after.placements == before
    assert_matches(after, np.sort(sliding_window_view(a, 5, 0), axis=0))


@pytest.mark.parametrize(("window", "step"), [(11, "dayofyear"), (3, "month")])
def test_windowed_percentiles_take_one_all_to_all_and_no_spill(window, step):
    with sk.Mesh((16, 32), dry_run=True, sandbox=False, memory_limit="7 GiB", spill=False) as mesh:
        x = sk.ones((10950, 1800, 3600), placements=BY_TIME).persist()
        sst = xr.DataArray(x, {"time": xr.date_range("1990", periods=len(x))}, ["time", "y", "x"])
        groups = sst.rolling(time=window, center=True).construct("near").groupby(f"time.{step}")
        _, moved = moved_by(mesh, lambda: groups.quantile(0.9, ["time", "near"]).data)
        assert moved < 1.3 * x.nbytes


def test_a_mean_over_neighbours_is_not_spilled():
    with sk.Mesh(
        (16, 32), dry_run=True, sandbox=False, memory_limit="200 MiB", spill=False
    ) as mesh:
        x = sk.random.default_rng(0).random((365, 70, n := 150_000))
        corners = (np.arange(2 * n)[:, None] // 2 + [0, 1, 400]) % n
        assert moved_by(mesh, lambda: x[..., corners].mean(-1).mean(0))[1] < 1.3 * x.nbytes
