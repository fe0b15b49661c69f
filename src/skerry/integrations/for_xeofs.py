"""xeofs hands any matrix that is not Dask's to scikit-learn's and SciPy's solvers."""

from typing import Any

from skerry.api.linalg.truncated import randomized_svd, thin_svd
from skerry.integrations.wrapping import Function, setting, sk, wraps
from skerry.integrations.xarray.adjustments import dask_mode


@wraps("xeofs.linalg.decomposer:Decomposer._svd", "xeofs.linalg._numpy._svd:_SVD._svd")
def _with_our_solver(original: Function, /, *args: Any) -> Any:
    """The last two arguments are whichever of its solvers xeofs has chosen, and its options."""
    *leading, _, options = args
    return original(*leading, randomized_svd if "n_components" in options else thin_svd, options)


# It applies one of SciPy's distributions.
wraps("xeofs.utils.optional.statistics:_compute_pvalues")(setting(dask_mode, "parallelized"))


@wraps(*(f"xeofs.single._numpy._sparse_pca:scipy.linalg.{name}" for name in ("svd", "qr")))
def _thin_factors(original: Function, a: Any, **options: Any) -> Any:
    is_thin = options.get("full_matrices") is False or options.get("mode") == "economic"
    if not is_thin or options.get("pivoting"):
        return original(a, **options)
    return thin_svd(a) if original.__name__ == "svd" else sk.linalg.qr(a)
