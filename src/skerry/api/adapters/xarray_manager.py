"""xarray's chunk manager for our arrays: `chunked_array_type="skerry"`.

The chunks that xarray asks for are ignored. Placements are the library's to choose, and every
operation moves what it needs.
"""

import functools
import importlib
from collections.abc import Callable, Sequence
from types import SimpleNamespace
from typing import Any

import numpy as np
from xarray.namedarray.parallelcompat import ChunkManagerEntrypoint

import skerry
from skerry.api.adapters import adjust_xarray, xarray_files
from skerry.api.array import Array
from skerry.api.calls import operation
from skerry.api.files import from_file
from skerry.driver import operations
from skerry.driver.data import sinks
from skerry.io.formats import zarrs
from skerry.layout.chunks import edges
from skerry.layout.tiles import tiles
from skerry.units import MiB

sk: Any = skerry  # its names are found at run time
_THROUGH_DRIVER = 64 * MiB  # at a time, for a target that only the driver can write


class SkerryManager(ChunkManagerEntrypoint[Any]):
    def __init__(self) -> None:
        self.array_cls = Array

    def chunks(self, data: Array) -> Any:
        return data.chunks

    def normalize_chunks(
        self,
        chunks: Any,
        shape: Any = None,
        limit: Any = None,
        dtype: Any = None,
        previous_chunks: Any = None,
    ) -> Any:
        """Always the file's own."""
        return tuple(
            own if isinstance(own, tuple) else _lengths(size, own or size)
            for size, own in zip(shape, previous_chunks or shape, strict=True)
        )

    def from_array(self, data: Any, chunks: Any, **kwargs: Any) -> Any:
        """`from_array_kwargs` may give `mesh` and `placements`."""
        adjust_xarray()
        lazy = type(data).__name__ == "ImplicitToExplicitIndexingAdapter"
        if getattr(data.dtype, "kind", "O") not in "biufc":
            return data.array if lazy else data  # times and names stay on the driver
        mesh, placements = kwargs.get("mesh") or kwargs.get("device"), kwargs.get("placements")
        if isinstance(xarray_files.innermost(data), np.ndarray):
            return sk.asarray(np.asarray(data), device=mesh, placements=placements)
        grain = None
        if isinstance(chunks, tuple) and all(isinstance(own, tuple) for own in chunks):
            grain = tuple(max(1, *own) for own in chunks)
        file, key = xarray_files.file_behind(data, grain)
        return from_file(file, placements, mesh)[key]

    def rechunk(self, data: Array, chunks: Any, **kwargs: Any) -> Array:
        return data

    def unify_chunks(self, *args: Any, **kwargs: Any) -> Any:
        pairs = zip(args[::2], args[1::2], strict=True)
        return {d: own for x, dims in pairs for d, own in zip(dims, x.chunks)}, list(args[::2])

    def compute(self, *data: Any, **kwargs: Any) -> tuple[Any, ...]:
        return tuple(x.to_numpy() if isinstance(x, Array) else x for x in data)

    def persist(self, *data: Any, **kwargs: Any) -> tuple[Any, ...]:
        return tuple(_confirmed(x) if isinstance(x, Array) else x for x in data)

    @property
    def array_api(self) -> Any:
        return _namespace()

    def apply_gufunc(self, func: Any, signature: str, *args: Any, **kwargs: Any) -> Any:
        meta = kwargs.pop("meta", None)
        if kwargs.get("output_dtypes") is None and meta is not None:
            kwargs["output_dtypes"] = [x.dtype for x in (meta if type(meta) is tuple else [meta])]
        kwargs.pop("allow_rechunk", None)
        times = {k: x.dtype for k, x in enumerate(args) if _is_time(x)}
        if times:  # they travel as integers
            args = tuple(x.view(np.int64) if k in times else x for k, x in enumerate(args))
            func = _with_times(func, times)
        return sk.apply_gufunc(func, signature, *args, **kwargs)

    def map_blocks(self, func: Any, *args: Any, dtype: Any = None, **kwargs: Any) -> Any:
        """xarray uses it to decode, element by element."""
        if any(kwargs.pop(name, None) is not None for name in ("chunks", "drop_axis", "new_axis")):
            raise NotImplementedError("map_blocks cannot change a shape; use xarray.apply_ufunc")
        if dtype is not None and np.dtype(dtype).kind not in "biufc":
            return func(*(np.asarray(x) if isinstance(x, Array) else x for x in args), **kwargs)
        signature = ",".join(["()"] * len(args)) + "->()"
        return sk.apply_gufunc(func, signature, *args, output_dtypes=dtype, **kwargs)

    def reduction(
        self,
        arr: Array,
        func: Any,
        combine_func: Any = None,
        aggregate_func: Any = None,
        axis: Any = None,
        dtype: Any = None,
        keepdims: bool = False,
    ) -> Any:
        """With each line whole, the first stage and the last are all that there is."""
        axes = tuple(range(arr.ndim)) if axis is None else tuple(np.atleast_1d(axis).tolist())
        last = tuple(range(-len(axes), 0))

        def both(block: np.ndarray) -> Any:
            first = func(block, axis=last, keepdims=True)
            return (aggregate_func or func)(first, axis=last, keepdims=False)

        signature = f"({','.join(f'd{k}' for k in range(len(axes)))})->()"
        options = {"axes": [axes], "keepdims": keepdims, "output_dtypes": dtype}
        found = sk.apply_gufunc(both, signature, arr, **options | {"keepdims": False})
        return sk.expand_dims(found, axes) if keepdims else found

    def shuffle(self, x: Array, indexer: list[list[int]], axis: int, chunks: Any) -> Array:
        return x[(slice(None),) * axis + (np.concatenate(indexer),)]

    def store(self, sources: Any, targets: Any, **kwargs: Any) -> Any:
        """With `compute=False`, xarray wants a delayed call of Dask's that will write."""
        if isinstance(sources, Array):
            sources, targets = [sources], [targets]
        regions = kwargs.get("regions") or [None] * len(sources)
        sources = [_as_it_is_now(x) for x in sources]

        def write() -> None:
            for x, target, region in zip(sources, targets, regions, strict=True):
                _write(x, target, region or (slice(None),) * x.ndim)

        if kwargs.get("compute", True):
            return write()
        return importlib.import_module("dask").delayed(write)()

    def get_auto_chunk_size(self) -> int:
        return 128 * MiB


def _is_time(x: Any) -> bool:
    return isinstance(x, np.ndarray) and x.dtype.kind in "mM"


def _with_times(function: Callable[..., Any], dtypes: dict[int, np.dtype]) -> Callable[..., Any]:
    def restored(*blocks: Any, **options: Any) -> Any:
        own = (x.view(dtypes[k]) if k in dtypes else x for k, x in enumerate(blocks))
        return function(*own, **options)

    return restored


def _lengths(size: int, chunk: int) -> tuple[int, ...]:
    return tuple(np.diff(edges(range(size), max(1, chunk))).tolist()) or (0,)


@operation
def _as_it_is_now(x: Array) -> Array:
    """Later writes to `x` do not show in it. Nothing is read or copied."""
    return Array(x._get())


@operation
def _confirmed(x: Array) -> Array:
    sinks.confirm(x._get())
    return x


@operation
def _write(x: Array, target: Any, region: Sequence[slice]) -> None:
    ranges = tuple(range(n)[side] for n, side in zip(target.shape, region, strict=True))
    if hasattr(target, "store_path") and zarrs.is_shared(target.store):
        if tuple(map(len, ranges)) != x.shape:
            raise ValueError(f"an array of shape {x.shape} does not fit the region {region}")
        return sinks.write(x._get(), target, ranges)
    x = Array(operations.resolve(x._get()))
    for box in tiles(x.shape, _THROUGH_DRIVER // x.itemsize):
        place = tuple(slice(r.start + own.start, r.start + own.stop) for r, own in zip(ranges, box))
        target[place or ...] = x[(*box, ...)].to_numpy()


@functools.cache
def _namespace() -> SimpleNamespace:
    """Our own, but its creation functions accept the `chunks` that xarray passes."""

    def lenient(function: Callable[..., Array]) -> Callable[..., Array]:
        def create(*args: Any, chunks: Any = None, mesh: Any = None, **kwargs: Any) -> Array:
            return function(*args, **{"device": mesh, **kwargs})

        return create

    names = {name: getattr(sk, name) for name in dir(sk)}
    creating = ("arange", "empty", "full", "ones", "zeros")
    return SimpleNamespace(**names | {name: lenient(names[name]) for name in creating})
