"""Writes that could store other values than they were given, or harm their neighbours."""

import contextlib
import os
import warnings

import numpy as np
import xarray as xr

import skerry as sk
from tests.support.cases import TRIGGER, case, main
from tests.support.scenes.remote_files import DIMS, SKERRY, noise

warnings.simplefilter("ignore")


@case("lost", seconds=90)
def an_append_spares_a_netcdf_file_that_has_a_user_block():
    """P72, P54. Plain use, of an uncommon file: `to_netcdf(mode="a")` adds an uncompressed variable
    of 1 MiB or more to an HDF5 file that begins with a user block, as MATLAB's and some satellite
    products do.

    Expected: the old variable and the new, as with NumPy's arrays. Got: the append returns, and the
    file can no longer be opened at all. The old one has been replaced by it.

    Cause: io/formats/netcdf/extents.py `allocated` asks `get_offset() is None` to learn whether the
    variable has its room yet. HDF5 adds the user block's size to "no address", and so says 511. The
    workers then write the values over the superblock and all that follows it.

    Elsewhere: whatever else takes an offset from h5py, such as `_spans_of` in netcdf/contents.py.
    """
    import h5py

    h5py.File("a.nc", "w", userblock_size=512 if TRIGGER else 0, track_order=True).close()
    xr.Dataset({"depth": (DIMS, depth := noise(400, 1000))}).to_netcdf("a.nc", mode="a")
    with sk.Mesh(2), contextlib.suppress(*[sk.StoreError] * TRIGGER):
        xr.Dataset({"sst": (DIMS, sk.ones((400, 1000)))}).to_netcdf("a.nc", mode="a")
        assert (xr.load_dataset("a.nc", engine="netcdf4").sst == 1).all()
    assert np.array_equal(xr.load_dataset("a.nc", engine="netcdf4").depth, depth)


@case("lost", seconds=90)
def an_append_to_a_linked_group_spares_the_variable_of_that_name_in_the_main_file():
    """P72, P54. Rare: `to_netcdf(mode="a", group=...)`, where the group is an external link to
    another file, and the main file has a variable of the same name and shape as the new one.

    Expected: the variable goes into the linked file, as with NumPy's arrays, or a refusal. Got: the
    append returns, the main file's own variable has been overwritten, and the new one is all NaN.

    Cause: io/formats/netcdf/extents.py `allocated` opens the staged write as a file object. HDF5
    opens a link's target with the same driver, and so finds the main file again. Nothing checks
    which file the dataset is in, as `_index_of` in netcdf/hdf5_chunks.py does for reading.

    Elsewhere: each `h5py.File` of a file object that follows a path.
    """
    import h5py

    xr.Dataset({"sst": (DIMS, np.ones((400, 1000)))}).to_netcdf("main.nc")
    xr.Dataset({"depth": (DIMS, noise(400, 1000))}).to_netcdf("forecast.nc")
    if TRIGGER:
        with h5py.File("main.nc", "r+") as file:
            file["forecast"] = h5py.ExternalLink(os.path.abspath("forecast.nc"), "/")
    with sk.Mesh(2), contextlib.suppress(*[sk.StoreError] * TRIGGER):
        forecast = xr.Dataset({"sst": (DIMS, sk.full((400, 1000), 2.0))})
        forecast.to_netcdf("main.nc", mode="a", group="forecast")
        assert (xr.load_dataset("main.nc").sst == 1).all(), "another variable was overwritten"
        assert (xr.load_dataset("main.nc", group="forecast").sst == 2).all()
    assert (xr.load_dataset("main.nc").sst == 1).all()


@case("wrong", seconds=90)
def a_gap_in_a_mask_is_not_written_as_true():
    """P121. Plain use: open a boolean variable, `shift` or `reindex` it, and write it.

    It keeps its encoding, so its gaps are to be stored as booleans, which cannot hold them.

    Expected: `ValueError`, as for "a gap with no `_FillValue`" in an integer type, or gaps that
    read back as gaps. Got: the write returns, and every gap reads back as True.

    Cause: io/formats/narrowing.py `may_wrap` looks only at stored types of the kinds "iu",
    so integrations/xarray/encoding.py `checked_for_encoding` adds no check.

    Elsewhere: every stored type that is not an integer, and every mode of writing.
    """
    made = xr.Dataset({"is_hot": (DIMS, np.zeros((4, 100), bool))})
    made.to_zarr("in.zarr")
    with sk.Mesh(2):
        yesterday = xr.open_zarr("in.zarr", **SKERRY).shift(time=1 if TRIGGER else 0)
        expected = yesterday.is_hot.values.astype(float)
        try:
            yesterday.to_zarr("out.zarr")
        except ValueError:
            assert TRIGGER
            return
    stored = xr.open_zarr("out.zarr", chunks=None).is_hot.values
    assert np.array_equal(stored, expected, equal_nan=True), f"a gap was stored as {stored[0, 0]}"


@case("wrong", seconds=90)
def a_float_that_overflows_its_stored_type_raises():
    """K17. P121. Plain use: `float64` values are appended to an array of `float32`.

    Expected: `ValueError`. Got: the append returns, and 1e40 is stored as infinity.

    Cause: io/formats/narrowing.py `may_wrap` checks only integer types.
    """
    xr.Dataset({"energy": (DIMS, np.ones((1, 100), "f4"))}).to_zarr("a.zarr")
    with sk.Mesh(2):
        more = xr.Dataset({"energy": (DIMS, sk.full((1, 100), 1e40 if TRIGGER else 1e30))})
        with contextlib.suppress(*[ValueError] * TRIGGER):
            more.to_zarr("a.zarr", append_dim="time")
    stored = xr.open_zarr("a.zarr", chunks=None).energy.values
    assert np.isfinite(stored).all(), f"1e40 was stored as {stored[-1, 0]}"


@case("wrong", seconds=90)
def a_numpy_variable_beside_ours_does_not_wrap():
    """K18. P121. Plain use: an append whose coordinate, which NumPy always holds, has outgrown the
    `int16` in which it is stored.

    Expected: `ValueError`. Got: the append returns, and step 40000 is stored as -25536.

    Cause: the wrapper `_encode` in integrations/xarray/writers.py applies only to a variable that
    is on a mesh, though `encoding.checked` can check NumPy's arrays.
    """
    xr.Dataset({"sst": (DIMS, noise(1, 100))}, {"time": np.int16([100])}).to_zarr("a.zarr")
    step = 40_000 if TRIGGER else 30_000
    with sk.Mesh(2), contextlib.suppress(*[ValueError] * TRIGGER):
        more = xr.Dataset({"sst": (DIMS, sk.ones((1, 100)))}, {"time": [step]})
        more.to_zarr("a.zarr", append_dim="time")
    steps = xr.open_zarr("a.zarr", chunks=None).time.values.tolist()
    assert steps in ([100], [100, step]), f"the steps are {steps}"


if __name__ == "__main__":
    main()
