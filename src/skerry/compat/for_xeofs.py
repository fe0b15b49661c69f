"""xeofs hands any matrix that is not Dask's to scikit-learn's and SciPy's solvers."""

from typing import Any

from skerry.api.adapters.wrapping import Function, setting, sk, wraps
from skerry.api.adapters.xarray_adjustments import dask_mode
from skerry.api.linalg.truncated import randomized_svd, thin_svd


def _solver(func: Function, kwargs: Any) -> Function:
    """Ours, for whichever of its solvers xeofs has chosen."""
    if "n_components" in kwargs:
        return randomized_svd
    return lambda x, k=None, **ignored: thin_svd(x, k)


@wraps("xeofs.linalg.decomposer:Decomposer._svd")
def _labelled(original: Function, self: Any, X: Any, dims: Any, func: Any, kwargs: Any) -> Any:
    return original(self, X, dims, _solver(func, kwargs), kwargs)


@wraps("xeofs.linalg._numpy._svd:_SVD._svd")
def _plain(original: Function, self: Any, X: Any, func: Any, kwargs: Any) -> Any:
    return original(self, X, _solver(func, kwargs), kwargs)


# It applies one of SciPy's distributions.
wraps("xeofs.utils.optional.statistics:_compute_pvalues")(setting(dask_mode, "parallelized"))


@wraps("xeofs.single._numpy._sparse_pca:scipy.linalg.svd")
def _svd(original: Function, a: Any, full_matrices: bool = True, **ignored: Any) -> Any:
    return sk.linalg.svd(a, full_matrices)


@wraps("xeofs.single._numpy._sparse_pca:scipy.linalg.qr")
def _qr(original: Function, a: Any, *args: Any, **options: Any) -> Any:
    if args or options.get("mode") != "economic" or options.get("pivoting"):
        return original(a, *args, **options)
    return sk.linalg.qr(a)
