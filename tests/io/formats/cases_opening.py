"""Ways of opening a dataset in which a change to its file is missed, or a sound file is refused.

Each case asserts what is right. One that changes its file accepts a refusal too.
"""

import contextlib
import os
import queue
import shutil
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import xarray as xr
from xarray.backends import BackendArray, BackendEntrypoint
from xarray.core import indexing

import skerry as sk
from skerry.io.formats import versions
from tests.support.cases import case, main

SKERRY = {"chunked_array_type": "skerry"}
VERSIONS = (0, 10), (100, 20)  # the first time, and the temperature


def write_both_versions():
    for name, (first, sst) in zip(("ocean.nc", "new.nc"), VERSIONS, strict=True):
        ds = xr.Dataset({"sst": ("t", np.full(4, float(sst)))}, {"t": first + np.arange(4)})
        ds.to_netcdf(name)


def assert_is_one_version(ds):
    assert (seen := (int(ds.t[0]), int(ds.sst.mean()))) in VERSIONS, f"it gave {seen}"


@case("wrong", seconds=90)
def a_file_replaced_on_its_way_from_a_dask_client_is_not_mixed_with_the_old():
    """Cause: its coordinates are read on Dask's worker, but it is stamped on the driver."""
    from distributed import Client

    def replace(ds):
        os.replace(new, path)
        return ds

    write_both_versions()
    new, path = os.path.abspath("new.nc"), os.path.abspath("ocean.nc")
    with Client(n_workers=1, dashboard_address=None), sk.Mesh(1):
        with contextlib.suppress(sk.StoreError):
            ds = xr.open_mfdataset([path], parallel=True, preprocess=replace, **SKERRY)
            assert_is_one_version(ds)


@case("wrong", seconds=180)
def only_an_append_is_let_pass_on_the_way_from_a_dask_client():
    """Cause: the same, for Zarr and the other engines, and for what is not an index."""
    from distributed import Client

    def version(sst=10.0, first=0, date=0, units="K", ship="Ada", days=4):
        when = "t", date + np.arange(days), {"units": "days since 2000-01-01"}
        variables = {"when": when, "sst": ("t", np.full(days, sst), {"units": units})}
        variables |= {"rho": 1025.0, "ship": ("x", np.full(2, ship, object))}
        return xr.Dataset(variables, {"t": first + np.arange(days)})

    def opened_despite_a_change(engine, **change):
        def replace(ds):
            shutil.rmtree(path, ignore_errors=True)
            os.replace(new, path)
            return ds.copy(deep=True)

        folder = tempfile.mkdtemp(dir=os.getcwd())
        path, new = f"{folder}/ocean", f"{folder}/new"
        for name, ds in {path: version(), new: version(**change)}.items():
            if engine == "zarr":
                ds.to_zarr(name, encoding={x: {"chunks": 4} for x in ("t", "when", "sst")})
            else:
                ds.to_netcdf(name, engine=engine)
        options = {"parallel": True, "preprocess": replace, "engine": engine}
        return xr.open_mfdataset([path], **options, **SKERRY)

    with Client(n_workers=1, dashboard_address=None), sk.Mesh(1):
        for engine in "netcdf4", "h5netcdf", "zarr":
            longer = opened_despite_a_change(engine, days=8)
            xr.testing.assert_identical(longer.compute(), xr.decode_cf(version()))
            for change in {"first": 9}, {"date": 9}, {"units": "degC"}, {"ship": "Eve"}:
                with contextlib.suppress(sk.StoreError):
                    ds = opened_despite_a_change(engine, sst=20.0, **change).compute()
                    assert ds.identical(xr.decode_cf(version(20.0, **change))), (engine, change)


@case("wrong", seconds=60)
def a_file_replaced_as_a_daemon_that_a_look_has_started_opens_it_is_not_mixed_with_the_old():
    """Cause: `looks.here()` is still the look in that thread, so nothing is compared."""

    class Coder(xr.coders.CFDatetimeCoder):
        def decode(self, variable, name=None):
            if os.path.exists("new.nc"):
                publisher.submit(os.replace, "new.nc", "ocean.nc").result()
            return variable

    def serve():
        go.wait()
        try:
            answers.put(xr.open_dataset("ocean.nc", decode_times=Coder(), chunks={}, **SKERRY))
        except Exception as error:
            answers.put(error)

    write_both_versions()
    go, answers = threading.Event(), queue.Queue()
    with sk.Mesh(1), ThreadPoolExecutor(1) as publisher:
        with sk.Mesh(4, dry_run=True, sandbox=False):
            threading.Thread(target=serve, daemon=True).start()
        go.set()
        if not isinstance(answer := answers.get(), sk.StoreError):
            assert_is_one_version(answer)


class Binary(BackendArray):
    """A model's own file: the first time, and then four temperatures."""

    shape, dtype = (4,), np.dtype(float)

    def __init__(self, path):
        self.path = os.path.abspath(path)

    def __getitem__(self, key):
        return np.fromfile(self.path)[1:][key.tuple]


@case("wrong", seconds=60)
def a_file_replaced_as_another_engine_opens_it_is_not_mixed_with_the_old():
    """Cause: we first hear of the file once the engine has described it, and cannot ask again."""

    class Engine(BackendEntrypoint):
        def open_dataset(self, path, *, drop_variables=None):
            t = np.fromfile(path)[0] + np.arange(4)
            os.replace("new.bin", path)
            return xr.Dataset({"sst": ("t", indexing.LazilyIndexedArray(Binary(path)))}, {"t": t})

    for name, (first, sst) in zip(("ocean.bin", "new.bin"), VERSIONS, strict=True):
        np.array([first, *[sst] * 4], float).tofile(name)
    with sk.Mesh(1), contextlib.suppress(sk.StoreError):
        assert_is_one_version(xr.open_dataset("ocean.bin", engine=Engine, chunks={}, **SKERRY))


@case("wrong", seconds=60)
def scalars_that_are_chunked_alone_do_not_become_zeros_with_their_store_gone():
    """Cause: xarray calls on no chunk manager for a dataset that has no dimensions."""
    xr.Dataset({"rho": 1025}).to_zarr("ocean.zarr")
    with sk.Mesh(1), contextlib.suppress(sk.StoreError):
        ds = xr.open_zarr("ocean.zarr", chunks=None).chunk(**SKERRY)
        shutil.rmtree("ocean.zarr")
        assert (rho := int(ds.rho)) == 1025, f"it gave {rho}"


@case("wrong", seconds=60)
def nor_do_they_if_xarray_has_so_far_chunked_only_for_dask():
    """Cause: xarray has already loaded our manager, and none of our patches is in place yet."""
    xr.Dataset({"sst": ("x", np.ones(4))}).chunk()
    scalars_that_are_chunked_alone_do_not_become_zeros_with_their_store_gone()


@case("promise", seconds=60)
def a_huge_variable_without_chunks_outlives_its_store_once_persisted():
    """It is on no mesh, and is too large to be read on the driver."""
    import zarr

    group = zarr.create_group("grid")
    group.create_array("area", shape=(2**26,), dtype=float, dimension_names=["x"])[0] = 3
    with sk.Mesh(1):
        grid = xr.open_zarr("grid", chunks=None, consolidated=False)
        kept = grid.assign(sst=("t", sk.ones(4))).persist()
        shutil.rmtree("grid")
        assert kept.area[0] == 3


@case("wrong", seconds=60)
def persisted_variable_is_not_read_from_what_replaces_its_closed_netcdf_file():
    """xarray would open the file again by its name."""
    import netCDF4

    def write(first):
        with netCDF4.Dataset("grid.nc", "w") as file:
            file.createDimension("x", 2**26)
            file.createVariable("area", "f8", "x", chunksizes=[100])[0] = first

    write(3)
    with sk.Mesh(1):
        with xr.open_dataset("grid.nc", engine="netcdf4") as grid:
            kept = grid.assign(sst=("t", sk.ones(4))).persist()
        write(5)
        with contextlib.suppress(sk.StoreError):
            assert kept.area[0] == 3


@case("promise", seconds=60)
def a_new_file_whose_scale_is_a_half_float_can_be_opened():
    """Cause: it is described again by NetCDF's library, which does not see such an attribute."""
    import h5py

    with sk.Mesh(1):
        with h5py.File("ocean.h5", "w") as file:
            file["sst"] = np.ones(4, "f4")
            file["sst"].attrs["scale_factor"] = np.float16(2)
        options = {"engine": "h5netcdf", "phony_dims": "sort", "chunks": {}}
        assert xr.open_dataset("ocean.h5", **options, **SKERRY).sst.mean() == 2


@case("promise", seconds=60)
def scalars_can_be_opened_in_a_store_that_cannot_be_pickled():
    """Cause: whatever is stamped is also pickled, even if it is never to leave the driver."""
    import icechunk

    repository = icechunk.Repository.create(icechunk.local_filesystem_storage("ocean"))
    store = repository.writable_session("main").store
    xr.Dataset({"rho": 1025}).to_zarr(store, consolidated=False)
    with sk.Mesh(1):
        assert xr.open_zarr(store, consolidated=False, chunks={}, **SKERRY).rho == 1025


def opened_despite(change):
    """The change comes once xarray has described ocean.nc, and before it chunks any of it."""

    def watch(frame, event, _):
        if frame.f_code.co_name == "_chunk_ds":
            sys.setprofile(None)
            change("new.nc", "ocean.nc")

    sys.setprofile(watch)
    return xr.open_dataset("ocean.nc", chunks={}, **SKERRY)


@case("wrong", seconds=60)
def a_replaced_file_that_ends_with_strings_is_not_mixed_with_the_old():
    """Cause: its group is checked by way of the last variable's backend, and strings have none."""
    versions = ("Ada", 10), ("Eve", 20)
    for name, (ship, sst) in zip(("ocean.nc", "new.nc"), versions, strict=True):
        ships = np.full(2, ship, object)
        xr.Dataset({"sst": ("x", np.full(2, float(sst))), "ship": ("x", ships)}).to_netcdf(name)
    with sk.Mesh(1), contextlib.suppress(sk.StoreError):
        ds = opened_despite(os.replace)
        assert (seen := (str(ds.ship.values[0]), int(ds.sst.mean()))) in versions, f"it gave {seen}"


@case("wrong", seconds=60)
def a_file_that_is_copied_over_as_it_is_opened_does_not_keep_its_old_units():
    """Cause: attributes and strings are compared only if another inode has taken the name."""
    versions = ("K", 283), ("degC", 10)
    for name, (units, sst) in zip(("ocean.nc", "new.nc"), versions, strict=True):
        xr.Dataset({"sst": ("x", np.full(2, float(sst)), {"units": units})}).to_netcdf(name)
    with sk.Mesh(1), contextlib.suppress(sk.StoreError):
        sst = opened_despite(shutil.copyfile).sst
        assert (seen := (sst.units, int(sst.mean()))) in versions, f"it gave {seen}"


@case("wrong", seconds=60)
def a_file_that_is_copied_over_as_it_is_opened_does_not_keep_its_old_dates():
    """Cause: xarray's handle answers from its cache, and only then is the new file stamped."""
    for name, (first, sst) in zip(("ocean.nc", "new.nc"), VERSIONS, strict=True):
        when = "x", first + np.arange(4), {"units": "days since 2000-01-01"}
        xr.Dataset({"when": when, "sst": ("x", np.full(4, float(sst)))}).to_netcdf(name)
    with sk.Mesh(1), contextlib.suppress(sk.StoreError):
        ds = opened_despite(shutil.copyfile)
        first = (ds.when.values[0] - np.datetime64("2000-01-01")) // np.timedelta64(1, "D")
        assert (seen := (int(first), int(ds.sst.mean()))) in VERSIONS, f"it gave {seen}"


@case("promise", seconds=60)
def a_file_can_be_opened_between_an_append_and_its_note_in_the_attributes():
    """Cause: xarray has seen it grow already, so the new attribute looks like a copy's."""
    import netCDF4

    def note(*_):
        file.last_step = 1
        file.sync()

    with netCDF4.Dataset("ocean.nc", "w", format="NETCDF3_64BIT") as file, sk.Mesh(1):
        file.createDimension("t")
        file.last_step = 0
        file.createVariable("sst", "f8", ("t",))[:] = 10, 10
        file.sync()
        assert opened_despite(note).sizes["t"] == 2


@case("wrong", seconds=60)
def a_link_that_is_set_back_is_not_read_with_the_other_files_scale():
    """Cause: a description is kept under a file version that was taken before the file was read."""

    def link_to(name):
        os.symlink(name, "next.nc")
        os.replace("next.nc", "latest.nc")

    def publish_as_the_sandbox_starts(event, arguments):
        if event == "subprocess.Popen" and "sandbox" in str(arguments[1]) and unpublished:
            link_to(unpublished.pop())

    for name, sst, scale in ("old.nc", 10.0, 0.5), ("new.nc", 20.0, 0.25):
        packing = {"dtype": "int16", "scale_factor": scale, "_FillValue": -1}
        xr.Dataset({"sst": ("t", np.full(4, sst))}).to_netcdf(name, encoding={"sst": packing})
    link_to("old.nc")
    unpublished = ["new.nc"]
    with sk.Mesh(1):
        sys.addaudithook(publish_as_the_sandbox_starts)
        with contextlib.suppress(sk.StoreError):
            xr.open_dataset("latest.nc", chunks={}, **SKERRY).close()
        link_to("new.nc")
        (ds := xr.open_dataset("latest.nc")).close()
        link_to("old.nc")
        with contextlib.suppress(sk.StoreError):
            seen = float(ds.chunk(**SKERRY).sst.mean())
            assert seen in (10, 20), f"it gave {seen}"
        assert xr.open_dataset("latest.nc", chunks={}, **SKERRY).sst.mean() == 10


@case("wrong", seconds=60)
def a_store_opened_before_any_mesh_does_not_keep_its_old_coordinates():
    """Cause: none of our code ran as xarray read them, and the script may have set its own."""
    for first, sst in VERSIONS:
        new = xr.Dataset({"sst": ("t", np.full(4, float(sst)))}, {"t": first + np.arange(4)})
        new.to_zarr("ocean.zarr", mode="w")
        if not first:
            ds = xr.open_zarr("ocean.zarr", chunks=None)
    with sk.Mesh(1), contextlib.suppress(sk.StoreError):
        assert_is_one_version(ds.chunk(**SKERRY))


@case("wrong", seconds=60)
def nor_does_it_if_an_old_folder_is_renamed_over_its_own_and_then_written_in():
    """The new store is older than the process too, and the write hides the rename."""
    for folder, (first, sst) in zip(("run", "next"), VERSIONS, strict=True):
        new = xr.Dataset({"sst": ("t", np.full(4, float(sst)))}, {"t": first + np.arange(4)})
        new.to_zarr(f"{folder}/ocean.zarr")
    began = time.time()
    versions._start_of_process = lambda: began
    ds = xr.open_zarr("run/ocean.zarr", chunks=None)
    with sk.Mesh(1), contextlib.suppress(sk.StoreError):
        os.rename("run", "aside")
        os.rename("next", "run")
        os.mkdir("run/logs")
        assert_is_one_version(ds.chunk(**SKERRY))


if __name__ == "__main__":
    main()
