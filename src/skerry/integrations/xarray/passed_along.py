"""Telling the variables that a function only passes along from those that it makes anew.

Values cannot tell: a mask that is made from the data may equal the old one in the first blocks.
"""

from collections.abc import Container, Hashable, Mapping
from typing import Any

import numpy as np
import xarray as xr


class _Given(np.ndarray):
    """It is read-only, and so are its deep copies. What is computed from it has no mark."""

    is_marked = False

    def __array_wrap__(self, array: Any, context: Any = None, is_scalar: bool = False, /) -> Any:
        return array[()] if is_scalar else array  # It may end among the result's attributes.

    def __deepcopy__(self, memo: Any, /) -> "_Given":
        return _given(self) if self.is_marked else self.copy()


def _given(data: Any) -> _Given:
    own = _Given(np.shape(data), data.dtype)
    own[...] = data
    own.is_marked, own.flags.writeable = True, False
    return own


def mark(x: xr.DataArray | xr.Dataset, names: Container[Hashable]) -> None:
    """Mark these variables of an argument that nobody else holds."""
    variables = x.variables if isinstance(x, xr.Dataset) else x.coords.variables
    for name, v in variables.items():
        if name in names and name not in x.xindexes and v.dtype.kind in "biufcmM":
            v._data = _given(v.values)


def marked_among(variables: Mapping[Hashable, Any]) -> set[Hashable]:
    """The names of those that are marked, or are views of one that is."""

    def is_marked(data: Any) -> bool:
        return isinstance(data, np.ndarray) and (
            getattr(data, "is_marked", False) or is_marked(data.base)
        )

    return {name for name, v in variables.items() if is_marked(v._data)}
