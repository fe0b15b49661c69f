"""What a worker writes while a user's function runs is not taken for the function's doing."""

import time

import numpy as np
import pytest
import xarray as xr
import zarr

import skerry as sk


@pytest.mark.parametrize(
    ("factor", "encoding"),
    [(np.nan, {}), (2, {"filters": [zarr.codecs.TransposeCodec(order=(2, 1, 0))]})],
    ids=["empty chunks", "a filter"],
)
def test_a_function_is_not_seen_to_use_its_target(tmp_path, monkeypatch, factor, encoding):
    """Either goes through zarr's own threads, which a function could use too."""

    def slow(block):
        time.sleep(0.05)
        return block * np.float32(factor)

    monkeypatch.setattr("skerry.integrations.xarray.blocks.AUTO_BYTES", 2**20)
    sst, out = xr.DataArray(np.ones((400, 200, 200), "f4"), name="sst"), tmp_path / "out"
    sst.to_zarr(tmp_path / "in", encoding={"sst": {"chunks": (10, 200, 200)}}, consolidated=False)
    expected = slow(sst)
    with sk.Mesh(1, memory_limit="50 MiB", spill=False):
        ours = xr.open_zarr(tmp_path / "in", chunked_array_type="skerry", consolidated=False).sst
        result = ours.map_blocks(slow, template=expected)
        result.to_zarr(out, encoding={"sst": encoding}, consolidated=False)
    xr.testing.assert_equal(xr.open_zarr(out, chunks=None, consolidated=False).sst, expected)
