"""The `sparse` package's products would gather our array."""

from typing import Any

from skerry.integrations.wrapping import Function, sk, wraps


@wraps("sparse:matmul", "sparse:dot", "sparse:tensordot", "sparse:einsum")
def _product(original: Function, *args: Any, return_type: Any = None, **kwargs: Any) -> Any:
    return getattr(sk, original.__name__)(*args, **kwargs)


@wraps("sparse.numba_backend._common:check_zero_fill_value")
def _decline(original: Function, *args: Any, **kwargs: Any) -> Any:
    """`weights @ x` begins with this check, and passes the product on to `x` if it raises so."""
    raise NotImplementedError("sparse cannot take an array on a mesh; use sk.matmul or sk.einsum")
