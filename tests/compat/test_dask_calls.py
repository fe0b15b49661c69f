"""What code written for Dask does with an array that has chunks."""

import cftime
import dask
import dask.array as da
import numpy as np
import pytest
import scipy.ndimage
import scipy.signal
import xarray as xr
import zarr

import skerry as sk
from tests.compat.support import check, field

DATA = np.random.default_rng(0).normal(size=(12, 4))


def smooth(block):
    return scipy.ndimage.uniform_filter(block, 3)


@pytest.mark.parametrize(
    "text",
    [
        "da.fft.rfft(x, axis=1)",
        "da.stack([x, da.sin(x)], axis=-1).rechunk({-1: -1})",
        "da.where(x > 0, x, 0).sum(0) + da.nanmean(x, axis=0, split_every=2)",
        "da.map_blocks(np.cumsum, x, axis=0)",
        "da.map_overlap(smooth, x, depth=1, boundary='periodic')",
        "da.map_overlap(smooth, x, depth={0: 1}, boundary='none', meta=np.empty(0))",
        "x.map_overlap(smooth, 1, 'nearest')",
        "da.blockwise(np.dot, 'i', x, 'ij', x[0], 'j', concatenate=True)",
        "da.blockwise(np.repeat, 'ij', x, 'ij', 2, None, axis=0, adjust_chunks={'i': 8})",
        "da.linalg.svd(x)[1]",
        "da.linalg.svd(x)[0]",
        "da.linalg.svd(x.T)[2]",
        "da.linalg.svd_compressed(x, 4)[2]",
        "da.linalg.svd_compressed(x, 2, n_power_iter=2)[1]",
        "abs(da.linalg.tsqr(x)[1])",
        "da.asarray(x).persist() * da.ones(4) + da.ones(4) * x",
    ],
)
def test_dasks_functions_keep_our_arrays_on_the_mesh(mesh, downloads, text):
    found = eval(text, globals(), {"x": sk.asarray(DATA).rechunk((4, -1))})
    assert isinstance(found, sk.Array) and not downloads
    expected = eval(text, globals(), {"x": da.from_array(DATA, (4, -1))})
    assert isinstance(expected, da.Array)
    np.testing.assert_allclose(found.compute(), expected.compute())


@pytest.mark.skipif(not hasattr(da, "permute_dims"), reason="Dask has these from 2027.1")
@pytest.mark.parametrize(
    "text",
    [
        "da.argsort(x.round(), axis=0, descending=True)",
        "da.sort(x, axis=0, descending=True)",
        "da.astype(x, 'i4', copy=False)",
        "da.clip(x, -1, 0.5) + da.clip(x, max=0) + da.clip(x, a_min=0, a_max=1)",
        "da.concat([x, x], 1)",
        "da.cumulative_sum(x, axis=0, include_initial=True)",
        "da.cumulative_prod(x, axis=1)",
        "da.matrix_transpose(x) + da.permute_dims(x, (1, 0)) + da.linalg.matrix_transpose(x)",
        "da.reshape(x, (3, 4, 4), copy=True)",
        "da.unique_values(x.round())",
        "da.unique_counts(x.round()).counts",
        "da.unique_inverse(x.round()).inverse_indices",
        "da.unique_all(x.round()).indices",
        "da.unstack(x, axis=1)[2]",
        "da.linalg.diagonal(x, offset=1) + da.linalg.trace(x, offset=-1)",
        "da.linalg.matmul(x, x.T) + da.linalg.outer(x[:, 0], x[:, 1])",
        "da.linalg.tensordot(x, x.T, 1)",
    ],
)
def test_dasks_functions_of_the_array_api_do_too(mesh, downloads, text):
    counted = [] if "unique" in text else downloads  # Those read the lengths of their results.
    test_dasks_functions_keep_our_arrays_on_the_mesh(mesh, counted, text)


def test_apply_along_axis_reads_one_line(mesh, downloads):
    found = da.apply_along_axis(np.sort, 0, sk.asarray(DATA), dtype=float, shape=(12,))
    assert downloads == [12]
    np.testing.assert_array_equal(found.compute(), np.sort(DATA, 0))


def test_store_is_written_by_the_workers(mesh, downloads, tmp_path):
    target = zarr.create_array(tmp_path, shape=(14, 4), dtype=float, chunks=(3, 4))
    da.store(sk.asarray(DATA), target, regions=(slice(2, None),))
    assert not downloads
    np.testing.assert_array_equal(target[2:], DATA)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("da.store(x, target, return_stored=True)", "return_stored"),
        ("da.to_zarr(x, target, return_stored=True)", "return_stored"),
        ("da.to_zarr(x, path, region=(slice(12, 24),))", "region"),
        ("da.to_zarr(x, path, None, {'anon': True})", "positional"),
        ("da.linalg.svd(x, full_matrices=True)", "full matrices"),
        ("da.map_overlap(lambda a, block_id=(0, 0): a + block_id[0], x, depth=1)", "block_id"),
        ("x.map_overlap(lambda a, block_info=None: a, 1)", "block_info"),
    ],
)
def test_an_argument_that_would_have_no_effect_is_refused(mesh, tmp_path, text, message):
    target, path = zarr.zeros(DATA.shape), tmp_path / "out"
    with pytest.raises((NotImplementedError, TypeError, ValueError), match=message):
        eval(text, globals(), {"x": sk.asarray(DATA), "target": target, "path": path})
    assert not target[:].any() and not path.exists()


def applied(function, *args, **options):
    return xr.apply_ufunc(function, *args, dask="parallelized", **options)


def by_name(x, how, missing):
    return getattr(np, how)(x, axis=-1) if missing is None else None


DATES = xr.DataArray([cftime.DatetimeNoLeap(2000 + k, 1, 1) for k in range(12)], dims="t")
NAMES = xr.DataArray(list("abcde"), dims="y")
YEAR = np.vectorize(lambda date: date.year)
T = ["t"]

UFUNCS = {
    "None and a string": lambda x: applied(by_name, x, "max", None, input_core_dims=[T, [], []]),
    "cftime as a core": lambda x: applied(
        lambda a, t: a @ YEAR(t), x, DATES, input_core_dims=[T, T]
    ),
    "cftime in the loop": lambda x: applied(lambda a, t: a + YEAR(t), x, DATES),
    "names in the loop": lambda x: applied(lambda a, name: a + ord(name), x, NAMES, vectorize=True),
    "a weak scalar": lambda x: applied(np.multiply, x.astype("f4"), 0.5),
    "a misstated dtype": lambda x: applied(
        lambda a: a.mean(-1), x.astype(int), input_core_dims=[T], output_dtypes=[int]
    ),
    "an axis and no core": lambda x: applied(scipy.signal.detrend, x, kwargs={"axis": 0}),
    "a long filter": lambda x: applied(lambda a: a - a[11], x, output_dtypes=[float]),
    "a run": lambda x: applied(lambda a: (a > 0).cumsum(0), x),
}


@pytest.mark.parametrize("name", UFUNCS)
def test_apply_ufunc(mesh, downloads, name):
    check(lambda on: UFUNCS[name](on(field(t=12, y=5, x=3), y=2)), downloads)


def test_a_function_that_depends_on_its_blocks_gets_dasks(mesh):
    found, expected = (
        applied(lambda a: a - a.mean(), field(t=12, y=5).chunk(t=5, chunked_array_type=kind))
        for kind in ("skerry", "dask")
    )
    xr.testing.assert_allclose(found.compute(), expected.compute())


def test_dask_compute_brings_results_to_the_driver(mesh):
    x = xr.DataArray(sk.asarray(DATA))
    mean, more = dask.compute(x.mean("dim_0"), {"ours": x.data, "theirs": da.ones(2)})
    assert {type(mean.data), *map(type, more.values())} == {np.ndarray}
    np.testing.assert_allclose(mean, DATA.mean(0))
    assert isinstance(dask.persist(x)[0].data, sk.Array)


def test_our_functions_take_what_a_data_array_holds(mesh, downloads):
    found = sk.fft.fftshift(xr.DataArray(sk.asarray(DATA)))
    assert not downloads
    np.testing.assert_array_equal(found.to_numpy(), np.fft.fftshift(DATA))


def test_store_does_not_wrap_values_in_a_mapped_file(mesh, compat, tmp_path):
    target = np.memmap(tmp_path / "counts", "i2", "w+", shape=2)
    da.store(sk.asarray([1, 7000]), target)
    with pytest.raises(ValueError, match="cannot hold"):
        da.store(sk.asarray([1, 70000]), target)
    assert target.tolist() == [1, 7000]
