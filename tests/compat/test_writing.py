"""Icechunk, NetCDF and Zarr's own arrays, written by the workers and read back without Skerry."""

import icechunk
import numpy as np
import obstore.fsspec
import pytest
import xarray as xr
import zarr
from icechunk.xarray import to_icechunk

import skerry as sk
from skerry.integrations import writing
from skerry.io.formats.writing import targets
from tests.compat.support import field
from tests.io.store.conftest import s3  # noqa: F401

SKERRY = {"chunked_array_type": "skerry"}


@pytest.fixture
def plain(monkeypatch):
    """Big enough to be worth the workers' while, and written in several runs."""
    monkeypatch.setattr(targets, "_RUN", 30_000)
    sst = field(time=50, lat=61, lon=111)
    return xr.Dataset({"sst": sst.where(sst < 2), "count": (9 * sst).astype("i4")})


def committed(repository, write):
    session = repository.writable_session("main")
    write(session)
    session.commit("a change")
    return repository.readonly_session("main").store


def test_icechunk(mesh, plain, downloads, tmp_path):
    sk.compat.enable()  # from this module, which has imported `to_icechunk` by name
    repository = icechunk.Repository.create(icechunk.local_filesystem_storage(str(tmp_path)))
    ds = plain.chunk(time=4, lat=40, **SKERRY)
    committed(repository, lambda s: to_icechunk(ds.isel(time=slice(22)), s))
    committed(
        repository, lambda s: to_icechunk(ds.isel(time=slice(22, None)), s, append_dim="time")
    )
    part = -ds[["sst"]].isel(time=slice(4, 12))
    store = committed(repository, lambda s: to_icechunk(part, s, region="auto"))
    assert not downloads
    plain.sst[4:12] *= -1
    assert zarr.open_array(store, path="sst", mode="r").chunks == (4, 40, 111)
    for options in ({"chunks": None}, SKERRY):
        xr.testing.assert_equal(xr.open_zarr(store, consolidated=False, **options).compute(), plain)


@pytest.mark.parametrize("where", ["memory", "disk"])
def test_icechunk_with_no_commit_between_writes(mesh, plain, tmp_path, where):
    """Workers cannot reach the driver's memory, and the later write to a chunk must win."""
    disk = icechunk.local_filesystem_storage(str(tmp_path))
    repository = icechunk.Repository.create(
        disk if where == "disk" else icechunk.in_memory_storage()
    )
    ds = plain.chunk(time=4, **SKERRY)

    def twice(session):
        to_icechunk(0 * ds, session)
        to_icechunk(ds, session, mode="r+")

    store = committed(repository, twice)
    xr.testing.assert_equal(xr.open_zarr(store, consolidated=False, chunks=None), plain)


@pytest.mark.parametrize(
    ("options", "by_workers"),
    [
        ({}, True),
        ({"group": "a/b"}, True),
        ({"format": "NETCDF3_64BIT"}, True),
        ({"format": "NETCDF3_64BIT", "unlimited_dims": ["time"]}, True),
        ({"encoding": {"sst": {"dtype": "f4", "scale_factor": 0.5}}}, True),
        ({"encoding": {"sst": {"zlib": True}}}, True),
        ({"encoding": {"sst": {"zlib": True, "least_significant_digit": 1}}}, False),
        ({"unlimited_dims": ["time"]}, True),
    ],
)
def test_netcdf(mesh, plain, downloads, tmp_path, options, by_workers):
    plain.chunk(**SKERRY).to_netcdf(tmp_path / "ours.nc", engine="netcdf4", **options)
    assert (not downloads) == by_workers
    plain.to_netcdf(tmp_path / "theirs.nc", engine="netcdf4", **options)
    files = (tmp_path / name for name in ("ours.nc", "theirs.nc"))
    xr.testing.assert_identical(
        *(xr.load_dataset(own, group=options.get("group")) for own in files)
    )


def test_a_worker_that_cannot_write_costs_only_the_write(mesh, plain, tmp_path, monkeypatch):
    class Full(targets.NetcdfTarget):
        def write(self, *args):
            raise OSError("no space left")

    monkeypatch.setattr(writing, "NetcdfTarget", Full)
    with pytest.raises(sk.StoreError, match="no space left"):
        plain.chunk(**SKERRY).to_netcdf(tmp_path / "out.nc")
    assert sk.ones(9).sum() == 9


def test_the_driver_writes_a_netcdf_that_workers_cannot_see(mesh, plain, tmp_path, monkeypatch):
    def elsewhere(*args):
        target = targets.NetcdfTarget(*args)
        target.location += ".elsewhere"
        return target

    monkeypatch.setattr(writing, "NetcdfTarget", elsewhere)
    plain.chunk(**SKERRY).to_netcdf(tmp_path / "out.nc")
    xr.testing.assert_identical(xr.load_dataset(tmp_path / "out.nc"), plain)


@pytest.mark.parametrize("options", [{}, {"format": "NETCDF3_64BIT", "unlimited_dims": ["time"]}])
@pytest.mark.parametrize("dims", [(0, 0), (1, 2), (2, 0)])
def test_netcdf_from_any_placement(mesh, plain, downloads, tmp_path, options, dims):
    placed = sk.asarray(plain.sst.data, placements=tuple(map(sk.Shard, dims)))
    plain.assign(sst=plain.sst.copy(data=placed)).to_netcdf(tmp_path / "out.nc", **options)
    assert not downloads
    xr.testing.assert_identical(xr.load_dataset(tmp_path / "out.nc"), plain)


def test_assigning_to_a_zarr_array(mesh, downloads, tmp_path, monkeypatch):
    monkeypatch.setattr("skerry.integrations.for_zarr._MOST_READ", 48)
    target = zarr.create_array(tmp_path, shape=(9, 4), dtype="f4", chunks=(2, 3))
    target[1:] = sk.arange(32).reshape(8, 4)
    assert max(downloads) == 6  # One chunk is as much as may be read at once.
    np.testing.assert_array_equal(target[1:], np.arange(32).reshape(8, 4))


def test_netcdf_is_read_from_an_object_store(mesh, plain, downloads, s3):  # noqa: F811
    config = {name.lower(): value for name, value in s3.items()}
    files = obstore.fsspec.FsspecStore("s3", config=config, client_options={"allow_http": True})
    files.pipe_file("ocean/sst.nc", bytes(plain.to_netcdf(engine="h5netcdf")))
    with xr.open_dataset(files.open("ocean/sst.nc"), engine="h5netcdf", chunks={}, **SKERRY) as ds:
        found = ds.mean("time")
        assert isinstance(found.sst.data, sk.Array) and not downloads
        xr.testing.assert_allclose(found.compute(), plain.mean("time"))


@pytest.mark.parametrize("most_read", [48, 2**20])
@pytest.mark.parametrize(
    "create",
    [
        lambda path, x: zarr.create_array(path / "a", data=x, overwrite=True),
        lambda path, x: zarr.create_array(store=path, name="a", data=x, overwrite=True),
        lambda path, x: zarr.create_array(path / "a", data=xr.DataArray(x), overwrite=True),
        lambda path, x: zarr.from_array(path / "a", data=x, overwrite=True),
        lambda path, x: zarr.array(x, store=path / "a", overwrite=True),
        lambda path, x: zarr.save_array(path / "a", x, mode="w"),
        lambda path, x: zarr.open_group(path).create_array("a", data=x, overwrite=True),
        lambda path, x: zarr.open_group(path).create_array(name="a", data=x, overwrite=True),
        lambda path, x: zarr.open_group(path).__setitem__("a", x),
    ],
)
def test_zarr_creates_no_array_over_its_source(mesh, tmp_path, monkeypatch, create, most_read):
    monkeypatch.setattr("skerry.integrations.for_zarr._MOST_READ", most_read)
    zarr.open_group(own := tmp_path / "own")["a"] = expected = np.arange(1.0, 33)
    doubled = 2 * sk.open_zarr(own / "a")
    create(tmp_path / "other", doubled)
    np.testing.assert_array_equal(zarr.open_array(tmp_path / "other/a")[...], 2 * expected)
    try:
        create(own, 2 * sk.open_zarr(own / "a"))
        expected = 2 * expected
    except ValueError as error:
        assert most_read == 48 and "would overwrite" in str(error)
    np.testing.assert_array_equal(zarr.open_array(own / "a")[...], expected)
