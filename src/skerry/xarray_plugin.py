"""What xarray loads whenever it looks for chunk managers, even in a program that never uses ours.

So it imports no more of Skerry until it is asked for by name, or shown one of our arrays.
"""

import functools
from typing import Any

from xarray.namedarray.daskmanager import DaskManager
from xarray.namedarray.parallelcompat import ChunkManagerEntrypoint


@ChunkManagerEntrypoint.register
class LazyManager:
    """Stands for `integrations.xarray.manager.SkerryManager`."""

    available = True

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
    from skerry.integrations import for_xarray
    from skerry.integrations.xarray import manager, opening

    if not for_xarray.is_on:
        opening.notice_call(is_opening=False)
    for_xarray.turn_on(for_good=True)
    return manager.SkerryManager()
