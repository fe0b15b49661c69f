"""What is written to a variable that is already stored reads back as it was given, or raises."""

import numcodecs
import numpy as np
import pytest
import xarray as xr
import zarr.codecs.numcodecs

import skerry as sk

pytestmark = pytest.mark.filterwarnings(
    "ignore::UserWarning", "ignore::xarray.SerializationWarning"
)
engines = pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf", "scipy"])
TIMES = {
    "dates": lambda hours: np.datetime64("2000-01-01", "ns") + np.array(hours, "m8[h]"),
    "durations": lambda hours: np.array(hours, "m8[h]").astype("m8[ns]"),
    "noleap": lambda hours: xr.date_range("2000", None, 99, "h", calendar="noleap").values[hours],
}


def refused():
    return pytest.raises(ValueError, match="read back wrongly")


def beside_ours(mesh, **variables):
    return xr.Dataset({"ours": ("x", sk.ones(2, device=mesh)), **variables})


@pytest.mark.parametrize("kind", TIMES)
@pytest.mark.parametrize("how", [{"append_dim": "x"}, {"region": {"x": slice(2)}}, {"mode": "a"}])
def test_zarr_takes_only_times_that_its_units_can_count(mesh, tmp_path, kind, how):
    times, path = TIMES[kind], tmp_path / "a.zarr"
    beside_ours(mesh, t=("x", times([0, 24]))).to_zarr(path)
    with refused():
        beside_ours(mesh, t=("x", times([48, 60]))).to_zarr(path, **how)
    np.testing.assert_array_equal(xr.load_dataset(path).t, times([0, 24]))
    beside_ours(mesh, t=("x", times([48, 72]))).to_zarr(path, **how)
    np.testing.assert_array_equal(xr.load_dataset(path).t[-2:], times([48, 72]))


@pytest.mark.parametrize(
    "other", [{"units": "days since 2001-01-01"}, {"calendar": "360_day"}, {"scale_factor": 2}]
)
def test_undecoded_numbers_are_appended_only_if_they_mean_the_same(mesh, tmp_path, other):
    def days(**attrs):
        usual = {"units": "days since 2000-01-01", "calendar": "noleap"}
        return beside_ours(mesh, t=("x", [0.0, 1], usual | attrs))

    days().to_zarr(path := tmp_path / "a.zarr")
    with refused():
        days(**other).to_zarr(path, append_dim="x")
    days(units="days since 2000-1-1 00:00:00", calendar="365_day").to_zarr(path, append_dim="x")
    assert xr.load_dataset(path).t.dt.day.values.tolist() == [1, 2, 1, 2]


@engines
@pytest.mark.parametrize(
    ("first", "second"),
    [
        ({"scale_factor": 0.5}, {}),
        ({"add_offset": 10.0}, {}),
        ({"dtype": "i2", "_FillValue": -1}, {"dtype": "i2", "_FillValue": -9}),
        ({}, {"_FillValue": 1e20}),
    ],
)
def test_a_netcdf_variable_is_not_written_over_in_another_packing(
    mesh, tmp_path, engine, first, second
):
    def write(values, encoding, mode):
        data = xr.Dataset({"v": ("x", sk.asarray(values, device=mesh))})
        data.to_netcdf(path, mode=mode, engine=engine, encoding={"v": encoding})

    path, expected = tmp_path / "a.nc", [4, np.nan]
    write([1.0, 2], first, "w")
    if engine == "scipy" and second:  # It alone replaces a fill value.
        write(expected, second, "a")
    else:
        with refused():
            write(expected, second, "a")
        assert xr.load_dataset(path).v.values.tolist() == [1, 2]
        write(expected, first, "a")
    np.testing.assert_array_equal(xr.load_dataset(path).v, expected)


@engines
def test_another_fill_value_does_no_harm_without_gaps(mesh, tmp_path, engine):
    beside_ours(mesh).to_netcdf(path := tmp_path / "a.nc", engine=engine)
    encoding = {"ours": {"_FillValue": 1e20}}
    (beside_ours(mesh) * 2).to_netcdf(path, mode="a", engine=engine, encoding=encoding)
    assert xr.load_dataset(path).ours.values.tolist() == [2, 2]


@engines
def test_new_units_of_time_do_not_move_its_stored_bounds(mesh, tmp_path, engine):
    dates, units = TIMES["dates"], {"x": {"units": "hours since 1990-01-01"}}
    time, bounds = ("x", dates([0, 24]), {"bounds": "b"}), dates([[0, 24], [24, 48]])
    old = xr.Dataset({"x": time, "b": (("x", "end"), bounds)})
    old.to_netcdf(path := tmp_path / "a.nc", engine=engine, encoding=units)
    with refused():
        beside_ours(mesh, x=time).to_netcdf(path, mode="a", engine=engine)
    beside_ours(mesh, x=time).to_netcdf(path, mode="a", engine=engine, encoding=units)
    xr.testing.assert_equal(xr.load_dataset(path).b, old.b)


@engines
def test_a_netcdf_variable_is_written_over_in_its_own_order(mesh, tmp_path, engine):
    square = xr.Dataset({"v": (("y", "x"), sk.asarray([[1.0, 2], [3, 4]], device=mesh))})
    square.to_netcdf(path := tmp_path / "a.nc", engine=engine)
    (2 * square).transpose().to_netcdf(path, mode="a", engine=engine)
    assert xr.load_dataset(path).v.values.tolist() == [[2, 4], [6, 8]]


@pytest.mark.parametrize("missing", [1e20, -999, np.int32(-999), -9.5])
def test_a_missing_value_that_no_stored_number_equals_forbids_none(mesh, tmp_path, missing):
    data = xr.Dataset({"n": ("x", sk.asarray([0.0, 25, -9], device=mesh))})
    data.n.attrs["missing_value"] = missing
    data.to_netcdf(path := tmp_path / "a.nc", encoding={"n": {"dtype": "i1"}})
    assert xr.load_dataset(path).n.values.tolist() == [0, 25, -9]


@engines
@pytest.mark.parametrize("key", [slice(None), [0, 1, 1]])
@pytest.mark.parametrize("fill", [np.int32(-2147483647), np.float64(1e20)])
def test_a_fill_value_that_singles_cannot_hold_is_read_as_a_gap(mesh, tmp_path, engine, key, fill):
    attrs = {"_FillValue": fill, "scale_factor": np.float32(0.5)}
    stored = xr.Dataset({"v": ("x", np.array([2, fill], fill.dtype), attrs)})
    stored.to_netcdf(path := tmp_path / "a.nc", engine=engine)
    with mesh.as_default(), xr.open_dataset(path, engine=engine) as data:
        found = data.v[key].chunk(chunked_array_type="skerry").values
    np.testing.assert_array_equal(found, np.float32([1, np.nan])[key], strict=True)


@pytest.mark.filterwarnings("ignore:invalid value")
@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize(
    ("name", "given"),
    [
        ("FixedScaleOffset", {"offset": 0, "scale": 100, "dtype": "f8", "astype": "i2"}),
        ("AsType", {"encode_dtype": "i1", "decode_dtype": "f8"}),
    ],
)
def test_a_filter_is_given_nothing_that_it_would_wrap(mesh, tmp_path, version, name, given):
    codec = getattr(numcodecs if version == 2 else zarr.codecs.numcodecs, name)(**given)
    path, data = tmp_path / "a.zarr", beside_ours(mesh, v=("x", [1.0, 100]))
    data.to_zarr(path, zarr_format=version, encoding={"v": {"filters": [codec]}})
    with pytest.raises(ValueError, match="cannot hold"):
        (4 * data).to_zarr(path, append_dim="x")
    with pytest.raises(ValueError, match="cannot hold"):
        data.assign(v=400 * data.ours).to_zarr(path, mode="a")
    assert xr.load_dataset(path).v.values.tolist() == [1, 100]


@engines
def test_only_flags_are_written_over_a_boolean_netcdf_variable(mesh, tmp_path, engine):
    def write(values, mode="a"):
        data = xr.Dataset({"v": ("x", sk.asarray(values, device=mesh))})
        data.to_netcdf(tmp_path / "a.nc", mode=mode, engine=engine)
        return xr.load_dataset(tmp_path / "a.nc").v.values.tolist()

    write([True, False], "w")
    for values in [5, 0], [-1.0, 1.0]:
        with refused():
            write(values)
    assert write([0, 1]) == [False, True]
    assert write([True, True]) == [True, True]


def enumerated(mesh, values, **names):
    kind = np.dtype("u1", metadata={"enum": names, "enum_name": "_".join(names)})
    return xr.Dataset({"v": ("x", sk.asarray(np.array(values, kind), device=mesh))})


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf"])
def test_a_variable_is_not_written_over_in_another_enumeration(mesh, tmp_path, engine):
    enumerated(mesh, [0, 1], sea=0, land=1).to_netcdf(path := tmp_path / "a.nc", engine=engine)
    with refused():
        enumerated(mesh, [0, 0], land=0, sea=1).to_netcdf(path, mode="a", engine=engine)
    enumerated(mesh, [1, 1], sea=0, land=1).to_netcdf(path, mode="a", engine=engine)
    assert xr.load_dataset(path).v.values.tolist() == [1, 1]


@pytest.mark.parametrize("size", [4, 2**21])
def test_a_number_with_no_name_is_refused_at_any_size(mesh, tmp_path, size):
    enumerated(mesh, np.ones(size), sea=0, land=1).to_netcdf(path := tmp_path / "a.nc")
    with pytest.raises(ValueError, match="illegal value"):
        enumerated(mesh, np.full(size, 7), sea=0, land=1).to_netcdf(path)
    assert (xr.load_dataset(path).v == 1).all()


@pytest.mark.parametrize("name", ["b.nc", "b.zarr"])
@pytest.mark.parametrize("dtype", ["i1", "i4"])
@pytest.mark.parametrize("packing", [{}, {"scale_factor": 0.5}])
def test_unsigned_integers_with_no_fill_value_are_written_back(
    mesh, tmp_path, name, dtype, packing
):
    stored = "x", np.array([1, -3], dtype), {"_Unsigned": "true", **packing}
    xr.Dataset({"v": stored, "w": stored}).to_netcdf(tmp_path / "a.nc")
    expected = xr.load_dataset(tmp_path / "a.nc")
    data = expected.assign(v=expected.v.copy(data=sk.asarray(expected.v.values, device=mesh)))
    (data.to_netcdf if name == "b.nc" else data.to_zarr)(tmp_path / name)
    xr.testing.assert_identical(xr.load_dataset(tmp_path / name), expected)
    assert "_Unsigned" in data.v.encoding
    assert not data.v.attrs
