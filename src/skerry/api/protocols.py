"""NumPy's functions, called on our arrays."""

from typing import Any

import numpy as np

from skerry.api import advanced, elementwise, products

_WITH_CORE_DIMENSIONS: dict[Any, Any] = {np.matmul: products.matmul, np.vecdot: products.vecdot}


def array_ufunc(
    ufunc: np.ufunc, method: str, inputs: tuple[Any, ...], kwargs: dict[str, Any]
) -> Any:
    if method == "at":
        return advanced.ufunc_at(ufunc, *inputs)
    if method != "__call__" or set(kwargs) - {"out"}:
        return NotImplemented
    if ufunc.signature is None:
        return elementwise.apply_ufunc(ufunc, *inputs, **kwargs)
    function: Any = _WITH_CORE_DIMENSIONS.get(ufunc)
    return function(*inputs) if function and not kwargs else NotImplemented
