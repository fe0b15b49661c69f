"""Fill values, times and other packages' operands, against xarray and NumPy alone."""

import http.server
import os
import threading

import numpy as np
import pandas as pd
import xarray as xr

import skerry as sk
from tests.support.cases import TRIGGER, case, main

SKERRY = {"chunks": {}, "chunked_array_type": "skerry"}


@case("promise")
def add_at_counts_into_unsigned_integers():
    """P12. REGRESSION. `np.add.at(counts, index, 1)` raises UFuncTypeError for every unsigned
    dtype, as does `bitwise_or.at(flags, index, 4)`. `ufuncs._at` now makes the bare number an int64
    array, and `ufunc_at` tries that with out= under same_kind, where NumPy's `at` casts unsafely.
    """
    with sk.Mesh((2,)):
        counts = sk.zeros(3, dtype="u4" if TRIGGER else "i4")
        np.add.at(counts, [0, 0, 2], 1)
        assert counts.to_numpy().tolist() == [2, 0, 1]


@case("wrong")
def adding_a_data_array_in_place_gives_a_data_array():
    """P12, P41. REGRESSION. After `total += da`, NumPy has written `total` AND bound the name to a
    DataArray (or Series), whose mean() skips NaN. 444eece gave that too. `methods.in_place` now
    returns the bare array, so the mean is NaN with no error, and `total.mean("x")` raises."""

    def mean_with(xp):
        total, day = xp.zeros(3), xr.DataArray([1.0, np.nan, 3.0], dims="x")
        if TRIGGER:
            total += day
        else:
            total = total + day
        return float(total.mean())

    with sk.Mesh((2,)):
        assert (found := mean_with(sk)) == mean_with(np), found


@case("promise")
def a_missing_value_beyond_the_stored_type_forbids_no_number():
    """P41, P121. REGRESSION. With attrs missing_value=1e20 (or -999 beside int8), a variable stored
    as integers is refused if it holds 0 (or 25) "as that is its fill value". xarray writes it and
    reads it back rightly. `encoding._gap` wraps the attribute into the stored type, which xarray
    does only to those in the encoding.
    """
    attrs = {"missing_value": 1e20 if TRIGGER else -1}
    with sk.Mesh((2,)):
        days = xr.Dataset({"n": ("x", sk.asarray([0.0, 1, 2]), attrs)})
        days.to_netcdf("n.nc", encoding={"n": {"dtype": "i2"}})
    assert xr.load_dataset("n.nc").n.values.tolist() == [0, 1, 2]


@case("promise")
def undecoded_counts_keep_their_fill_value():
    """P41, P121. REGRESSION. A packed file is opened with mask_and_scale=False, masked, and its
    gaps filled with its own _FillValue. Writing is refused. `checked_for_encoding` takes floats
    with scale_factor in attrs for ones that xarray has just packed, though the _FillValue is in
    attrs.
    """
    packing = {"dtype": "i2", "scale_factor": 0.5, "_FillValue": -32767}
    xr.Dataset({"t": ("x", [1, np.nan, 3, 9])}).to_netcdf("a.nc", encoding={"t": packing})
    with sk.Mesh((2,)):
        raw = xr.open_dataset("a.nc", mask_and_scale=False, **SKERRY)
        kept = raw.where(raw.t < 10).fillna(-32767) if TRIGGER else raw.where(raw.t < 10, -32767)
        kept.to_netcdf("b.nc", encoding={"t": {"dtype": "i2"}})
    np.testing.assert_array_equal(xr.load_dataset("b.nc").t, [1, np.nan, 3, np.nan])


@case("promise")
def dates_can_be_moved_in_place_by_a_timedelta_index():
    """P12. Not a regression: a sibling of the fix to in-place operators. `dates += TimedeltaIndex`
    raises RecursionError, as does +: pandas's __radd__ hands the sum back to our array."""
    days, steps = np.arange(3).astype("M8[D]").astype("M8[ns]"), pd.to_timedelta([1, 2, 3], "D")
    with sk.Mesh((2,)):
        dates = sk.asarray(days)
        dates += steps if TRIGGER else steps.values
        np.testing.assert_array_equal(np.asarray(dates), days + steps.values)


@case("promise")
def a_web_store_whose_head_lacks_the_etag_can_be_read():
    """P41, P53. REGRESSION. A server gives Last-Modified always, but an ETag only with GET (or none
    with a 206). The unchanged store "has changed since it was opened", for ever. The survey's
    version is of HEAD's date, and `web.listening`'s is of GET's ETag.
    """

    class Handler(http.server.SimpleHTTPRequestHandler):
        def end_headers(self):
            has_etag = self.command == "GET" or not TRIGGER
            if has_etag and os.path.isfile(path := self.translate_path(self.path)):
                self.send_header("ETag", f'"{os.stat(path).st_mtime_ns}"')
            super().end_headers()

    xr.Dataset({"v": ("x", [1.0, 2, 3])}).to_zarr("a.zarr")
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    with sk.Mesh((2,)):
        opened = xr.open_zarr(f"http://127.0.0.1:{server.server_port}/a.zarr", **SKERRY)
        assert opened.v.values.tolist() == [1, 2, 3]


@case("wrong")
def an_appended_noon_is_not_stored_as_another_day():
    """P121. Not a regression. A store's time is in whole days, xarray's default for midnights. Noon
    of 3 January is appended beside our array, and reads back as 1 March. For NumPy's times xarray
    warns and counts in hours (60), while the store keeps its units of days. Our own times raise."""
    times = np.array(["2000-01-01", "2000-01-03T12" if TRIGGER else "2000-01-03"], "M8[ns]")
    with sk.Mesh((2,)):
        days = xr.Dataset({"v": ("time", sk.ones(2))}, {"time": times})
        days.isel(time=[0]).to_zarr("a.zarr")
        try:
            days.isel(time=[1]).to_zarr("a.zarr", append_dim="time")
        except ValueError:
            times = times[:1]
    found = xr.load_dataset("a.zarr").time.values
    assert np.array_equal(found, times), found


if __name__ == "__main__":
    main()
