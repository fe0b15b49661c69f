"""What is left beside the fixes to filters, asked chunks, `_Unsigned`, saves and dry runs."""

import contextlib
import subprocess
import sys
import warnings
from pathlib import Path

import dask.array
import numcodecs
import numpy as np
import xarray as xr
import zarr
from numpy.testing import assert_allclose, assert_array_equal

import skerry as sk
from skerry import cli
from tests.support.cases import TRIGGER, case, main
from tests.support.scenes.remote_files import SKERRY
from tests.support.stores import begun

warnings.simplefilter("ignore")


def _through(filters, values, **encoding):
    data, how = xr.Dataset({"v": ("x", sk.asarray(values))}), {"filters": filters, **encoding}
    data.to_zarr("a.zarr", mode="w", zarr_format=2, encoding={"v": how})
    return xr.load_dataset("a.zarr").v.values


@case("lost", seconds=60)
def the_sea_beyond_a_coast_is_not_lost_to_a_delta_filter():
    """writing.md: what cannot be stored raises, and "Zarr's narrowing filters" are checked.

    With CMIP's `_FillValue` of 1e20, [15.5, land, 16.5, 17.25] comes back as [15.5, land, 0, 0.75].
    With -9999 and differences in singles, land comes back as -9998.9996, which is no gap.

    Cause: io/formats/zarr/filters.py `_assign_differences` compares only whether floats are finite.
    """
    values = np.array([15.1, np.nan if TRIGGER else 15.2, 16.3, 17.7])
    with sk.Mesh(2):
        for astype, fill in ("f8", 1e20), ("f4", -9999.0):
            with contextlib.suppress(ValueError):
                found = _through([numcodecs.Delta("f8", astype)], values, _FillValue=fill)
                assert_allclose(found, values, rtol=1e-3)


@case("lost", seconds=60)
def a_filter_is_checked_with_what_the_one_before_gives_it():
    """Likewise. Scaled by 100 and then narrowed to int16, 400 comes back as -255.36. And
    1.25, which 444eece stored rightly, is refused.

    Cause: io/formats/zarr/filters.py `assign` checks every filter against the array's own values.
    """
    filters = [numcodecs.FixedScaleOffset(0, 100, "f8", "i4"), numcodecs.AsType("i2", "i4")]
    filters = filters if TRIGGER else [numcodecs.FixedScaleOffset(0, 100, "f8", "i2")]
    with sk.Mesh(2):
        with contextlib.suppress(ValueError):
            assert_array_equal(_through(filters, [1.0, 400.0]), [1, 400])
        assert_array_equal(_through(filters, [1.25, 4.5]), [1.25, 4.5])


@case("lost", seconds=60)
def integers_that_a_filter_scales_are_not_wrapped():
    """Likewise. An int16 of 400, scaled by 100, comes back as -255.

    Cause: io/formats/zarr/filters.py `assign` scales in the array's dtype, so the check wraps too.
    """
    values = np.array([1, 400 if TRIGGER else 300], "i2")
    with sk.Mesh(2), contextlib.suppress(ValueError):
        assert_array_equal(_through([numcodecs.FixedScaleOffset(0, 100, "i2")], values), values)


@case("lost", seconds=60)
def saves_are_spared_though_a_zarr_array_was_once_put_in_their_folder():
    """`mode="w"` is refused where it would delete saves. It deletes them all if zarr or Dask has
    been given the same folder for an array, by the same mistake.

    Cause: integrations/xarray/writers.py `_holds_saves` returns at an array's metadata, before it
    looks at `.skerry` or `machine-<k>`. Until f196fb12 it looked there in any case.
    """
    assert not cli.main(["store", "init", "run"])
    with sk.Mesh(1, store=begun("run")):
        sk.save(sk.ones(4), "thesis")
        if TRIGGER:
            zarr.create_array(store="run", data=np.ones(2))
        with contextlib.suppress(ValueError):
            xr.Dataset({"t": ("x", sk.ones(4))}).to_zarr(store="run", mode="w")
        assert sk.load("thesis").sum() == 4


def _daily_files(has_time):
    values = np.random.default_rng(0).random((3, 5))
    for k, day in enumerate(values):
        data = xr.Dataset({"v": ("x", day)}, {"time": k})
        (data.expand_dims("time") if has_time else data).to_netcdf(f"{k}.nc")
    return values


@case("wrong", seconds=60)
def a_function_gets_one_day_of_files_whose_time_is_a_scalar():
    """P79. Plain use.

    Daily maps with no dimension of time are opened with `concat_dim="time", chunks={"time": 1}`.
    They become one chunk, so `map_blocks` sees all days at once. Dask gives it one.

    Cause: integrations/xarray/opening.py `keep_asked_chunks` labels only the dimensions that a
    variable has in its file.
    """
    values = _daily_files(has_time=not TRIGGER)
    with sk.Mesh(2):
        how = {"combine": "nested", "concat_dim": "time", "chunks": {"time": 1}}
        for manager in {}, SKERRY:
            data = xr.open_mfdataset("?.nc", **how, **manager)
            found = data.v.map_blocks(lambda x: x - x.mean()).values
            assert_allclose(found, values - values.mean(1, keepdims=True))


@case("wrong", seconds=90)
def a_function_gets_one_of_several_large_files_that_were_given_no_chunks():
    """P79."""
    for k in range(2):
        values = np.full((1, 2**23 + 1 if TRIGGER else 2), float(k))
        xr.Dataset({"v": (("time", "x"), values)}, {"time": [k]}).to_netcdf(f"{k}.nc")
    with sk.Mesh(1):
        found = xr.open_mfdataset("?.nc", **SKERRY).v.map_blocks(lambda x: x - x.mean())
        assert_array_equal(found[:, 0], [0, 0])


def _colleague(line):
    script = f"import skerry as sk, xarray as xr\nwith sk.Mesh(1): {line}"
    subprocess.run([sys.executable, "-W", "ignore", "-c", script], check=True)
    return np.zeros(1)


@case("lost", seconds=90)
def a_slow_addition_does_not_undo_a_colleagues_bounds():
    """P70. A job adds a variable, with the store's own `depth` and `depth_bnds`, which xarray opens
    as a data variable. Meanwhile a colleague corrects the bounds. Both return, and the old bounds
    are back.

    Cause: integrations/xarray/writers.py `_write_at` watches only `coords`, though `_shared_in`
    knows that jobs share "coordinates, and such as their bounds".
    """
    depth = {"depth": ("depth", [5.0], {"bounds": "depth_bnds"})}
    xr.Dataset({"depth_bnds": (("depth", "nv"), [[0.0, 9.0]])}, depth).to_zarr("a.zarr")
    line = "xr.Dataset({'depth_bnds': (('depth', 'nv'), sk.asarray([[0.0, 10.0]]))})"
    correct = dask.delayed(_colleague)(f"{line}.to_zarr('a.zarr', mode='r+')")
    with sk.Mesh(2), contextlib.suppress(sk.StoreError):
        grid = xr.load_dataset("a.zarr", decode_coords=True if TRIGGER else "all")
        note = "one", dask.array.from_delayed(correct, (1,), float)
        grid.assign(nitrate=("depth", sk.ones(1)), note=note).to_zarr("a.zarr", mode="a")
    assert_array_equal(xr.load_dataset("a.zarr").depth_bnds, [[0, 10]])


@case("wrong", seconds=60)
def unsigned_integers_keep_their_values_in_netcdf_3():
    """writing.md: "A value that its stored type cannot hold raises". 2**64 - 3, with `_Unsigned`,
    comes back from NetCDF 3 as 2**32 - 3. 444eece refused it.

    Cause: integrations/xarray/encoding.py `checked_for_encoding` makes it -3, which xarray then
    narrows to int32.
    """
    stored = "x", np.array([1, -3], "i8"), {"_Unsigned": "true"}
    xr.Dataset({"v": stored}).to_netcdf("a.nc")
    with sk.Mesh(2), contextlib.suppress(ValueError):
        data = xr.open_dataset("a.nc", chunks={}, **SKERRY)
        data.to_netcdf("b.nc", format="NETCDF3_64BIT" if TRIGGER else "NETCDF4")
        assert_array_equal(xr.load_dataset("b.nc").v, xr.load_dataset("a.nc").v)


@case("promise", seconds=120)
def a_dry_run_of_to_netcdf_has_the_real_figures_of_dates_and_of_netcdf_3():
    """P42: `bytes_moved` is a real run's unless it is marked, and `peak_bytes` is never lower.

    For dates it says that nothing moves, where 5.8 MB do, and gives a peak of 12 MB for 15.4. For
    int64 in a classic format it says twice too much. For NetCDF 3's records, enumerations and
    `least_significant_digit` it counts a move that is not made. None is marked as a bound.

    Cause: integrations/xarray/dry_netcdf.py `plan_workers_part` chooses otherwise than the writer.
    """

    def stats(dtype, way, **options):
        with sk.Mesh(2, **options) as mesh:
            x = (100 * sk.random.default_rng(0).random((24, 200, 300))).astype("i8").astype(dtype)
            xr.Dataset({"v": (("t", "y", "x"), x)}).to_netcdf("a.nc", **way)
            return mesh.stats()

    classic, untrue = {"format": "NETCDF3_64BIT"}, []
    ways = [("M8[s]", {}), ("i8", classic), ("f8", classic | {"unlimited_dims": "t"})]
    for way in ways if TRIGGER else [("f8", {})]:
        said, real = stats(*way, dry_run=True, sandbox=False, past_writes=True), stats(*way)
        is_bound = said.upper_bound and said.bytes_moved >= real.bytes_moved
        is_right = is_bound or said.bytes_moved == real.bytes_moved
        untrue += [way] * (not is_right or said.peak_bytes < real.peak_bytes)
    assert not untrue, untrue


@case("lost", seconds=60)
def unsigned_bytes_keep_their_values_over_a_wider_netcdf_variable():
    """writing.md: a stored variable reads back rightly, or the write raises.

    A byte of 253 with `_Unsigned`, as satellite products have, is written with `mode="a"` over a
    wider variable. It comes back as 65533 from int16, and as -3 from floats. 444eece refused it.

    Cause: integrations/xarray/encoding.py `checked_for_encoding` makes it -3, which is widened.
    `_check_sign` in meanings.py compares only the attributes, and not the widths.
    """
    stored = "x", np.array([1, -3], "i1"), {"_Unsigned": "true"}
    xr.Dataset({"v": stored}).to_netcdf("a.nc")
    with sk.Mesh(2):
        for dtype in ("i2", "f4") if TRIGGER else ("i1",):
            xr.Dataset({"v": ("x", np.zeros(2, dtype))}).to_netcdf("b.nc")
            with contextlib.suppress(ValueError):
                xr.open_dataset("a.nc", chunks={}, **SKERRY).to_netcdf("b.nc", mode="a")
                assert_array_equal(xr.load_dataset("b.nc").v, [1, 253])


@case("wrong", seconds=60)
def a_region_does_not_turn_the_gaps_in_its_packed_chunk_into_values():
    """writing.md: an unstorable gap raises. A template has a `FixedScaleOffset` filter. When
    two days of a chunk are filled, the others turn from NaN into the filter's offset, 15 degrees.

    Cause: io/formats/zarr/filters.py `assign` checks the new values, and not the rest of the chunk.
    """
    how = {"v": {"chunks": (4,), "filters": [numcodecs.FixedScaleOffset(15, 100, "f8", "i2")]}}
    with sk.Mesh(2), contextlib.suppress(ValueError):
        data, days = xr.Dataset({"v": ("t", sk.ones(8))}), {"t": slice(0, 2 if TRIGGER else 4)}
        data.to_zarr("a.zarr", compute=False, zarr_format=2, encoding=how)
        data.isel(days).to_zarr("a.zarr", region=days, mode="a")
        assert (found := xr.load_dataset("a.zarr").v).count() == days["t"].stop, found.values


@case("promise", seconds=90, measured=True)
def huge_deflated_chunks_stay_within_the_limit():
    """memory.md. Zarr chunks of 128 MiB in zlib or gzip take 385 MiB under a limit of 270.

    Cause: `PlainZarr.more_copies` is 0, but io/formats/codecs.py `_decompressed` inflates into a
    buffer of its own, which `decode` then copies.
    """

    def taken(field):
        words = Path(f"/proc/{mesh.workers[0].pid}/status").read_text().split()
        return int(words[words.index(field) + 1]) // 1024

    data = np.random.default_rng(0).random((2, 2**24))
    codec = numcodecs.Zlib(0) if TRIGGER else numcodecs.Zstd()
    zarr.create_array("a", data=data, chunks=(1, 2**24), compressors=codec, zarr_format=2)
    zarr.create_array("small", data=np.ones(2), compressors=codec, zarr_format=2)
    with sk.Mesh(1, memory_limit=270 * 2**20) as mesh, contextlib.suppress(sk.PlanError):
        float(sk.open_zarr("small").max())
        base = taken("VmRSS:")
        float(sk.open_zarr("a").max())
        assert (growth := taken("VmHWM:") - base) <= 270 + 64, f"it grew by {growth} MiB"


def _check_figures(dtype="f8", before=(), **way):
    def stats(**options):
        with sk.Mesh(2, **options) as mesh:
            x = (2 * sk.random.default_rng(0).random((24, 200, 300))).astype(dtype)
            for own in *before, way:
                xr.Dataset({"v": (("t", "y", "x"), x)}).to_netcdf("a.nc", engine="netcdf4", **own)
            return mesh.stats()

    said, real = stats(dry_run=True, sandbox=False, past_writes=True), stats()
    is_bound = said.upper_bound and said.bytes_moved >= real.bytes_moved
    assert is_bound or said.bytes_moved == real.bytes_moved, (said, real)
    assert said.peak_bytes >= real.peak_bytes, (said, real)


@case("promise")
def a_dry_run_has_the_figures_of_rounded_and_enumerated_variables():
    """P42."""
    _check_figures(encoding={"v": {"least_significant_digit": 2}})
    names = {"enum": {"land": 0, "sea": 1}, "enum_name": "surface"}
    _check_figures(np.dtype("u1", metadata=names))


@case("promise")
def a_dry_run_has_the_figures_of_a_netcdf_variable_that_is_written_over():
    """P42. It keeps its chunks, whether it was there or the same script has made it."""
    old = xr.Dataset({"v": (("t", "y", "x"), np.zeros((24, 200, 300)))})
    old.to_netcdf("a.nc", encoding={"v": {"chunksizes": (12, 100, 150)}} if TRIGGER else None)
    _check_figures(mode="a")
    first = {"encoding": {"v": {"chunksizes": (12, 100, 150)}}, "group": "run"}
    _check_figures(before=[first], mode="a", group="run")


@case("lost", seconds=60)
def dates_that_dask_holds_beside_ours_are_not_wrapped():
    """writing.md: "variables that NumPy or Dask hold beside ours are checked too". In int32 seconds
    since 1970, Dask's 2040 is stored as 1903. NumPy's is refused.

    Cause: xarray casts Dask's dates to the stored type as it encodes each block, so
    `checked_for_encoding` in integrations/xarray/encoding.py gets numbers that have wrapped.
    """
    dates = np.array(["2000-01-01", "2040-01-01"], "M8[ns]")
    how = {"v": {"units": "seconds since 1970-01-01", "dtype": "i4"}}
    with sk.Mesh(2), contextlib.suppress(ValueError, OverflowError):
        held = dask.array.asarray(dates) if TRIGGER else dates
        xr.Dataset({"v": ("x", held), "ours": ("x", sk.ones(2))}).to_netcdf("a.nc", encoding=how)
        assert_array_equal(xr.load_dataset("a.nc").v, dates)
    with sk.Mesh(1):
        for fits in dates[:1], np.array([5], "m8[s]"):
            data = xr.Dataset({"v": ("x", dask.array.asarray(fits)), "ours": ("x", sk.ones(1))})
            units = how["v"]["units"] if fits.dtype.kind == "M" else "seconds"
            data.to_netcdf("b.nc", encoding={"v": {"units": units, "dtype": "i4"}})
            assert (found := xr.load_dataset("b.nc").v) == fits and found.encoding["dtype"] == "i4"


if __name__ == "__main__":
    main()
