"""A pickled archive is held to its opening, and a file that is being written is not read stale."""

import contextlib
import itertools
import multiprocessing
import os
import pickle
import subprocess
import sys
import textwrap
import time
import warnings
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import skerry as sk
from tests.support.cases import TRIGGER, case, main

SKERRY = {"chunked_array_type": "skerry"}
warnings.simplefilter("ignore")


def words_of(code, **variables):
    """What another Python program prints."""
    command = [sys.executable, "-W", "ignore", "-c", textwrap.dedent(code)]
    return subprocess.check_output(command, env=os.environ | variables, text=True).split()


@case("wrong")
def a_netcdf_file_that_the_script_is_still_writing_is_not_read_stale():
    """With HDF5's locks off, a changed row is still in the cache of the script's own handle."""
    code = f"""
        import netCDF4, numpy as np, skerry as sk, xarray as xr
        ones = xr.Dataset({{"sst": (("y", "x"), np.ones((10, 10)))}})
        ones.to_netcdf("sst.nc", encoding={{"sst": {{"chunksizes": (5, 5)}}}})
        with sk.Mesh(2), netCDF4.Dataset("sst.nc", "a") as file:
            file["sst"][2] = 2
            if {not TRIGGER}:
                file.sync()
            print(xr.open_dataset("sst.nc").sst.sum().item())
            try:
                ds = xr.open_dataset("sst.nc", chunks={{}}, chunked_array_type="skerry")
                print(ds.sst.sum().values)
            except (sk.StoreError, sk.PlanError):
                print("refused")
        """
    alone, ours = words_of(code, HDF5_USE_FILE_LOCKING="FALSE")
    assert ours in (alone, "refused"), f"got a sum of {ours} for {alone}"


@case("wrong")
def nor_is_one_among_many_or_one_that_we_open_ourselves():
    """Workers read the headers of many files, and `sk.open_netcdf` has no handle in the script."""
    code = """
        import netCDF4, numpy as np, skerry as sk, xarray as xr
        for day in range(9):
            ones = xr.Dataset({"sst": (("t", "x"), np.ones((1, 10)))}, {"t": [day]})
            ones.to_netcdf(f"{day}.nc", encoding={"sst": {"chunksizes": (1, 5)}})
        with sk.Mesh(2):
            with netCDF4.Dataset("5.nc", "a") as file:
                file["sst"][0] = 2
                print(xr.open_mfdataset("?.nc", chunked_array_type="skerry").sst.sum().values)
                try:
                    print(float(sk.open_netcdf("5.nc", "sst").sum()))
                except sk.StoreError:
                    print("refused")
        """
    assert words_of(code, HDF5_USE_FILE_LOCKING="FALSE") == ["100.0", "refused"]


@case("wrong")
def a_process_that_unpickles_a_dataset_sees_that_its_file_was_replaced():
    """A dataset with no chunks is pickled, and its file is replaced before a new process begins."""

    def forecast(start):
        hours = np.arange(start, start + 6.0)
        xr.Dataset({"valid": ("hour", hours)}, {"hour": hours}).to_netcdf("next.nc")
        os.replace("next.nc", "forecast.nc")

    forecast(0)
    with sk.Mesh(1), xr.open_dataset("forecast.nc") as opened:
        Path("opened.pickle").write_bytes(pickle.dumps(opened))
    if TRIGGER:
        forecast(100)
    time.sleep(0.1)
    code = """
        import pickle, skerry as sk
        with sk.Mesh(2), open("opened.pickle", "rb") as file:
            try:
                ds = pickle.load(file).chunk(chunked_array_type="skerry")
                print(ds.valid.values[0], ds.hour.values[0])
            except sk.StoreError:
                print("refused")
        """
    said = words_of(code)
    assert said in (["refused"], ["0.0", "0.0"]), f"got the value {said[0]} for the hour {said[1]}"


def _forecast(path, day, value, hours=6):
    labels = {"hour": ("hour", np.arange(hours), {"units": f"hours since 2020-01-0{day}"})}
    ds = xr.Dataset({"sst": ("hour", np.full(hours, float(value)))}, labels)
    if path.endswith(".zarr"):
        ds.to_zarr(path, mode="w", encoding={name: {"chunks": 3} for name in ds.variables})
    else:
        ds.to_netcdf("next.nc")
        os.replace("next.nc", path)


@case("wrong")
def a_pickled_dataset_is_held_to_its_opening_and_survives_an_append():
    """Its coordinates may have been changed, and it may be unpickled before any mesh opens."""
    changes = {
        "same.nc": None,
        "appended.nc": (1, 1, 9),
        "later.nc": (2, 2),
        "corrected.nc": (1, 2),
        "same.zarr": None,
        "appended.zarr": (1, 1, 9),
        "later.zarr": (2, 2),
    }
    with sk.Mesh(1):
        for path, change in changes.items():
            _forecast(path, 1, 1)
            with xr.open_dataset(path) as opened:
                pickled = pickle.dumps(opened.assign_coords(hour=np.arange(6) - 3).copy(deep=True))
            Path(f"{path}.pickle").write_bytes(pickled)
            if change:
                _forecast(path, *change)
    time.sleep(0.1)
    code = f"""
        import pickle, sys
        datasets = [pickle.load(open(f"{{x}}.pickle", "rb")) for x in {list(changes)}]
        assert "skerry" not in sys.modules
        import skerry as sk
        with sk.Mesh(2):
            for ds in datasets:
                try:
                    print(ds.chunk(chunked_array_type="skerry").sst.sum().values)
                except sk.StoreError:
                    print("refused")
        """
    wanted = ["6.0" if x.startswith(("same", "appended")) else "refused" for x in changes]
    assert (said := words_of(code)) == wanted, said


@case("wrong")
def a_pickled_store_is_held_to_its_attributes_and_to_the_coordinates_that_were_read():
    """Its replacement has the same index. A coordinate may be read before or after the pickling."""

    def write(path, value, differs, mode="w", **options):
        own = {"run": 1, "lon": 1, "title": 1} | {differs: value}
        labels = {"x": [0, 1], "run": own["run"], "lon": ("x", [own["lon"]] * 2)}
        values = {"sst": ("x", [value] * 2), "unused": ("x", [0, 0])}
        xr.Dataset(values, labels, {"title": own["title"]}).to_zarr(path, mode=mode, **options)

    def copied(ds):
        return pickle.loads(pickle.dumps(ds))

    def looked_at(ds):
        assert ds.run.values == 1 and ds.lon.values[0] == 1
        return ds

    ways = {
        "read first": lambda ds: copied(looked_at(ds)),
        "read later": lambda ds: looked_at(copied(ds)),
        "read between": lambda ds: copied(looked_at(copied(ds))),
    }
    with sk.Mesh(1):
        for version, differs, way in itertools.product((2, 3), ("run", "lon", "title"), ways):
            write(path := f"{version} {differs} {way}.zarr", 1, differs, zarr_format=version)
            ds = ways[way](xr.open_dataset(path)[["sst"]])
            if TRIGGER:
                write(path, 2, differs, zarr_format=version)
            with pytest.raises(sk.StoreError) if TRIGGER else contextlib.nullcontext():
                assert ds.chunk(**SKERRY).sst.values.tolist() == [1, 1], path
        write("appended.zarr", 1, "title")
        ds = ways["read between"](xr.open_dataset("appended.zarr")[["sst"]])
        write("appended.zarr", 2, "title", "a", append_dim="x")
        assert ds.chunk(**SKERRY).sst.values.tolist() == [1, 1]


@case("wrong")
def a_file_that_was_pickled_without_skerry_is_compared_with_its_dataset():
    """Its age proves nothing, since another process opened it."""
    for path in "same.nc", "later.nc":
        _forecast(path, 1, 1)
        with xr.open_dataset(path) as opened:
            Path(f"{path}.pickle").write_bytes(pickle.dumps(opened))
    _forecast("later.nc", 2, 2)
    time.sleep(0.1)
    code = """
        import pickle, skerry as sk
        with sk.Mesh(2):
            for path in "same.nc", "later.nc":
                ds = pickle.load(open(f"{path}.pickle", "rb"))
                try:
                    print(ds.chunk(chunked_array_type="skerry").sst.sum().values)
                except sk.StoreError:
                    print("refused")
        """
    assert (said := words_of(code)) == ["6.0", "refused"], said


def _mean(day):
    return float(day.mean())


@case("hang", seconds=90)
def pool_that_is_given_selections_of_an_archive_ends():
    """A forked child cannot use its parent's mesh, and says so through the pool."""
    values = np.arange(240.0).reshape(4, 6, 10)
    xr.Dataset({"sst": (("time", "y", "x"), values)}).to_zarr("sst.zarr")
    with sk.Mesh(2):
        sst = xr.open_zarr("sst.zarr", **SKERRY).sst
        with multiprocessing.get_context("fork").Pool(2) as pool:
            for days in list(sst), list(sst.data), [sst.to_dataset()]:
                with pytest.raises(sk.MeshError, match="forked"):
                    pool.map_async(_mean, days).get(35)
            means = pool.map_async(_mean, list(sst.compute())).get(35)
    assert means == values.mean((1, 2)).tolist()


if __name__ == "__main__":
    main()
