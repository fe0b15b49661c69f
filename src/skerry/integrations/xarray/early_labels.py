"""The coordinates of a remote Zarr group, fetched together as xarray opens it.

xarray reads them one after another, and dates three times, at a round trip each. These reads are
recorded and checked as any others are; see `records`.
"""

import contextlib
from collections.abc import Callable
from typing import Any

import numpy as np
from xarray.core.indexing import BasicIndexer

from skerry.integrations.xarray import layers
from skerry.io.formats.zarr import store_calls, stores
from skerry.units import MiB

_LARGEST, _MOST_CHUNKS = MiB, 16  # of a coordinate that is fetched before it is known to be wanted


class EarlyLabels:
    """For one opening. Nothing is fetched unless xarray reads one of them."""

    def __init__(self) -> None:
        self._arrays: dict[int, Any] = {}  # by their identities
        self._elements: dict[int, np.ndarray | None] = {}

    def expect(self, array: Any) -> None:
        is_label = tuple(stores.dimensions_of(array)) == (array.basename,)
        if is_label and array.dtype.kind in "iuf" and not stores.local_root(array.store):
            is_small = array.nbytes <= _LARGEST and array.nchunks <= _MOST_CHUNKS
            self._arrays |= {id(array): array} if is_small else {}

    def read(self, backend: Any, key: Any, getitem: Callable[[Any], Any]) -> Any:
        """`getitem(key)`, which is xarray's own way to read that backend."""
        own = id(layers.handle_of(backend))
        if own not in self._arrays or type(key) is not BasicIndexer:
            return getitem(key)
        if own not in self._elements:
            left = list(self._arrays.keys() - self._elements.keys())
            self._elements.update(zip(left, store_calls.ask_together(self._fetch, left)))
        elements = self._elements[own]
        return getitem(key) if elements is None else np.array(elements[key.tuple])

    def _fetch(self, own: int) -> np.ndarray | None:
        with contextlib.suppress(Exception):  # xarray will meet it, if it wants that one.
            return np.asarray(self._arrays[own][...])
        return None
