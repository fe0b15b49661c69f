"""Results that would be masked arrays in NumPy, as `x * area` is if netCDF4 has read `area`.

No masked value comes onto the mesh, but NumPy masks what a later step leaves undefined. So such a
result has a type of its own, and every operation on it comes here. Its mask is a second array, and
its floats are NaN beneath that. An operation that is not listed raises if anything is masked.
"""

import inspect
import operator
from collections.abc import Iterable, Sequence
from contextvars import ContextVar
from functools import partial, reduce
from typing import Any, cast

import numpy as np
from numpy.typing import DTypeLike

from skerry.api import dtype_metadata, lazy, wrappers
from skerry.api.arguments import Function
from skerry.api.array import TYPE_NAME, Array
from skerry.api.calls import operation
from skerry.api.chunks import arrays_among
from skerry.driver.data import transfers

_DIVISIONS = np.divide, np.floor_divide, np.remainder, np.fmod
_DOMAINS: dict[np.ufunc, Any] = vars(np.ma.core)["ufunc_domain"]

# Our operations, by what becomes of the mask.
_DROPPING = {"array", "asarray", "ascontiguousarray", "to_numpy", "where", "_save"}
_DROPPING |= {"compute_together", "to_zarr", "write_by_workers", "write_into"}
_BLIND = {"_refreshed_placements", "_is_read_from", "is_unread", "persist"}
_KEEPING = {"copy", "imag", "in_order", "real", "rechunk", "redistribute", "round"}
_KEEPING |= {"full_like", "nan_to_num"}  # These put numbers beneath it, for later steps to use.
_AT_LEAST = {"atleast_1d", "atleast_2d", "atleast_3d"}
_BY_ELEMENT = {"astype", "clip"}
_MOVING = {"get_item", "expand_dims", "flip", "matrix_transpose", "moveaxis", "permute_dims"}
_MOVING |= {"ravel", "reshape", "roll", "squeeze", "swapaxes", "take", "transpose"}
_MOMENTS = {"mean", "std", "var"}
_EXTREMES: dict[str, Any] = {"min": np.ma.minimum_fill_value, "max": np.ma.maximum_fill_value}
_SKIPPING = {"nanmax", "nanmean", "nanmin", "nanprod", "nanstd", "nansum", "nanvar"}
_REDUCING = {"all", "any", "prod", "sum", *_MOMENTS, *_EXTREMES, *_SKIPPING}
# These cannot keep a mask either, but NumPy's results are known to be plain.
_PLAIN = {"bincount", "count_nonzero", "digitize", "histogram", "histogram2d", "histogramdd"}
_PLAIN |= {f"{way}fft{n}" for way in ("", "i", "r", "ir") for n in ("", "2", "n")}

_is_taken = ContextVar("is_taken", default=False)  # Operations then see only the elements.


class Masked(Array):
    """NumPy's array would be a masked one. `_hidden` is its mask, or None for `nomask`."""

    __slots__ = ()
    _baseclass = np.ndarray  # as `np.ma` calls the type of `_data`

    @property
    def mask(self) -> Any:
        """True for what is masked. It cannot be written to."""
        if self._hidden is None:
            return np.ma.nomask
        _refuse([self] if type(self) is _Unsure else [])
        return np.broadcast_to(self._hidden, self.shape)

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> np.ndarray:
        """`np.asanyarray` keeps the mask, and `np.asarray` drops it."""
        elements = super().__array__(dtype, copy)
        if type(self) is _Unsure or _is_taken.get() or elements.shape != self.shape:
            return elements
        return np.ma.MaskedArray(elements, self._mask)

    @property
    def _data(self) -> np.ndarray:
        """For `np.ma.getdata`."""
        return super().__array__()

    @property
    def _mask(self) -> Any:
        """`np.ma` looks for this beside the elements that it gathers."""
        return np.ma.nomask if self._hidden is None else np.array(self._hidden)

    def filled(self, fill_value: Any = None) -> Array:
        """A plain array, as from `np.ma.filled`. NumPy's own `fill_value` has not been kept."""
        if self._hidden is None or fill_value is None:
            _refuse([self])
            return _plain(self)
        x, fill = _plain(self), np.asarray(fill_value, self.dtype)
        if type(self) is _Unsure:
            _refuse_any(self._hidden & (x != fill) & ~(np.isnan(x) & np.isnan(fill)))
        return cast(Array, np.where(self._hidden, fill, x))

    def to_device(self, device: Any, /, *, stream: None = None) -> Array:
        if device is self.mesh:
            return self
        mask = None if self._hidden is None else self._hidden.to_device(device)
        return cast(Array, _marked(_plain(self).to_device(device, stream=stream), type(self), mask))

    def __array_function__(self, func: Any, types: Any, args: Any, kwargs: Any) -> Any:
        result = super().__array_function__(func, types, args, kwargs)
        is_plain = func is np.copy and not (kwargs.get("subok") or any(args[2:]))
        return self.__array_namespace__().asarray(result) if is_plain else result


class _Unsure(Masked):
    """It might be one. So it has a plain array's elements, and raises where the two would part."""

    __slots__ = ()


Masked.__name__ = _Unsure.__name__ = TYPE_NAME


def _on_elements(function: Function, /, *args: Any, **kwargs: Any) -> Any:
    was_taken = _is_taken.get()
    try:
        _is_taken.set(True)
        return function(*args, **kwargs)
    finally:
        _is_taken.set(was_taken)


def hide_infinite(a: Any, b: Any, result: Array) -> Array:
    """The operators `/`, `//` and `**` mask whatever is not finite, which their ufuncs do not."""
    if not isinstance(result, Masked):
        if _kind([a, b]) and result._is_scalar and not _is_taken.get():
            _refuse_any(~np.isfinite(result))
        return result
    if result.dtype.kind not in "fc":
        return result
    gaps = ~_on_elements(np.isfinite, result)
    mask = reduce(operator.or_, _masks([result]), gaps)
    return _on_elements(_filled, result, type(result), mask, gaps)


def with_gaps(x: Masked) -> Array:
    """A plain array with NaN for whatever is masked, as xarray makes it."""
    is_widened = type(x) is Masked and x.dtype.kind in "iu"
    dtype = np.result_type(x.dtype, "f4") if is_widened else x.dtype
    return x.__array_namespace__().asarray(with_nan_beneath(x.astype(dtype)))


def with_nan_beneath(x: Any) -> Any:
    """An argument of a function that skips NaN, with that in place of any masked float."""
    if not _masks([x]) or x.dtype.kind not in "fc":
        return x
    return _on_elements(lambda: _filled(x.astype(x.dtype), type(x), x._hidden))


def without_mask(x: Any) -> Any:
    """An argument of a function that cannot keep a mask, and whose results are plain."""
    _refuse([x] if isinstance(x, Masked) else [])
    return _plain(x) if isinstance(x, Masked) else x


def _plain(x: Masked) -> Array:
    return cast(Array, _marked(_on_elements(lazy.alias, x), Array))


def _taker(function: Function, others: list[Any]) -> Function | None:
    if _is_taken.get() or not (kind := _kind([*others, *arrays_among(others)])):
        return None
    if hasattr(function, "new_forms"):
        return partial(_in_place, function)
    return lambda *args, **kwargs: _on_elements(_call, function, kind, args, kwargs)


def _kind(operands: Sequence[Any]) -> type[Array] | None:
    """The type of their sum, unless that is plain."""
    if any(type(x) is Masked or isinstance(x, np.ma.MaskedArray) for x in operands):
        return Masked
    return _Unsure if any(type(x) is _Unsure for x in operands) else None


def _masks(operands: Iterable[Any]) -> list[Any]:
    return [x._hidden for x in operands if isinstance(x, Masked) and x._hidden is not None]


def _gaps(operands: Iterable[Any]) -> list[Any]:
    """Their masks, but for the floats that have been given numbers, as by `nan_to_num`."""
    ours = (x for x in operands if _masks([x]))
    return [x._hidden & np.isnan(x) if x.dtype.kind in "fc" else x._hidden for x in ours]


def _blank_masks(operands: Iterable[Any]) -> list[Any]:
    """For NumPy's arrays that hold an array of False, since a mean of those masks its NaN."""
    theirs = (x for x in operands if isinstance(x, np.ma.MaskedArray))
    return [np.False_ for x in theirs if np.ma.getmask(x) is not np.ma.nomask]


def _call(function: Function, kind: type[Array], args: Any, kwargs: dict[str, Any]) -> Any:
    name, first = function.__name__, args[0] if args else None
    call, given = partial(function, *args, **kwargs), list(arrays_among([*args, kwargs]))
    if name in _BLIND:
        for mask in _masks(given) if name == "persist" else ():
            function(mask, *args[1:], **kwargs)
        return call()
    if ufunc := getattr(function, "ufunc", None):
        return _ufunc(
            call, ufunc, args[: ufunc.nin], [*args[ufunc.nin :], kwargs.get("out")], given
        )
    if name == "array_ufunc" and args[1] in ("__call__", "outer"):
        ufunc, method, (x, *rest), options = args
        if method == "outer":
            x = _call(np.reshape, kind, (x, np.shape(x) + (1,) * np.ndim(*rest)), {})
            given = list(arrays_among([x, rest, options]))
        return _ufunc(call, ufunc, [x, *rest], options.get("out", ()), given)
    if name in _DROPPING:
        read = arrays_among(args[1:]) if name == "where" and args[1:] else given
        _refuse(x for x in read if x.dtype.kind not in "fc")
        result = call()
        is_same = result is first and isinstance(result, Masked)
        return _marked(lazy.alias(result) if is_same else result, Array)
    is_only = isinstance(first, Array) and not _masks(given[1:])
    if is_only and (result := _of_one(function, args, kwargs)) is not None:
        return result
    if name in _PLAIN:
        _refuse(given)
        return call()
    result = _unlisted(call, given)
    if name == "set_item":
        _take_blank_mask(first, args[2:])
    elif name in ("average", "trapezoid"):
        _hide_quotients(result, inspect.signature(function).bind(*args, **kwargs).arguments)
    return result


def _take_blank_mask(target: Any, operands: Sequence[Any]) -> None:
    has_masks = _masks(operands) or _blank_masks(operands)
    if type(target) is Masked and target._hidden is None and has_masks:
        target._hidden = np.zeros_like(target, bool)


def _hide_quotients(result: Any, options: dict[str, Any]) -> None:
    """`average` and `trapezoid` divide, which masks. The second sums the terms that are left."""
    result = result[0] if isinstance(result, tuple) else result
    gaps = ~np.isfinite(result)
    if "y" in options:
        _refuse_any(gaps & np.isfinite(options["y"]).any(options.get("axis", -1)))
    if not result._is_scalar:
        _refuse_any(np.isinf(result))
        _marked(result, _Unsure, gaps)


def _unlisted(call: Function, given: Sequence[Any]) -> Any:
    _refuse(given)
    result = call()
    for x in arrays_among([result] if given else []):
        if not _masks([x]) and not any(x is operand for operand in given):
            _marked(x, _Unsure)
    return result


def _of_one(function: Function, args: Any, kwargs: dict[str, Any]) -> Any:
    """A result that takes after the first argument, or None if we cannot say what it masks."""
    (x, *rest), name = args, function.__name__
    kind, mask = _kind([x]) or Array, next(iter(_masks([x])), None)
    words = {word.upper() for word in (*rest, *kwargs.values()) if isinstance(word, str)}
    is_moving = name in _MOVING or (name in _AT_LEAST and not rest)
    if is_moving and not words & {"A", "K"}:  # The mask may lie in another order.
        mask = None if mask is None else function(mask, *rest, **kwargs)
    elif name not in _KEEPING | _BY_ELEMENT | _REDUCING:
        return None
    options = inspect.signature(function).bind(*args, **kwargs).arguments
    if options.get("out") is not None or options.keys() & {"where", "initial"}:
        return None
    if name in _REDUCING and kind is not Array:
        return _reduced(lambda x, **more: function(x, *rest, **kwargs, **more), name, x, options)
    if (result := function(*args, **kwargs)) is x:
        return x
    if name == "full_like" and (result.shape != x.shape or result.mesh is not x.mesh):
        return None
    if name in _BY_ELEMENT:
        mask = next(iter(_masks([x]) or _blank_masks([*rest, *kwargs.values()])), None)
        return _filled(result, _kind([*args, *kwargs.values()]) or Array, mask, *_gaps([x]))
    return _marked(result, kind, mask)


def _reduced(function: Function, name: str, x: Masked, options: dict[str, Any]) -> Any:
    kind, mask, empty = type(x), x._hidden, None
    along = {key: options[key] for key in ("axis", "keepdims") if key in options}
    if mask is not None:
        empty = mask.all(**along)
    if mask is None:
        result = function(x)
    elif name in _SKIPPING and x.dtype.kind in "fc":
        result = function(np.where(mask, np.nan, x))
    elif kind is _Unsure:
        counted = mask & (x != 0) if name == "sum" else mask
        _refuse_any(counted.any(**along) & ~mask.all(**along))
        result = function(x)
    elif name in _EXTREMES:
        result = function(np.where(mask, x.dtype.type(_EXTREMES[name](x.dtype)), x))
    else:
        result = function(x, where=~mask)
    if name in ("mean", "var") and kind is Masked and mask is None and not result._is_scalar:
        _refuse_any(np.isinf(result if name == "mean" else x))  # NumPy's division masks only these.
    elif name in _MOMENTS and not result._is_scalar:
        # NumPy masks those that are not finite, unless it happens to hold no array for the mask.
        return _filled(result, _Unsure, ~np.isfinite(result))
    return _filled(result, kind, empty)


def _ufunc(call: Function, ufunc: np.ufunc, inputs: Any, outs: Any, given: Sequence[Any]) -> Any:
    kind = _kind(inputs)
    if not kind or ufunc.signature or any(x is not None for x in outs):
        if _kind([*outs, *arrays_among(outs)]):
            _refuse_any(_undefined(ufunc, inputs))
        result = _unlisted(call, given)
        for out in arrays_among(outs):
            _take_blank_mask(out, inputs)
        return result
    _refuse(x for x in given if not any(x is operand for operand in inputs))
    results = call() if ufunc.nout > 1 else [call()]
    if isinstance(results[0], Array):
        new = [x for x in [_undefined(ufunc, inputs)] if x is not None]
        masks = _masks(inputs) + new or _blank_masks(inputs)
        mask, gaps = (reduce(operator.or_, x) if x else None for x in (masks, _gaps(inputs) + new))
        if kind is Masked and _adds_a_guess(inputs):
            kind = _Unsure
        results = [_filled(x, kind, mask, gaps) for x in results]
    return tuple(results) if ufunc.nout > 1 else results[0]


def _adds_a_guess(inputs: Sequence[Any]) -> bool:
    """Whether some element is masked only by an operand that may not be masked in NumPy."""
    if not (guesses := _masks(x for x in inputs if type(x) is _Unsure)):
        return False
    known = reduce(operator.or_, _masks(x for x in inputs if type(x) is Masked), np.False_)
    return _has_any(reduce(operator.or_, guesses) & ~known)


def _undefined(ufunc: np.ufunc, inputs: Sequence[Any]) -> Any:
    """Where the operands are outside the ufunc's domain, if it has one."""
    if (domain := _DOMAINS.get(ufunc)) is None:
        return None
    arrays: list[Any] = [x if isinstance(x, Array) else np.asarray(x) for x in inputs]
    if ufunc not in _DIVISIONS:
        return domain(*arrays)
    a, b = arrays
    if a.dtype.kind == "m":
        return b == np.zeros((), b.dtype)
    with np.errstate(all="ignore"):
        return abs(a) * np.finfo(float).tiny >= abs(b)


def _in_place(function: Function, x: Array, other: Any) -> Any:
    as_operator, as_ufunc = vars(function)["new_forms"]
    if x._is_scalar:
        return as_operator(x, other)
    if not isinstance(x, Masked):
        return _on_elements(_unlisted, partial(function, x, other), [x, other])
    new = as_ufunc(x, other)
    mask = next(iter(_masks([new])), None)
    if mask is not None and mask is not x._hidden and x._family:  # Its views have their own masks.
        _refuse_any(mask if x._hidden is None else mask != x._hidden)
    result = _on_elements(function, x, other)
    if mask is not None and x.dtype.kind in "fc":
        _on_elements(np.copyto, x, np.nan, where=_on_elements(_gaps, [new])[0])
    x._hidden = mask
    return result


def _filled(result: Any, kind: type[Array], mask: Any, gaps: Any = None) -> Any:
    """A new result, with NaN beneath a mask that need only broadcast to it, or only in `gaps`."""
    if mask is None or result._is_scalar or result.dtype.kind in "mM":
        return _marked(result, kind, mask)
    if not (isinstance(mask, Array) and mask.shape == result.shape):
        mask = np.zeros_like(result, bool) | mask
    if result.dtype.kind in "fc":
        gaps = mask if gaps is None else gaps
        if kind is _Unsure:
            _refuse_any(gaps & ~np.isnan(result))
        else:
            result = dtype_metadata.given(cast(Array, np.where(gaps, np.nan, result)), result.dtype)
    return _marked(result, kind, mask)


def _marked(result: Any, kind: type[Array], mask: Any = None) -> Any:
    """NumPy's scalars have no masks, and nor have our times."""
    if type(result) not in (Array, Masked, _Unsure):
        _refuse_any(mask)
        return result
    if result._is_scalar:
        _refuse_any(mask)
        kind, mask = Array, None
    result.__class__, result._hidden = kind, mask
    return result


def _refuse(operands: Iterable[Any]) -> None:
    for mask in _masks(operands):
        _refuse_any(mask)


def _refuse_any(mask: Any) -> None:
    if mask is not None and (_has_any(mask) if isinstance(mask, Array) else mask.any()):
        raise TypeError(
            "NumPy would mask results that are undefined or infinite, as they come from a masked "
            "array, and here the mask would be lost. Pass data.filled() in place of that array, or "
            "go on with sk.asarray(result), whose floats are NaN there"
        )


@operation
def _has_any(mask: Array) -> bool:
    return bool(transfers.read_or_assume(mask.any()._get(), False))


wrappers.TAKERS.insert(0, _taker)
