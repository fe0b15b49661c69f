"""Computing one of Dask's arrays in the script, because it has met one of ours."""

import math
import sys
from functools import partial
from typing import Any

from skerry.driver import current, foreign
from skerry.driver.data import transfers
from skerry.driver.program.program import running
from skerry.errors import PlanError
from skerry.io.formats.reading import sliced
from skerry.units import GiB

_USES_A_MESH = (
    "a task of this Dask array uses an array on a mesh, which is waiting for it. Call its "
    'compute() first, or use dask.config.set(scheduler="sync")'
)


def check_fits_driver(name: str, source: Any) -> None:
    if (nbytes := math.prod(source.shape) * source.dtype.itemsize) > transfers._driver_room() // 2:
        raise PlanError(
            f"{name} has no version that would show a change, so it must be read at once, but its "
            f"{nbytes / GiB:,.1f} GiB are too much for this process. Select less of it first, or "
            f"pass unchanging=True if it will not change (to sk.asarray, or to xarray's chunk as "
            f'from_array_kwargs={{"unchanging": True}})'
        )


def computed(array: Any, mesh: Any = None, is_moved: bool = False) -> Any:
    return computed_together([array], mesh, is_moved)[0]


def computed_together(arrays: list[Any], mesh: Any = None, is_moved: bool = False) -> Any:
    """What `dask.compute` gives. It raises if one would not fit, if a file behind it has changed,
    or if the mesh that they are for fails meanwhile. A move, unlike an operand, uses no client."""
    for array in arrays:
        if not hasattr(array._meta, "nnz"):  # A sparse one's shape says nothing of its size.
            check_fits_driver("this Dask array", array)
    on_client = not is_moved and _client() is not None
    scheduler = None if on_client else "threads" if _may_use_threads() else "sync"
    call = partial(sliced.computed, arrays, scheduler)
    if scheduler == "threads" and running.program:
        call = partial(foreign.without_a_mesh, call, _USES_A_MESH)
    if running.program and (on_client or any(map(sliced._futures_of, arrays))):
        call = partial(foreign.without_clients_tasks, running.program, call, _USES_A_MESH)
    if running.program:
        return foreign.watched(call, running.program.look)
    mesh = mesh or current.innermost()
    return foreign.watched(call, mesh._program.look_for_failure) if mesh else call()


def _scheduler() -> Any:
    return sys.modules["dask.base"].get_scheduler()


def _client() -> Any:
    owner = getattr(_scheduler(), "__self__", None)
    return owner if hasattr(owner, "nthreads") else None


def _may_use_threads() -> bool:
    """A script that has chosen a scheduler without them may have tasks that do not bear them."""
    import dask.threaded

    if (client := _client()) is not None:
        return not client.asynchronous and max([0, *client.nthreads().values()]) > 1
    return _scheduler() in (None, dask.threaded.get)
