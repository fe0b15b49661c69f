"""Archives of many files are untidy, and are still joined without being read."""

import enum
import gc

import numpy as np
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal

import skerry as sk

SKERRY = {"chunked_array_type": "skerry"}


def any_slice(rng, length):
    start = int(rng.integers(length))
    stop, step = int(rng.integers(start, length)) + 1, int(rng.choice([1, 1, 2, 5]))
    return slice(start, stop, step) if rng.random() < 0.7 else slice(stop - 1, None, -step)


@pytest.mark.parametrize("seed", range(12))
def test_any_windows_of_any_files(mesh, tmp_path, seed):
    rng, ours, theirs = np.random.default_rng(seed), [], []
    order, across = rng.permutation(3), (any_slice(rng, 11), any_slice(rng, 13))
    for k in range(4):
        data = rng.integers(99, size=(rng.integers(1, 20), 2, 11, 13)).astype(
            rng.choice(["i2", "f4"])
        )
        chunks = tuple(rng.integers(1, 7, 4).tolist())
        shards = tuple(2 * side for side in chunks) if k == 3 else None
        zarr.create_array(tmp_path / str(k), data=data, chunks=chunks, shards=shards)
        key = any_slice(rng, len(data)), k % 2, *across
        ours.append(sk.open_zarr(tmp_path / str(k))[key].transpose(*order)[:, None])
        theirs.append(data[key].transpose(order)[:, None])
    axis = [0, 2, 3][order.tolist().index(0)]
    x, expected = sk.concat(ours, axis=axis), np.concatenate(theirs, axis)
    assert x._get().deferred
    key = tuple(any_slice(rng, length) for length in x.shape)
    assert_array_equal(x[key].to_numpy(), expected[key], strict=True)
    assert_array_equal(x.to_numpy(), expected, strict=True)


def test_a_change_is_noticed_only_in_the_chunks_that_are_read(mesh, tmp_path):
    data = np.arange(3 * 70.0).reshape(3, 7, 10)
    for k, part in enumerate(data):
        zarr.create_array(tmp_path / str(k), data=part, chunks=(3, 2 + 2 * (k == 0)))
    x = sk.concat([sk.open_zarr(tmp_path / str(k))[:0:-1, 1:] for k in range(3)])
    zarr.open_array(tmp_path / "1")[6, 9] = -1
    assert_array_equal(x[7:].to_numpy(), data[:, :0:-1, 1:].reshape(-1, 9)[7:])
    with pytest.raises(sk.StoreError, match="has changed"):
        x[6].to_numpy()


@pytest.fixture(scope="module")
def years(tmp_path_factory):
    """Each year has its own chunks and its own packing, in a calendar without leap days."""
    folder, rng = tmp_path_factory.mktemp("years"), np.random.default_rng(0)
    for k in range(6):
        time = xr.date_range(f"{2000 + k}", periods=365, calendar="noleap", use_cftime=True)
        coords = {"time": time, "lat": np.linspace(-80, 80, 24), "lon": np.arange(32.0)}
        year = xr.DataArray(rng.uniform(0, 30, (365, 24, 32)), coords, name="sst")
        packing = {"dtype": "i2", "scale_factor": 0.01 * (k + 1), "_FillValue": -99}
        chunks = {"chunksizes": (7 + k, 12 if k % 2 else 24, 32), "zlib": True}
        year.to_netcdf(folder / f"{k}.nc", encoding={"sst": packing | chunks})
    return sorted(folder.iterdir())


@pytest.mark.parametrize(
    "preprocess",
    [
        None,
        lambda ds: ds.sel(lat=slice(None, 0)),
        lambda ds: ds.isel(lat=slice(None, None, -1), lon=3),
        lambda ds: ds.sel(lat=slice(None, 0)) - 273.15,
        lambda ds: ds.where(ds > 3).fillna(-0.0).astype("f4"),
    ],
)
def test_one_map_of_yearly_files_reads_one_chunk(years, preprocess):
    whole = xr.concat([(preprocess or xr.Dataset.copy)(xr.load_dataset(x)) for x in years], "time")
    with sk.Mesh(2, memory_limit="8 MiB", spill=False) as mesh:
        sst = xr.open_mfdataset(years, preprocess=preprocess, **SKERRY).sst
        xr.testing.assert_equal(sst[1000].compute(), whole.sst[1000])
        gc.collect()  # `stats` would compute the years' own arrays, which are left in a cycle
        assert mesh.stats().bytes_read <= 12 * 24 * 32 * 8
        xr.testing.assert_allclose(sst.mean("time").compute(), whole.sst.mean("time"))
        assert mesh.stats().bytes_spilled == 0


def test_one_formula_of_each_file_is_joined_without_moving_them(years):
    with sk.Mesh(2) as mesh:
        parts = [sk.open_netcdf(path, "sst") for path in years]
        whole = np.concatenate([xr.load_dataarray(path) for path in years])
        assert sk.concat([sk.where(x > 3, x * x, 0) for x in parts]).max() == whole.max() ** 2
        assert mesh.stats().bytes_moved < whole.nbytes / 1000
        assert whole.nbytes <= mesh.stats().bytes_read < 1.02 * whole.nbytes


def test_formulas_that_differ_or_have_been_stored_are_joined_as_they_are(tmp_path):
    for name in "ab":
        zarr.create_array(tmp_path / name, data=np.ones((4, 50), "f4"), chunks=(2, 50))
    with sk.Mesh(2) as mesh:
        a, b = (sk.open_zarr(tmp_path / name) for name in "ab")
        assert np.signbit(sk.concat([a * 0.0, b * -0.0]).to_numpy()[::4, 0]).tolist() == [0, 1]
        assert sk.concat([a + np.array(2), b + np.array(3)]).to_numpy()[::4, 0].tolist() == [3, 4]
        assert sk.concat([a + a[:1], b + b[:1]]).sum() == 800
        small = sk.open_zarr(zarr.create_array(tmp_path / "c", data=np.full((4, 50), 100, "i1")))
        assert sk.concat([a + a, small + small]).min() == -56
        one = enum.IntEnum("Local", "one").one
        stored = [a + one, b + one]
        mesh.wait()
        zarr.open_array(tmp_path / "a")[:] = 7
        assert sk.concat(stored).sum() == 800


def test_members_are_stacked_unread(years):
    with sk.Mesh(2) as mesh:
        members = [sk.open_netcdf(path, "sst") for path in [years[4]] * 6]
        assert_array_equal(sk.stack(members)[4, 100].to_numpy(), xr.load_dataarray(years[4])[100])
        assert mesh.stats().bytes_read == 11 * 24 * 32 * 8


@pytest.mark.parametrize("dry_run", [False, True])
def test_a_dropped_dimension_is_counted_in_what_is_read(tmp_path, dry_run):
    for name in "ab":
        zarr.create_array(tmp_path / name, data=np.ones((4, 6, 50)), chunks=(2, 3, 50))
    with sk.Mesh(1, dry_run=dry_run, sandbox=False) as mesh:
        total = sk.concat([sk.open_zarr(tmp_path / name)[:, 1] for name in "ab"]).sum()
        assert mesh.stats().bytes_read == 2 * 4 * 3 * 50 * total.itemsize


@pytest.mark.parametrize(
    "function", [lambda x: np.gradient(x, axis=1), lambda x: np.pad(x, {1: 2}, "wrap")]
)
def test_edges_come_from_what_is_read_anyway(tmp_path, function):
    data = np.random.default_rng(0).random((400, 30, 200))
    zarr.create_array(tmp_path, data=data, chunks=(10, 10, 200))
    with sk.Mesh(2) as mesh:
        assert_array_equal(function(sk.open_zarr(tmp_path)).to_numpy(), function(data))
        assert mesh.stats().bytes_read == data.nbytes
