"""A gap that goes through a filter which rounds is read back as one, or is refused."""

import dask.array
import numcodecs
import numpy as np
import pytest
import xarray as xr
import zarr.codecs.numcodecs as version_3

import skerry as sk

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
FILTERS = {
    "bits": lambda: (2, numcodecs.BitRound(14), 1e20),
    "digits": lambda: (2, numcodecs.Quantize(1, "f8"), -99.99),
    "singles": lambda: (2, numcodecs.AsType("f4", "f8"), 1e20),
    "packed": lambda: (2, numcodecs.FixedScaleOffset(0, 10, "f8", "i2"), -99.99),
    "bits in Zarr 3": lambda: (3, version_3.BitRound(keepbits=14), 1e20),
}


def _write(path, values, name, marker="_FillValue", fill=None, kind=sk.asarray):
    version, rounding, changed = FILTERS[name]()
    how = {"filters": [rounding], marker: fill or changed, "chunks": (2,)}
    data = xr.Dataset({"v": ("x", kind(np.array(values))), "other": ("y", sk.ones(2))})
    data.to_zarr(path, mode="w", zarr_format=version, encoding={"v": how})
    np.testing.assert_array_equal(xr.load_dataset(path, engine="zarr").v, values)


@pytest.mark.parametrize("name", FILTERS)
def test_a_gap_that_would_be_a_number_is_refused_and_the_store_kept(mesh, tmp_path, name):
    _write(tmp_path, [1.0, 2, 3], name)
    for how in {}, {"marker": "missing_value"}, {"kind": np.array}, {"kind": dask.array.array}:
        with pytest.raises(ValueError, match="changes its fill value"):
            _write(tmp_path, [1, np.nan, 3], name, **how)
    np.testing.assert_array_equal(xr.load_dataset(tmp_path, engine="zarr").v, [1, 2, 3])


@pytest.mark.parametrize("fill", [np.nan, -1024.0])
def test_a_fill_value_that_the_filter_keeps_is_written(mesh, tmp_path, fill):
    _write(tmp_path, [1, np.nan, 3], "bits", fill=fill)


def test_a_blank_chunk_is_written_but_not_a_part_of_it(mesh, tmp_path):
    _write(tmp_path, [1, 2, np.nan, np.nan], "bits")
    with pytest.raises(ValueError, match="part of a chunk"):
        part = xr.Dataset({"v": ("x", sk.ones(1))})
        part.to_zarr(tmp_path, region={"x": slice(2, 3)}, safe_chunks=False)
