"""What `xarray.apply_ufunc(..., dask="parallelized")` needs beyond `sk.apply_gufunc`."""

import functools
import math
import re
import warnings
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry.api import times
from skerry.api.adapters.wrapping import Function, sk
from skerry.api.array import Array
from skerry.api.blocks import Result, per_block, shared_chunks
from skerry.api.wrappers import is_sparse

_LARGEST_TRIAL = 2**14  # elements
_MAGNITUDES = (-20, -1, 0.5, 5, 30, 300, 1000, 1e5)  # something on each side of any threshold


def apply_gufunc(func: Function, signature: str, *args: Any, **options: Any) -> Any:
    inputs, outputs = (re.findall(r"\([^)]*\)", side) for side in signature.split("->"))
    constants, tables, arrays, cores = {}, {}, list[Any](), []
    for k, (x, core) in enumerate(zip(args, inputs, strict=True)):
        depth = len(re.findall(r"\w+", core))
        if isinstance(x, (list, tuple)) and (depth or options.get("vectorize")):
            x = np.asarray(x)
        if not hasattr(x, "dtype") or isinstance(x, type) or is_sparse(type(x)):
            constants[k] = x
            continue
        if not isinstance(x, Array) and x.dtype.kind not in "biufcmM":
            # Strings and objects stay with the function, and the mesh holds their numbers.
            x = np.asarray(x)
            loop = x.shape[: x.ndim - depth]
            if math.prod(loop) == 1:
                constants[k] = (
                    x.reshape(x.shape[len(loop) :])[()] if options.get("vectorize") else x
                )
                continue
            tables[len(arrays)] = x.reshape(math.prod(loop), *x.shape[len(loop) :])
            x, core = np.arange(math.prod(loop)).reshape(loop), "()"
        arrays.append(x)
        cores.append(core)
    # A dimension that only a constant has may still be one of the results'.
    sizes = {
        name: n
        for k, core in enumerate(inputs)
        for name, n in zip(re.findall(r"\w+", core)[::-1], getattr(args[k], "shape", ())[::-1])
    }
    options["output_sizes"] = sizes | dict(options.get("output_sizes") or {})
    call = _Restored(times.WithConstants(func, constants), tables)
    signature = f"{','.join(cores)}->{','.join(outputs)}"

    if options.get("vectorize"):
        call.dtypes = options.get("output_dtypes")
    elif not _is_ufunc(func):
        if not re.search(r"\w", signature):
            return _without_cores(call, arrays, len(outputs), options)
        options["output_dtypes"] = _real_dtypes(call, arrays, cores, options.get("output_dtypes"))
    return times.apply_gufunc(call, signature, *arrays, **options)


def _is_ufunc(func: Any) -> bool:
    return hasattr(getattr(func, "func", func), "nin")


@dataclass
class _Restored:
    function: Any
    tables: dict[int, np.ndarray]
    dtypes: Any = None  # to cast the results to, as `np.vectorize` does

    @property
    def __name__(self) -> str:
        return str(self.function.__name__)

    def __call__(self, *blocks: Any) -> Any:
        tables = self.tables
        found = self.function(*(tables[k][x] if k in tables else x for k, x in enumerate(blocks)))
        if self.dtypes is None:
            return found
        several = isinstance(found, tuple)
        pairs = zip(found if several else [found], np.ravel(self.dtypes), strict=True)
        cast = tuple(np.asarray(x).astype(dtype)[()] for x, dtype in pairs)
        return cast if several else cast[0]


def _tried(call: Function, samples: Sequence[np.ndarray]) -> list[np.ndarray] | None:
    try:
        with warnings.catch_warnings(action="ignore"), np.errstate(all="ignore"):
            found = call(*(x.copy() for x in samples))
    except Exception:
        return None
    return list(map(np.asarray, found if isinstance(found, tuple) else [found]))


def _samples(call: _Restored, arrays: Sequence[Any], shapes: Any, scales: Any) -> list[np.ndarray]:
    rng, found = np.random.default_rng(0), []
    for k, (x, shape) in enumerate(zip(arrays, shapes, strict=True)):
        values = rng.choice(scales, shape) * (1 + rng.random(shape))
        if k in call.tables:
            values = rng.integers(len(call.tables[k]), size=shape)
        with np.errstate(all="ignore"):
            found.append(np.asarray(values > 2 if x.dtype == bool else values).astype(x.dtype))
    return found


def _real_dtypes(call: _Restored, arrays: Sequence[Any], cores: Sequence[str], stated: Any) -> Any:
    """Packages often state an integer input's dtype for a result that is a fraction. Dask gives
    what the function returns, so in that case we look."""
    if stated is None or all(np.dtype(own).kind not in "biu" for own in np.ravel(stated)):
        return stated
    depths = [len(re.findall(r"\w+", core)) for core in cores]
    shapes = [(1,) * (x.ndim - n) + x.shape[x.ndim - n :] for x, n in zip(arrays, depths)]
    if max(map(math.prod, shapes)) > 2**23:
        return stated
    found = _tried(call, _samples(call, arrays, shapes, [1]))
    return stated if found is None else [x.dtype for x in found]


def _without_cores(call: _Restored, arrays: Sequence[Any], count: int, options: Any) -> Any:
    """With no core dimensions a function ought to be elementwise. But with Dask it is common to
    pass, say, `detrend` and an `axis`, and rely on the chunks. So the function is tried, and gets
    whole chunks along any dimension where cutting changes its answer."""
    ndim = max(x.ndim for x in arrays)
    side = max(4, int(_LARGEST_TRIAL ** (1 / max(1, ndim))))
    shapes = [tuple(min(n, side) for n in x.shape) for x in arrays]
    whole = set(range(ndim))  # if it cannot be tried, it gets exactly Dask's blocks
    for scales in (_MAGNITUDES, [1]):
        samples = _samples(call, arrays, shapes, scales)
        if (found := _tried(call, samples)) is not None:
            whole = {d for d in range(ndim) if _needs_whole(call, samples, found, d - ndim)}
            stated = options.get("output_dtypes")
            if stated is None or any(np.dtype(own).kind in "biu" for own in np.ravel(stated)):
                options["output_dtypes"] = [x.dtype for x in found]
            if whole or any((x == x).any() for x in found):
                break
    if not whole:
        signature = f"{','.join(['()'] * len(arrays))}->{','.join(['()'] * count)}"
        return times.apply_gufunc(call, signature, *arrays, **options)

    shape = np.broadcast_shapes(*(x.shape for x in arrays))
    operands = [sk.asarray(x) for x in arrays]
    named = [
        (x, tuple(d if n == shape[d] else (k, d) for d, n in enumerate(x.shape, ndim - x.ndim)))
        for k, x in enumerate(operands)
    ]
    grid = shared_chunks(named)
    if options.get("output_dtypes") is not None and any(len(grid[d]) > 1 for d in whole):
        results = [
            Result(tuple(range(ndim)), np.dtype(own)) for own in np.ravel(options["output_dtypes"])
        ]
        blockwise = functools.partial(_as_tuple, call)
        made = per_block(blockwise, named, grid, results, {d: grid[d] for d in range(ndim)})
        return tuple(made) if count > 1 else made[0]
    axes = tuple(sorted(whole))
    operands = [x[(None,) * (ndim - x.ndim)] for x in operands]
    cores = [",".join(f"n{d}_{x.shape[d]}" for d in axes) for x in operands]
    own = ",".join(f"n{d}_{shape[d]}" for d in axes)
    signature = f"({'),('.join(cores)})->({'),('.join([own] * count)})"
    in_place = functools.partial(_with_axes_at, axes, call)
    places = [axes] * (len(operands) + count)
    made = times.apply_gufunc(in_place, signature, *operands, axes=places, **options)
    labelled = [x.rechunk([grid[d] for d in range(ndim)]) for x in (made if count > 1 else [made])]
    return tuple(labelled) if count > 1 else labelled[0]


def _needs_whole(call: Function, samples: Any, expected: Sequence[np.ndarray], axis: int) -> bool:
    """Whether the function gives something else for the halves of its operands along `axis`."""
    length = max(x.shape[axis] for x in samples if x.ndim >= -axis)

    def half(x: Any, side: slice) -> np.ndarray:
        cut = x.ndim >= -axis and x.shape[axis] == length
        return x[(..., side, *[slice(None)] * (-axis - 1))] if cut else x

    for side in (slice(length // 2), slice(length // 2, None)) if length > 1 else ():
        found = _tried(call, [half(x, side) for x in samples])
        if found is None or not all(map(_alike, found, (half(x, side) for x in expected))):
            return True
    return False


def _alike(a: np.ndarray, b: np.ndarray) -> bool:
    if a.shape != b.shape or a.dtype.kind not in "fc":
        return np.array_equal(a, b, equal_nan=a.dtype.kind in "mM")
    return bool(np.allclose(a, b, rtol=1e-5, atol=0, equal_nan=True))


def _as_tuple(call: Function, position: Any, *blocks: np.ndarray) -> Any:
    found = call(*blocks)
    return found if isinstance(found, tuple) else (found,)


def _with_axes_at(axes: tuple[int, ...], call: Function, *blocks: np.ndarray) -> Any:
    last = range(-len(axes), 0)
    found = _as_tuple(call, None, *(np.moveaxis(x, last, axes) for x in blocks))
    moved = tuple(np.moveaxis(x, axes, last) for x in found)
    return moved if len(moved) > 1 else moved[0]
