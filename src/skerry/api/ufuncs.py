"""`__array_ufunc__`: any ufunc, NumPy's or a third party's, and its methods."""

import functools
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index

from skerry.api import catching, chunks, float_warnings
from skerry.api.array import Array, as_array, by_element, read_number
from skerry.api.calls import is_weak, operands_of, operation_with, value_of
from skerry.api.functions import elementwise, products, statistics, subscripts
from skerry.api.functions.applying import apply_gufunc
from skerry.api.functions.creation import arange, full_like
from skerry.api.functions.manipulation import broadcast_to, expand_dims
from skerry.api.functions.reducing import axes_of, for_long_runs, prepared, reduce, reduce_by_group
from skerry.api.functions.sorting import searchsorted
from skerry.api.functions.subscripts import write_result
from skerry.api.memory_order import set_order
from skerry.api.protocols import dtype_for
from skerry.driver import operations
from skerry.layout import MONOID_OF, MONOIDS
from skerry.ops.elementwise import Output
from skerry.shipping.capture import Captured
from skerry.shipping.pickling.pickler import is_tested_ufunc

_PRODUCTS: dict[np.ufunc, Callable[..., Array]] = {
    np.matmul: products.matmul,
    np.vecdot: products.vecdot,
    np.matvec: lambda a, v: products.matmul(a, as_array(v)[..., None])[..., 0],
    np.vecmat: lambda v, a: products.matmul(as_array(v).conj()[..., None, :], a)[..., 0, :],
}
# NumPy's vector loops for these reduce wrongly along the last axis, where `_lines` puts every axis.
_MISREDUCED = np.power, np.arctan2
_FEW_STRETCHES = 8  # elements of a shard, for each that `reduceat` gives
_SKIPPING_NAN: dict[np.ufunc, Any] = {np.fmax: statistics.nanmax, np.fmin: statistics.nanmin}


def _chunks(shape: Any, ufunc: np.ufunc, method: str, inputs: Any, options: Any) -> chunks.Found:
    if method == "reduce":
        return chunks.reduced(shape, inputs[0], options.get("axis", 0))
    if method in ("accumulate", "reduceat"):
        return chunks.like_first(shape, inputs[0])
    if method == "outer":
        return [own for x in inputs for own in chunks.labels_of(x) or [None] * np.ndim(x)]
    return None if ufunc.signature else chunks.broadcast(shape, *inputs)


@operation_with(chunks=_chunks, elementwise=True)
def array_ufunc(
    ufunc: np.ufunc, method: str, inputs: tuple[Any, ...], options: dict[str, Any]
) -> Any:
    if method == "at":
        return _at(ufunc, *inputs)
    if method == "__call__" and not options and not ufunc.signature and ufunc.nout == 1:
        return by_element(_portable(ufunc), *inputs)
    order = options.get("order")
    options = {key: x for key, x in options.items() if key not in ("order", "subok")}
    targets = options.pop("out", (None,) * ufunc.nout)
    mask = True if method == "reduce" else options.pop("where", True)
    if mask is not True:
        float_warnings.only_where(functools.partial(value_of, mask))
    if method in ("reduce", "accumulate", "reduceat") and options.get("dtype") is None:
        options["dtype"] = dtype_for(targets[0], inputs[:1])
        if options["dtype"] is None and ufunc in (np.maximum, np.minimum):
            options["dtype"] = dtype_for(targets[0], inputs[:1], integers=True)
    computed = _METHODS[method](ufunc, *_harmless(ufunc, method, inputs, mask), **options)
    results = []
    for result, out in zip(computed if ufunc.nout > 1 else [computed], targets, strict=True):
        if isinstance(out, (Array, np.ndarray)):
            casting = options.get("casting", "same_kind" if method == "__call__" else "unsafe")
            if not np.can_cast(result.dtype, out.dtype, casting):
                raise TypeError(
                    f"cannot cast the result of {ufunc.__name__} from {result.dtype} to "
                    f"{out.dtype} with casting rule {casting!r}"
                )
            result = result.astype(out.dtype, copy=False)
        if mask is not True:
            others = np.zeros((), result.dtype) if out is None else out
            result = elementwise.where(mask, result, others)
        if out is None and order in ("C", "F"):
            set_order(result, order)
        results.append(result if out is None else write_result(out, result))
    return results[0] if ufunc.nout == 1 else tuple(results)


def _harmless(ufunc: np.ufunc, method: str, inputs: tuple[Any, ...], mask: Any) -> tuple[Any, ...]:
    """Every element is computed, so a negative exponent that `mask` leaves out must not raise."""
    if ufunc is not np.power or method != "__call__" or mask is True or is_weak(inputs[1]):
        return inputs
    is_signed = (exponents := as_array(inputs[1])).dtype.kind == "i"
    return (inputs[0], elementwise.where(mask, exponents, 0)) if is_signed else inputs


@functools.cache
def _is_weak_in_at() -> bool:
    """Whether a bare number takes the target's dtype in NumPy's `at`, as it does from 2.6."""
    np.subtract.at(tenth := np.full(1, 0.1, np.float32), 0, 0.1)
    return not tenth[0]


def _at(ufunc: np.ufunc, target: Any, key: Any, new: Any = None) -> None:
    if is_weak(new) and not _is_weak_in_at() and np.result_type(target, new).kind in "fc":
        new = np.asarray(new)
    on_mesh = as_array(target) if type(target) is np.ndarray else target
    subscripts.ufunc_at(ufunc, on_mesh, key, new, wait=True)
    if on_mesh is not target:
        write_result(target, on_mesh)


def _portable(ufunc: np.ufunc) -> Any:
    """NumPy's own ufuncs travel as they are, so that rules and kernels know them."""
    if getattr(np, ufunc.__name__, None) is ufunc:
        return ufunc
    # It is captured at each call, as its package's settings may have changed.
    return Captured.of(ufunc, kind="ufunc in C" if is_tested_ufunc(ufunc) else "user's")


def _call(ufunc: np.ufunc, *inputs: Any, **options: Any) -> Any:
    if ufunc.signature:
        if ufunc in _PRODUCTS:
            return _product(ufunc, *inputs, **options)
        places = {key: options.pop(key) for key in ("axes", "axis", "keepdims") if key in options}
        return apply_gufunc(functools.partial(ufunc, **options), ufunc.signature, *inputs, **places)
    function = _portable(ufunc)
    if options:
        kind: Any = getattr(function, "kind", "ours")
        function = Captured.of(functools.partial(ufunc, **options), ufunc.__name__, kind)
    if ufunc.nout == 1 and not options:
        return by_element(function, *inputs)
    values = operands_of(inputs)
    if ufunc.nout == 1:
        results = [Array(operations.elementwise(function, values))]
    else:
        values = [x if np.isscalar(x) else operations.resolve(x) for x in values]
        parts = (Output(function, k) for k in range(ufunc.nout))
        results = [Array(operations.elementwise(part, values)) for part in parts]
    if getattr(np, ufunc.__name__, None) is ufunc:
        results = [float_warnings.checked(x, ufunc, values, **options) for x in results]
    return results[0] if ufunc.nout == 1 else results


def _product(ufunc: np.ufunc, *inputs: Any, **options: Any) -> Array:
    if types := {x: options.pop(x) for x in ("dtype", "casting", "signature") if x in options}:
        arrays = list(map(as_array, inputs))
        dtype = ufunc(*(np.ones((1, 1), x.dtype) for x in arrays), **types).dtype
        inputs = tuple(x.astype(dtype, copy=False) for x in arrays)
    return _PRODUCTS[ufunc](*inputs, **options)


def _outer(ufunc: np.ufunc, a: Any, b: Any, **options: Any) -> Any:
    # From NumPy 2.6, a bare number takes the other operand's dtype here, as it does elsewhere.
    if (is_weak(a) or is_weak(b)) and np.add.outer(np.float32(0), 0.0).dtype == np.float32:
        return _call(ufunc, a, b, **options)
    b = as_array(b)
    return _call(ufunc, as_array(a)[(..., *(None,) * b.ndim)], b, **options)


def _reduce(
    ufunc: np.ufunc, x: Any, axis: Any = 0, dtype: Any = None, keepdims: bool = False, **more: Any
) -> Array:
    x = as_array(x)
    axis = None if not x.ndim else axis
    if ufunc in MONOID_OF:
        return reduce(MONOID_OF[ufunc], x, axis, keepdims, dtype, **more)
    axes, mask = axes_of(x, axis), more.pop("where", True)
    masks = [] if mask is True else [broadcast_to(as_array(mask), x.shape)]
    start = {key: read_number(initial) for key, initial in more.items()}
    # This raises if the order would matter, or if a mask needs an `initial`.
    ones = (np.ones((1,) * x.ndim, own.dtype) for own in (x, *masks))
    final = _reduced_where(ufunc, *ones, axis=axes, dtype=dtype, **start).dtype
    if skipping := _SKIPPING_NAN.get(ufunc):
        return skipping(x.astype(final, copy=False), axis, keepdims=keepdims, where=mask, **start)
    is_at_risk = ufunc in _MISREDUCED and final.kind == "f"
    if is_at_risk and (masks or start):
        raise TypeError(f"{ufunc.__name__}.reduce of floats takes no where or initial on a mesh")
    if not axes and (masks or start):
        return _reduce(ufunc, x[None], 0, dtype, where=mask, **start)
    if not axes:
        return x.astype(final)
    for d in reversed(axes):
        if is_at_risk and d < x.ndim - 1 and x.shape[d]:
            x = _lines(_folded, ufunc, "(n)->()", [x], d, dtype=dtype)
        else:
            signature, once = "(n)," * len(masks) + "(n)->()", start if d == axes[0] else {}
            x = _lines(_reduced_where, ufunc, signature, [x, *masks], d, dtype=dtype, **once)
        masks = []
    return expand_dims(x, axes) if keepdims else x


def _reduced_where(ufunc: np.ufunc, x: np.ndarray, where: Any = True, **options: Any) -> Any:
    return ufunc.reduce(x, where=where, **options)


def _folded(ufunc: np.ufunc, x: np.ndarray, axis: int, dtype: Any) -> Any:
    return ufunc.accumulate(x, axis, dtype).take(-1, axis)


def _accumulate(ufunc: np.ufunc, x: Any, axis: int = 0, dtype: Any = None) -> Array:
    x = as_array(x)
    axis = normalize_axis_index(axis, x.ndim)
    if ufunc in MONOID_OF:
        return statistics.scan(MONOID_OF[ufunc], x._get(), axis, dtype, include_initial=False)
    # It must not be a transposed view, as that decides whether a reshape of it is a copy.
    return Array(_lines(np.ufunc.accumulate, ufunc, "(n)->(n)", [x], axis, dtype=dtype)._get())


def _reduceat(ufunc: np.ufunc, x: Any, indices: Any, axis: int = 0, dtype: Any = None) -> Array:
    """Each element is combined into its stretch's result. The indices are read on the driver."""
    x, starts = as_array(x), np.asarray(indices, None if np.size(indices) else np.intp)
    axis, starts = normalize_axis_index(axis, x.ndim), starts.astype(np.intp, casting="same_kind")
    if starts.ndim != 1 or ((starts < 0) | (starts >= x.shape[axis])).any():
        raise IndexError(f"the indices must be a list of integers from 0 to {x.shape[axis] - 1}")
    if ufunc in _MISREDUCED or (np.diff(starts) < 0).any():
        raise TypeError("on a mesh, reduceat needs indices that ascend, and not power or arctan2")
    if ufunc not in MONOID_OF:
        lines = _lines(np.ufunc.reduceat, ufunc, "(n)->(m)", [x], axis, indices=starts, dtype=dtype)
        return Array(lines._get())
    monoid, terms, final = prepared(MONOID_OF[ufunc], x._get(), dtype)
    before, work = (slice(None),) * axis, for_long_runs(monoid, final)
    firsts = x[(*before, starts)].astype(final, copy=False)
    if not starts.size:
        return firsts
    stretches = searchsorted(as_array(starts), arange(starts[0], x.shape[axis]), side="right") - 1
    rest = Array(terms)[(*before, slice(starts[0], None))]
    if work != final and _FEW_STRETCHES * len(starts) * x.mesh.size <= x.shape[axis]:
        # This widens a tile at a time, but each worker has room for every stretch.
        totals = reduce_by_group(monoid, rest, stretches, len(starts), axis, work)
    else:
        totals = full_like(firsts, MONOIDS[monoid].identity(work), work)
        wide = rest.astype(work, copy=False)
        subscripts.ufunc_at(MONOIDS[monoid].combine, totals, (*before, stretches), wide)
    empty = np.append(np.diff(starts) == 0, False).reshape(-1, *[1] * (x.ndim - axis - 1))
    return elementwise.where(empty, firsts, totals.astype(final, copy=False))


def _lines(
    method: Any, ufunc: np.ufunc, signature: str, arrays: list[Array], axis: int, **options: Any
) -> Array:
    """With no monoid to split the work by, each line is brought whole to one worker."""
    function = functools.partial(method, ufunc, axis=-1, **options)
    stated: Any = {"axis": axis, "is_ours": any(ufunc is x for x in vars(np).values())}
    tried = {}
    if "indices" in options:
        tried = {"indices": [0]}
        stated.update(axis=None, axes=[axis, axis], output_sizes={"m": len(options["indices"])})
    result = function(*(np.ones(1, x.dtype) for x in arrays), **tried).dtype
    stated["output_dtypes"] = result
    make = functools.partial(apply_gufunc, function, signature, *arrays, **stated)
    may_raise = ufunc is np.power and result.kind == "i"
    return catching.checked(ValueError, make) if may_raise else make()


_METHODS: dict[str, Callable[..., Any]] = {
    "__call__": _call,
    "outer": _outer,
    "reduce": _reduce,
    "accumulate": _accumulate,
    "reduceat": _reduceat,
}
