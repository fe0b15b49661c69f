"""Computing one of Dask's arrays in the script, because it has met one of ours."""

import math
from functools import partial
from typing import Any

from skerry.driver import current, foreign
from skerry.driver.data import transfers
from skerry.driver.program.program import running
from skerry.errors import PlanError
from skerry.io.formats.reading import sliced
from skerry.units import GiB


def check_fits_driver(name: str, source: Any) -> None:
    if (nbytes := math.prod(source.shape) * source.dtype.itemsize) > transfers._driver_room() // 2:
        raise PlanError(
            f"{name} has no version that would show a change, so it must be read at once, but its "
            f"{nbytes / GiB:,.1f} GiB are too much for this process. Select less of it first, or "
            f"pass unchanging=True if it will not change (to sk.asarray, or to xarray's chunk as "
            f'from_array_kwargs={{"unchanging": True}})'
        )


def computed(array: Any, mesh: Any = None) -> Any:
    """What `compute` gives. It raises if that would not fit, if a file behind it has changed, or if
    the mesh that it is for fails meanwhile."""
    check_fits_driver("this Dask array", array)
    call = partial(sliced.computed, array, "sync")
    if _may_use_threads():
        on_threads = partial(sliced.computed, array, "threads")
        call = partial(foreign.unless_it_needs_a_mesh, on_threads, call)
    if running.program:
        return foreign.watched(call, running.program.look)
    mesh = mesh or current.innermost()
    return foreign.watched(call, mesh._program.look_for_failure) if mesh else call()


def _may_use_threads() -> bool:
    """A script that has chosen a scheduler without them may have tasks that do not bear them."""
    import dask.base
    import dask.threaded

    chosen = dask.base.get_scheduler()  # type: ignore[no-untyped-call]
    if hasattr(client := getattr(chosen, "__self__", None), "nthreads"):
        return bool(
            client and not client.asynchronous and max([0, *client.nthreads().values()]) > 1
        )
    return chosen in (None, dask.threaded.get)
