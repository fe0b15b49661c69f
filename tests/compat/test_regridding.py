"""The kinds of call in xarray-regrid's documentation, and sparse weights as xESMF applies them."""

import numpy as np
import scipy.sparse
import sparse
import xarray as xr
import xarray_regrid  # noqa: F401

from tests.compat.support import check, examples, field

GRID = xr.Dataset(coords={"lat": np.linspace(-50, 50, 5), "lon": np.arange(10, 360, 45.0)})


def classes(x):
    return (x > 0).astype(int) + (x > 1)


def run(example, on):
    x = field(time=7, lat=18, lon=24)
    return example(on(x.where(x < 2), time=2))


@examples(
    {
        "conservative": lambda x: x.regrid.conservative(GRID, latitude_coord="lat"),
        "threshold": lambda x: x.to_dataset().regrid.conservative(GRID, nan_threshold=0.1),
        "single precision": lambda x: (
            x.fillna(0).astype("f4").regrid.conservative(GRID, skipna=False).astype("f4")
        ),
        "interpolation": lambda x: [
            x.regrid.linear(GRID),
            x.regrid.nearest(GRID),
            x.fillna(0).regrid.cubic(GRID),
        ],
        "statistics": lambda x: [
            x.regrid.stat(GRID, name, skipna=True) for name in ("mean", "var", "median")
        ],
        "commonest": lambda x: [
            classes(x).regrid.most_common(GRID, values=np.arange(3)),
            classes(x).regrid.least_common(GRID, values=np.arange(3)),
        ],
    }
)
def test_xarray_regrid(mesh, downloads, example):
    check(lambda on: run(example, on), downloads, rtol=1e-5, atol=1e-6)


CSR = scipy.sparse.random_array((20, 18 * 24), density=0.02, rng=0, format="csr")
COO = sparse.COO(CSR).reshape((4, 5, 18, 24))
WEIGHTS = xr.DataArray(COO, dims=("y", "x", "lat", "lon"))


def by_rows(block, weights):
    flat = block.reshape(-1, weights.shape[1])
    return (weights @ flat.T).T.reshape(*block.shape[:-2], -1)


def applied(function, x, weights, dims, new, **options):
    cores = {"input_core_dims": [["lat", "lon"], dims], "output_core_dims": [new]}
    return xr.apply_ufunc(function, x, weights, **cores, dask="parallelized", **options)


def dense(x):
    return x.copy(data=x.data.todense()) if isinstance(x.data, sparse.COO) else x


@examples(
    {
        "as xESMF does": lambda x: applied(
            lambda a, w: np.tensordot(a, w, ((-2, -1), (2, 3))),
            x.fillna(0),
            WEIGHTS,
            WEIGHTS.dims,
            ["y", "x"],
            dask_gufunc_kwargs={"output_sizes": {"y": 4, "x": 5}},
        ),
        "SciPy's": lambda x: applied(
            by_rows, x, CSR, [], ["cell"], dask_gufunc_kwargs={"output_sizes": {"cell": 20}}
        ),
        "dot": lambda x: dense(xr.dot(x.fillna(0), WEIGHTS, dim=["lat", "lon"])),
        "operators": lambda x: [
            (flat := x.fillna(0).data.reshape(7, -1)) @ CSR.T,
            CSR @ flat.T,
            CSR.dot(flat[0]),
            sparse.COO(CSR) @ flat.T,
            np.tensordot(COO, x.fillna(0).data, ((2, 3), (1, 2))),
        ],
    }
)
def test_sparse_weights(mesh, downloads, example):
    check(lambda on: run(example, on), downloads)
