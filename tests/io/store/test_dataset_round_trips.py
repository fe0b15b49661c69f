"""A saved dataset comes back as it was given, or its save is refused."""

import json
from pathlib import Path

import cftime
import dask.array as da
import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr

import skerry as sk
from skerry.api.datasets import elements
from skerry.io.store.format import zarr3
from skerry.tools.cli import main
from tests.io.store.test_datasets import LINE, dataset, plain, root  # noqa: F401

pytestmark = pytest.mark.usefixtures("plain")

NUMBERS = "?", "i1", "u2", ">i4", "i8", "u8", "f2", "f4", ">f8", "c8", "c16"
TIMES = [f"{order}{kind}8[{u}]" for order in "<>" for kind in "mM" for u in ("s", "ms", "us", "ns")]
CALENDARS = "standard", "proleptic_gregorian", "julian", "noleap", "all_leap", "360_day"
WORDS = "", " ", "a", "Süd ", "南極", "a\0b", "🌊" * 9
CLOUDS = {"clear": 0, "cumulus": 1, "stratus": 2}
ENUM = np.dtype("u1", metadata={"enum": CLOUDS, "enum_name": "cloud_t"})
METADATA = {
    "dtype": [int, float, bool, str, "S1", np.float32, np.bool_, ENUM, *map(np.dtype, "OTd")],
    "_FillValue": [None, -999, np.float32("nan"), np.int16(-1), b" ", np.datetime64("NaT", "s")],
    "missing_value": [1e20, np.array([1, 2], ">i2"), float("nan")],
    "scale_factor": [np.float32(0.01), 0.1],
    "units": ["days since 1-1-1", np.str_("m")],
    "blosc": [{"level": 3, "shuffle": (1, True)}],
}


def random_dates(rng, count):
    calendar = rng.choice(CALENDARS).item()
    first, years = rng.choice([-200_000, -50, 1, 1000, 1850, 9000]), rng.choice([1, 200, 280_000])
    step = rng.choice([1, 10**6, 10**6 * 60])  # of the microseconds
    return [
        cftime.datetime(
            int(first + rng.integers(years)) or 1,
            *rng.integers(1, [10, 29, 24]),
            microsecond=rng.integers(10**6) // step * step,
            calendar=calendar,
        )
        for _ in range(count)
    ]


def random_values(rng, shape):
    count = int(np.prod(shape))
    match rng.choice(["numbers", "times", "text", "dates", "names"]):
        case "numbers" | "times" as kind:
            dtype = np.dtype(rng.choice(NUMBERS if kind == "numbers" else TIMES))
            values = rng.integers(0, 2 if dtype.kind == "b" else 256, count * dtype.itemsize, "u1")
            return values.view(dtype).reshape(shape)
        case "text":
            words, kind = (
                [WORDS[k] for k in rng.integers(len(WORDS), size=count)],
                rng.choice([*"UOTS"]),
            )
            return np.array([x.encode() for x in words] if kind == "S" else words, kind).reshape(
                shape
            )
        case "dates":
            return np.array(random_dates(rng, count), object).reshape(shape)
    return rng.integers(3, size=shape, dtype="u1").view(ENUM)


def described(x):
    """Return what must be equal in two attributes or encodings."""
    if isinstance(x, dict):
        return {key: described(value) for key, value in x.items()}
    if isinstance(x, np.dtype) or (isinstance(x, type) and issubclass(x, np.generic)):
        return repr(np.dtype(x)), np.dtype(x).metadata and dict(np.dtype(x).metadata)
    return type(x), repr(x)


def elements_of(values):
    if values.dtype.kind in "OTUS":
        return values.dtype.kind, values.tolist()
    native = values.astype(values.dtype.newbyteorder("="))
    return described(native.dtype), values.shape, native.tobytes()


@pytest.mark.filterwarnings("ignore::cftime.CFWarning")
@pytest.mark.parametrize("seed", range(40))
def test_random_datasets_come_back(seed):
    rng, variables, expected = np.random.default_rng(seed), {}, {}
    sizes = {"x": rng.integers(1, 6), "y": rng.integers(4)}
    for name in "x", "a", "b", "c", "d":
        dims = ("x",) if name == "x" else ("x", "y")[: rng.integers(3)]
        values = random_values(rng, [sizes[dim] for dim in dims])
        while name == "x" and values.dtype in ("f2", "T"):  # pandas has no such index
            values = random_values(rng, values.shape)
        encoding = {k: x[rng.integers(len(x))] for k, x in METADATA.items() if rng.random() < 0.5}
        variable = xr.Variable(dims, values, {"note": encoding.get("missing_value")}, encoding)
        expected[name] = xr.Dataset({name: variable})[name].variable
        values, way = expected[name].values, rng.integers(3) if dims and name != "x" else 0
        if way == 1 and values.size:
            variable = variable.copy(data=da.from_array(values, chunks=2))
        elif way == 2 and values.dtype.kind in "biufcmM":
            variable = variable.copy(data=sk.asarray(values))
        variables[name] = variable
    sk.save(xr.Dataset(variables).set_coords("d"), "random")
    loaded = sk.load("random")
    assert set(loaded.coords) == {"x", "d"}
    for name, wanted in expected.items():
        found = loaded.variables[name]
        assert found.dims == wanted.dims
        assert elements_of(found.values) == elements_of(wanted.values), name
        assert described(found.attrs) == described(wanted.attrs)
        assert described(found.encoding) == described(wanted.encoding)


@pytest.mark.parametrize("is_labelled", [False, True])
@pytest.mark.parametrize(
    ("stated", "real"),
    [("M8[ns]", "M8[us]"), ("M8[s]", "M8[ns]"), ("m8[ns]", "m8[s]"), ("i8", "M8[s]"), ("i8", "f4")],
)
def test_dasks_blocks_are_saved_as_they_are_whatever_was_stated(stated, real, is_labelled):
    values = (np.arange(4) * 10**9 + 10**15 + 1).astype(real)
    lazy = da.from_array(values, chunks=2).map_blocks(np.copy, meta=np.empty(0, stated))
    sk.save(xr.DataArray(lazy) if is_labelled else lazy, "stated")
    np.testing.assert_array_equal(np.asarray(sk.load("stated")), values, strict=True)


@pytest.mark.parametrize("options", [{}, {"chunks": {}, "chunked_array_type": "skerry"}])
def test_an_enumerated_variable_keeps_its_names(tmp_path, options):
    with netCDF4.Dataset(tmp_path / "in.nc", "w") as file:
        file.createDimension("x", 4)
        kind = file.createEnumType("u1", "cloud_t", CLOUDS)
        file.createVariable("cloud", kind, "x")[:] = np.array([0, 1, 2, 0], "u1")
    with xr.open_dataset(tmp_path / "in.nc", **options) as opened:
        sk.save(opened, "clouds")
    for loaded in sk.load("clouds"), sk.load("clouds").compute():
        loaded.to_netcdf(tmp_path / "out.nc")
        with netCDF4.Dataset(tmp_path / "out.nc") as file:
            assert file["cloud"].datatype.enum_dict == CLOUDS


def test_dates_that_lie_far_apart_come_back():
    years = [-250_000, 200_000]
    sk.save(xr.Dataset(coords={"t": [cftime.DatetimeNoLeap(x, 1, 1) for x in years]}), "slices")
    assert [date.year for date in sk.load("slices").t.values] == years


@pytest.mark.parametrize("calendar", CALENDARS)
@pytest.mark.parametrize("year", [1, 1000, 2600])
@pytest.mark.filterwarnings("ignore:Unable to decode time axis")
def test_xarray_opens_a_models_dates_to_the_microsecond(root, year, calendar):  # noqa: F811
    dates = [cftime.datetime(year + k, 1, 1, k, 0, 0, k, calendar=calendar) for k in range(24)]
    sk.save(xr.Dataset(coords={"time": dates}), "run")
    opened = xr.open_zarr(root / "run", consolidated=False)
    assert list(opened.time.values) == list(sk.load("run").time.values) == dates


def test_dates_with_no_units_in_their_form_are_counted_from_1970():
    """Earlier releases saved them so."""
    form = {"calendar": "noleap", "has_year_zero": True}
    assert elements.decoded(np.array([-1]), form)[0].isoformat() == "1969-12-31T23:59:59.999999"


def test_elements_that_would_not_decode_alike_are_refused(monkeypatch):
    sk.save(LINE, "earlier")
    monkeypatch.setattr(elements, "decoded", lambda *_: np.array(list("abd")))
    with pytest.raises(ValueError, match=r"'x'.*'c'.* would be loaded as .*'d'"):
        sk.save(LINE.assign_coords(x=list("abc")), "earlier")
    assert not sk.load("earlier").coords


def test_what_cannot_be_encoded_is_refused():
    odd = LINE.copy()
    odd.encoding["scale_factor"] = object()
    far = LINE.assign_coords(t=cftime.DatetimeNoLeap(400_000, 1, 1))
    tree = xr.DataTree(xr.Dataset({"a": LINE}))
    for x, advice in (odd, "encoding 'scale_factor'"), (far, "'t'.*Convert"), (tree, "DataTree"):
        with pytest.raises((TypeError, ValueError), match=advice):
            sk.save(x, "refused")


def test_every_flipped_bit_that_changes_a_datasets_metadata_is_found(plain, root):  # noqa: F811
    sk.save(dataset()[["model_time", "basin"]], "flipped")
    version = plain._store.find("flipped")
    checks = zarr3.checks(version.folder, list(version.arrays.values()), version.labels)
    for path, passes in checks.items():
        text = Path(root, ".skerry/versions", path).read_bytes()
        assert passes(text)
        name = range(text.find(b"skerry_name") - 1, text.find(b"flipped") + 7)
        for k in {*range(len(text))} - {*name}:
            flipped = text[:k] + bytes([text[k] ^ 1 << k % 7]) + text[k + 1 :]
            assert not passes(flipped) or repr(json.loads(flipped)) == repr(json.loads(text))


def test_verify_finds_damaged_labels_but_allows_added_attributes(root):  # noqa: F811
    sk.save(dataset(), "run")
    group = zarr.open_group(root / "run")
    for node in group, *group.array_values():
        node.attrs["checked"] = "by Ann"
    assert main(["store", "verify", str(root)]) == 0
    header = root / "run/model_time/zarr.json"
    header.write_text(header.read_text().replace("since 1970", "since 1971"))
    assert main(["store", "verify", str(root)]) == 1
    assert main(["store", "repair", str(root)]) == 0
    opened = xr.open_zarr(root / "run", consolidated=False)
    assert opened.model_time.equals(dataset().model_time)
