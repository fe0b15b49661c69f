"""Carrying an array to another mesh, through the driver, which holds a few MiB of it at a time."""

import numpy as np

from skerry.api import chunks, dtype_metadata
from skerry.api.array import Array
from skerry.api.calls import operation, running
from skerry.api.placing import Placements, layout_for
from skerry.driver.data import transfers
from skerry.driver.mesh import Mesh
from skerry.layout.tiles import Box


def is_elsewhere(x: object, device: object) -> bool:
    return isinstance(x, Array) and isinstance(device, Mesh) and device is not x.mesh


@operation
def carried(device: Mesh | None, x: Array, placements: Placements, copy: bool | None) -> Array:
    """It owes nothing to the first mesh afterwards, so that may be closed."""
    if copy is False:
        raise ValueError("an array cannot change mesh without a copy; leave out copy=False")
    layout = layout_for(x.shape, x.dtype, placements)
    source = _computed(x) if running().session else x

    def read(box: Box) -> np.ndarray:
        return source[(*box, ...)].to_numpy()

    value = transfers.upload_by_tiles(running(), read, x.dtype, layout)
    return dtype_metadata.like(chunks.alike(Array(value), x)._as_scalar(False), x)


@operation
def _computed(x: Array) -> Array:
    """Otherwise much of the work might be done again for every tile."""
    return Array(transfers.computed(x._get()))._as_scalar(False)
