"""SciPy's factorisations, which xeofs calls on any matrix that is not Dask's."""

from typing import Any

from skerry.api.adapters.wrapping import Function, sk, wraps


@wraps("scipy.linalg:svd")
def _svd(
    original: Function, a: Any, full_matrices: bool = True, compute_uv: bool = True, **ignored: Any
) -> Any:
    return sk.linalg.svd(a, full_matrices, compute_uv)


@wraps("scipy.linalg:qr")
def _qr(original: Function, a: Any, *args: Any, **options: Any) -> Any:
    if args or options.get("mode") != "economic" or options.get("pivoting"):
        return original(a, *args, **options)
    return sk.linalg.qr(a)
