"""zarr reads what it is assigned a chunk at a time, between its own writes."""

import math
from typing import Any

from skerry.api.array import Array
from skerry.api.files import are_read_from
from skerry.integrations.wrapping import Function, wraps
from skerry.io.formats.zarr import stores
from skerry.units import MiB

_MOST_READ = 64 * MiB
_SELECTIONS = "basic", "orthogonal", "mask", "coordinate", "block"


@wraps(*(f"zarr:Array.set_{x}_selection" for x in _SELECTIONS))
def _assign(original: Function, self: Any, *args: Any, **kwargs: Any) -> Any:
    if "value" in kwargs:
        return original(self, *args, **kwargs | {"value": _ready(kwargs["value"], self)})
    return original(self, *args[:1], *(_ready(x, self) for x in args[1:]), **kwargs)


@wraps("zarr:Array.append")
def _append(original: Function, self: Any, data: Any, *args: Any, **kwargs: Any) -> Any:
    return original(self, _ready(data, self, spares_old=True), *args, **kwargs)


def _ready(x: Any, target: Any, spares_old: bool = False) -> Any:
    """Values that come from the target must all be read first. So must a single chunk, which
    zarr 3.1 would hand to its codecs as it is."""
    if not isinstance(x, Array):
        return x
    is_own = are_read_from([x], stores.location(target.store_path))
    if x.size <= math.prod(target.shards or target.chunks) or (is_own and x.nbytes <= _MOST_READ):
        return x.to_numpy()
    if is_own and not spares_old:
        raise ValueError(
            f"zarr would overwrite {target.store_path} before all that comes from it had been "
            f"read. Use dask.array.store after sk.compat.enable(), or assign x.to_numpy()"
        )
    return x
