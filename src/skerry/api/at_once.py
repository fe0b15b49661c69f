"""Computing one of Dask's arrays in the script, because it has met one of ours."""

import math
import sys
from functools import partial
from typing import Any

from skerry.driver import current, foreign
from skerry.driver.data import transfers
from skerry.driver.program.program import running
from skerry.errors import PlanError, StoreError
from skerry.io.formats import sliced
from skerry.units import GiB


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
    program = running.program  # This thread holds its lock, so no other may run the tasks.
    scheduler: str | None = "threads" if _may_use_threads() and not program else "sync"
    if not is_moved and _client() is not None and (not program or program.session):
        if program or any(map(sliced.reads_files, arrays)):
            raise StoreError(
                "a Dask Client would compute this operand, and nothing would show if a file "
                "behind it had changed. Put it on the mesh first, with sk.asarray(x), or for "
                'xarray with x.chunk(chunked_array_type="skerry")'
            )
        scheduler = None
    call = partial(sliced.computed, arrays, scheduler)
    if program:
        return foreign.watched(call, program.poll)
    if mesh := mesh or current.innermost():
        return foreign.watched(call, mesh._program.raise_if_failed, is_mesh_free=True)
    return call()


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
