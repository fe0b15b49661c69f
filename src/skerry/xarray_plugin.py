"""What xarray loads whenever it looks for chunk managers, even in a program that never uses ours.

So it imports no more of Skerry until it is asked for by name, or shown one of our arrays.
"""

import functools
import traceback
from typing import Any

from xarray.core.options import OPTIONS
from xarray.namedarray.daskmanager import DaskManager
from xarray.namedarray.parallelcompat import ChunkManagerEntrypoint


@ChunkManagerEntrypoint.register
class LazyManager:
    """Stands for `api.adapters.xarray_manager.SkerryManager`."""

    available = True

    def __init__(self) -> None:
        """xarray makes this as it first chunks anything, when none of our patches is in place. If
        that is a dataset of scalars, we shall hear no more of it."""
        frames = (frame for frame, _ in traceback.walk_stack(None))
        given = next((x.f_locals for x in frames if x.f_code.co_name == "chunk"), {})
        if given and (given.get("chunked_array_type") or OPTIONS["chunk_manager"]) == "skerry":
            from skerry.api.adapters import xarray_files

            _manager()  # which puts the patches in place, for the next such dataset
            if xarray_files.has_lone_scalars(given.get("self")):
                xarray_files.guard_scalars_of(given["self"])

    def is_chunked_array(self, data: Any) -> bool:
        is_ours = type(getattr(data, "_magnitude", data)).__module__.startswith("skerry.")
        return is_ours and _manager().is_chunked_array(data)

    def __getattr__(self, name: str) -> Any:
        return getattr(_manager(), name)


class Bystander:
    """If xarray knows of just one manager, it uses that unasked. Without Dask this is a second."""

    available = not DaskManager.available

    def is_chunked_array(self, data: Any) -> bool:
        return False


@functools.cache
def _manager() -> Any:
    from skerry.api.adapters import for_xarray, xarray_manager

    for_xarray.turn_on(for_good=True)
    return xarray_manager.SkerryManager()
