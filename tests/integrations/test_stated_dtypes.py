"""Singles that are stated and returned stay singles. Doubles are never rounded in silence."""

import functools

import gsw
import numpy as np
import pytest
import xarray as xr
import xgcm
from scipy import signal

import skerry as sk

SINGLES = xr.DataArray(np.linspace(1, 2, 48, dtype="f4").reshape(8, 6), dims=("t", "z"), name="v")
WAYS = {
    "ufunc": lambda f, x: xr.apply_ufunc(f, x, dask="parallelized", output_dtypes=[x.dtype]),
    "meta": lambda f, x: xr.apply_ufunc(
        f, x, dask="parallelized", dask_gufunc_kwargs={"meta": np.empty((0, 0), x.dtype)}
    ),
    "template": lambda f, x: x.map_blocks(f, template=x),
    "dataset": lambda f, x: x.to_dataset().map_blocks(f, template=x.to_dataset()).v,
}


def on_mesh(x):
    return x.chunk(t=3, chunked_array_type="skerry")


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("dtype", ["f4", "c8"])
def test_a_result_has_the_precision_that_was_returned(mesh, way, dtype):
    offset = np.float32(1027)
    found = WAYS[way](lambda x: x + offset, on_mesh(SINGLES.astype(dtype)))
    assert found.chunks == ((3, 3, 2), (6,))
    np.testing.assert_array_equal(found.values, SINGLES.values.astype(dtype) + offset, strict=True)


@pytest.mark.parametrize("way", ["ufunc", "template"])
def test_what_cannot_be_tried_runs(mesh, way):
    singles = np.arange(12, dtype="f4")[::2]
    found = WAYS[way](lambda x: x + singles.reshape(x.shape[-1]), on_mesh(SINGLES))
    np.testing.assert_array_equal(found.values, SINGLES.values + singles, strict=True)


ON_ARRAYS = {
    "blocks": lambda f, x: x.data.map_blocks(f, dtype=x.dtype),
    "overlap": lambda f, x: sk.map_overlap(f, x.data, depth=1, dtype=x.dtype),
    "no chunks": lambda f, x: sk.map_overlap(f, sk.asarray(x.values), depth=1, dtype=x.dtype),
    "gufunc": lambda f, x: sk.apply_gufunc(f, "()->()", x.data, output_dtypes=x.dtype),
}


@pytest.mark.parametrize("way", [*WAYS, *ON_ARRAYS])
def test_doubles_are_refused_only_if_singles_cannot_hold_them(mesh, way):
    apply, x = (WAYS | ON_ARRAYS)[way], on_mesh(SINGLES)
    with pytest.raises(TypeError, match="state float64 as its dtype"):
        np.asarray(apply(lambda block: block + np.float64(1027), x))
    np.testing.assert_array_equal(apply(lambda block: block * np.float64(2), x), 2 * SINGLES)


def test_a_vectorized_function_is_rounded_as_it_is_for_numpy(mesh):
    how = {"dask": "parallelized", "vectorize": True, "output_dtypes": ["f4"]}
    both = (xr.apply_ufunc(lambda v: v / 3.3, x, **how) for x in (on_mesh(SINGLES), SINGLES))
    np.testing.assert_array_equal(*(x.values for x in both), strict=True)


def test_a_packages_function_keeps_its_doubles(mesh):
    smooth = functools.partial(signal.lfilter, *signal.butter(2, 0.2))
    how = {"input_core_dims": [["z"]], "output_core_dims": [["z"]], "output_dtypes": ["f4"]}
    both = (
        xr.apply_ufunc(smooth, x, dask="parallelized", **how) for x in (on_mesh(SINGLES), SINGLES)
    )
    np.testing.assert_array_equal(*(x.values for x in both), strict=True)


def test_a_trial_makes_nothing_narrower(mesh):
    found = WAYS["ufunc"](lambda x: x if x.size > 1 else x > 0, on_mesh(SINGLES))
    np.testing.assert_array_equal(found.values, SINGLES.values, strict=True)


@pytest.mark.parametrize(
    ("function", "more"),
    [
        (gsw.rho, [SINGLES, 0]),
        (gsw.rho_alpha_beta, [SINGLES, SINGLES]),
        (np.add, [SINGLES.astype("f8") / 3]),
        (np.add, [0.1]),
        (np.sqrt, []),
    ],
)
def test_a_librarys_function_has_its_own_precision(mesh, function, more):
    count = 3 if function is gsw.rho_alpha_beta else 1
    options = {"output_core_dims": [()] * count, "output_dtypes": ["f4"] * count}
    found, expected = (
        np.array(xr.apply_ufunc(function, x, *more, dask="parallelized", **options))
        for x in (on_mesh(SINGLES), SINGLES)
    )
    np.testing.assert_array_equal(found, expected, strict=True)


@pytest.mark.long
@pytest.mark.parametrize("dtype", ["f4", "f8", "i2"])
def test_xgcms_transform_has_numpys_dtype(mesh, compat, dtype):
    heat, levels = SINGLES.assign_coords(z=np.arange(6)), np.arange(1, 2, 0.03).astype(dtype)
    grid = xgcm.Grid(heat.to_dataset(), coords={"Z": {"center": "z"}}, autoparse_metadata=False)
    found, expected = (
        grid.transform(x**2, "Z", levels, target_data=x) for x in (on_mesh(heat), heat)
    )
    np.testing.assert_array_equal(found.values, expected.values, strict=True)
