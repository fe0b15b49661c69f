"""Assigning our arrays to zarr's, which may be their source."""

import contextlib
import warnings

import numpy as np
import xarray as xr
import zarr
from numpy.testing import assert_array_equal

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main

warnings.simplefilter("ignore")


def _over_64_mib():
    values = np.arange(9e6).reshape(90, -1)
    return values, zarr.create_array("a.zarr", data=values, chunks=(10, 100_000), compressors=None)


@case("wrong")
def large_array_is_not_written_forwards_into_a_reversed_slice_of_zarr():
    """P8."""
    values, z = _over_64_mib()
    with sk.Mesh(2):
        try:
            z[::-1] = sk.asarray(-values) if TRIGGER else -values
        except IndexError:  # zarr's own refusal
            assert_array_equal(z[:, 0], values[:, 0])
        else:
            assert_array_equal(z[:, 0], -values[::-1, 0])


@case("lost")
def zarr_array_can_be_assigned_its_own_values_in_a_dataarray():
    """P54, P55."""
    values = np.arange(80.0).reshape(40, 2)
    z = zarr.create_array("a.zarr", data=values, chunks=(1, 2))
    with sk.Mesh(2), contextlib.suppress(sk.StoreError, ValueError):
        flipped = xr.DataArray(sk.open_zarr(z))[::-1]
        z[...] = flipped if TRIGGER else flipped.data
    assert_array_equal(np.sort(z[...], 0), values)


@case("lost")
def zarrs_create_array_spares_the_source_of_its_data():
    """P55. `create_array(path, data=x, overwrite=True)` must spare what `x` has yet to read."""
    zarr.create_array("a.zarr", data=np.ones(8))
    with sk.Mesh(2), contextlib.suppress(sk.StoreError, ValueError):
        x = 2 * sk.open_zarr("a.zarr")
        zarr.create_array("a.zarr", data=x if TRIGGER else x.to_numpy(), overwrite=True)
    assert zarr.open_array("a.zarr")[...].all()


@case("promise")
def zarr_appends_a_large_dataarray():
    """P41."""
    values, z = _over_64_mib()
    with sk.Mesh(2):
        x = sk.asarray(-values)
        z.append(xr.DataArray(x) if TRIGGER else x)
    assert_array_equal(z[90:], -values)


@case("promise")
def blocks_of_zarr_can_be_assigned_a_large_array():
    """P41."""
    values, z = _over_64_mib()
    with sk.Mesh(2):
        (z.blocks if TRIGGER else z)[:, :] = sk.asarray(-values)
    assert_array_equal(z[...], -values)


@known_bug
@case("promise")
def zarr_array_can_be_assigned_what_needs_only_its_mean():
    """P55. The mean is whole before anything is written, but the assignment is refused."""
    values, z = _over_64_mib()
    with sk.Mesh(2):
        mean = sk.open_zarr("a.zarr").mean(0)
        z[...] = sk.asarray(values) - (mean if TRIGGER else mean.persist())
    assert_array_equal(z[:, 0], values[:, 0] - values[:, 0].mean())


@case("lost")
def assignment_spares_a_zarr_array_that_a_function_has_yet_to_read():
    """P54."""
    how = {"chunks": (10, 100_000), "compressors": None}
    z = zarr.create_array("a.zarr", data=(values := np.arange(18e6).reshape(180, -1)), **how)
    other = zarr.create_array("b.zarr", data=values, **how)
    source = z if TRIGGER else other

    def flipped(block, block_info=None):
        start, stop = block_info[0]["array-location"][0]
        return source[180 - stop : 180 - start][::-1]

    with sk.Mesh(2), contextlib.suppress(RuntimeError, ValueError):
        z[...] = sk.open_zarr(other).rechunk((10, -1)).map_blocks(flipped, dtype=float)
    assert_array_equal(np.sort(z[:, 0]), values[:, 0])


@case("hang")
def dataarray_whose_function_reads_zarr_can_be_assigned_to_zarr():
    """P7. `_assign` passes a DataArray on, and zarr reads it on the thread of its loop."""
    zarr.create_array("area.zarr", data=np.arange(8.0))
    z = zarr.create_array("heat.zarr", shape=(8,), chunks=(2,), dtype="f8")
    with sk.Mesh(2, pure=False):
        heat = sk.ones(8).map_blocks(lambda x: x * zarr.open_array("area.zarr")[...], dtype="f8")
        z[...] = xr.DataArray(heat) if TRIGGER else heat
    assert_array_equal(z[...], np.arange(8))


@case("hang", seconds=60)
def zarr_can_create_an_array_from_a_function_that_reads_zarr():
    """P7. `create_array(data=x)` must not read `x` on the thread of zarr's loop."""
    zarr.create_array("area.zarr", data=np.arange(8.0))
    with sk.Mesh(2, pure=False):
        heat = sk.ones(8).map_blocks(lambda x: x * zarr.open_array("area.zarr")[...], dtype="f8")
        z = zarr.create_array("heat.zarr", data=heat if TRIGGER else heat.to_numpy(), chunks=(2,))
    assert_array_equal(z[...], np.arange(8))


if __name__ == "__main__":
    main()
