"""A Dask array's chunks may be other than it says."""

import dask.array
import numpy as np
import pytest

import skerry as sk


def assigned(x):
    out = sk.zeros(x.shape)
    out[:] = x
    return out


WAYS = {
    "assigned": assigned,
    "at once": sk.asarray,
    "in a list": lambda x: sk.asarray([x]),
    "in an operand's list": lambda x: sk.ones(x.shape) * [x],
    "beside blocks": lambda x: sk.map_blocks(np.add, sk.zeros(x.shape), x.rechunk(-1), dtype=float),
    "as a filling": lambda x: sk.full_like(sk.zeros(x.shape), x),
    "as an operand": lambda x: sk.ones(x.shape, dtype=x.dtype) * x,
    "by the workers": lambda x: sk.asarray(x, unchanging=True),
}


@pytest.mark.parametrize("way", WAYS)
def test_a_mask_is_refused_unless_it_masks_nothing(mesh, way):
    x = dask.array.arange(6.0, chunks=2)
    with pytest.raises((TypeError, sk.StoreError), match="a mask would be lost"):
        WAYS[way](dask.array.ma.masked_greater(x, 4)).to_numpy()
    nothing_masked = dask.array.ma.masked_greater(x, 9)
    if way in ("in an operand's list", "as a filling", "as an operand"):
        with pytest.raises(TypeError, match="cannot be an operand"):
            WAYS[way](nothing_masked)
    else:
        assert WAYS[way](nothing_masked).sum() == 15


@pytest.mark.parametrize(
    ("factor", "declared"), [(0.5, "i8"), (100, "i1"), (-1, "u8"), (1, "?"), (0.1, "f4")]
)
def test_workers_refuse_values_that_the_declared_dtype_cannot_hold(mesh, factor, declared):
    x = dask.array.arange(4, chunks=2).map_blocks(np.multiply, factor, dtype=declared)
    with pytest.raises((TypeError, sk.StoreError), match="its true dtype"):
        sk.asarray(x, unchanging=True).to_numpy()


@pytest.mark.parametrize(("factor", "declared"), [(2.0, "i8"), (3, "i1"), (np.nan, "f4")])
def test_workers_take_values_that_it_holds(mesh, factor, declared):
    x = dask.array.arange(4, chunks=2).map_blocks(np.multiply, factor, dtype=declared)
    want = (np.arange(4) * factor).astype(declared)
    np.testing.assert_array_equal(sk.asarray(x, unchanging=True).to_numpy(), want, strict=True)
