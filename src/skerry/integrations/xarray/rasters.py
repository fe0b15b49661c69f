"""A wrapper of rioxarray's own opener, which makes and chunks a lazy array without xarray's."""

from functools import partial
from typing import Any

from skerry.integrations.wrapping import Function, wraps
from skerry.integrations.xarray import opening


@wraps("rioxarray._io:open_rasterio", always=True)
def _open_raster(original: Function, filename: Any, *args: Any, **kwargs: Any) -> Any:
    unchanging = bool(kwargs.pop("unchanging", False))
    call = partial(original, filename, *args, **kwargs)
    source = getattr(filename, "src_dataset", filename)  # It may be one of rasterio's datasets.
    source = source.name if hasattr(source, "driver") else source
    is_chunked = kwargs.get("chunks") is not None and opening.is_for_a_mesh({})
    return (opening.checked if is_chunked else opening.recorded)(call, source, unchanging)
