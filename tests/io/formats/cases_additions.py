"""Values on their way out to files that already hold something."""

import contextlib
import resource
import subprocess
import sys
import warnings

import dask.array
import numpy as np
import xarray as xr

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main
from tests.support.scenes.remote_files import DIMS, SKERRY, web_server

warnings.simplefilter("ignore")


def _colleague(line):
    """Another program, with a mesh of its own."""
    script = f"import skerry as sk, xarray as xr\nwith sk.Mesh(1): {line}"
    subprocess.run([sys.executable, "-W", "ignore", "-c", script], check=True)
    return np.zeros(1)


def _waiting_for(line):
    """One number of Dask's. A write that has it lasts until a colleague's `line` has returned."""
    return dask.array.from_delayed(dask.delayed(_colleague)(line), (1,), float)


@case("lost", seconds=90)
def two_jobs_that_make_one_coordinate_do_not_relabel_each_other():
    """P56, P54. Two jobs at once add a variable each, and each makes `depth`, with other levels.

    Expected: the second to finish raises `StoreError`, as it does if both lengthen by other dates.
    Got: both return, and the first one's oxygen at 0 and 10 m is said to be at 500 and 1000 m.

    Cause: io/formats/zarr/publish/transaction.py `_catch_up` compares the values only if
    `have_both_appended`, which is false for an array that both have made (`before` is None).
    """
    xr.Dataset({"sst": (DIMS, np.ones((2, 4)))}).to_zarr("a.zarr")
    first = _waiting_for(
        "xr.Dataset({'oxygen': ('depth', sk.ones(2))}, {'depth': [0, 10]})"
        ".to_zarr('a.zarr', mode='a')"
    )
    with sk.Mesh(2), contextlib.suppress(*[sk.StoreError] * TRIGGER):
        second = {"nitrate": ("depth", sk.ones(2)), "note": ("one", first)}
        levels = [500, 1000] if TRIGGER else [0, 10]
        xr.Dataset(second, {"depth": levels}).to_zarr("a.zarr", mode="a")
    depths = xr.open_zarr("a.zarr", chunks=None).oxygen.depth.values.tolist()
    assert depths == [0, 10], f"the oxygen is now at {depths}"


@case("promise", seconds=90)
def a_store_opens_after_a_variable_is_added_during_an_append():
    """P70, P54. While a job appends to every variable, a colleague adds one, and is first.

    Expected: the append raises `StoreError`, as the colleague's write does in the other order. Got:
    both return, and `xr.open_zarr` raises "conflicting sizes for dimension 'time'" from then on.

    Cause: zarr/publish/transaction.py `_catch_up` looks only at the arrays that the write
    has touched, and not at members that have come since it listed the group.

    Elsewhere: in the other order too, if the added variable is written without `time`.
    """
    old = {"sst": (DIMS, np.ones((2, 4))), "quality": ("time", np.ones(2))}
    xr.Dataset(old, {"time": [0, 1]}).to_zarr("a.zarr")
    adding = (
        "xr.Dataset({'nino': ('time', sk.ones(2))}, {'time': [0, 1]}).to_zarr('a.zarr', mode='a')"
    )
    quality = _waiting_for(adding if TRIGGER else "pass")
    with sk.Mesh(2), contextlib.suppress(*[sk.StoreError] * TRIGGER):
        day = {"sst": (DIMS, sk.ones((1, 4))), "quality": ("time", quality)}
        xr.Dataset(day, {"time": [2]}).to_zarr("a.zarr", append_dim="time")
    xr.open_zarr("a.zarr", chunks=None)


@case("wrong", seconds=90)
def a_netcdf_variable_that_is_written_again_reads_back_as_written():
    """P54, P121. `to_netcdf(mode="a")` over a variable that was packed or filled in another way.

    Expected: the values, or `ValueError`. Got: the write returns, and 15 reads back as 0.15 or as
    35, and a gap as 1e20. xarray alone does the same, as it does with the wraps that we refuse.

    Cause: the values are encoded by their own encoding, but the stored variable keeps its old
    `scale_factor`, `add_offset` and `_FillValue`. integrations/xarray/writers.py `_add` checks
    them only against its dtype.
    """
    packed, wrong = {"dtype": "i2", "scale_factor": 0.01, "_FillValue": -999}, []
    trials = [
        (packed, {}, [15.0, 3.0]),
        (packed | {"add_offset": 20.0}, packed, [15.0, 3.5]),
        ({"_FillValue": -999.0}, {"_FillValue": 1e20}, [15.0, np.nan]),
    ]
    with sk.Mesh(2):
        for old, new, values in trials:
            xr.Dataset({"sst": ("x", [1.0, 2.0])}).to_netcdf("a.nc", encoding={"sst": old})
            again = xr.Dataset({"sst": ("x", sk.asarray(values))})
            with contextlib.suppress(*[ValueError] * TRIGGER):
                again.to_netcdf("a.nc", mode="a", encoding={"sst": new if TRIGGER else old})
                stored = xr.load_dataset("a.nc").sst.values.tolist()
                wrong += [] if np.allclose(stored, values, equal_nan=True) else [(values, stored)]
    assert not wrong, wrong


@case("wrong", seconds=90)
def a_gap_in_singles_that_are_packed_as_int32_stays_a_gap():
    """P121. `float32` is packed as `int32`, with NetCDF's default fill value of -2147483647 and a
    `float32` scale.

    Expected: a gap. Got: land reads back as -2147483.8, as with xarray alone.

    Cause: the file is right, but xarray's reader makes singles before it looks for the fill value.
    """
    fill = -2147483647 if TRIGGER else -999999
    how = {"dtype": "i4", "_FillValue": fill, "scale_factor": np.float32(0.001)}
    with sk.Mesh(2):
        sla = xr.Dataset({"sla": ("x", np.float32([1, np.nan]))}).chunk(**SKERRY)
        sla.to_netcdf("a.nc", encoding={"sla": how})
        assert np.isnan(land := xr.open_dataset("a.nc", chunks={}, **SKERRY).sla.values[1]), land
        assert xr.load_dataset("a.nc", decode_cf=False).sla.values[1] == fill


@case("wrong", seconds=90)
def a_value_that_zarrs_packing_filter_cannot_hold_raises():
    """P121. A store is packed by numcodecs's `FixedScaleOffset`, and an appended value outgrows it.

    Expected: `ValueError`, as for `scale_factor`. Got: 400 reads back as -255.36, as in zarr.

    Cause: io/formats/narrowing.py is asked only about the array's dtype, and not about the
    `astype` of its filters.
    """
    from numcodecs import FixedScaleOffset

    how, flux = {"filters": [FixedScaleOffset(0, 100, "f8", "i2")]}, 400.0 if TRIGGER else 300.0
    xr.Dataset({"flux": ("time", [1.0])}).to_zarr("a.zarr", zarr_format=2, encoding={"flux": how})
    with sk.Mesh(2), contextlib.suppress(*[ValueError] * TRIGGER):
        xr.Dataset({"flux": ("time", sk.full(1, flux))}).to_zarr("a.zarr", append_dim="time")
    stored = xr.open_zarr("a.zarr", chunks=None).flux.values.tolist()
    assert stored in ([1], [1, flux]), stored


@case("promise", seconds=90)
def a_percent_sign_in_an_object_stores_path_is_part_of_the_name():
    """P54, and what reading.md says can open. For s3fs, and so for xarray, `run%3A00.zarr` is that
    very key. `sk.open_zarr` and `sk.to_zarr` go to `run:00.zarr`. So the first finds nothing, and
    with `overwrite=True` the second returns while the named store keeps its old values.

    Cause: io/formats/zarr/stores.py `store_at` escapes "#" and "?" for obstore, but not "%".
    """
    from urllib.parse import unquote

    name, asked = "run%3A00.zarr" if TRIGGER else "run00.zarr", []
    with web_server(status_of=asked.append) as url, sk.Mesh(1):
        options = {"endpoint": url, "skip_signature": True, "region": "us-east-1"}
        with contextlib.suppress(FileNotFoundError, sk.StoreError):
            sk.open_zarr(f"s3://ocean/{name}", storage_options=options)
    assert f"/ocean/{name}/zarr.json" in map(unquote, asked), asked


@case("promise", seconds=90)
def a_variable_with_no_coordinate_is_not_added_too_short():
    """The other order: the colleague appends, and is first. Zarr 2 has dimensions as attributes."""
    xr.Dataset({"sst": ("time", np.ones(2))}).to_zarr("a.zarr", zarr_format=2)
    append = "xr.Dataset({'sst': ('time', sk.ones(1))}).to_zarr('a.zarr', append_dim='time')"
    note = _waiting_for(append if TRIGGER else "pass")
    with sk.Mesh(2), contextlib.suppress(*[sk.StoreError] * TRIGGER):
        added = xr.Dataset({"nino": ("time", sk.ones(2)), "note": ("one", note)})
        added.to_zarr("a.zarr", mode="a")
    xr.open_zarr("a.zarr", chunks=None)


@case("lost", seconds=240)
def a_slow_addition_does_not_undo_a_colleagues_coordinate():
    """P70. A job adds a variable, with the store's own `depth`. Meanwhile a colleague corrects it.

    Expected: `StoreError`, unless the two agree. Got: both return, and the old levels are back.
    """

    def correct(levels):
        xr.Dataset(coords={"depth": levels}).to_zarr("a.zarr", mode="a")
        return np.zeros(1)

    with sk.Mesh(2):
        for levels in [0, 10], [5, 15] if TRIGGER else [0, 10]:
            xr.Dataset(coords={"depth": [0, 10]}).to_zarr("a.zarr", mode="w")
            note = dask.array.from_delayed(dask.delayed(correct)(levels), (1,), float)
            added = {"nitrate": ("depth", sk.ones(2)), "note": ("one", note)}
            with contextlib.suppress(sk.StoreError):
                xr.Dataset(added, {"depth": [0, 10]}).to_zarr("a.zarr", mode="a")
            stored = xr.open_zarr("a.zarr", chunks=None)
            assert stored.depth.values.tolist() == levels, stored.depth.values
            assert ("nitrate" in stored) == (levels == [0, 10])


@case("promise")
def an_append_does_no_harm_to_a_reader_of_cell_areas():
    """P194. xarray writes again what lacks the dimension, which gave it a new version."""

    def days(first, area=1.0):
        coords = {"time": first + np.arange(4), "area": (("y", "x"), np.full((6, 8), area))}
        made = xr.Dataset({"sst": (("time", "y", "x"), np.ones((4, 6, 8)))}, coords)
        return made.chunk(time=2, y=3, chunked_array_type="skerry")

    with sk.Mesh(2):
        days(0).to_zarr("a.zarr")
        ds = xr.open_zarr("a.zarr", chunked_array_type="skerry")
        days(4).to_zarr("a.zarr", append_dim="time", mode=None if TRIGGER else "a-")
        assert ds.sst.weighted(ds.area).mean().item() == 1
        for k, area in enumerate((2.0, np.nan, np.nan, 3.0), 2):  # Gaps have no chunks.
            days(4 * k, area).to_zarr("a.zarr", append_dim="time")
            np.testing.assert_array_equal(xr.open_zarr("a.zarr", chunks=None).area, area)


@known_bug
@case("promise")
def more_files_are_saved_at_once_than_there_are_descriptors_for():
    """P41. Each file's staged write holds two to the end."""
    if TRIGGER:
        resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    with sk.Mesh(2):
        ds = xr.Dataset({"a": (("t", "x"), sk.ones((730, 8)))})
        xr.save_mfdataset([ds.isel(t=[k]) for k in range(730)], [f"{k}.nc" for k in range(730)])


@known_bug
@case("promise")
def an_append_does_no_harm_to_a_reader_of_large_cell_volumes():
    """P194. They are too large for the driver to compare."""
    with sk.Mesh(2):
        day = xr.Dataset({"sst": ("time", sk.ones(1)), "volume": ("cell", sk.ones(17_000_000))})
        day.to_zarr("a.zarr")
        ds = xr.open_zarr("a.zarr", chunked_array_type="skerry")
        day.to_zarr("a.zarr", append_dim="time", mode=None if TRIGGER else "a-")
        assert ds.volume.mean().item() == 1


def _read_areas_after(append):
    def step(t):
        fields = {"v": (("t", "y"), np.ones((2, 16))), "area": ("y", np.arange(16.0))}
        return xr.Dataset(fields, {"t": [t, t + 1]}).chunk(y=8, chunked_array_type="skerry")

    with sk.Mesh(2):
        step(0).to_zarr("a.zarr")
        reader = xr.open_zarr("a.zarr", chunked_array_type="skerry")
        append(step(2), store="a.zarr", append_dim="t", mode=None if TRIGGER else "a-")
        assert float((reader.v * reader.area).sum()) == 240


@known_bug
@case("promise")
def a_delayed_append_does_no_harm_to_a_reader_of_cell_areas():
    """P194."""
    _read_areas_after(lambda ds, **how: ds.to_zarr(**how, compute=False).compute())


@known_bug
@case("promise")
def an_append_from_memory_does_no_harm_to_a_reader_of_cell_areas():
    """P194."""
    _read_areas_after(lambda ds, **how: ds.compute().to_zarr(**how))


if __name__ == "__main__":
    main()
