"""zarr is never handed one of our arrays. It would read that between its own writes, and on the
thread of its loop, for which the mesh may be waiting."""

import contextlib
import math
from typing import Any

import numpy as np

from skerry.api.array import Array
from skerry.api.files import are_read_from, held_by_functions, outlast
from skerry.driver.data.sinks import IN_A_FUNCTION
from skerry.integrations.wrapping import Function, array_in, sk, wraps
from skerry.io.formats.base import span
from skerry.io.formats.zarr import stores
from skerry.layout.tiles import tiles
from skerry.units import MiB

_MOST_READ = 64 * MiB
_SELECTIONS = "basic", "orthogonal", "mask", "coordinate", "block"
_CREATORS = "create_array", "from_array", "array", "save", "save_array", "save_group"


@wraps(*(f"zarr:Array.set_{x}_selection" for x in _SELECTIONS))
def _assign(original: Function, self: Any, /, *args: Any, **kwargs: Any) -> Any:
    named = [kwargs.pop(x) for x in ("selection", "mask", "value") if x in kwargs]
    key, x = *args, *named
    key = tuple(map(_read, key)) if isinstance(key, tuple) else _read(key)
    if not isinstance(x := _bare(x), Array):
        return original(self, key, x, **kwargs)
    if _is_small(x, self):
        outlast([x], stores.location(self.store_path))
        return original(self, key, x.to_numpy(), **kwargs)
    _spare_source(x, self.store_path)
    if original.__name__ in ("set_basic_selection", "set_orthogonal_selection"):
        return _assign_in_tiles(self, key, x, **kwargs)
    if original.__name__ == "set_block_selection":
        return _assign_in_tiles(self, _box_of_blocks(self, key), x, **kwargs)
    return original(self, key, np.asarray(x), **kwargs)  # which is refused


@wraps("zarr:Array.append")
def _append(original: Function, self: Any, data: Any, axis: int = 0) -> Any:
    if not isinstance(data := _bare(data), Array):
        return original(self, data, axis)
    if _is_small(data, self):
        return original(self, data.to_numpy(), axis)
    old, axis = self.shape, range(self.ndim)[axis]
    none = np.empty([n * (d != axis) for d, n in enumerate(data.shape)], self.dtype)
    original(self, none, axis)  # for its errors
    self.resize([n + data.shape[d] * (d == axis) for d, n in enumerate(old)])
    try:
        _assign_in_tiles(self, (*[slice(None)] * axis, slice(old[axis], None)), data)
    except BaseException:
        self.resize(old)
        raise
    return self.shape


@wraps(
    *(f"zarr.api.synchronous:{x}" for x in _CREATORS),
    *("zarr:Group.create_array", "zarr:Group.__setitem__"),
    in_place=True,
)
def _create(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    """These delete what is there before they read the new values."""
    import zarr

    x = _bare(kwargs.get("data"))
    is_large = isinstance(x, Array) and x.nbytes > _MOST_READ
    if not (is_large and original.__name__ == "create_array"):
        return original(*map(_read, args), **{name: _read(own) for name, own in kwargs.items()})
    where, name = (*args, *(kwargs.get(own) for own in ("store", "name")[len(args) :]))[:2]
    if isinstance(where, zarr.Group):
        _spare_source(x, where.store_path / str(name))
    elif kwargs.get("overwrite") and getattr(where, "supports_deletes", True):
        with contextlib.suppress(FileNotFoundError):
            how = {"path": name, "storage_options": kwargs.get("storage_options")}
            _spare_source(x, zarr.open(where, mode="r", **how).store_path)
    del kwargs["data"]
    kwargs = {k: own for k, own in kwargs.items() if own is not None or k not in ("shape", "dtype")}
    target = original(*args, shape=x.shape, dtype=x.dtype, **kwargs)
    if kwargs.get("write_data", True):
        _assign_in_tiles(target, ..., x)
    return target


def _spare_source(x: Array, place: Any) -> None:
    location = stores.location(place)
    if are_read_from([x], location, *[IN_A_FUNCTION] * (location in held_by_functions)):
        raise ValueError(
            f"zarr would overwrite {place} before all that comes from it had been "
            f"read. Use dask.array.store after sk.compat.enable(), or assign x.to_numpy()"
        )
    outlast([x], location)


def _read(x: Any) -> Any:
    return x.to_numpy() if isinstance(x := _bare(x), Array) else x


def _bare(x: Any) -> Any:
    """Our array, if `x` is one of xarray's around it. Whatever else holds ours is read."""
    if array_in([x]) is None:
        return x
    x = x.data if hasattr(type(x), "dims") else x
    return x if isinstance(x, Array) else np.asarray(x)


def _box_of_blocks(target: Any, key: Any) -> tuple[slice, ...]:
    from zarr.core.indexing import replace_ellipsis

    sides, box = list[Any](replace_ellipsis(key, target.shape)), []
    for side, size, n in zip(sides, target.shape, target.shards or target.chunks, strict=True):
        chosen = range(-(-size // n))[side]
        blocks = chosen if isinstance(chosen, range) else range(chosen, chosen + 1)
        if blocks.step != 1:
            raise IndexError("zarr's blocks cannot be selected with a step")
        box.append(slice(blocks.start * n, blocks.stop * n))
    return tuple(box)


def _is_small(x: Array, target: Any) -> bool:
    return x.nbytes <= _MOST_READ or x.size <= math.prod(target.shards or target.chunks)


def _assign_in_tiles(target: Any, key: Any, x: Array, **options: Any) -> None:
    """Each tile has whole chunks."""
    from zarr.core.indexing import replace_ellipsis

    sides, grain = list[Any](replace_ellipsis(key, target.shape)), target.shards or target.chunks
    chosen: dict[int, Any] = {
        d: range(size)[side] if isinstance(side, slice) else np.arange(size)[side]
        for d, (size, side) in enumerate(zip(target.shape, sides, strict=True))
        if isinstance(side, slice) or np.ndim(side)
    }
    if any(isinstance(own, range) and own.step < 0 for own in chosen.values()):
        raise IndexError("zarr takes no negative step; flip the values instead")
    if x.shape != (shape := tuple(map(len, chosen.values()))):
        x = sk.broadcast_to(sk.asarray(x), shape)
    cuts = [_cuts(positions, grain[d]) for d, positions in chosen.items()]
    most = max(1, _MOST_READ // (math.prod(grain) * x.itemsize))
    for tile in tiles(tuple(len(own) - 1 for own in cuts), most) if x.size else ():
        box = tuple(slice(own[side.start], own[side.stop]) for own, side in zip(cuts, tile))
        for (d, positions), side in zip(chosen.items(), box, strict=True):
            sides[d] = span(positions[side]) if isinstance(positions, range) else positions[side]
        target.set_orthogonal_selection(tuple(sides), x[box].to_numpy(), **options)


def _cuts(positions: Any, length: int) -> list[int]:
    """Where these positions begin, pass from one chunk to another, and end."""
    if isinstance(positions, range):
        edges = range((positions.start // length + 1) * length, positions.stop, length)
        inner = [len(range(positions.start, edge, positions.step)) for edge in edges]
    else:
        inner = (np.flatnonzero(np.diff(positions // length)) + 1).tolist()
    return sorted({0, *inner, len(positions)})
