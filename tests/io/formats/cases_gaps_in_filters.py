"""Fill values go through Zarr's filters too."""

import contextlib

import dask.array
import numcodecs
import numpy as np
import xarray as xr
from numpy.testing import assert_allclose

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main


def _data(values):
    return xr.Dataset({"v": (("t", "x"), values)})


@known_bug
@case("promise")
def packed_template_is_filled_a_day_at_a_time():
    """It was at 444eece. Cause: `assign` in zarr/filters.py checks the NaNs that stand for the days
    yet to be written in the same chunk."""
    values = 280 + np.random.default_rng(0).random((4, 6))
    packing = numcodecs.FixedScaleOffset(280, 100, "f8", "i2")
    how = {"v": {"filters": [packing], "chunks": (2 if TRIGGER else 1, 6)}}
    _data(dask.array.zeros((4, 6))).to_zarr("a.zarr", zarr_format=2, compute=False, encoding=how)
    with sk.Mesh(1):
        for day in (slice(k, k + 1) for k in range(4)):
            _data(sk.asarray(values[day])).to_zarr("a.zarr", region={"t": day}, safe_chunks=False)
    assert_allclose(xr.load_dataset("a.zarr").v, values, atol=0.01)


@case("lost")
def gap_stays_one_through_a_filter_that_rounds():
    """Or else the write is refused, as with Delta. xarray alone loses it too."""
    values = np.array([[280, np.nan]], "f4")
    how = {"filters": [numcodecs.BitRound(14)], "_FillValue": 1e20 if TRIGGER else np.nan}
    with sk.Mesh(1), contextlib.suppress(ValueError):
        _data(sk.asarray(values)).to_zarr("a.zarr", zarr_format=2, encoding={"v": how})
        assert_allclose(xr.load_dataset("a.zarr").v, values)


if __name__ == "__main__":
    main()
