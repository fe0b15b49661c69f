"""A dataset that xarray has opened without us, and that a function is given or holds."""

import io
import os
import shutil

import numpy as np
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal

import skerry as sk
from skerry.shipping.capture import Captured
from tests.support.probes import probes_in
from tests.support.stores import begun

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")

LONG = 2**16 + 2  # too long to be sent with the function


def minus(block, ref):
    return block - ref.clim.values[:6]


WAYS = {
    "args": lambda x, ref: x.map_blocks(minus, args=[ref.rename(x="y")], template=x),
    "coordinate": lambda x, ref: x.assign_coords(c=ref.clim[:6]).map_blocks(lambda b: b - b.c),
    "kwargs": lambda x, ref: x.map_blocks(minus, kwargs={"ref": ref}, template=x),
    "closure": lambda x, ref: xr.apply_ufunc(
        lambda b: minus(b, ref), x, dask="parallelized", output_dtypes=[float]
    ),
}


@pytest.fixture
def sst(mesh):
    return xr.DataArray(sk.full((8, 6), 20.0), dims=("t", "x")).chunk(t=2)


def climate(value, length=6):
    return xr.Dataset({"clim": ("x", np.full(length, float(value)))})


@pytest.mark.parametrize("way", WAYS)
def test_a_small_one_has_the_values_that_it_had_when_the_function_was_applied(sst, tmp_path, way):
    results = []
    for value in 1, 2, 3:
        climate(value).to_netcdf(tmp_path / "clim.nc")
        with xr.open_dataset(tmp_path / "clim.nc") as ref:
            results.append(WAYS[way](sst, ref))
    assert [float(x.mean()) for x in results] == [19, 18, 17]


@pytest.mark.parametrize("way", WAYS)
def test_a_delayed_write_may_replace_a_small_one(sst, tmp_path, way):
    climate(5).to_zarr(tmp_path)
    new = WAYS[way](sst, xr.open_zarr(tmp_path, chunks=None))
    new.to_dataset(name="clim").to_zarr(tmp_path, mode="w", compute=False).compute()
    assert_array_equal(xr.open_zarr(tmp_path).clim, np.full((8, 6), 15))


@pytest.mark.parametrize(("writer", "name"), [("to_zarr", "a.zarr"), ("to_netcdf", "a.nc")])
def test_but_not_a_large_one(sst, tmp_path, writer, name):
    getattr(climate(5, LONG), writer)(path := tmp_path / name)
    with xr.open_dataset(path) as ref:
        new = WAYS["closure"](sst, ref).to_dataset(name="clim")
    with pytest.raises(ValueError, match="compute=False would overwrite"):
        getattr(new, writer)(path, mode="w", compute=False)
    assert xr.load_dataset(path).equals(climate(5, LONG))


@pytest.mark.parametrize(("way", "chunks"), [("kwargs", None), ("closure", None), ("closure", {})])
@pytest.mark.parametrize("engine", ["zarr", "netcdf4", "h5netcdf"])
def test_a_large_one_is_refused_once_it_has_changed(sst, tmp_path, engine, chunks, way):
    def write(value):
        if engine == "zarr":
            return climate(value, LONG).to_zarr(path, mode="w")
        climate(value, LONG).to_netcdf(tmp_path / "new")
        return os.replace(tmp_path / "new", path)

    path = tmp_path / "clim"
    write(5)
    with xr.open_dataset(path, engine=engine, chunks=chunks) as ref:
        assert float(WAYS[way](sst, ref).mean()) == 15
        with sst.data.mesh._program.lock:  # or the idle workers would read it in time
            result = WAYS[way](sst, ref)
            write(6)
        with pytest.raises(sk.StoreError, match=r"changed|replaced"):
            result.compute()


def test_one_that_has_gone_does_no_harm_if_it_is_not_read(sst, tmp_path):
    climate(5, LONG).assign_attrs(offset=4).to_zarr(tmp_path / "clim")
    ref = xr.open_zarr(tmp_path / "clim", chunks=None)
    shutil.rmtree(tmp_path / "clim")
    assert float(sst.map_blocks(lambda b: b - ref.offset, template=sst).mean()) == 16
    with pytest.raises(sk.StoreError):
        WAYS["closure"](sst, ref).compute()


@pytest.mark.parametrize("way", ["args", "kwargs", "closure"])
@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf"])
def test_a_file_that_the_script_has_closed_can_be_written_again(sst, tmp_path, engine, way):
    climate(5).to_netcdf(path := tmp_path / "clim.nc", engine=engine)
    with xr.open_dataset(path, engine=engine) as ref:
        pass
    result = WAYS[way](sst, ref)
    climate(6).to_netcdf(path, engine=engine)
    assert float(result.mean()) == 15


@pytest.mark.parametrize("replacement", [b"junk", xr.Dataset({"other": 1})], ids=["junk", "other"])
def test_one_whose_name_is_taken_does_no_harm_if_it_is_not_read(sst, tmp_path, replacement):
    climate(5).assign_attrs(offset=4).to_netcdf(path := tmp_path / "clim.nc")
    with xr.open_dataset(path, engine="netcdf4") as ref:
        pass
    path.write_bytes(replacement) if isinstance(replacement, bytes) else replacement.to_netcdf(path)
    assert float(sst.map_blocks(lambda b: b - ref.offset, template=sst).mean()) == 16
    with pytest.raises(sk.StoreError):
        WAYS["closure"](sst, ref).compute()


@pytest.mark.parametrize("length", [6, LONG])
def test_one_that_scipy_has_opened_from_bytes_is_read_by_a_new_worker(length):
    ref = xr.open_dataset(bytes(climate(5, length).to_netcdf(engine="scipy")), engine="scipy")
    with sk.Mesh(1):
        assert float(WAYS["closure"](xr.DataArray(sk.full((8, 6), 20.0)), ref).mean()) == 15


def test_and_the_function_may_close_it(sst):
    def closing(block):
        with ref:
            return minus(block, ref)

    ref = xr.open_dataset(bytes(climate(5).to_netcdf(engine="scipy")), engine="scipy")
    assert sst.map_blocks(closing, template=sst).values.mean() == 15


def test_and_may_read_its_names_that_have_stayed_on_the_driver(sst):
    file = io.BytesIO(xr.Dataset({"station": ("x", ["abc"] * LONG)}).to_netcdf(engine="scipy"))
    ref = xr.open_dataset(file, engine="scipy", chunks={}, chunked_array_type="skerry")
    assert sst.map_blocks(lambda b: b - len(ref.station.values[0]), template=sst).mean() == 17


def test_a_store_in_memory_is_sent_once(sst):
    store, noise = zarr.storage.MemoryStore(), np.random.default_rng(0).random((4, LONG))
    xr.Dataset({k: ("x", x) for k, x in zip(["clim", *"abc"], noise)}).to_zarr(store)
    ref = xr.open_zarr(store, chunks=None)
    assert len(Captured.of(lambda b: minus(b, ref)).blob) < 1.5 * noise.nbytes
    assert_array_equal(WAYS["closure"](sst, ref)[0], 20 - noise[0, :6])


@pytest.mark.filterwarnings("ignore:this store is one folder")
@pytest.mark.parametrize("machines", [1, 2])
def test_a_write_does_not_take_the_place_of_a_store_of_saves(tmp_path, machines):
    with sk.Mesh(2, machines=machines, store=begun(tmp_path)):
        sk.save(sk.arange(4), "thesis")
        with pytest.raises(ValueError, match="would delete them all"):
            xr.Dataset({"q": ("i", sk.zeros(3))}).to_zarr(tmp_path, mode="w")
        assert sk.load("thesis").tolist() == [0, 1, 2, 3]


def beside_the_mesh(path, length):
    """A dataset with one variable on the mesh, and one that is still in its store."""
    group = zarr.create_group(path)
    area = group.create_array("area", shape=(length,), dtype=float, dimension_names=["x"])
    area[0] = 3
    return xr.open_zarr(path, chunks=None, consolidated=False).assign(sst=("t", sk.ones(4)))


def test_persist_reads_a_variable_that_has_no_chunks(mesh, tmp_path):
    kept = beside_the_mesh(tmp_path / "grid", LONG).persist()
    shutil.rmtree(tmp_path / "grid")
    assert kept.area[0] == 3


def test_or_else_moves_it_to_the_mesh(mesh, tmp_path):
    kept = beside_the_mesh(tmp_path / "grid", 2**26).persist().persist()
    shutil.rmtree(tmp_path / "grid")
    assert kept.area[0] == kept.chunk(chunked_array_type="skerry").area[0] == 3


def test_a_damaged_variable_is_named_and_can_be_left_out(mesh, tmp_path):
    grid = beside_the_mesh(tmp_path / "grid", LONG)
    (tmp_path / "grid/area/c/0").write_bytes(b"junk")
    with pytest.raises(RuntimeError, match=r"(?s)decompression.*drop_vars\('area'\)"):
        grid.persist()
    assert grid.drop_vars("area").persist().sst.sum() == 4


def test_so_is_a_huge_one_whose_store_had_already_gone(mesh, tmp_path):
    grid = beside_the_mesh(tmp_path / "grid", 2**26)
    shutil.rmtree(tmp_path / "grid")
    with pytest.raises(sk.StoreError, match="drop_vars"):
        grid.persist()
    assert grid.drop_vars("area").persist().sst.sum() == 4


def test_a_huge_one_in_a_writable_icechunk_store_is_persisted(mesh, tmp_path):
    icechunk = pytest.importorskip("icechunk")
    repository = icechunk.Repository.create(icechunk.local_filesystem_storage(str(tmp_path)))
    grid = beside_the_mesh(repository.writable_session("main").store, 2**26)
    assert grid.persist().area[0] == 3


def test_a_huge_one_that_the_workers_cannot_open_can_be_loaded_first(mesh):
    class Private(dict):
        def __reduce__(self):
            raise ValueError("this cannot be pickled")

    grid = beside_the_mesh(pytest.importorskip("zarr").storage.MemoryStore(Private()), 2**26)
    with pytest.raises(ValueError, match=r"load\(\)"):
        grid.persist()
    grid.area.load()
    assert grid.persist().area[0] == 3


def short_variable_beside_the_mesh(path, side):
    """It ends before its unlimited dimension does."""
    with pytest.importorskip("netCDF4").Dataset(path, "w") as file:
        file.createDimension("y", side)
        file.createDimension("x", None)
        area = file.createVariable("area", "f8", ("y", "x"), chunksizes=(200, 200))
        area[:2, :2] = [[1, 2], [3, 4]]
        file.createVariable("longer", "f8", "x")[side - 1] = 1
    return xr.open_dataset(path, engine="netcdf4").assign(sst=("t", sk.ones(4)))


@pytest.mark.parametrize("side", [400, 6000])
def test_persist_does_not_scramble_a_short_variable(mesh, tmp_path, side):
    kept = short_variable_beside_the_mesh(tmp_path / "grid.nc", side).persist()
    assert kept.area.chunk(chunked_array_type="skerry")[:2, :400].values[1, 0] == 3


def test_a_huge_variable_outlives_the_name_of_an_open_netcdf_file(mesh, tmp_path):
    kept = short_variable_beside_the_mesh(tmp_path / "grid.nc", 6000).persist()
    os.remove(tmp_path / "grid.nc")
    assert kept.area[1, 0] == 3


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf"])
def test_other_files_may_come_into_the_folders_above_a_large_one(sst, tmp_path, engine):
    tmp_path = probes_in(tmp_path)
    (folder := tmp_path / "data").mkdir()
    climate(5, LONG).to_netcdf(folder / "clim.nc")

    def beside_other_work(block):
        result = minus(block, ref)
        for above in folder, tmp_path:
            os.mknod(above / os.urandom(8).hex())  # like another program's file
        return result

    with xr.open_dataset(folder / "clim.nc", engine=engine) as ref:
        result = xr.apply_ufunc(beside_other_work, sst, dask="parallelized", output_dtypes=[float])
        assert [float(result.mean()), float(result.max())] == [15, 15]
