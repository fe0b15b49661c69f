"""The `sparse` package's products would gather our array."""

from typing import Any

from skerry.api.adapters.wrapping import Function, sk, wraps


@wraps("sparse:matmul", "sparse:dot", "sparse:tensordot", "sparse:einsum")
def _product(original: Function, *args: Any, return_type: Any = None, **kwargs: Any) -> Any:
    return getattr(sk, original.__name__)(*args, **kwargs)
