"""intake-esm opens each file in a task of Dask's. With a `Client`, that runs in another process,
which has neither xarray's options nor the mesh, and so would give Dask's arrays."""

from typing import Any

import dask.base
import dask.threaded

from skerry.integrations.wrapping import Function, wraps
from skerry.integrations.xarray.opening import is_for_a_mesh


def _would_open_elsewhere(args: Any, _: Any) -> bool:
    source, scheduler = args[0], dask.base.get_scheduler()  # type: ignore[no-untyped-call]
    is_local = scheduler in (None, dask.threaded.get) or not getattr(source, "threaded", True)
    return not is_local and is_for_a_mesh(source.xarray_open_kwargs or {})


@wraps("intake_esm.source:ESMDataSource._open_dataset", applies=_would_open_elsewhere)
def _open_here(original: Function, source: Any, /) -> Any:
    source.threaded = False
    try:
        return original(source)
    finally:
        source.threaded = True
