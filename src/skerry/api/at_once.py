"""Computing one of Dask's arrays in the script, because it has met one of ours."""

import math
from functools import partial
from typing import Any

from skerry.driver import foreign
from skerry.driver.data import transfers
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


def computed(array: Any) -> Any:
    """What `compute` gives. It raises if that would not fit, or if a file behind it has changed."""
    check_fits_driver("this Dask array", array)
    compute = partial(sliced.computed, array)
    return foreign.unless_it_needs_a_mesh(partial(compute, "threads"), partial(compute, "sync"))
