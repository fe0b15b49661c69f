"""The places where xarray assumes that a chunked array is Dask's, and has no hook to say otherwise.

Importing this module wraps them. Each wrapper acts only on objects that hold our arrays, so other
data in the same program, and xarray's options, are left alone. It is imported once both
libraries have been.
"""

import functools
import importlib
import pkgutil
from collections.abc import Callable
from typing import Any

import numpy as np

import skerry
from skerry.api.array import Array, Unchunked
from skerry.driver.data import sinks

sk: Any = skerry  # its names are found at run time
_Wrapper = Callable[..., Any]


def _wraps(*places: str) -> Callable[[_Wrapper], _Wrapper]:
    """Put `wrapper(original, ...)` in each place. One that xarray no longer has is passed over."""

    def install(wrapper: _Wrapper, place: str) -> None:
        path, _, name = place.rpartition(".")
        try:
            owner = pkgutil.resolve_name(f"xarray.{path}")
            original = getattr(owner, name)
        except (ImportError, AttributeError):
            return

        @functools.wraps(original)
        def wrapped(*args: Any, **kwargs: Any) -> Any:
            return wrapper(original, *args, **kwargs)

        setattr(owner, name, wrapped)

    def decorate(wrapper: _Wrapper) -> _Wrapper:
        for place in places:
            install(wrapper, place)
        return wrapper

    return decorate


def _mesh_of(obj: Any) -> Any:
    """The mesh of a Dataset, DataArray or Variable, or None if it holds none of our arrays."""
    variables = obj.variables.values() if hasattr(obj, "data_vars") else [_variable(obj)]
    return next((v._data.mesh for v in variables if isinstance(v._data, Array)), None)


def _variable(obj: Any) -> Any:
    return obj.variable if isinstance(obj, importlib.import_module("xarray").DataArray) else obj


def _on(mesh: Any) -> dict[str, Any]:
    return {"chunked_array_type": "skerry", "from_array_kwargs": {"mesh": mesh}}


@_wraps(
    "core._aggregations.contains_only_chunked_or_numpy",
    "core.groupby.contains_only_chunked_or_numpy",
)
def _suits_flox(original: _Wrapper, obj: Any) -> Any:
    """flox would take our arrays for NumPy's, and flatten and gather them."""
    return _mesh_of(obj) is None and original(obj)


@_wraps("core.dataset.Dataset.chunk", "core.variable.Variable.chunk")
def _chunk(original: _Wrapper, obj: Any, *args: Any, **kwargs: Any) -> Any:
    """`x.chunk(time=-1)` would wrap our array in one of Dask's."""
    if (mesh := _mesh_of(obj)) and kwargs.get("chunked_array_type") is None:
        kwargs |= _on(mesh)
    return original(obj, *args, **kwargs)


@_wraps("core.groupby.GroupBy._binary_op")
def _grouped_arithmetic(original: _Wrapper, groups: Any, other: Any, *args: Any, **kw: Any) -> Any:
    """A climatology held in NumPy would be given to Dask to expand."""
    if (mesh := _mesh_of(groups._original_obj)) and getattr(other, "chunks", True) in (None, {}):
        other = other.chunk(**_on(mesh))
    return original(groups, other, *args, **kw)


@_wraps("backends.zarr.extract_zarr_variable_encoding")
def _zarr_encoding(original: _Wrapper, variable: Any, *args: Any, **kwargs: Any) -> Any:
    """Unless its encoding says otherwise, an array would be written as one chunk."""
    found, x = original(variable, *args, **kwargs), variable._data
    given = variable.encoding.get("chunks")
    if isinstance(x, Array) and x.ndim and (given is None or np.size(given) not in (1, x.ndim)):
        found["chunks"] = found.get("shards") or sinks.default_chunks(x._spec)
    return found


@_wraps("backends.zarr.validate_grid_chunks_alignment")
def _check_alignment(original: _Wrapper, nd_v_chunks: Any, *args: Any, **kwargs: Any) -> None:
    """Our writers never share a chunk. Two jobs still may, so a region's edges are checked."""
    if not isinstance(nd_v_chunks, Unchunked) or not kwargs.get("allow_partial_chunks"):
        original(nd_v_chunks, *args, **kwargs)


@_wraps("core.indexing.ArrayApiIndexingAdapter._vindex_get")
def _pointwise(original: _Wrapper, adapter: Any, indexer: Any) -> Any:
    """Selection along a ship's track, which the Array API's adapter refuses."""
    if not isinstance(adapter.array, Array):
        return original(adapter, indexer)
    key = indexer.tuple
    arrays = [d for d, side in enumerate(key) if not isinstance(side, slice)]
    slices = [d for d in range(len(key)) if d not in arrays]
    x = sk.permute_dims(adapter.array, arrays + slices)  # xarray wants the arrays' dimensions first
    return x[tuple(key[d] for d in arrays + slices)]


@_wraps("core.indexing.ArrayApiIndexingAdapter._oindex_set")
def _assign_outer(original: _Wrapper, adapter: Any, indexer: Any, value: Any) -> None:
    """Lists of latitudes and of longitudes mean every pair. The adapter would zip them."""
    key = indexer.tuple
    chosen = [d for d, side in enumerate(key) if not isinstance(side, slice)]
    if not isinstance(adapter.array, Array) or len(chosen) < 2:
        original(adapter, indexer, value)
        return
    span = slice(chosen[0], chosen[-1] + 1)  # slices outside it need not become indices
    crossed = importlib.import_module("xarray.core.indexing")._outer_to_numpy_indexer
    inner = crossed(type(indexer)(key[span]), adapter.array.shape[span])
    adapter.array[(*key[: span.start], *inner, *key[span.stop :])] = value


@_wraps("core.duck_array_ops.push")
def _fill_forward(original: _Wrapper, x: Any, n: int | None, axis: int, **kwargs: Any) -> Any:
    """`ffill` and `bfill` would gather the array for bottleneck."""
    if not isinstance(x, Array):
        return original(x, n, axis, **kwargs)

    def fill(lines: np.ndarray) -> np.ndarray:
        steps = np.arange(lines.shape[-1])
        last = np.maximum.accumulate(np.where(lines == lines, steps, 0), axis=-1)
        found = np.take_along_axis(lines, last, -1)
        return found if n is None else np.where(steps - last <= n, found, lines)

    filled: Array = sk.apply_gufunc(fill, "(n)->(n)", x, axis=axis, output_dtypes=x.dtype)
    return filled


@_wraps("core.duck_array_ops.array_any", "core.duck_array_ops.array_all")
def _without_out(original: _Wrapper, x: Any, *args: Any, **kwargs: Any) -> Any:
    """`np.any(data_array)` passes on an `out=None` that the Array API does not have."""
    if isinstance(x, Array) and kwargs.get("out") is None:
        kwargs.pop("out", None)
    return original(x, *args, **kwargs)


@_wraps("core.indexing.apply_indexer")
def _index_labels(original: _Wrapper, indexable: Any, indexer: Any) -> Any:
    """Labels are on the driver, so an index into them, as from `argmax`, must come there too."""
    ours = [isinstance(side, Array) for side in indexer.tuple]
    if any(ours) and not isinstance(getattr(indexable, "array", None), Array):
        sides = zip(indexer.tuple, ours, strict=True)
        indexer = type(indexer)(tuple(np.asarray(side) if own else side for side, own in sides))
    return original(indexable, indexer)


@_wraps("core.duck_array_ops.where")
def _mask_labels(original: _Wrapper, condition: Any, x: Any, y: Any) -> Any:
    """And so must a mask for them, as in `idxmax` over time."""
    if isinstance(condition, Array) and isinstance(x, np.ndarray) and x.dtype.kind not in "biufc":
        condition = np.asarray(condition)
    return original(condition, x, y)


@_wraps("computation.fit.least_squares")
def _fit(original: _Wrapper, design: Any, x: Any, **options: Any) -> Any:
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
