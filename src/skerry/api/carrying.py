"""Carrying an array to another mesh, through the driver, which holds a few MiB of it at a time."""

import numpy as np

from skerry.api import chunks
from skerry.api.array import Array
from skerry.api.calls import operation, running
from skerry.api.placing import Placements, layout_for
from skerry.driver import operations
from skerry.driver.data import transfers
from skerry.driver.mesh import Mesh
from skerry.layout.tiles import Box


@operation
def carried(device: Mesh, x: Array, placements: Placements) -> Array:
    """It owes nothing to the first mesh afterwards, so that may be closed."""
    layout = layout_for(x.shape, x.dtype, placements)
    source = _computed(x) if running().session else x

    def read(box: Box) -> np.ndarray:
        return source[(*box, ...)].to_numpy()

    value = transfers.upload_by_tiles(running(), read, x.dtype, layout)
    return chunks.alike(Array(value), x)._as_scalar(False)


@operation
def _computed(x: Array) -> Array:
    """Otherwise much of the work might be done again for every tile."""
    value = operations.resolve(x._get())
    if value.node.name is None and not value.node.step.view:
        running().compute([value])
    return Array(value)._as_scalar(False)
