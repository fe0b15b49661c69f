"""xarray's chunk manager for our arrays: `chunked_array_type="skerry"`.

The chunks that xarray asks for are kept as labels. Placements are the library's to choose, and
every operation moves what it needs.
"""

import functools
import math
import sys
from collections.abc import Callable
from operator import methodcaller
from types import SimpleNamespace
from typing import Any

import numpy as np
import pandas as pd
from xarray.namedarray.daskmanager import DaskManager
from xarray.namedarray.parallelcompat import ChunkManagerEntrypoint

from skerry import integrations
from skerry.api import times, tracebacks
from skerry.api.array import Array
from skerry.api.blocks import blockwise, shared_chunks
from skerry.api.chunks import AUTO_BYTES, labels_of, normalized, set_labels
from skerry.api.files import compute_together, from_file, read_at_once
from skerry.api.lazy import alias, marked
from skerry.api.time_array import in_native_order
from skerry.api.wrappers import is_dasks, is_wrapper
from skerry.integrations import writing
from skerry.integrations.dask import client as dask_client
from skerry.integrations.wrapping import sk
from skerry.integrations.xarray import (
    alike,
    dasks_staged_writes,
    layers,
    lock_order,
    on_driver,
    opening,
    records,
    ufuncs,
)
from skerry.integrations.xarray import files as xarray_files
from skerry.integrations.xarray.encoding import narrowed_if_exact
from skerry.io.formats.reading import packing
from skerry.io.formats.versions import NoVersion
from skerry.layout.lengths import Unchosen

_MOST_TIMES = 2**20


class SkerryManager(ChunkManagerEntrypoint[Any]):
    def __init__(self) -> None:
        self.array_cls = Array

    def is_chunked_array(self, data: Any) -> bool:
        return isinstance(getattr(data, "_magnitude", data), Array)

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
        """For a variable that is being opened. Nothing else of xarray's calls this method."""
        opening.notice_call(is_opening=True)
        found = _normalized(chunks, shape, dtype, previous_chunks, limit)
        sides = zip(found, chunks, previous_chunks or [None] * len(found))
        # xarray asks for the file's own chunks along each dimension that the user left out.
        return tuple(Unchosen(x) if new in (old, "auto") else x for x, new, old in sides)

    def from_array(self, data: Any, chunks: Any, **kwargs: Any) -> Any:
        """`from_array_kwargs` may give `mesh`, `placements` and `unchanging`."""
        integrations.for_xarray.turn_on(for_good=True)
        if type(chunks) is tuple:  # xarray gives its length for a dimension that was left out.
            chunks = [Unchosen([n]) if own == n else own for own, n in zip(chunks, data.shape)]
        with opening.chunking(bool(kwargs.get("unchanging"))), records.in_folder_of(data):
            array = self._from_array(data, chunks, kwargs)
        return marked(array) if isinstance(array, Array) else array

    def _from_array(self, data: Any, chunks: Any, kwargs: dict[str, Any]) -> Any:
        lazy = type(data).__name__ == "ImplicitToExplicitIndexingAdapter"
        kind = getattr(data.dtype, "kind", "O")
        # Names stay on the driver, and so does a file's time axis, with its bounds.
        in_memory = isinstance(layers.innermost(data), (np.ndarray, pd.Index))
        small = not in_memory and math.prod(data.shape) < _MOST_TIMES
        if kind not in "biufcmM" or (kind in "mM" and small):
            return on_driver.left_on_driver(data) if lazy else data
        if lazy and dask_client.opens_for_a_client():
            return dask_client.Selection(dask_client.File(data, chunks, kwargs))
        mesh, placements = kwargs.get("mesh") or kwargs.get("device"), kwargs.get("placements")
        if in_memory or layers.has_been_read_whole(data):
            elements = np.asarray(layers.with_exact_gaps(data))
            return sk.asarray(elements, device=mesh, placements=placements).rechunk(chunks)
        if not lazy and is_wrapper(type(data)):
            raise TypeError(f"chunk the array before wrapping it in a {type(data).__name__}")
        own = data.chunks if is_dasks(data) else None
        asked = _normalized(chunks, data.shape, data.dtype, own)
        unchanging = records.use(data) or bool(kwargs.get("unchanging"))
        data = layers.with_exact_gaps(data)
        try:
            grain = tuple(max(1, *lengths) for lengths in own or asked)
            file, key = xarray_files.file_behind(data, grain, unchanging)
            array = from_file(file, placements, mesh, unchanging)
            if key is not ...:
                array = array[key]
            elif many := alike.current.get():
                many.note(file)
        except NoVersion:
            name = layers.name_of(layers.innermost(data))
            array = read_at_once(layers.unscrambled(data), name, placements, mesh)
        array = array.view(data.dtype) if kind in "mM" else array
        # One chunk is what xarray asks for when a file has none, and says nothing about writing.
        return array.rechunk(asked) if any(len(lengths) > 1 for lengths in asked) else array

    def rechunk(self, data: Array, chunks: Any, **kwargs: Any) -> Array:
        return _inside(data, methodcaller("rechunk", chunks))

    def unify_chunks(self, *args: Any, **kwargs: Any) -> Any:
        """The results are views, as they are for NumPy's arrays, so a write to one is not lost."""
        pairs = list(zip(args[::2], args[1::2], strict=True))
        shared = shared_chunks(pairs)

        def unified(x: Any, dims: Any) -> Any:
            changes = [None if n == shared[d] else shared[d] for d, n in zip(dims, x.chunks)]
            if not isinstance(x, Array):
                return x.rechunk(changes)
            return set_labels(alias(x), labels_of(x.rechunk(changes)))

        return shared, [_inside(x, functools.partial(unified, dims=dims)) for x, dims in pairs]

    def compute(self, *data: Any, **kwargs: Any) -> tuple[Any, ...]:
        if len(ours := [x for x in data if isinstance(x, Array) and x.dtype.kind not in "mM"]) > 1:
            compute_together(ours)
        return tuple(_inside(x, lambda array: np.asarray(array.compute(**kwargs))) for x in data)

    def persist(self, *data: Any, copy: bool = True, **kwargs: Any) -> tuple[Any, ...]:
        def persisted(x: Any) -> Any:  # as Dask's is, a lazy one's result is an array of its own
            kept = x.persist(copy=copy)
            return kept.rechunk(None) if getattr(x, "_is_lazy", False) else kept

        results = tuple(_inside(x, persisted) for x in data)
        distributed = sys.modules.get("distributed")
        if distributed and (futures := distributed.futures_of(list(filter(is_dasks, results)))):
            distributed.wait(futures)  # or their files could not yet be deleted
            futures[0].client.gather([x for x in futures if x.status != "finished"])
        return results

    @property
    def array_api(self) -> Any:
        return _namespace()

    def apply_gufunc(self, func: Any, signature: str, *args: Any, **kwargs: Any) -> Any:
        meta = kwargs.pop("meta", None)
        if kwargs.get("output_dtypes") is None and meta is not None:
            kwargs["output_dtypes"] = [x.dtype for x in (meta if type(meta) is tuple else [meta])]
        kwargs.pop("allow_rechunk", None)
        return ufuncs.apply_gufunc(func, signature, *args, **kwargs)

    def map_blocks(self, func: Any, *args: Any, dtype: Any = None, **kwargs: Any) -> Any:
        """xarray uses it to decode, element by element."""
        reshaping = {name: kwargs.pop(name, None) for name in ("chunks", "drop_axis", "new_axis")}
        if any(option is not None for option in reshaping.values()):
            return sk.map_blocks(func, *args, dtype=dtype, **reshaping, **kwargs)
        if dtype is not None and np.dtype(dtype).kind not in "biufcmM":
            return func(*(np.asarray(x) if isinstance(x, Array) else x for x in args), **kwargs)
        arrays = [x for x in args if isinstance(x, Array)]
        encodes = dtype is not None and np.dtype(dtype).kind in "iu" and times.time_dtype(args[0])
        constants = {k: x for k, x in enumerate(args) if not isinstance(x, Array)}
        if dtype is not None and np.dtype(dtype).kind in "mM":
            func = functools.partial(packing.decode_times_exactly, func, np.dtype(dtype))
        call = times.WithConstants(functools.partial(func, **kwargs), constants)
        signature = ",".join(["()"] * len(arrays)) + "->()"
        if encodes:  # Whatever is stated, xarray may encode times in 64 bits.
            counts = times.apply_gufunc(call, signature, *arrays, output_dtypes=np.int64)
            return narrowed_if_exact(counts, dtype)
        return times.apply_gufunc(call, signature, *arrays, output_dtypes=dtype)

    def blockwise(self, func: Any, out_ind: Any, *args: Any, **kwargs: Any) -> Any:
        return blockwise(func, out_ind, *args, **kwargs)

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
            first = func(in_native_order(block), axis=last, keepdims=True)
            return (aggregate_func or func)(first, axis=last, keepdims=False)

        signature = f"({','.join(f'd{k}' for k in range(len(axes)))})->()"
        reduced = times.apply_gufunc(both, signature, arr, axes=[axes], output_dtypes=dtype)
        return sk.expand_dims(reduced, axes) if keepdims else reduced

    def shuffle(self, x: Array, indexer: list[list[int]], axis: int, chunks: Any) -> Array:
        """Each group becomes one chunk."""
        shuffled = x[(slice(None),) * axis + (np.concatenate(indexer),)]
        return shuffled.rechunk({axis: [len(group) for group in indexer if len(group)]})

    def store(self, sources: Any, targets: Any, **kwargs: Any) -> Any:
        """Any of Dask's arrays among them are left to Dask."""
        if isinstance(sources, Array) or not any(map(is_dasks, sources)):
            return writing.store(sources, targets, **kwargs)
        jobs, dask = list(zip(sources, targets, kwargs.pop("regions"), strict=True)), DaskManager()
        lock_order.fix_for_copies(targets)

        def store_by(manager: Any, staged_writes: Any = None, **options: Any) -> Any:
            theirs = [job for job in jobs if manager.is_chunked_array(job[0])]
            arrays, files, regions = map(list, zip(*theirs))
            return manager.store(
                arrays, staged_writes or files, regions=regions, **kwargs | options
            )

        if not kwargs.get("compute", True):
            fill = writing.dasks_part(functools.partial(store_by, dask))
            return store_by(self, then=functools.partial(dasks_staged_writes.fill_by, fill, jobs))
        return [store_by(self), store_by(dask, **writing.dask_stopping_with_deferred_task())]

    def get_auto_chunk_size(self) -> int:
        return AUTO_BYTES


tracebacks.shorten_methods(SkerryManager)


def _normalized(chunks: Any, shape: Any, dtype: Any, previous: Any, limit: Any = None) -> Any:
    labels = normalized(chunks, shape, np.dtype(dtype).itemsize or 8, previous, limit)
    return tuple(lengths or (size,) for lengths, size in zip(labels, shape, strict=True))


def _inside(x: Any, function: Callable[[Array], Any]) -> Any:
    """Apply `function` if `x` is our array or Dask's, or a quantity of Pint's that holds ours."""
    if isinstance(x, Array) or is_dasks(x):
        return function(x)
    held = getattr(x, "_magnitude", None)
    return type(x)(function(held), x.units) if isinstance(held, Array) else x


@functools.cache
def _namespace() -> SimpleNamespace:
    """Our own, but its creation functions accept the `chunks` that xarray passes."""

    def lenient(function: Callable[..., Array]) -> Callable[..., Array]:
        def create(*args: Any, chunks: Any = None, mesh: Any = None, **kwargs: Any) -> Array:
            return function(*args, **{"device": mesh, **kwargs}).rechunk(chunks)

        return create

    names = {name: getattr(sk, name) for name in dir(sk)}
    creating = ("arange", "empty", "full", "ones", "zeros")
    names["from_array"] = lambda x, chunks="auto", **ignored: sk.asarray(x).rechunk(chunks)
    return SimpleNamespace(**names | {name: lenient(names[name]) for name in creating})
