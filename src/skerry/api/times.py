"""The functions that take dates and durations, each as calls on their ticks.

A call that involves times comes here before it starts. Its arguments are bound to the function's
own signature, and what is not handled exactly is refused.
"""

import datetime
import functools
import inspect
from collections.abc import Callable, Sequence
from typing import Any, cast

import numpy as np

from skerry.api import blocks, files, wrappers
from skerry.api.arguments import Function
from skerry.api.array import Array
from skerry.api.files import from_dask
from skerry.api.functions import (
    creation,
    editing,
    elementwise,
    manipulation,
    sorting,
    statistics,
    subscripts,
    taking,
)
from skerry.api.functions.applying import apply_gufunc
from skerry.api.functions.calculus import diff
from skerry.api.functions.making import array, ascontiguousarray
from skerry.api.functions.padding import pad
from skerry.api.functions.sharing import base_of
from skerry.api.lib.stride_tricks import sliding_window_view
from skerry.api.placing import redistribute
from skerry.api.time_array import (
    as_numpys,
    held_as,
    in_native_order,
    ticks_of,
    time_dtype,
    with_dtype,
)
from skerry.api.ufuncs import array_ufunc
from skerry.api.wrappers import is_dasks
from skerry.shipping.capture import WithConstants

_NAT = np.iinfo(np.int64).min


class _Call(dict[str, Any]):
    """A call's arguments by name, which a handler replaces with ticks before it makes the call."""

    def __init__(self, function: Function, args: Any, kwargs: dict[str, Any]) -> None:
        self.function, self._bound = function, _signature(function).bind(*args, **kwargs)
        self._bound.apply_defaults()
        super().__init__(self._bound.arguments)
        self.first = next(iter(self))  # the name of the first parameter

    def refuse(self, *names: str) -> None:
        if given := [name for name in names if self.get(name) is not None]:
            raise self.refusal(f"takes no {given[0]} with")

    def refusal(self, what: str) -> TypeError:
        return TypeError(
            f"on a mesh, {self.function.__name__} {what} dates or durations; use view('int64')"
        )

    def in_one_unit(self, *operands: Any) -> tuple[list[Any], np.dtype]:
        """The ticks of `operands`, which must all be times, and the dtype that they count in."""
        arrays = list(map(_array, operands))
        if not all(map(time_dtype, arrays)):
            raise self.refusal("does not mix plain numbers with")
        dtype = np.concatenate([np.empty(0, unit) for unit in {x.dtype for x in arrays}]).dtype
        return [_ticks(x, dtype) for x in arrays], dtype

    def __call__(self, **replaced: Any) -> Any:
        self._bound.arguments.update(self | replaced)
        args, kwargs = self._bound.args, self._bound.kwargs
        if any(map(time_dtype, wrappers.unusual((*args, *kwargs.values())))):
            raise self.refusal("has an argument that cannot be")
        return self.function(*args, **kwargs)


_signature = functools.cache(inspect.signature)


def _taker(function: Function, arguments: Sequence[Any]) -> Function | None:
    if not any(map(time_dtype, arguments)):
        return None
    if ufunc := getattr(function, "ufunc", None):
        return functools.partial(_each_by_ufunc, ufunc)
    if handler := _HANDLERS.get(function):
        return lambda *args, **kwargs: handler(_Call(function, args, kwargs))
    return None  # it raises when it asks for the elements


def _array(x: Any) -> Any:
    if isinstance(x, (list, tuple)):
        return np.asarray([_array(item) for item in x])
    return x if isinstance(x, Array) else np.asarray(as_numpys(wrappers.unmasked(x)))


def _ticks(x: Any, dtype: np.dtype) -> Any:
    """What the mesh would hold of `x`, if that were converted to `dtype`."""
    if isinstance(x, Array) and not dtype.isnative:
        x = x[...]  # A scalar would stay native.
    return ticks_of(x.astype(dtype, copy=False) if isinstance(x, Array) else np.asarray(x, dtype))


def _typed(ticks: Array, dtype: np.dtype) -> Array:
    """As in NumPy, a scalar has no byte order."""
    x = with_dtype(ticks, dtype)
    return cast(Array, in_native_order(x)) if x._is_scalar else x


def _moved(call: _Call) -> Any:
    """For a function that only moves or repeats the elements of its first argument."""
    if not time_dtype(x := _array(call[call.first])):
        raise call.refusal("cannot index or count by")
    call.refuse("dtype")
    moved = call(**{call.first: ticks_of(x)})
    if isinstance(moved, tuple):
        return tuple(_typed(ticks, x.dtype) for ticks in moved)
    return None if moved is None else _typed(moved, x.dtype)


def _padded(call: _Call) -> Any:
    options = call["options"]
    copies = call["mode"] in ("constant", "empty", "edge", "wrap", "reflect", "symmetric")
    if not copies or options.get("reflect_type") == "odd":
        raise call.refusal("only copies elements or fills in a constant, for")
    if "constant_values" in options:
        options["constant_values"] = _ticks(options["constant_values"], call["x"].dtype)
    return _moved(call)


def _joined(call: _Call) -> Array:
    call.refuse("dtype")
    arrays = list(map(_array, call["arrays"]))
    casting = call.get("casting", "same_kind")
    np.concatenate([np.empty(0, x.dtype) for x in arrays], casting=casting)  # may raise
    ticks, dtype = call.in_one_unit(*arrays)
    return with_dtype(call(arrays=ticks), dtype)


def _appended(call: _Call) -> Array:
    (x, values), dtype = call.in_one_unit(call["x"], call["values"])
    return with_dtype(call(x=x, values=values), dtype)


def _inserted(call: _Call) -> Any:
    x = call["arr"] = _array(call["arr"])
    call["values"] = _ticks(call["values"], x.dtype)
    return _moved(call) if time_dtype(x) else call()


def _copied(call: _Call) -> Any:
    """`array`, which only calls other functions that take times."""
    return inspect.unwrap(call.function)(call.pop("obj"), **call.pop("place"), **call)


def _assigned(call: _Call) -> None:
    call(x=ticks_of(call["x"]), new=_ticks(call["new"], call["x"].dtype))


def _cast(call: _Call) -> Array:
    """`asarray` and `astype`."""
    x, dtype = call[call.first], call["dtype"]
    if is_dasks(x) and x.dtype.kind in "mM" and x.size > 0:
        x = from_dask(x, call["placements"], call["device"], call["unchanging"]).view(x.dtype)
    x = x if isinstance(x, Array) else np.asarray(wrappers.unmasked(x), dtype)
    casting = call.get("casting", "unsafe")
    dtype = np.empty(0, x.dtype).astype(x.dtype if dtype is None else dtype, casting=casting).dtype
    is_scalar = call.function is creation.astype and isinstance(x, Array) and x._is_scalar
    dtype = dtype.newbyteorder() if is_scalar and not dtype.isnative else dtype
    if dtype != x.dtype:
        if casting == "same_value":
            raise call.refusal("cannot check the values of")
        x = _each(functools.partial(np.asarray, dtype=dtype), x)._as_scalar(is_scalar)
    return with_dtype(call(**{call.first: ticks_of(x)}, dtype=held_as(dtype)), dtype)


def _viewed(call: _Call) -> Array:
    dtype = call["x"].dtype if call["dtype"] is None else np.dtype(call["dtype"])
    ticks = call(x=ticks_of(call["x"]), dtype=held_as(dtype))
    return _typed(ticks[()] if call["x"]._is_scalar else ticks, dtype)


def _filled(call: _Call) -> Array:
    """`full` and `full_like`, and so `zeros` and the rest."""
    dtype, fill = call["dtype"], call["fill_value"]
    if "x" in call:
        dtype, call["x"] = call["x"].dtype if dtype is None else dtype, ticks_of(call["x"])
    if np.ndim(fill):
        raise call.refusal("takes a single fill_value for")
    fill = np.asarray(fill, dtype)
    return with_dtype(call(fill_value=ticks_of(fill)[()], dtype=held_as(fill.dtype)), fill.dtype)


def _each(
    function: Function, *args: Any, out: Any = None, where: Any = True, **options: Any
) -> Any:
    """Apply one of NumPy's elementwise functions. NumPy itself gives the dtypes, or the error."""
    if function in (np.add, np.subtract):
        _refuse_counts(args)
    is_pandas = any(isinstance(x, datetime.timedelta) and hasattr(x, "to_numpy") for x in args)
    args = tuple(_array(x) if isinstance(x, (list, tuple)) else as_numpys(x) for x in args)
    arrays = {k: x for k, x in enumerate(args) if isinstance(x, Array) or np.ndim(x)}
    constants = {k: x for k, x in enumerate(args) if k not in arrays}
    if arrays:
        call = WithConstants(functools.partial(function, **options), constants)
        tried = call(*(np.empty(0, x.dtype) for x in arrays.values()))
        dtypes = [x.dtype for x in (tried if isinstance(tried, tuple) else [tried])]
        signature = f"{','.join(['()'] * len(arrays))}->{','.join(['()'] * len(dtypes))}"
        result = apply_gufunc(call, signature, *arrays.values(), output_dtypes=dtypes, is_ours=True)
    else:
        result = creation.asarray(function(*args, **options))
    if is_pandas and function is np.floor_divide:
        result = _with_gaps(result, args)
    elif is_pandas and function is np.divmod:
        result = _with_gaps(result[0], args), result[1]
    (out,) = out if isinstance(out, tuple) else (out,)
    if out is None:
        return result if where is True else elementwise.where(where, result, np.zeros_like(result))
    ticks = ticks_of(result[...].astype(out.dtype, casting="same_kind"))
    if not isinstance(out, Array):
        # NumPy takes a list of numbers for their truth, and refuses an array of them.
        where = np.asarray(where, where.dtype if isinstance(where, (Array, np.ndarray)) else bool)
        ticks = np.asarray(ticks)
    # One call reads and writes `out`, as another thread may be writing its other elements.
    np.copyto(ticks_of(out), ticks, where=where)
    return out


def _refuse_counts(terms: Sequence[Any]) -> None:
    """Only NumPy's times have a unit that the user chose, in which a bare number could count."""
    has_numbers = any(isinstance(x, Array) and x.dtype.kind in "biu" for x in terms)
    if has_numbers and any(isinstance(x, (datetime.date, datetime.timedelta)) for x in terms):
        raise TypeError("integers have no unit of time; multiply them by a timedelta first")


def _with_gaps(quotient: Array, operands: Sequence[Any]) -> Any:
    """NumPy leaves a division by one of pandas's durations to pandas. That gives floats if any
    duration is missing, with NaN where NumPy would have zero."""
    if quotient.dtype.kind != "i":
        return quotient
    gaps = np.isnat(operands[0]) | np.isnat(operands[1])
    has_gaps = quotient.mesh.dry_run or gaps.any()
    return elementwise.where(gaps, np.nan, quotient) if has_gaps else quotient


def _each_by_ufunc(ufunc: np.ufunc, *operands: Any, **options: Any) -> Any:
    if len(operands) > ufunc.nin:
        operands, options["out"] = operands[: ufunc.nin], operands[ufunc.nin :]
    return _each(ufunc, *operands, **options)


def _ufunc(call: _Call) -> Any:
    ufunc, method = call["ufunc"], call["method"]
    if method != "__call__" or ufunc.signature:
        raise TypeError(f"{ufunc.__name__}.{method} does not take dates or durations on a mesh")
    return _each(ufunc, *call["inputs"], **call["options"])


def _ordered(call: _Call, shift: int = 1, gives_times: bool = True) -> Any:
    """NaT is the least of the ticks. Taking one from each makes it the greatest, by wrapping round,
    which is where NumPy sorts it, and what lets it win or lose as NaN does."""
    shift = 0 if call.get("descending") else shift  # It comes last in either direction.
    names = [name for name in ("x", "x1", "x2", "bins") if name in call]
    ticks, dtype = call.in_one_unit(*(call[name] for name in names))
    keys = dict(zip(names, ticks, strict=True))
    if call.get("initial") is not None:
        keys["initial"] = _ticks(call["initial"], dtype)
    with np.errstate(over="ignore"):
        result = call(**{name: x - shift for name, x in keys.items()})
    return with_dtype(result + shift, dtype) if gives_times else result


def _among(call: _Call) -> Array:
    (x, chosen), _ = call.in_one_unit(call["element"], call["test_elements"])
    is_member: Array = call(element=x, test_elements=chosen, invert=False) & (x != _NAT)
    return ~is_member if call["invert"] else is_member


def _summed(call: _Call) -> Array:
    """`sum` and `cumsum`."""
    call.refuse("dtype", "initial")
    (ticks,), dtype = call.in_one_unit(call["x"])
    if dtype.kind == "M":
        raise TypeError("dates cannot be added up")
    return with_dtype(elementwise.where(call(x=ticks == _NAT) > 0, _NAT, call(x=ticks)), dtype)


def _mean(call: _Call) -> Any:
    x, axis, where = call["x"], call["axis"], call["where"]
    total = statistics.sum(x, axis, call["dtype"], keepdims=call["keepdims"], where=where)
    if where is True:
        return total / (x.size // max(1, total.size))
    chosen = manipulation.broadcast_to(creation.asarray(where, device=total.mesh), x.shape)
    return total / statistics.sum(chosen, axis, keepdims=call["keepdims"])


def _differences(call: _Call) -> Any:
    call.refuse("prepend", "append")
    if call["n"] < 0:
        raise ValueError(f"order must be non-negative but got {call['n']}")
    x = creation.asarray(call["x"])
    axis = range(x.ndim)[call["axis"]]
    for _ in range(call["n"]):
        x = manipulation.stretch(x, axis, 1, None) - manipulation.stretch(x, axis, None, -1)
    return x


_MOVING: Sequence[Function] = (
    *(manipulation.reshape, manipulation.ravel, manipulation.permute_dims, manipulation.flip),
    *(manipulation.expand_dims, manipulation.squeeze, manipulation.roll, manipulation.unstack),
    *(manipulation.broadcast_to, subscripts.get_item, sliding_window_view, base_of),
    *(taking.take, taking.take_along_axis, taking.repeat, taking.tile, ascontiguousarray),
    *(creation.copy, creation.in_order, blocks.rechunk, redistribute, files.persist),
)
_positions = functools.partial(_ordered, gives_times=False)
_HANDLERS: dict[Function, Callable[[_Call], Any]] = {
    **dict.fromkeys(_MOVING, _moved),
    pad: _padded,
    **dict.fromkeys((manipulation.concat, manipulation.stack), _joined),
    **dict.fromkeys((manipulation.hstack, manipulation.vstack), _joined),
    **dict.fromkeys((manipulation.dstack, manipulation.column_stack), _joined),
    manipulation.append: _appended,
    editing.insert: _inserted,
    array: _copied,
    subscripts.set_item: _assigned,
    **dict.fromkeys((creation.asarray, creation.astype), _cast),
    elementwise.reinterpreted: _viewed,
    **dict.fromkeys((creation.full, creation.full_like), _filled),
    array_ufunc: _ufunc,
    elementwise.where: lambda call: _each(np.where, *call.values()),
    elementwise.clip: lambda c: _each(np.clip, c["x"], c["min"], c["max"], out=c["out"]),
    **dict.fromkeys((statistics.max, statistics.nanmin, sorting.sort), _ordered),
    **dict.fromkeys((statistics.min, statistics.nanmax), functools.partial(_ordered, shift=0)),
    **dict.fromkeys((statistics.argmax, sorting.argsort), _positions),
    **dict.fromkeys((sorting.searchsorted, sorting.digitize), _positions),
    statistics.argmin: functools.partial(_positions, shift=0),
    sorting.isin: _among,
    **dict.fromkeys((statistics.sum, statistics.cumsum), _summed),
    statistics.mean: _mean,
    diff: _differences,
}
wrappers.TAKERS.append(_taker)
