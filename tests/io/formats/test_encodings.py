"""A value that its variable's stored type cannot hold is refused, and never wrapped."""

import numpy as np
import pytest
import xarray as xr

pytestmark = [pytest.mark.usefixtures("mesh"), pytest.mark.filterwarnings("ignore")]
HOURS = np.array([1, 2, 3, 10**6], "m8[h]").astype("m8[ns]")
DATES = np.datetime64("2000") + HOURS
FILL, WIDE = {"_FillValue": -1}, {"dtype": "i4"}
HALVES = {"dtype": "i1", "scale_factor": 0.5}
# Values, an encoding that cannot hold them, and a change to it that can.
ENCODINGS = {
    "integers": ([1, 2, 3, 2**15], {"dtype": "i2"}, WIDE),
    "negative": ([1, 2, 3, -1], {"dtype": "u1"}, WIDE),
    "rounded up": ([1, 2, 3, 127.9999], {"dtype": "i1"} | FILL, WIDE),
    "packed": ([1, 2, np.nan, 400], {"dtype": "i2", "scale_factor": 0.01} | FILL, WIDE),
    "packed as a gap": ([1, 2, 3, -0.5], HALVES | FILL, {"_FillValue": -128}),
    "rounded to a gap": ([1, 2, 3, -1.000001], WIDE | FILL, {"_FillValue": -128}),
    "unsigned gap": ([1, 2, 3, 127.5], HALVES | {"_Unsigned": "true"} | FILL, WIDE),
    "gaps": ([1, 2, np.nan, 4], {"dtype": "i2"}, FILL),
    "unsigned": ([1, 200, np.nan, 300], {"dtype": "i1", "_Unsigned": "true"} | FILL, WIDE),
    "too large a float": ([1, np.inf, np.nan, 1e40], {"dtype": "f4"}, {"dtype": "f8"}),
    "gaps in a mask": ([1, 0, np.nan, 1], {"dtype": "bool"}, {"dtype": "i1"} | FILL),
    "durations": (HOURS, {"dtype": "i4", "units": "seconds"}, {"units": "hours"}),
    "dates": (DATES, WIDE | {"units": "seconds since 2000-01-01"}, {"dtype": "i8"}),
}


def plain(values, **attributes):
    return xr.Dataset({"v": ("x", np.asarray(values), attributes)})


def ours(values, **attributes):
    return plain(values, **attributes).chunk(x=2, chunked_array_type="skerry")


@pytest.mark.parametrize("kind", ENCODINGS)
@pytest.mark.parametrize("engine", ["zarr", "netcdf4"])
def test_an_encoding_that_would_wrap_is_refused(tmp_path, kind, engine):
    (values, narrow, change), path = ENCODINGS[kind], tmp_path / "out"
    write = xr.Dataset.to_zarr if engine == "zarr" else xr.Dataset.to_netcdf
    with pytest.raises(ValueError, match=r"is stored as .* cannot hold"):
        write(ours(values), path, encoding={"v": narrow})
    assert not (path.is_file() or (path / "zarr.json").exists())
    write(ours(values), path, encoding={"v": narrow | change})
    stored = xr.load_dataset(path, engine=engine, decode_timedelta=True)
    xr.testing.assert_allclose(stored, plain(values))


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf"])
@pytest.mark.parametrize(
    ("values", "old"),
    [(HOURS, {"units": "hours"}), ([1, 2, 3, 2**40], {}), ([1, 2, 3, 4.5], {})],
    ids=["durations", "integers", "fractions"],
)
def test_an_append_that_the_old_variable_cannot_hold_is_refused(tmp_path, engine, values, old):
    before, options = plain([values[0]] * 4), {"path": tmp_path / "out.nc", "engine": engine}
    before.to_netcdf(encoding={"v": old | WIDE}, **options)
    with pytest.raises(ValueError, match='write it anew with mode="w"'):
        ours(values).to_netcdf(mode="a", **options)
    xr.testing.assert_equal(xr.load_dataset(options["path"]), before)
    ours(values).to_netcdf(mode="w", **options)
    xr.testing.assert_equal(xr.load_dataset(options["path"]), plain(values))


def test_nor_is_a_zarr_store_lengthened_by_what_it_cannot_hold(tmp_path):
    plain([1, 2]).to_zarr(path := tmp_path / "out", encoding={"v": WIDE})
    with pytest.raises(ValueError, match="cannot hold"):
        ours([3, 2**40]).to_zarr(path, append_dim="x")
    ours([3, 2**31 - 1]).to_zarr(path, append_dim="x")
    xr.testing.assert_equal(xr.load_dataset(path, engine="zarr"), plain([1, 2, 3, 2**31 - 1]))


@pytest.mark.parametrize("is_attribute", [False, True])
def test_unsigned_values_may_be_stored_in_a_signed_type_that_says_so(tmp_path, is_attribute):
    unsigned, values = {"_Unsigned": "true"}, np.array([1, 200], "u1")
    attributes, encoding = (unsigned, {}) if is_attribute else ({}, unsigned | FILL)
    data = ours(values, **attributes)
    data.to_netcdf(tmp_path / "out.nc", encoding={"v": {"dtype": "i1"} | encoding})
    xr.testing.assert_equal(xr.load_dataset(tmp_path / "out.nc"), plain(values))


@pytest.mark.parametrize(
    ("values", "encoding"),
    [
        ([-64.2, np.nan, 1, 63.7], HALVES | FILL),
        ([-1, 2, 3, 4], WIDE | FILL),
        ([0.0, 2, 3, 4], HALVES | {"_FillValue": 0}),
        ([np.nan, 2, 3, 4], HALVES | {"missing_value": -128}),
        ([True, False], {"dtype": "u1"}),
        (np.array([1, "NaT"], "m8[s]"), {"dtype": "i2", "units": "seconds"} | FILL),
    ],
    ids=["on the limits", "marked gap", "marked and packed", "missing value", "booleans", "NaT"],
)
def test_what_fits_is_stored_as_xarray_stores_it(tmp_path, values, encoding):
    for name, data in ("ours", ours(values)), ("plain", plain(values)):
        data.to_netcdf(tmp_path / name, encoding={"v": dict(encoding)})
    xr.testing.assert_identical(*(xr.load_dataset(x, decode_cf=False) for x in tmp_path.iterdir()))


def test_encoded_times_have_the_type_that_was_asked_for():
    hours, _ = xr.coding.times.encode_cf_timedelta(ours(HOURS).v.data, "hours", np.dtype("i4"))
    np.testing.assert_array_equal(hours.to_numpy(), np.array([1, 2, 3, 10**6], "i4"), strict=True)


@pytest.mark.parametrize("holder", ["numpy", "dask"])
@pytest.mark.parametrize("write", ["to_zarr", "to_netcdf"])
def test_other_variables_beside_ours_are_checked_too(tmp_path, holder, write):
    other = plain([1, 2, 3, 2**15])
    other = other.chunk(x=2, chunked_array_type="dask") if holder == "dask" else other
    both = ours([1, 2, 3, 4]).assign(w=other.v)
    with pytest.raises(ValueError, match="is stored as int16"):
        getattr(both, write)(tmp_path / "out", encoding={"w": {"dtype": "i2"}})
    getattr(other, write)(tmp_path / "not ours", encoding={"v": {"dtype": "i2"}})
