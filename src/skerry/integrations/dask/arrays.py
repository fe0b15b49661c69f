"""`dask.array`'s functions, which packages call on any array that has chunks.

Dask would wrap our array, and read it to the driver a chunk at a time. So a call that is given one
of ours goes to our function of the same name. Only the names that `dask` and `dask.array` export
are bound anew. The modules that define the functions, and so Dask's own calls, are left alone.
"""

import functools
import inspect
from operator import attrgetter
from typing import Any

import dask.array as da

from skerry.api.array import Array
from skerry.api.blocks import blockwise
from skerry.api.linalg.truncated import randomized_svd, thin_svd
from skerry.integrations.wrapping import Function, sk, wraps
from skerry.integrations.writing import store

# These say how Dask should build its graph.
_IGNORED = ("split_every", "name", "token", "meta", "allow_rechunk", "allow_unknown_chunksizes")
# From any of these on, Dask's parameters may come in another order than NumPy's.
_OUT_OF_ORDER = *_IGNORED, "keepdims", "chunks", "order", "method", "ndmin"


def _by_name(ours: Function, dasks: Function, /, *args: Any, **kwargs: Any) -> Any:
    names = inspect.getfullargspec(dasks).args[: len(args)]
    if first := next((k for k, name in enumerate(names) if name in _OUT_OF_ORDER), 0):
        named = dict(zip(names[first:], args[first:], strict=True))
        args, kwargs = args[:first], dict(**named, **kwargs)
    chunks = kwargs.pop("chunks", None)
    result = ours(*args, **{key: x for key, x in kwargs.items() if key not in _IGNORED})
    return result if chunks is None else result.rechunk(chunks)


def _along_axis(*args: Any, dtype: Any = None, shape: Any = None, **kwargs: Any) -> Array:
    return sk.apply_along_axis(*args, **kwargs)


def _from_array(x: Array, chunks: Any = None, *args: Any, **kwargs: Any) -> Array:
    return x.rechunk(chunks)


def _map_overlap(
    func: Any, *arrays: Any, depth: Any = None, boundary: Any = None, **kw: Any
) -> Any:
    if not callable(func):  # the older order: map_overlap(x, func, depth, boundary)
        func, arrays, more = arrays[0], (func,), arrays[1:]
        depth, boundary = (*more, *(depth, boundary)[len(more) :])
    meta, trim = kw.pop("meta", None), kw.pop("trim", True)
    if not trim or any(kw.pop(key, None) is not None for key in ("drop_axis", "new_axis")):
        raise NotImplementedError("on a mesh, map_overlap's function must keep its blocks' shape")
    kw = {key: x for key, x in kw.items() if key not in (*_IGNORED, "align_arrays", "chunks")}
    kw.setdefault("dtype", getattr(meta, "dtype", None))
    depth, boundary = map(_same_for_all, (depth, boundary))
    return sk.map_overlap(func, *arrays, depth=depth or 0, boundary=boundary, **kw)


def _same_for_all(setting: Any) -> Any:
    """A list has an entry for each array."""
    if isinstance(setting, list) and any(entry != setting[0] for entry in setting):
        raise NotImplementedError("on a mesh, map_overlap takes one depth and one boundary for all")
    return setting[0] if isinstance(setting, list) else setting


def _to_zarr(arr: Array, url: Any, component: Any = None, *, region: Any = None, **kw: Any) -> Any:
    if hasattr(url, "store_path") and hasattr(url, "shape"):
        return store(arr, url, regions=region, **kw)
    if region is not None:
        raise ValueError("a region can be written only to a zarr.Array; open the target first")
    return sk.to_zarr(arr, url, component, **kw)


def _svd(a: Array, coerce_signs: bool = True, full_matrices: bool = False) -> Any:
    if full_matrices:
        raise NotImplementedError("Dask's svd gives no full matrices; use sk.linalg.svd")
    return _signed(*thin_svd(a), coerce_signs)


def _svd_compressed(
    a: Array, k: int, iterator: str = "", n_power_iter: int = 0, n_oversamples: int = 10, **kw: Any
) -> Any:
    return _signed(*randomized_svd(a, k, n_oversamples, n_power_iter, kw.get("seed")), **kw)


def _signed(u: Array, s: Array, vh: Array, coerce_signs: bool = True, **others: Any) -> Any:
    u, vh = da.utils.svd_flip(u, vh) if coerce_signs else (u, vh)  # type: ignore[no-untyped-call]
    return u, s, vh


def _tsqr(data: Array, compute_svd: bool = False, **ignored: Any) -> Any:
    return thin_svd(data) if compute_svd else sk.linalg.qr(data)


_UNLIKE: dict[str, Function] = {
    "apply_along_axis": _along_axis,
    "blockwise": blockwise,
    "from_array": _from_array,
    "map_blocks": sk.map_blocks,
    "map_overlap": _map_overlap,
    "rechunk": sk.rechunk,
    "store": store,
    "take": lambda a, indices, axis=0: sk.take(a, indices, axis),
    "to_zarr": _to_zarr,
    "linalg.cholesky": lambda a, lower=False: sk.linalg.cholesky(a, upper=not lower),
    "linalg.svd": _svd,
    "linalg.svd_compressed": _svd_compressed,
    "linalg.tsqr": _tsqr,
}


def _counterparts() -> dict[str, Function]:
    """Our function for each of Dask's, by its name in `dask.array`."""
    sections = [("", da, sk), ("fft.", da.fft, sk.fft), ("linalg.", da.linalg, sk.linalg)]
    return _UNLIKE | {
        prefix + name: functools.partial(_by_name, getattr(ours, name), getattr(theirs, name))
        for prefix, theirs, ours in sections
        for name in sorted(ours.__all__)
        # Dask's ufuncs are not functions, and already hand our arrays to NumPy's.
        if inspect.isfunction(getattr(theirs, name, None)) and prefix + name not in _UNLIKE
    }


_OURS = {attrgetter(name)(da): function for name, function in _counterparts().items()}


@wraps(*(f"dask.array:{name}" for name in _counterparts()))
def _counterpart(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    return _OURS[original](*args, **kwargs)
