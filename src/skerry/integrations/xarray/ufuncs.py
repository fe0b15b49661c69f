"""What `xarray.apply_ufunc(..., dask="parallelized")` needs beyond `sk.apply_gufunc`."""

import contextlib
import functools
import math
import re
import sys
from collections.abc import Iterator, Sequence
from concurrent.futures import CancelledError
from inspect import unwrap
from typing import Any

import numpy as np
import xarray.core.missing

from skerry.api.array import Array
from skerry.api.black_boxes import by_chunks, has_chunks, known_runner, place_by_place
from skerry.api.calls import running
from skerry.api.chunks import LargeBlockError, arrays_among, guessed, labels_of, set_labels
from skerry.api.functions import applying
from skerry.api.functions.reducing import is_split
from skerry.api.functions.taking import take_rows
from skerry.api.wrappers import is_sparse
from skerry.driver.program import sites
from skerry.errors import MeshError, PlanError
from skerry.integrations import points
from skerry.integrations.wrapping import Function, array_in, count_import, sk
from skerry.ops.arguments import OnCopies, OnPythonNumbers
from skerry.shipping.capture import Guarded, Restored, WithConstants
from skerry.units import MiB, format_bytes

_MOST_READ = 64 * MiB
_POINTS = 8  # enough for any of SciPy's usual splines
_POINTS_IN_A_LINE = 64  # where a polynomial may have any order
# Of `line_functions`, these get windows, which would be copied and moved to form chunks.
_OF_WINDOWS = [("xclim.core.utils", "calc_perc")]
# These give each line the same bits in any block, so a stage may call them on its tiles.
_SEPARABLE = [("xgcm.transform", f"interp_1d_{kind}") for kind in ("linear", "conservative")]


def apply_gufunc(func: Function, signature: str, *args: Any, **options: Any) -> Any:
    """To make a core dimension whole, Dask cuts the others anew, so their chunks are a guess."""
    results = _by_its_kind(func, signature, args, options)
    depths = [len(re.findall(r"\w+", core)) for core in re.findall(r"\([^)]*\)", signature)]
    cores = (own for x, depth in zip(args, depths) for own in labels_of(x)[::-1][:depth])
    if any(len(own or ()) > 1 for own in cores):
        for x in arrays_among([results]):
            set_labels(x, guessed(labels_of(x)))
    return results


def _by_its_kind(func: Function, signature: str, args: Sequence[Any], options: Any) -> Any:
    if _is_interpolation(func) and args[0].dtype.kind in "fc" and not options.get("vectorize"):
        options["output_dtypes"] = [_interpolated_dtype(func, *args)]
    if not options.get("vectorize") and _is_at_points(func, *args):
        return _at_points(func, *args, dtype=options["output_dtypes"][0])
    if method := _plain_method(func, *args):
        along: Function = _linear if method == "linear" else functools.partial(_nearest, func)
        return along(*args, *options["output_dtypes"])
    if (library := _library_of(func)) and (x := array_in(args)) is not None:
        count_import(x, library)
    if options.get("vectorize") and not re.search(r"\w", signature):  # no core dimensions
        stated = options.get("output_dtypes")
        is_real = stated is not None and all(np.dtype(x).kind != "c" for x in np.ravel(stated))
        func = OnPythonNumbers(func, is_real)
    if not options.get("vectorize") and _spreads_gaps(func, *args):
        return _spline_with_gaps(func, signature, args, options)
    return _applied(func, signature, args, options)


def _applied(func: Function, signature: str, args: Sequence[Any], options: dict[str, Any]) -> Any:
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
    call = Restored(WithConstants(func, constants), tables)
    whole, signature = signature, f"{','.join(cores)}->{','.join(outputs)}"

    ours = ("axes", "axis", "keepdims", "output_dtypes", "output_sizes", "vectorize")
    call.kwargs = {key: options.pop(key) for key in list(options) if key not in ours}
    each = call if options.get("vectorize") else OnCopies(call)
    apply = functools.partial(applying.apply_gufunc, each, signature, *arrays, **options)
    stated = options.get("output_dtypes")
    if options.get("vectorize"):
        call.dtypes = stated
        return apply()
    runner = _runner(func, args[0], call.kwargs, whole)
    apply = functools.partial(apply, runner=runner, casting="same kind")
    is_packages = _is_a_packages(func, [*constants.values(), *call.kwargs.values()])
    return _with_true_dtypes(apply, stated, [x.dtype for x in arrays] if is_packages else [])


def _runner(func: Function, x: Any, kwargs: Any, signature: str) -> applying.Runner:
    if _is_among(_without_keywords(func), _SEPARABLE):
        return place_by_place
    # Chunks mean nothing to an interpolation, and one that spans the archive may not fit.
    if _is_interpolation(func) and isinstance(x, Array):
        return applying.batched
    if not (runner := known_runner(func, kwargs, signature)):
        return _as_dask_would
    return applying.batched if _is_among(_without_keywords(func), _OF_WINDOWS) else runner


def _is_a_packages(func: Any, arguments: Sequence[Any]) -> bool:
    """Whether it is an installed package's function, and is given none of the user's to call. Those
    cannot safely be tried (journal/bugs/doubles-rounded-to-stated-singles.md)."""
    if isinstance(func, functools.partial):
        return _is_a_packages(func.func, [*arguments, *func.args, *func.keywords.values()])
    has_callables = any(callable(x) and not isinstance(x, type) for x in arguments)
    return is_installed(func) and not has_callables


def is_installed(func: Any) -> bool:
    code = getattr(unwrap(func), "__code__", None)
    return sites.is_library(code.co_filename) if code else isinstance(func, np.ufunc)


def _with_true_dtypes(apply: Function, stated: Any, operands: Sequence[np.dtype]) -> Any:
    """Packages often state an input's dtype for a result that is a fraction, a count or a double,
    and Dask gives what the function returns. So a trial's dtype is preferred to `stated` integers,
    and to all but complex doubles for a package's function, which has `operands`."""
    dtypes = [] if stated is None else list(map(np.dtype, np.ravel(stated)))
    if operands and {x.char for x in dtypes} == {"D"}:
        return apply(casting="same values")  # As with `eigvals`, a trial or a block may be real.
    if any(x.kind in "biu" or (operands and x.kind in "fc") for x in dtypes):
        with _trial_may_fail():
            return apply(output_dtypes=None)
    reals = [x for x in operands if x.kind in "iuf"]
    dtypes = [np.result_type(x, *reals) if x.kind in "fc" else x for x in dtypes]
    return apply(output_dtypes=dtypes or None)


def _without_keywords(func: Any) -> Any:
    return func.func if type(func) is functools.partial and not func.args else func


def _is_among(func: Any, places: Sequence[tuple[str, str]]) -> bool:
    return any(func is getattr(sys.modules.get(module), name, None) for module, name in places)


@contextlib.contextmanager
def _trial_may_fail() -> Iterator[None]:
    try:
        yield
    except (MeshError, CancelledError, LargeBlockError):  # which say nothing about the trial
        raise
    except Exception:
        pass


def _is_interpolation(func: Any) -> bool:
    """Newer xarray wraps it, to loop over any dimensions along which the new places vary."""
    return getattr(unwrap(func), "func", None) is getattr(xarray.core.missing, "_interpnd", ...)


def _spreads_gaps(func: Any, x: Any, *coordinates: Any) -> bool:
    """Whether this is one of SciPy's splines for which a NaN spoils every line of a block."""
    if not (_is_interpolation(func) and len(coordinates) == 2 and isinstance(x, Array)):
        return False
    lines, nodes = np.zeros((2, _POINTS_IN_A_LINE)), np.arange(float(_POINTS_IN_A_LINE))
    lines[0, 0] = np.nan
    with contextlib.suppress(ValueError):  # Some refuse a NaN.
        tried = unwrap(func)(lines, nodes, nodes[1:2], result_coord_core_dims=[("point",)])
        return x.dtype.kind in "fc" and x.ndim > 1 and x.size > 0 and bool(np.isnan(tried[1, 0]))
    return False


def _spline_with_gaps(func: Any, signature: str, args: Any, options: dict[str, Any]) -> Any:
    """A NaN spoils the chunk that was asked for, or else the whole array, as it does for Dask and
    NumPy. It must not spoil just the block that a worker happens to get."""
    x, *coordinates = args
    gaps, blank = (
        np.isnan(x),
        sk.full((1,) * (x.ndim - 1) + x.shape[-1:], np.nan, x.dtype, device=x.mesh),
    )
    sound, spoilt = (
        _applied(func, signature, (values, *coordinates), dict(options))
        for values in (sk.where(gaps, 0, x), blank)
    )
    own = len(unwrap(func).keywords["result_coord_core_dims"][0])
    varying = coordinates[1].shape[: coordinates[1].ndim - own]  # xarray takes these one by one.
    is_spoilt = gaps.any(-1)
    for d, chunks in enumerate(x.chunks[:-1], 1 - x.ndim):
        if -d <= len(varying) and varying[d] > 1:
            continue
        if len(chunks) == 1:
            is_spoilt = is_spoilt.any(d, keepdims=True)
        else:
            starts = np.cumsum((0, *chunks[:-1]))
            is_spoilt = np.logical_or.reduceat(is_spoilt, starts, d).repeat(chunks, d)
    return set_labels(sk.where(is_spoilt[..., *[None] * own], spoilt, sound), labels_of(sound))


def _interpolated_dtype(func: Any, x: Any, *coordinates: Any) -> np.dtype:
    """xarray states that of `x`. What SciPy returns depends on the method, and on the dtypes of the
    old and the new coordinates, so it is tried on a few points."""
    count = len(coordinates) // 2
    points = _POINTS_IN_A_LINE if count == 1 else _POINTS
    dtypes = [c.dtype if c.dtype.kind in "iuf" else float for c in coordinates]
    known = [np.arange(points, dtype=dtype) for dtype in dtypes[:count]]
    wanted = [np.ones(1, dtype) for dtype in dtypes[count:]]
    shape = (1,) * (x.ndim > count) + (points,) * count  # a single series has another formula
    trial = functools.partial(unwrap(func), result_coord_core_dims=[("point",)] * count)
    with contextlib.suppress(Exception):  # the real call will then say what is wrong
        return np.dtype(trial(np.zeros(shape, x.dtype), *known, *wanted).dtype)
    return np.dtype(x.dtype)


def _is_at_points(func: Any, x: Any, *coordinates: Any) -> bool:
    """Whether this is `interp` along several dimensions at once, and needs only cells' corners."""
    if not (_is_interpolation(func) and isinstance(x, Array) and len(coordinates) > 2):
        return False
    options, count = unwrap(func).keywords["interp_kwargs"], len(coordinates) // 2
    is_usual = options.keys() <= {"method", "bounds_error", "fill_value"}
    is_usual &= options.get("method") in points.METHODS and not options.get("bounds_error")
    # The points on a mesh that are too many to read are better served by whole maps.
    are_few = all(c.size and (c.nbytes <= _MOST_READ or type(c) is np.ndarray) for c in coordinates)
    are_numbers = all(c.dtype.kind in "iufmM" for c in coordinates) and x.dtype.kind in "biufc"
    if not (is_usual and are_few and are_numbers and np.ndim(options.get("fill_value")) == 0):
        return False
    if x.mesh.dry_run and not all(type(c) is np.ndarray for c in coordinates):
        return False
    return all(points.is_grid(np.asarray(nodes)) for nodes in coordinates[:count])


def _at_points(func: Any, x: Array, *coordinates: Any, dtype: Any) -> Array:
    keywords, count = unwrap(func).keywords, len(coordinates) // 2
    pairs = zip(keywords["result_coord_core_dims"], coordinates[count:], strict=True)
    new = [
        xarray.Variable(dims, np.asarray(c).reshape(c.shape[c.ndim - len(dims) :]))
        for dims, c in pairs
    ]
    grid, places = [], []
    for nodes, at in zip(coordinates, xarray.core.variable.broadcast_variables(*new)):
        pair = [np.asarray(nodes), at.values]
        if pair[0].dtype.kind in "mM":
            pair = [(times - pair[0].min()) / np.timedelta64(1, "s") for times in pair]
        grid.append(pair[0].astype(float))
        places.append(pair[1].astype(float))
    options = keywords["interp_kwargs"]
    method, fill = options["method"], options.get("fill_value", np.nan)
    return points.interpolated(x, x.ndim - count, grid, places, method, fill, np.dtype(dtype))


def _library_of(func: Any) -> str | None:
    """The largest that a worker must import, if xarray has chosen this function for its work."""
    bare = getattr(unwrap(func), "func", func)
    if bare is getattr(xarray.core.missing, "func_interpolate_na", ...):
        is_numpys = xarray.core.missing.NumpyInterpolator in unwrap(func).args
        return "pandas" if is_numpys else "scipy.interpolate"
    if _is_interpolation(func):
        # For these it indexes the block, and so imports every library of arrays that it knows.
        is_indexed = unwrap(func).keywords["interp_kwargs"].get("method") in points.METHODS
        return "xarray" if is_indexed else "scipy.interpolate"
    return "numbagg" if type(bare).__module__.partition(".")[0] == "numbagg" else None


def _plain_method(func: Any, x: Any, *coordinates: Any) -> str | None:
    """If this is the call that xarray's `interp` makes for one plain dimension, by a method that
    needs no SciPy. To import that and xarray would cost each worker 200 MiB."""
    if not _is_interpolation(func) or not isinstance(x, Array):
        return None
    options = {"bounds_error": False, **unwrap(func).keywords["interp_kwargs"]}
    method = options.pop("method", None)
    # SciPy has another formula for a single series, which keeps a value that is beside a gap.
    is_known = method == "nearest" or (method == "linear" and x.ndim > 1)
    is_usual = is_known and options == {"bounds_error": False}
    are_plain = all(type(c) is np.ndarray and c.ndim == 1 for c in coordinates)
    if not (is_usual and are_plain and len(coordinates) == 2 and x.dtype.kind == "f"):
        return None
    known, kinds = coordinates[0], {c.dtype.kind for c in coordinates}
    is_own_dimension = bool(unwrap(func).keywords["result_coord_core_dims"][0])
    if not (is_own_dimension and (kinds <= {"i", "f"} or kinds == {"M"})):
        return None
    return str(method) if len(known) > 1 and (known[1:] > known[:-1]).all() else None


def _nearest(func: Any, x: Array, known: np.ndarray, wanted: np.ndarray, dtype: np.dtype) -> Any:
    """xarray's own function chooses the places, here in the script, so ties fall as they would."""
    places = func(np.arange(float(len(known))), known, wanted)
    is_outside, order = np.isnan(places), _memory_order(x)
    # A place outside takes the row before it, so that indices which rise still do.
    rows = np.where(is_outside, np.fmax.accumulate(places), places)
    rows = np.nan_to_num(rows, nan=np.nanmin([*places[~is_outside][:1], len(known) - 1]))
    take = take_rows if is_split(x, -1) else sk.take
    maps = take(sk.permute_dims(x, order), rows.astype(np.intp), order.index(x.ndim - 1))
    taken = sk.permute_dims(maps.astype(dtype), np.argsort(order).tolist())
    return sk.where(is_outside, dtype.type(np.nan), taken) if is_outside.any() else taken


def _memory_order(x: Array) -> list[int]:
    """xarray has transposed the dimension to the end, and rows are best taken as they lie."""
    strides = x._mimic().strides
    return sorted(range(x.ndim), key=lambda d: -abs(strides[d]))


def _linear(x: Array, known: np.ndarray, wanted: np.ndarray, dtype: np.dtype) -> Any:
    """Along the last dimension, by SciPy's formula."""
    if known.dtype.kind == "M":
        known, wanted = ((dates - known[0]) / np.timedelta64(1, "s") for dates in (known, wanted))
    known, wanted = known.astype(float), wanted.astype(float)
    above = np.searchsorted(known, wanted).clip(1, len(known) - 1)
    width, offset = known[above] - known[above - 1], wanted - known[above - 1]
    offset[(wanted < known[0]) | (wanted > known[-1])] = np.nan

    order = _memory_order(x)
    maps, axis = sk.permute_dims(x, order), order.index(x.ndim - 1)
    before, column = (slice(None),) * axis, (-1, *[1] * (x.ndim - 1 - axis))
    if is_split(x, -1):  # only the maps on either side of each new one are read, and few move
        needed = np.union1d(above - 1, above)
        # Without the `+`, each side would be read from the file for itself.
        maps = +(maps if len(needed) == len(known) else maps[*before, needed])
        places = needed.searchsorted(above)
        low, high = (take_rows(maps, side, axis) for side in (places - 1, places))
    else:
        low, high = maps[*before, above - 1], maps[*before, above]
    between = (high - low) / width.reshape(column) * offset.reshape(column) + low
    return sk.permute_dims(between.astype(dtype), np.argsort(order).tolist())


def _as_dask_would(
    function: Guarded, arrays: Sequence[Array], cores: tuple[int, ...], wanted: Any
) -> list[Array]:
    """An array that was never given chunks is one chunk, as its `chunks` say. A large one that has
    no core dimensions either is refused, since all of the work would fall to one worker."""
    batch = np.broadcast_shapes(*(x.shape[: x.ndim - core] for x, core in zip(arrays, cores)))
    results = (math.prod(batch + shape) * dtype.itemsize for shape, dtype in wanted)
    size = max(*results, *(x.nbytes for x in arrays))
    if size > running().policy.large and not (any(cores) or has_chunks(arrays)):
        raise PlanError(
            f"{function.function.name} would get all {format_bytes(size)} at once, as its operands "
            f"have no chunks. Say which blocks it may work on, as in .chunk('auto') if it is "
            f"elementwise, or .chunk(time=-1, lat='auto') if it needs all of time"
        )
    return by_chunks(function, arrays, cores, wanted)
