"""xgcm allows chunked arrays only if they are Dask's."""

from typing import Any

from skerry.integrations.wrapping import Function, wraps


@wraps("xgcm.grid_ufunc:apply_as_grid_ufunc")
def _grid_ufunc(original: Function, func: Any, *args: Any, **kwargs: Any) -> Any:
    """xgcm's own stencils are slices and arithmetic, for which only halos move. A user's function
    may need NumPy, and gets whole lines on the workers, unless they say that it takes any array."""
    takes_any = kwargs.get("dask") == "allowed" and not kwargs.get("map_overlap")
    direct = takes_any or getattr(func, "__module__", None) == "xgcm.gridops"
    kwargs |= {"dask": "allowed" if direct else "parallelized", "map_overlap": False}
    return original(func, *args, **kwargs)
