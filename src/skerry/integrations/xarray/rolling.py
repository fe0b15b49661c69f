"""A wrapper of xarray's rolling windows. It waits for their module, which imports Numba."""

import math
from typing import Any

import xarray.core.utils

from skerry.api.array import Array
from skerry.integrations.wrapping import Function, wraps

_OVER_WINDOWS = "mean", "sum", "min", "max", "std", "var"


@wraps("xarray.computation.rolling:DataArrayRolling._array_reduce", always=True)
def _rolling(original: Function, self: Any, **options: Any) -> Any:
    """xarray sums each window, and counts its gaps twice over. But if any gap makes the result
    NaN, as it does by default, then one pass that does not skip NaN gives the same. So does one
    that skips it, if a single number is enough."""
    name = (options["rolling_agg_func"] or options["array_agg_func"]).__name__.lstrip("_")
    usual = ("keep_attrs", "fillna", "sliding_window_view_kwargs")
    is_plain = all(key.endswith("_func") or key in usual for key in options)
    x, is_strict = self.obj._variable._data, self.min_periods == math.prod(self.window)
    is_ours = isinstance(x, Array) and x.dtype.kind == "f"
    is_same = is_strict if name == "sum" else is_strict or self.min_periods == 1
    if not (is_ours and is_plain and is_same and name in _OVER_WINDOWS):
        return original(self, **options)
    dims = {d: xarray.core.utils.get_temp_dimname(self.obj.dims, f"_{d}") for d in self.dim}
    keep = {"keep_attrs": options["keep_attrs"]}
    reduce = getattr(self.construct(dims, **keep), name)
    return reduce(list(dims.values()), skipna=not is_strict, **keep)
