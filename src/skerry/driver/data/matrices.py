"""Sparse matrices that stay on the workers from one product to the next.

The user may change a matrix at any time, and nothing tells us. So each product compares it, byte
for byte, with a copy of what was placed. That costs about as much as one product does in SciPy.
"""

import weakref
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from skerry.driver import operations
from skerry.driver.data import transfers
from skerry.driver.program import residency
from skerry.driver.program.graph import Graph, Value
from skerry.ops import sparse_products
from skerry.ops.sparse_products import Split

_MOST_MATRICES = 16
_MOST_WAYS = 4  # in which one matrix is kept: it may meet other layouts, dtypes and meshes
# The arrays that hold all of a matrix, in each format that has only arrays.
_CONTENTS = {
    **dict.fromkeys(["bsr", "csc", "csr", "gcxs"], ("data", "indices", "indptr")),
    "coo": ("data", "coords"),
    "dia": ("data", "offsets"),
}


@dataclass
class Placed:
    """The tables on the workers that stand for one matrix as it once was."""

    contents: list[bytes] = field(default_factory=list)
    watcher: Any = None  # forgets this when the user's matrix goes
    ways: dict[Hashable, tuple[Split, list[Value]]] = field(default_factory=dict)

    def times(self, x: Value, use: Hashable, count: int, rows: Callable[[np.dtype], Any]) -> Value:
        """The product over the last dimension of `x`, with the `count` compressed `rows` that are
        made from the matrix for this `use`."""
        x, program = operations.resolve(x), x.program
        dims = sparse_products.rows_for(x.spec, count, program.policy), x.layout.dims[-1]
        key = program, use, dims, x.dtype
        if not (way := self.ways.pop(key, None)):
            split, tables = sparse_products.cut_up(rows(x.dtype), program.mesh, *dims)
            way = split, [transfers.upload(program, *table) for table in tables]
        _keep(self.ways, key, way, _MOST_WAYS)
        return operations.apply(sparse_products.sparse_product, [x, *way[1]], way[0])[0]


_placed: dict[Hashable, Placed] = {}


def placed(matrix: Any) -> Placed:
    """What the workers have of the matrix, as it is now."""
    if (names := _CONTENTS.get(matrix.format)) is None:
        return Placed()
    parts = (getattr(matrix, name) for name in names)
    arrays = [x for part in parts for x in (part if isinstance(part, tuple) else [part])]
    # A transpose is a new object each time, around the same memory.
    owner = arrays[0].base if isinstance(arrays[0].base, np.ndarray) else arrays[0]
    form = matrix.format, matrix.shape, getattr(matrix, "compressed_axes", None)
    key = id(owner), form, tuple((x.shape, x.dtype) for x in arrays)
    now = [np.ascontiguousarray(x).reshape(-1).view(np.uint8).data for x in arrays]
    found = _placed.pop(key, None)
    if not (found and all(map(bytes.startswith, found.contents, now))):  # `==` would need copies
        watcher = weakref.ref(owner, lambda _: _placed.pop(key, None))
        found = Placed(list(map(bytes, now)), watcher)
    _keep(_placed, key, found, _MOST_MATRICES)
    return found


def _give_way(graph: Graph) -> bool:
    found = False
    for matrix in list(_placed.values()):
        for key, (_, tables) in list(matrix.ways.items()):
            if any(x.program.graph is graph for x in tables):
                found |= bool(matrix.ways.pop(key, None))
    return found


residency.caches.append(_give_way)


def _keep(latest: dict[Any, Any], key: Hashable, item: Any, most: int) -> None:
    latest[key] = item
    for old in list(latest)[:-most]:
        latest.pop(old, None)
