"""xrft takes any array that has chunks for Dask's. Its transforms reach us through `for_dask`."""

from typing import Any

import numpy as np
import xarray as xr

from skerry.api.chunks import refuse_guesses
from skerry.integrations.wrapping import Function, wraps


@wraps("xrft.xrft:_stack_chunks")
def _segments(original: Function, da: Any, dim: Any, *args: Any, **kwargs: Any) -> Any:
    refuse_guesses("chunks_to_segments", ((d, da.chunks[da.get_axis_num(d)]) for d in dim))
    return original(da, dim, *args, **kwargs)


@wraps("xrft.xrft:_apply_window")
def _window(original: Function, da: Any, *args: Any, **kwargs: Any) -> Any:
    """The window is made for a stand-in that has the same labels and takes no memory."""
    dims = args[0] if args else kwargs["dims"]
    dims = da.dims if dims is None else [dims] if isinstance(dims, str) else dims
    coords = {name: x for name, x in da.coords.items() if set(x.dims) <= set(dims)}
    ones = xr.DataArray(np.broadcast_to(1.0, [da.sizes[d] for d in dims]), coords, dims)
    window, _ = original(ones, *args, **kwargs)
    return window, da * window


@wraps("xrft.detrend:detrend", "xrft.xrft:_detrend")
def _detrend(original: Function, da: Any, dim: Any, *args: Any, **kwargs: Any) -> Any:
    """It refuses a dimension that has several chunks. Ours are only labels."""
    dims = da.dims if dim is None else [dim] if isinstance(dim, str) else dim
    detrended = original(da.chunk(dict.fromkeys(dims, -1)), dim, *args, **kwargs)
    return detrended.chunk(da.variable.chunksizes)
