"""xarray-regrid gives its weights to Dask whenever the data has chunks."""

from typing import Any

from skerry.api.adapters.wrapping import Function, wraps


@wraps("xarray_regrid.methods.conservative:apply_weights")
def _apply_weights(original: Function, da: Any, weights: Any, *args: Any, **kwargs: Any) -> Any:
    return original(da, {name: own.compute() for name, own in weights.items()}, *args, **kwargs)
