"""What a worker calls for each block, in `map_blocks` and its like."""

import contextlib
import sys
from collections.abc import Callable, Hashable, Mapping, Sequence
from dataclasses import dataclass
from inspect import signature
from typing import Any, NamedTuple

import numpy as np

from skerry.ops.arguments import own_copy, with_own_constants
from skerry.shipping.capture import Casting, Guarded, WithConstants, as_results, name_of

Names = tuple[Hashable, ...]
Grid = Mapping[Hashable, tuple[int, ...]]  # the lengths of each dimension's blocks

_UNEVALUATED: dict[str, Any] = {}  # An annotation may name what only a type checker imports.
if sys.version_info >= (3, 14):
    from annotationlib import Format

    _UNEVALUATED["annotation_format"] = Format.STRING


@dataclass
class Positioned:
    """Tells a function where its block lies, in Dask's forms, if it has a parameter for that."""

    func: WithConstants
    kwargs: dict[str, Any]
    layouts: Mapping[int | None, Grid]  # each argument's chunks, and under None the result's
    dtype: np.dtype | None = None

    def __post_init__(self) -> None:
        self.__name__, self.asked = name_of(self.func), set[str]()
        with contextlib.suppress(TypeError, ValueError):
            names = signature(self.func.function, **_UNEVALUATED).parameters
            self.asked = {"block_id", "block_info"} & {*names}

    def __call__(self, position: Mapping[Hashable, int], *blocks: np.ndarray) -> tuple[Any]:
        kwargs = own_copy(self.kwargs)
        if self.layouts and self.asked:
            info = {key: _block_info(grid, position) for key, grid in self.layouts.items()}
            info[None]["dtype"] = self.dtype
            told = {"block_id": info[None]["chunk-location"], "block_info": info}
            kwargs |= {name: told[name] for name in self.asked}
        return (with_own_constants(self.func)(*blocks, **kwargs),)


def _block_info(grid: Grid, position: Mapping[Hashable, int]) -> dict[str, Any]:
    place = tuple(position.get(name, 0) for name in grid)
    spans = [(sum(lengths[:k]), sum(lengths[: k + 1])) for lengths, k in zip(grid.values(), place)]
    return {
        "shape": tuple(map(sum, grid.values())),
        "num-chunks": tuple(map(len, grid.values())),
        "chunk-location": place,
        "array-location": spans,
        "chunk-shape": tuple(stop - start for start, stop in spans),
    }


class Result(NamedTuple):
    dims: Names
    dtype: np.dtype


@dataclass
class Trimmed:
    """Calls a function on one block, and drops the halos from its results."""

    function: Guarded
    insides: Mapping[int, Sequence[slice]]  # for each axis, the part of each block that is kept

    @property
    def __name__(self) -> str:
        return self.function.function.name

    def __call__(self, position: Mapping[Hashable, int], *blocks: np.ndarray) -> Sequence[Any]:
        results = self.function.on_copies(*blocks)
        if self.insides and (shape := results[0].shape) != blocks[0].shape:
            raise ValueError(f"{self.__name__} returned shape {shape}, not {blocks[0].shape}")
        box: Any = (*(inside[position[axis]] for axis, inside in self.insides.items()), ...)
        return [x[box] for x in results]


@dataclass
class Blocks:
    """A function of blocks, as a generalised ufunc of blocks that are padded to one shape."""

    function: Callable[..., Sequence[Any]]
    dims: Sequence[Names]
    grid: Grid
    results: Sequence[Result]
    result_grid: Grid
    casting: Casting

    @property
    def __name__(self) -> str:
        return name_of(self.function)

    def __call__(self, *args: Any, cut: Names, padded: Sequence[tuple[int, ...]]) -> Any:
        position = dict.fromkeys(self.grid, 0) | dict(zip(cut, map(int, args[len(self.dims) :])))

        def box(grid: Grid, dims: Names) -> tuple[int, ...]:
            return tuple(grid[name][position.get(name, 0)] for name in dims)

        blocks = [np.asarray(x)[_corner(box(self.grid, dims))] for x, dims in zip(args, self.dims)]
        results = [as_results(block, 1)[0] for block in self.function(position, *blocks)]
        outs = []
        for block, (dims, _), shape in zip(results, self.results, padded, strict=True):
            if np.shape(block) != (wanted := box(self.result_grid, dims)):
                raise ValueError(
                    f"the function returned a block of shape {np.shape(block)}, not {wanted}; "
                    f"state the result's chunks"
                )
            margins = [(0, full - n) for full, n in zip(shape, wanted, strict=True)]
            outs.append(block if shape == wanted else np.pad(block, margins))
        return tuple(outs) if len(outs) > 1 else outs[0]


def unless_different(values: np.ndarray, are_same: np.ndarray, dims: list[Hashable]) -> np.ndarray:
    if not are_same.all():
        raise differing_along(dims)
    return values


def differing_along(dims: list[Hashable]) -> ValueError:
    return ValueError(
        f"the function's blocks along {dims} give different values for a variable that lacks "
        f"those dimensions. Make them whole first, as in .chunk({dict.fromkeys(dims, -1)})"
    )


def _corner(shape: Sequence[int]) -> Any:
    return (*map(slice, shape), ...)
