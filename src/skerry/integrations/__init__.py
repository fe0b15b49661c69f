"""Adapters and patches for other packages. Importing them changes nothing."""

import sys
from contextlib import AbstractContextManager, ExitStack, nullcontext
from functools import partial
from typing import Any

from skerry.driver import dry_run, mesh
from skerry.integrations.patching import Switch
from skerry.io.formats import sliced
from skerry.shipping.pickling import pickler

# These patches make xarray's indexing and writing right for our arrays, which is no gain that was
# measured. They are off at first since they slow xarray for every array: `isel` takes 13.2
# microseconds against 10.4 (journal/patches-on-request.md). Nobody need turn them on: that happens
# when a mesh opens, or when xarray is imported after that. xarray hands its group-by to flox.
for_xarray = Switch(
    __name__,
    {
        "xarray": ("xarray.adjustments", "xarray.blocks", "xarray.opening", "xarray.writers"),
        "xarray.computation.rolling": ("xarray.rolling",),
        "flox": ("for_flox",),
        "rioxarray": ("xarray.rasters",),
    },
)
# pandas gives no sign that it has met one of our scalars, so these go on as a mesh opens.
for_pandas = Switch(__name__, {"pandas": ("pandas.scalars",)}, suit_any_version=True)
# Nor do these. They need no call of the user's either, so they go on at the same time.
for_others = Switch(
    __name__,
    {
        "cartopy.mpl.geoaxes": ("for_cartopy",),
        "h5py": ("for_h5py_values",),
        "intake_esm.source": ("for_intake",),
        "matplotlib.axes": ("for_matplotlib",),
        "numpy.polynomial": ("for_polynomials",),
        "scipy.stats": ("for_scipy_stats",),  # It changes nothing unless `SCIPY_ARRAY_API` is set.
        "zarr": ("for_zarr",),
    },
    suit_any_version=True,
)
# No audit event tells a dry run of its threads. This goes on as the first one begins.
for_old_files = Switch(__name__, {"threading": ("for_threading",)}, suit_any_version=True)


def guard_writers() -> None:
    for_old_files.turn_on()
    for_xarray.turn_on(for_good=True)


def _checking_xarrays_reads(in_graph: list[Any]) -> AbstractContextManager[None]:
    """For a block that computes a lazy array, which may read files that xarray opened long ago."""
    if "xarray" not in sys.modules:
        return nullcontext()
    from skerry.integrations.xarray import records

    return records.loading(in_graph=in_graph)


def _reducer_of_held_files(stack: ExitStack) -> Any:
    if "xarray" not in sys.modules:
        return None
    from skerry.integrations.xarray import held_files

    return held_files.Reducer(stack)


dry_run.guards.append(guard_writers)
sliced.checks.append(_checking_xarrays_reads)
pickler.reducers.append(_reducer_of_held_files)
mesh.before_opening.append(for_pandas.turn_on)
mesh.before_opening.append(partial(for_xarray.turn_on, for_good=True))
mesh.before_opening.append(for_others.turn_on)
