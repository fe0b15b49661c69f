"""Another library's lazy array, such as one of Dask's, which workers read by slicing it."""

import sys
from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import Any

import numpy as np

from skerry.io.formats import packing, zarrs
from skerry.io.formats.base import ANYWHERE, File, Key
from skerry.io.formats.versions import NoVersion

# An adapter adds a context here, in which its library's reads are checked during `read_whole`.
checks: list[Callable[[], AbstractContextManager[None]]] = []


class Sliced(File):
    """Nothing tells which files it reads, so it has no version. Times are read as their counts."""

    locations: tuple[str, ...] = (ANYWHERE,)
    is_relative = True

    def __init__(self, array: Any, grain: tuple[int, ...]) -> None:
        self.array, self.grain, self.shape = array, grain, tuple(array.shape)
        self.dtype = np.dtype(np.int64 if array.dtype.kind in "mM" else array.dtype)
        self.name = type(array).__name__

    def read(self, key: Key) -> np.ndarray:
        return numbers_of(self.array, key)

    def stamp(self, part: tuple[int, ...]) -> int:
        raise NoVersion(f"{self.name} has no version")


def numbers_of(array: Any, key: Key) -> np.ndarray:
    dtype = None if array.dtype.kind in "mM" else array.dtype
    return _as_numbers(np.array(array[key], dtype), array.dtype)


def read_whole(array: Any) -> np.ndarray:
    """A Dask graph runs in this process, where its reads of files can be seen, unless a Dask
    `Client` already holds parts of it."""
    dask, distributed = sys.modules.get("dask.array"), sys.modules.get("distributed")
    if not (dask and isinstance(array, dask.Array)):
        return _as_numbers(np.asarray(array), array.dtype)
    is_kept_here = distributed and not distributed.futures_of(array)
    elements = np.asarray(array.compute(scheduler="threads") if is_kept_here else array)
    if zarr := sys.modules.get("zarr"):  # Dask decodes such an array as it was when it was opened.
        layers = (x for x in array.dask.layers.values() if x.is_materialized())
        for held in (x for layer in layers for x in layer.values() if isinstance(x, zarr.Array)):
            zarrs.check_is_current(held)
    return _as_numbers(elements, array.dtype)


def _as_numbers(elements: np.ndarray, dtype: np.dtype) -> np.ndarray:
    if dtype.kind in "mM":
        return packing.exact_times(elements, dtype).view(np.int64)
    return elements
