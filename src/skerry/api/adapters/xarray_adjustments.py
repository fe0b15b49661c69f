"""The places where xarray assumes that a chunked array is Dask's, and has no hook to say otherwise.

Importing this module wraps them. It is imported once both libraries have been.
"""

import copy
import importlib
from typing import Any

import numpy as np

from skerry.api.adapters.wrapping import Function, mesh_of, sk, wraps
from skerry.api.array import Array
from skerry.api.chunks import labels_of
from skerry.api.files import chunks_to_write


def _on(mesh: Any) -> dict[str, Any]:
    return {"chunked_array_type": "skerry", "from_array_kwargs": {"mesh": mesh}}


@wraps("xarray.core.utils:contains_only_chunked_or_numpy")
def _suits_flox(original: Function, obj: Any) -> bool:
    """flox would take our arrays for NumPy's, and flatten and gather them."""
    return False


@wraps("xarray:Dataset.chunk")
def _chunk_dataset(original: Function, self: Any, *args: Any, **kwargs: Any) -> Any:
    """`x.chunk(time=-1)` would wrap our array in one of Dask's."""
    if kwargs.get("chunked_array_type") is None:
        kwargs |= _on(mesh_of(self))
    return original(self, *args, **kwargs)


@wraps("xarray:Variable.chunk")
def _chunk_variable(original: Function, self: Any, *args: Any, **kwargs: Any) -> Any:
    """New chunks also replace those that the variable had in its file, so `to_zarr` writes them."""
    found = _chunk_dataset(original, self, *args, **kwargs)
    encoding = found.encoding
    from_file = tuple(encoding.get("preferred_chunks", {}).values())
    if found.chunks != self.chunks and encoding.get("chunks") == from_file:
        stale = ("chunks", "shards", "preferred_chunks")
        found.encoding = {key: own for key, own in encoding.items() if key not in stale}
    return found


@wraps("xarray:Variable._shift_one_dim", "xarray:Variable._roll_one_dim")
def _keep_chunks(original: Function, self: Any, *args: Any, **kwargs: Any) -> Any:
    """xarray restores the chunks after `shift` and `roll` only for Dask's arrays."""
    found = original(self, *args, **kwargs)
    if isinstance(found._data, Array) and any(labels := labels_of(self._data)):
        found = found.copy(deep=False, data=found._data.rechunk(labels))
    return found


@wraps("xarray.computation.apply_ufunc:apply_variable_ufunc")
def _any_chunks(original: Function, func: Any, *args: Any, **kwargs: Any) -> Any:
    """A function gets its core dimensions whole, however they are chunked."""
    if kwargs.get("dask") == "parallelized":
        given = kwargs.get("dask_gufunc_kwargs") or {}
        kwargs["dask_gufunc_kwargs"] = {**given, "allow_rechunk": True}
    return original(func, *args, **kwargs)


@wraps("xarray.core.groupby:GroupBy._binary_op")
def _grouped_arithmetic(original: Function, self: Any, other: Any, *args: Any, **kw: Any) -> Any:
    """A climatology held in NumPy would be given to Dask to expand, and variables whose chunks
    differ would be refused."""
    if not (mesh := mesh_of(self)) or not hasattr(other, "chunk"):
        return original(self, other, *args, **kw)
    other = other.unify_chunks() if mesh_of(other) else other.chunk(**_on(mesh))
    groups = copy.copy(self)
    groups._original_obj = self._original_obj.unify_chunks()
    return original(groups, other, *args, **kw)


@wraps("xarray.backends.zarr:ZarrStore.set_variables")
def _zarr_chunks(original: Function, self: Any, variables: Any, *args: Any, **kwargs: Any) -> Any:
    """Chunks come from the encoding, or else the labels, or else the placement.

    Our writers never share a chunk, so xarray's check of that is shown one block. Two jobs still
    may, and it goes on checking the edges of a region.
    """
    variables = dict(variables)
    for name, variable in variables.items():
        if isinstance(x := variable._data, Array) and x.ndim:
            variables[name] = whole = variable.copy(deep=False, data=x.rechunk(-1))
            given = whole.encoding.get("chunks")
            if given is None or np.size(given) not in (1, x.ndim):
                whole.encoding["chunks"] = whole.encoding.get("shards") or chunks_to_write(x)
    return original(self, variables, *args, **kwargs)


@wraps("xarray.core.indexing:ArrayApiIndexingAdapter._vindex_get")
def _pointwise(original: Function, self: Any, indexer: Any) -> Any:
    """Selection along a ship's track, which the Array API's adapter refuses."""
    if not isinstance(self.array, Array):
        return original(self, indexer)
    key = indexer.tuple
    arrays = [d for d, side in enumerate(key) if not isinstance(side, slice)]
    slices = [d for d in range(len(key)) if d not in arrays]
    x = sk.permute_dims(self.array, arrays + slices)  # xarray wants the arrays' dimensions first
    return x[tuple(key[d] for d in arrays + slices)]


@wraps("xarray.core.indexing:ArrayApiIndexingAdapter._oindex_set")
def _assign_outer(original: Function, self: Any, indexer: Any, value: Any) -> None:
    """Lists of latitudes and of longitudes mean every pair. The adapter would zip them."""
    key = indexer.tuple
    chosen = [d for d, side in enumerate(key) if not isinstance(side, slice)]
    if not isinstance(self.array, Array) or len(chosen) < 2:
        original(self, indexer, value)
        return
    span = slice(chosen[0], chosen[-1] + 1)  # slices outside it need not become indices
    crossed = importlib.import_module("xarray.core.indexing")._outer_to_numpy_indexer
    inner = crossed(type(indexer)(key[span]), self.array.shape[span])
    self.array[(*key[: span.start], *inner, *key[span.stop :])] = value


@wraps("xarray.core.duck_array_ops:push")
def _fill_forward(original: Function, array: Any, n: int | None, axis: int, **kwargs: Any) -> Any:
    """`ffill` and `bfill` would gather the array for bottleneck."""
    if not isinstance(x := array, Array):
        return original(x, n, axis, **kwargs)

    def fill(lines: np.ndarray) -> np.ndarray:
        steps = np.arange(lines.shape[-1])
        last = np.maximum.accumulate(np.where(lines == lines, steps, 0), axis=-1)
        found = np.take_along_axis(lines, last, -1)
        return found if n is None else np.where(steps - last <= n, found, lines)

    filled: Array = sk.apply_gufunc(fill, "(n)->(n)", x, axis=axis, output_dtypes=x.dtype)
    return filled


@wraps("xarray.core.duck_array_ops:array_any", "xarray.core.duck_array_ops:array_all")
def _without_out(original: Function, x: Any, /, *args: Any, **kwargs: Any) -> Any:
    """`np.any(data_array)` passes on an `out=None` that the Array API does not have."""
    if isinstance(x, Array) and kwargs.get("out") is None:
        kwargs.pop("out", None)
    return original(x, *args, **kwargs)


@wraps("xarray.core.indexing:apply_indexer")
def _index_labels(original: Function, indexable: Any, indexer: Any) -> Any:
    """Labels are on the driver, so an index into them, as from `argmax`, must come there too."""
    ours = [isinstance(side, Array) for side in indexer.tuple]
    if any(ours) and not isinstance(getattr(indexable, "array", None), Array):
        sides = zip(indexer.tuple, ours, strict=True)
        indexer = type(indexer)(tuple(np.asarray(side)[()] if own else side for side, own in sides))
    return original(indexable, indexer)


@wraps("xarray.namedarray.pycompat:is_0d_dask_array")
def _is_one_index(original: Function, x: Any) -> bool:
    """An index with no dimensions, as from `argmax`, removes its dimension."""
    return isinstance(x, Array) and not x.ndim


@wraps("xarray.core.common:get_chunksizes", always=True)
def _chunk_sizes(original: Function, variables: Any) -> Any:
    """An array that was never given chunks along a dimension agrees with any that was."""
    variables = list(variables)
    ours = [v for v in variables if isinstance(v._data, Array)]
    asked = {d: own for v in ours for d, own in zip(v.dims, labels_of(v._data)) if own}
    for k, v in enumerate(variables):
        if isinstance(v._data, Array) and not all(labels := labels_of(v._data)):
            agreeing = [own or asked.get(d) for d, own in zip(v.dims, labels)]
            variables[k] = v.copy(deep=False, data=v._data.rechunk(agreeing))
    return original(variables)


@wraps("xarray.core.duck_array_ops:where")
def _mask_labels(original: Function, condition: Any, x: Any, y: Any) -> Any:
    """And so must a mask for them, as in `idxmax` over time."""
    if isinstance(condition, Array) and np.result_type(getattr(x, "dtype", 0)).kind not in "biufc":
        condition = np.asarray(condition)
    return original(condition, x, y)


@wraps("xarray.core.duck_array_ops:least_squares")
def _fit(original: Function, design: Any, x: Any, /, **options: Any) -> Any:
    """`polyfit` would gather the array. Each place's fit needs only its own line."""
    if not isinstance(x, Array):
        return original(design, x, **options)
    solve = importlib.import_module("xarray.core.nputils").least_squares

    def fit(lines: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        batch = lines.shape[:-1]
        terms, residuals = solve(design, lines.reshape(-1, len(design)).T, **options)
        return terms.T.reshape(*batch, -1), residuals.reshape(batch)

    dtype = np.result_type(design.dtype, x.dtype)
    results = {"output_dtypes": [dtype, dtype], "output_sizes": {"k": design.shape[1]}}
    return sk.apply_gufunc(fit, "(n)->(k),()", x, axes=[0, 0, ()], **results)
