"""intake-esm opens each file in a task of Dask's. With a `Client`, that runs in another process,
which has neither xarray's options nor the mesh, and so would give Dask's arrays. With none, it runs
on threads, and HDF5 crashes if two of them open NetCDF files at once."""

import contextlib
import threading
from typing import Any

import dask.base
import dask.threaded

from skerry.integrations.wrapping import Function, wraps
from skerry.integrations.xarray.opening import is_for_a_mesh

_turn = threading.RLock()  # Each of a catalogue's datasets is opened on a thread of its own.


@wraps(
    "intake_esm.source:ESMDataSource._open_dataset",
    applies=lambda args, _: is_for_a_mesh(args[0].xarray_open_kwargs or {}),
)
def _open_here(original: Function, source: Any, /) -> Any:
    is_netcdf = not {"netcdf", "opendap"}.isdisjoint(source.df["_data_format_"])
    scheduler = dask.base.get_scheduler()  # type: ignore[no-untyped-call]
    was_threaded = getattr(source, "threaded", True)
    source.threaded = was_threaded and not is_netcdf and scheduler in (None, dask.threaded.get)
    try:
        with _turn if is_netcdf else contextlib.nullcontext():
            return original(source)
    finally:
        source.threaded = was_threaded
