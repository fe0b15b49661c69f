"""`x.flat`: the elements, numbered in C order."""

from typing import Any

import numpy as np

from skerry.api.array import Array
from skerry.api.extras.editing import put
from skerry.api.standard.creation import asarray
from skerry.api.standard.ranges import arange


class Flat:
    def __init__(self, base: Array) -> None:
        self.base = base

    def __len__(self) -> int:
        return self.base.size

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> np.ndarray:
        return np.array(self.base, dtype, copy=copy).reshape(-1)

    def __eq__(self, other: object) -> Any:
        return self.base.reshape(-1) == other

    def __ne__(self, other: object) -> Any:
        return self.base.reshape(-1) != other

    def __iter__(self) -> Any:
        read_from = None
        for position in range(len(self)):
            if read_from is None or read_from is not self.base._value:  # it has been written to
                elements, read_from = np.asarray(self), self.base._value
            yield elements[position]

    def __getitem__(self, key: Any) -> Array:
        if isinstance(key, (int, np.integer)):
            return self.base[np.unravel_index(range(len(self))[key], self.base.shape)]
        return self.base.reshape(-1)[key].copy()

    def __setitem__(self, key: Any, values: Any) -> None:
        if key is Ellipsis or isinstance(key, slice):
            ends = (slice(None) if key is Ellipsis else key).indices(len(self))
            places = arange(*ends, device=self.base.mesh)
        else:
            places = asarray(key, device=self.base.mesh)
        if places.dtype == bool and places.shape != (len(self),):
            raise IndexError(f"a mask of shape {places.shape} cannot index {len(self)} elements")
        put(self.base, places.nonzero()[0] if places.dtype == bool else places, values)
