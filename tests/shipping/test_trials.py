"""What a function remembers of made-up operands reaches neither the script nor a worker."""

import numpy as np
import pytest
import xarray as xr
import zarr

import skerry as sk

WAYS = {
    "gufunc": lambda f, x: sk.apply_gufunc(f, "(n)->(n)", x),
    "vectorized": lambda f, x: sk.apply_gufunc(f, "(n)->(n)", x, vectorize=True),
    "overlap": lambda f, x: sk.map_overlap(f, x, depth=1),
    "xarray": lambda f, x: xr.DataArray(x).map_blocks(f),
}


@pytest.mark.parametrize("way", WAYS)
def test_the_trial_calls_a_copy(mesh, way):
    shapes = []

    def remembering(block):
        shapes.append(block.shape)
        return block

    WAYS[way](remembering, sk.rechunk(sk.ones((8, 16)), (2, -1)))
    assert shapes == []


def test_a_function_may_not_hold_a_zip_that_its_copy_would_empty(mesh, tmp_path):
    with zarr.storage.ZipStore(tmp_path / "table.zip", mode="w") as store:
        table = zarr.create_array(store, data=np.ones(4))
    before = (tmp_path / "table.zip").read_bytes()
    with pytest.raises(TypeError, match="zip file"):
        sk.map_blocks(lambda block: block * table[0], sk.ones(4), dtype=float).to_numpy()
    assert (tmp_path / "table.zip").read_bytes() == before
