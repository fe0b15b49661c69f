"""A user's function gets the chunks that were asked for, and is never judged by a trial."""

import dask.array as da
import numpy as np
import pandas as pd
import pytest
import xarray as xr

import skerry as sk

DATA = np.random.default_rng(0).normal(size=(13, 8, 6))
CHUNKS = [(-1, 4, -1), (5, 3, 4), ((1, 11, 1), -1, 2), -1]


def centred(block, *others):
    """It tells every way of cutting from every other."""
    return block - block.mean() + block.size + sum(other.sum() for other in others)


CALLS = {
    "no cores": lambda xp, x: xp.apply_gufunc(centred, "()->()", x, output_dtypes=float),
    "broadcast": lambda xp, x: xp.apply_gufunc(centred, "(),()->()", x, x[0, :, :1]),
    "cores": lambda xp, x: xp.apply_gufunc(
        lambda a: centred(a)[..., 0], "(n)->()", x.rechunk({1: -1}), axis=1, output_dtypes=float
    ),
    "halos": lambda xp, x: xp.map_overlap(centred, x, depth={1: 1}, boundary="periodic"),
    "edges": lambda xp, x: xp.map_overlap(centred, x, depth={1: 1, 2: 1}, boundary="none"),
    "table": lambda xp, x: xp.map_blocks(centred, x, x[0, 0].rechunk(-1), dtype=float),
    "block_info": lambda xp, x: x.map_blocks(
        lambda a, block_info=None: a + block_info[0]["array-location"][1][1], dtype=float
    ),
}


@pytest.mark.parametrize("chunks", CHUNKS, ids=str)
@pytest.mark.parametrize("name", CALLS)
def test_the_blocks_are_dasks(mesh, name, chunks):
    found = CALLS[name](sk, sk.asarray(DATA).rechunk(chunks))
    expected = CALLS[name](da, da.from_array(DATA, chunks))
    assert found.chunks == expected.chunks
    np.testing.assert_allclose(found.compute(), expected.compute())


@pytest.mark.parametrize("cores", [[], ["x"]])
@pytest.mark.parametrize("chunks", [None, {"t": -1}, {"t": -1, "y": 3}, {"t": 4}], ids=str)
def test_apply_ufunc_gives_dasks_blocks(mesh, cores, chunks):
    def applied(data):
        x = xr.DataArray(data, dims=("t", "y", "x"))
        dims = {"input_core_dims": [cores], "output_core_dims": [cores]}
        return xr.apply_ufunc(
            centred, x.chunk(chunks) if chunks else x, dask="parallelized", **dims
        )

    np.testing.assert_allclose(applied(sk.asarray(DATA)), applied(da.from_array(DATA, -1)))


def test_a_large_array_is_one_block_only_if_that_was_asked_for():
    with sk.Mesh((4, 4), dry_run=True, sandbox=False):
        x = xr.DataArray(sk.zeros((300, 300, 300)), dims=("t", "y", "x"))
        with pytest.raises(sk.PlanError, match="have no chunks"):
            xr.apply_ufunc(centred, x, dask="parallelized")
        xr.apply_ufunc(centred, x.chunk(t=-1), dask="parallelized")
        xr.apply_ufunc(np.sin, x, dask="parallelized")
        xr.apply_ufunc(
            np.sort, x, input_core_dims=[["t"]], output_core_dims=[["t"]], dask="parallelized"
        )


def narrow_when_tried(block):
    return block.astype(np.float32) if block.min() >= 1 else block


@pytest.mark.parametrize(
    "call",
    [
        lambda x: sk.apply_gufunc(narrow_when_tried, "()->()", x),
        lambda x: sk.map_blocks(narrow_when_tried, x),
        lambda x: sk.map_overlap(narrow_when_tried, x, depth=1),
        lambda x: sk.apply_gufunc(lambda a: (a * 1e6).astype(int), "()->()", x, output_dtypes="i2"),
        lambda x: sk.register_rule("ijk->i", reduce="sum")(lambda a: a.sum((1, 2)))(x.astype("i1")),
    ],
)
def test_a_result_must_confirm_its_dtype(mesh, call):
    with pytest.raises(TypeError, match="was expected"):
        call(sk.asarray(-abs(DATA))).to_numpy()


def test_dates_keep_their_meaning_whatever_unit_a_trial_gave(mesh):
    def latest(days):
        return pd.to_datetime(days.max(axis=-1), unit="D").to_numpy()

    days = 18262.0 + np.arange(35).reshape(5, 7)
    found = sk.apply_gufunc(latest, "(n)->()", sk.asarray(days).rechunk(2))
    np.testing.assert_array_equal(found.to_numpy(), latest(days))
