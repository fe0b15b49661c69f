"""`weights @ x` asks SciPy's sparse matrix first, which would gather our array."""

from typing import Any

from skerry.api.adapters.wrapping import Function, sk, wraps


@wraps("scipy.sparse._base:_spbase.__matmul__")
def _matmul(original: Function, self: Any, other: Any) -> Any:
    return sk.matmul(self, other)
