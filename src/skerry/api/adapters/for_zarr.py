"""`zarr_array[...] = x` would gather our array."""

from typing import Any

from skerry.api.adapters import writing
from skerry.api.adapters.wrapping import Function, wraps
from skerry.api.array import Array


@wraps("zarr:Array.__setitem__")
def _assign(original: Function, self: Any, selection: Any, value: Any) -> None:
    sides = () if selection is ... else selection if type(selection) is tuple else (selection,)
    plain = all(isinstance(side, slice) and side.step in (None, 1) for side in sides)
    if plain and isinstance(value, Array) and value.dtype.kind in "biufc" and value.ndim:
        lengths = [len(range(n)[side]) for n, side in zip(self.shape, sides)]
        if value.shape == (*lengths, *self.shape[len(sides) :]):
            return writing.store(value.astype(self.dtype, copy=False), self, regions=tuple(sides))
    return original(self, selection, value)
