"""A function of blocks gets one large file of a join at a time."""

import warnings

import dask.array as da
import numpy as np
import xarray as xr
from numpy.testing import assert_array_equal

import skerry as sk
from tests.support.cases import TRIGGER, case, main

warnings.simplefilter("ignore")


def _two_large_files():
    for k in range(2):
        values = np.broadcast_to(np.arange(9.0 * k, 9 * k + 9)[:, None], (9, 1_000_000))
        xr.Dataset({"v": (("time", "x"), values)}, {"time": values[:, 0]}).to_netcdf(f"{k}.nc")
    how = {"chunks": {} if TRIGGER else {"time": 9}}
    return [xr.open_mfdataset("?.nc", chunked_array_type=x, **how).v for x in ("dask", "skerry")]


@case("wrong")
def overlapping_function_gets_one_large_file_at_a_time():
    """P41."""
    with sk.Mesh(3):
        how = {"depth": {0: 1}, "boundary": "none", "dtype": float}
        both = [x.data[3:] for x in _two_large_files()]
        both = [x.map_overlap(lambda b: b - b.mean(0), **how) for x in both]
        assert_array_equal(*(np.asarray(x[:, 0]) for x in both))


@case("wrong")
def gufunc_of_chunks_gets_one_large_file_at_a_time():
    """P41. It goes by chunks, as another dimension has been given some."""
    with sk.Mesh(2):
        halves = _two_large_files()[1].data.rechunk({1: 500_000})
        found = sk.apply_gufunc(lambda b: b - b.mean(0), "()->()", halves, output_dtypes=float)
        assert_array_equal(found[:, 0], np.tile(np.arange(9) - 4, 2))


@case("wrong")
def blockwise_gets_one_large_file_at_a_time():

    sk.compat.enable()
    with sk.Mesh(2):
        x = _two_large_files()[1].data
        found = da.blockwise(lambda b: b - b.mean(0), "tx", x, "tx", dtype=float)
        assert_array_equal(found[:, 0], np.tile(np.arange(9) - 4, 2))


@case("promise")
def blocks_of_large_files_are_as_their_array_says():
    """P41. `chunksize` and `chunks` told of one block, but the function was given two."""
    with sk.Mesh(2):
        x = _two_large_files()[1].data
        first = x.map_blocks(lambda b: b[:, :1], chunks=(x.chunksize[0], 1), dtype=float)
        assert_array_equal(first[:, 0], np.arange(18))


if __name__ == "__main__":
    main()
