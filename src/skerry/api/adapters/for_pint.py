"""Pint puts its magnitude's text in every AttributeError. Printing a small array waits for it and
reads it, so each of xarray's many `hasattr` calls would."""

from typing import Any

from skerry.api.adapters.wrapping import Function, wraps


@wraps("pint.facets.numpy.quantity:NumpyQuantity.__getattr__")
def _attribute(original: Function, self: Any, item: str) -> Any:
    if not hasattr(self._magnitude, item):
        raise AttributeError(f"neither a quantity nor its magnitude has the attribute {item!r}")
    return original(self, item)
