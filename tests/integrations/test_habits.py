"""What people who come from Dask do without thinking."""

import subprocess
import sys

import dask
import dask.array
import distributed
import numba
import numpy as np
import pytest
import xarray as xr
from scipy import ndimage
from sklearn.metrics.pairwise import chi2_kernel

import skerry as sk
from tests.compat.support import field

SKERRY = {"chunked_array_type": "skerry"}
PLAIN = field(time=12, lat=6, lon=8)


@pytest.fixture
def ours(mesh):
    return PLAIN.chunk(lat=4, **SKERRY)


def test_only_a_read_that_nobody_asked_for_has_a_limit(ours, monkeypatch):
    monkeypatch.setattr(sys.modules["skerry.api.array"], "_IMPLICIT_READ", 100)
    assert np.array_equal(ours.values, PLAIN) and ours.to_series().equals(PLAIN.to_series())
    with pytest.raises(sk.PlanError, match="to_numpy"):
        np.asarray(ours)


def test_values_can_be_edited_once_no_array_could_show_the_edit(ours):
    celsius = ours.mean("time").values
    celsius -= 273.15
    mean = ours.mean("time")
    first, part = mean.values, mean[0].values
    assert not first.flags.writeable and not part.flags.writeable
    lone, parent = mean + 1, mean + 2
    of_lone, of_parent, view = lone.values, parent.values, parent[0]
    twice = mean + 3
    of_twice = twice.values, twice.values
    del lone, parent, twice
    assert not of_twice[0].flags.writeable
    assert of_lone.flags.writeable and not of_parent.flags.writeable and view.size


def test_a_write_to_a_read_only_copy_is_followed_by_the_cure():
    script = "import numpy as np, skerry as sk\nsk.Mesh(1); x = sk.ones(3); np.asarray(x)[0] = 2"
    done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert done.returncode and "use `.to_numpy()`" in done.stderr.splitlines()[-1]


def test_numba_is_told_what_to_do(mesh):
    with pytest.raises(TypeError, match="apply_gufunc"):
        numba.njit(lambda x: x)(sk.ones(3))


def test_booleans_whose_gaps_were_filled_take_logic(ours):
    def spells(x):
        return (x > 0).shift(time=1).fillna(False) & (x > 0)

    xr.testing.assert_equal(spells(ours).compute(), spells(PLAIN).astype(bool))
    for floats in ((ours > 0).shift(time=1), ours):
        with pytest.raises(TypeError):
            floats & (ours > 0)


def test_map_blocks_takes_a_template_without_chunks(ours):
    mean = ours.map_blocks(lambda block: block.mean("time"), template=PLAIN.mean("time"))
    assert mean.chunks == ((4, 2), (8,))
    xr.testing.assert_allclose(mean.compute(), PLAIN.mean("time"))


def test_one_large_chunk_is_still_numpys(mesh, monkeypatch):
    monkeypatch.setattr("skerry.integrations.xarray.blocks.AUTO_BYTES", 100)
    x = PLAIN.chunk(time=-1, **SKERRY)
    assert x.map_blocks(lambda a: a * 0 + isinstance(a.data, np.ndarray), template=x).min() == 1


def test_a_data_set_may_hold_dasks_arrays_too(ours, tmp_path):
    mask = PLAIN.isel(time=0, drop=True) > 0
    mixed = ours.to_dataset().assign(mask=mask.chunk(lat=4, chunked_array_type="dask"))
    expected = PLAIN.to_dataset().assign(mask=mask)
    mixed.to_zarr(tmp_path / "now")
    mixed.to_zarr(tmp_path / "later", compute=False).compute()
    for ds in (mixed, mixed.unify_chunks().persist(), *map(xr.open_zarr, tmp_path.iterdir())):
        xr.testing.assert_equal(ds.compute(), expected)
    xr.testing.assert_equal(mixed.v.where(mixed.mask).compute(), PLAIN.where(mask))


def test_a_client_opens_files_and_runs_delayed_writes(ours, tmp_path, downloads):
    names = [tmp_path / f"{k}.nc" for k in range(2)]
    for k, name in enumerate(names):
        PLAIN[6 * k : 6 * k + 6].to_netcdf(name)

    def opened(**options):
        return xr.open_mfdataset(names, parallel=True, **SKERRY, **options).v

    with distributed.Client(n_workers=1, threads_per_worker=1, dashboard_address=None):
        whole, part = opened(), opened(preprocess=lambda ds: ds.isel(lat=[3, 1], lon=2))
        assert whole.data.mesh is part.data.mesh is ours.data.mesh and not downloads
        with pytest.raises(TypeError, match="parallel=False"):
            opened(preprocess=lambda ds: ds + 1)

        write = ours.to_zarr(tmp_path / "out.zarr", compute=False)
        assert xr.open_zarr(tmp_path / "out.zarr", chunks=None).v.isnull().all()
        dask.compute(write, ours.to_netcdf(tmp_path / "out.nc", compute=False))
        xr.zeros_like(PLAIN).to_zarr(tmp_path / "out.zarr", mode="r+")
        write.compute()  # which writes again
        failing = xr.apply_ufunc(lambda a: 1 // 0, ours, dask="parallelized", output_dtypes=[float])
        with pytest.raises(ZeroDivisionError):
            failing.to_zarr(tmp_path / "failing", compute=False).compute()
    xr.testing.assert_equal(whole.compute(), PLAIN)
    xr.testing.assert_equal(part.compute(), PLAIN.isel(lat=[3, 1], lon=2))
    for name in ("out.zarr", "out.nc"):
        xr.testing.assert_equal(xr.load_dataarray(tmp_path / name), PLAIN)


def test_scikit_learns_compiled_code_takes_our_arrays(mesh):
    data = abs(PLAIN.values[0])
    np.testing.assert_array_equal(chi2_kernel(x := sk.asarray(data), x), chi2_kernel(data, data))


@pytest.mark.parametrize("last", ["2000-01-03", "NaT"])
def test_dates_are_encoded_in_narrow_integers_and_keep_their_gaps(mesh, tmp_path, last):
    dates = xr.DataArray(np.array(["2000-01-02", last], "M8[ns]"), name="day")
    encoding = {"day": {"units": "days since 2000-01-01", "dtype": "i2", "_FillValue": -9}}
    dates.chunk(**SKERRY).to_netcdf(tmp_path / "a.nc", encoding=encoding)
    xr.testing.assert_equal(xr.load_dataarray(tmp_path / "a.nc"), dates)


@pytest.mark.parametrize("boundary", ["reflect", "periodic", "nearest", "none", 7])
def test_map_overlap_has_dasks_boundaries(mesh, boundary):
    def smooth(block):
        return ndimage.uniform_filter1d(block, 5, mode="constant")

    data, options = np.arange(20.0) ** 2, {"depth": 2, "boundary": boundary}
    want = dask.array.map_overlap(smooth, dask.array.from_array(data, 5), **options).compute()
    assert np.allclose(sk.map_overlap(smooth, sk.asarray(data), **options), want)
