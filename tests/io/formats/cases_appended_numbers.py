"""Siblings and side effects of the fixes for hung files and appended numbers."""

import threading
import time
import warnings
from pathlib import Path

import netCDF4
import numpy as np
import xarray as xr

import skerry as sk
from tests.support.cases import TRIGGER, case, main

warnings.simplefilter("ignore")


@case("promise", seconds=240, long=True)
def a_netcdf_write_waits_for_another_threads_long_write():
    """P21. Plain use: a thread compresses NumPy data into a file of its own, by plain xarray.

    Expected: our write waits its turn, as at 444eece. Got: after 20 s, a `StoreError` that says
    that its file "has not answered", though the disk is sound.

    Cause: io/formats/netcdf/staged_writes.py `StagedWrite.watch` and integrations/xarray/writers.py
    `_add` put calls that wait for xarray's lock on HDF5 inside `moving`, which sees only their own
    thread.
    """
    encoding = {"flag": {"zlib": True, "complevel": 9, "chunksizes": (10**6,)}}

    def compress(chunks, path):
        flags = np.random.default_rng(0).integers(0, 4, chunks * 10**6, dtype="i1")
        xr.Dataset({"flag": ("x", flags)}).to_netcdf(path, encoding=encoding)

    netCDF4.set_chunk_cache(0)  # so that the file grows as the write goes on
    compress(1, "trial.nc")
    before = time.thread_time()
    compress(1, "trial.nc")
    chunks = 3 + int(40 * TRIGGER / (time.thread_time() - before))
    with sk.Mesh(1):
        ours, theirs = xr.Dataset({"sst": ("x", sk.ones(4))}, {"x": np.arange(4)}), Path("big.nc")
        (other := threading.Thread(target=compress, args=(chunks, theirs))).start()
        while other.is_alive() and not (theirs.exists() and theirs.stat().st_size > 10**5):
            time.sleep(0.05)
        try:
            ours.to_netcdf("ours.nc")
        finally:
            other.join()
    assert xr.load_dataset("ours.nc").sst.sum() == 4


def _check_append(old, new):
    """Each is a variable's undecoded numbers and attributes."""

    def dataset(numbers, attrs, array=np.array):
        return xr.Dataset({"v": ("x", array(numbers), attrs)})

    dataset(*old).to_zarr("a.zarr", mode="w")
    try:
        dataset(*new, sk.asarray).to_zarr("a.zarr", append_dim="x")
    except ValueError:
        return
    both = xr.load_dataset("a.zarr"), xr.decode_cf(dataset(*new))
    found, wanted = (str(x.v.values[-1])[:10] for x in both)
    assert found == wanted, f"{wanted} was read back as {found}"


@case("wrong")
def days_of_another_calendar_are_not_appended_where_none_is_named():
    """P54. Plain use: a model's times, opened with `decode_times=False`, are appended to a store
    that names no calendar, and so has the standard one. xarray alone does the same.

    Expected: `ValueError`, as if the store named it. Got: 2001-02-11 reads back as 2001-02-04.

    Cause: integrations/xarray/meanings.py `_differences` compares only calendars that are named.
    """
    units = {"units": "days since 2000-01-01"}
    named = units | {"calendar": "360_day" if TRIGGER else "standard"}
    with sk.Mesh(1):
        _check_append(([1.0], units), ([400.0], named))
        _check_append(([1.0], named), ([400.0], units))


@case("wrong")
def proleptic_days_since_year_one_are_not_appended_to_standard_ones():
    """P54. The same, for two calendars that differ by two days if they count from the year 1.

    Expected: `ValueError`. Got: 1999-09-06 reads back as 1999-09-04.

    Cause: integrations/xarray/meanings.py `_CALENDARS` takes them for one, whatever the epoch.
    """
    stored = {"units": "days since 0001-01-01", "calendar": "standard"}
    given = stored | {"calendar": "proleptic_gregorian" if TRIGGER else "gregorian"}
    with sk.Mesh(1):
        _check_append(([730000.0], stored), ([730002.0], given))


@case("wrong")
def bytes_that_are_marked_unsigned_are_not_appended_to_signed_ones():
    """P54, P121. The same, for bytes from NetCDF 3 that were opened with `mask_and_scale=False`.

    Expected: `ValueError`. Got: 253 reads back as -3, and the other way round.

    Cause: integrations/xarray/meanings.py `_differences` does not compare `_Unsigned`.
    """
    numbers, marked = np.array([-3], "i1"), {"_Unsigned": "true"} if TRIGGER else {}
    with sk.Mesh(1):
        _check_append((numbers, {}), (numbers, marked))
        _check_append((numbers, marked), (numbers, {}))


if __name__ == "__main__":
    main()
