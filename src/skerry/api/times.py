"""Arrays of `datetime64` and `timedelta64`. The mesh holds their ticks, as `int64`.

A call that involves times comes here before it starts, and becomes calls on the ticks. So rules,
workers and the store never see these dtypes, and a function that is not listed here is refused.
"""

import datetime
import functools
import re
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any, NoReturn

import numpy as np

from skerry.api import wrappers
from skerry.api.array import Array
from skerry.api.functions import applying, statistics
from skerry.api.functions.creation import asarray
from skerry.api.functions.elementwise import where
from skerry.api.handle import Handle

Function = Callable[..., Any]
_NAT = np.iinfo(np.int64).min
_NAMED = re.compile(r"([<=]?[mM]8|datetime64|timedelta64)(\[\w+\])?")


class TimeArray(Array):
    """An array of dates or durations. It shares its elements with the array of its ticks."""

    __slots__ = ("_dtype", "ticks")

    def __init__(self, ticks: Array, dtype: np.dtype) -> None:
        self.ticks, self._dtype, self._value, self._chain = ticks, dtype, None, ()

    def __getattr__(self, name: str) -> Any:
        """What is known of any array, such as its shape and mesh, is that of the ticks."""
        if name == "_spec":
            return self.ticks._spec._replace(dtype=self._dtype)
        if name in Handle.__slots__ or name == "_labels":
            return getattr(self.ticks, name)
        raise AttributeError(f"an array of {self._dtype} has no attribute {name!r}")

    @property
    def dtype(self) -> np.dtype:
        return self._dtype

    @property
    def placements(self) -> Any:
        return self.ticks.placements

    def to_numpy(self) -> np.ndarray:
        return self.ticks.to_numpy().view(self._dtype)

    real = property(lambda self: self)
    imag = property(lambda self: np.zeros_like(self))

    def _get(self, *_: Any) -> NoReturn:
        raise TypeError(f"this does not take an array of {self._dtype}; use its view('int64')")

    _write = _get  # type: ignore[assignment]


def time_dtype(x: Any) -> np.dtype | None:
    """The dtype of an array or scalar of times, or the dtype that `x` names if it is one."""
    if (isinstance(x, str) and _NAMED.fullmatch(x)) or x is np.datetime64 or x is np.timedelta64:
        return np.dtype(x)
    dtype = getattr(_as_numpys(x), "dtype", x)
    return dtype if isinstance(dtype, np.dtype) and dtype.kind in "mM" else None


def _as_numpys(x: Any) -> Any:
    """Python's or pandas' date or duration, as NumPy's. Anything else stays as it is."""
    if not isinstance(x, (datetime.date, datetime.timedelta)):
        return x
    if hasattr(x, "to_numpy"):
        return x.to_numpy()
    return np.datetime64(x) if isinstance(x, datetime.date) else np.timedelta64(x)


def _taker(function: Function, found: Sequence[Any]) -> Function | None:
    name = function.__name__.removesuffix("_operator")
    dtypes = [dtype for dtype in map(time_dtype, found) if dtype is not None]
    if not dtypes:
        return None
    if isinstance(ufunc := getattr(np, name, None), np.ufunc):
        return functools.partial(_each, ufunc)
    if name not in _FUNCTIONS:
        return None  # it raises when it asks for the elements
    return functools.partial(_FUNCTIONS[name], name, function, dtypes)


def _ticks(x: Any, dtype: np.dtype) -> Any:
    """An argument, with any times in it counted in `dtype`'s unit."""
    if isinstance(x, (list, tuple)):
        return type(x)(_ticks(item, dtype) for item in x)
    if time_dtype(x) is None:
        return x
    if isinstance(x, TimeArray):
        return (x if x.dtype == dtype else x.astype(dtype)).ticks  # type: ignore[attr-defined]
    if isinstance(x, (str, type, np.dtype)):
        return np.int64
    return np.asarray(_as_numpys(x), dtype).view(np.int64)[()]


def _as_times(found: Any, dtype: np.dtype) -> Any:
    if isinstance(found, (list, tuple)):
        return type(found)(_as_times(x, dtype) for x in found)
    return TimeArray(found, dtype) if isinstance(found, Array) else found


def _moved(name: str, call: Function, dtypes: list[np.dtype], *args: Any, **kwargs: Any) -> Any:
    """For a function that only moves or repeats elements."""
    dtype = np.result_type(*dtypes)
    kwargs = {key: _ticks(x, dtype) for key, x in kwargs.items()}
    return _as_times(call(*_ticks(args, dtype), **kwargs), dtype)


def _joined(name: str, call: Function, dtypes: Any, arrays: Any, *args: Any, **kwargs: Any) -> Any:
    np.result_type(*(np.result_type(x.dtype) for x in arrays))  # dates do not mix with numbers
    return _moved(name, call, dtypes, arrays, *args, **kwargs)


def _assigned(name: str, call: Function, dtypes: Any, x: Any, key: Any, new: Any) -> None:
    new = new.astype(x.dtype) if isinstance(new, Array) else np.asarray(new, x.dtype)
    call(_ticks(x, x.dtype), key, _ticks(new, x.dtype))


def _cast(name: str, call: Function, dtypes: Any, x: Any, dtype: Any = None, **options: Any) -> Any:
    """`asarray` and `astype`."""
    if not isinstance(x, Array):
        x = np.asarray(x, dtype)
        if not time_dtype(x):
            return call(x, x.dtype, **options)
        return TimeArray(asarray(x.view(np.int64), **options), x.dtype)
    casting = options.pop("casting", "unsafe")
    dtype = np.empty(0, x.dtype).astype(x.dtype if dtype is None else dtype, casting=casting).dtype
    if dtype != x.dtype:
        return _each(functools.partial(np.asarray, dtype=dtype), x)
    ticks = call(x.ticks, np.int64, **options)  # type: ignore[attr-defined]
    return x if ticks is x.ticks else TimeArray(ticks, dtype)  # type: ignore[attr-defined]


def _viewed(name: str, call: Function, dtypes: Any, x: Any, dtype: Any) -> Array:
    dtype = x.dtype if dtype is None else np.dtype(dtype)
    found = call(_ticks(x, x.dtype), _ticks(dtype, dtype))
    return TimeArray(found, dtype) if time_dtype(dtype) else found


def _filled(
    name: str, call: Function, dtypes: Any, like: Any, fill_value: Any, dtype: Any = None, **kw: Any
) -> Array:
    """`full` and `full_like`."""
    fill = np.asarray(fill_value, getattr(like, "dtype", None) if dtype is None else dtype)
    like, own = _ticks(like, getattr(like, "dtype", fill.dtype)), _ticks(fill, fill.dtype)[()]
    found = call(like, own, own.dtype, **kw)
    return TimeArray(found, fill.dtype) if time_dtype(fill) else found


def _blank(name: str, call: Function, dtypes: Any, like: Any, dtype: Any = None, **kw: Any) -> Any:
    """`zeros`, `ones_like` and so on."""
    dtype = np.dtype(like.dtype if dtype is None else dtype)
    found = call(_ticks(like, getattr(like, "dtype", dtype)), _ticks(dtype, dtype), **kw)
    return TimeArray(found, dtype) if time_dtype(dtype) else found


def _each(function: Function, *args: Any, out: Any = None, **options: Any) -> Any:
    """Apply one of NumPy's elementwise functions. NumPy itself gives the dtypes, or the error."""
    args = tuple(np.asarray(x) if isinstance(x, (list, tuple)) else _as_numpys(x) for x in args)
    arrays = {k: x for k, x in enumerate(args) if np.ndim(x) or isinstance(x, Array)}
    constants = {k: x for k, x in enumerate(args) if k not in arrays}
    if not arrays:
        return asarray(function(*args, **options))
    call = WithConstants(functools.partial(function, **options), constants)
    tried = call(*(np.empty(0, x.dtype) for x in arrays.values()))
    dtypes = [x.dtype for x in (tried if isinstance(tried, tuple) else [tried])]
    signature = f"{','.join(['()'] * len(arrays))}->{','.join(['()'] * len(dtypes))}"
    found = apply_gufunc(call, signature, *arrays.values(), output_dtypes=dtypes)
    if out is None:
        return found
    (out,) = out if isinstance(out, tuple) else (out,)
    out[...] = found.astype(out.dtype, casting="same_kind")
    return out


def _elementwise(name: str, call: Function, dtypes: Any, *args: Any, **kwargs: Any) -> Any:
    if name == "array_ufunc":
        ufunc, method, inputs, options = args
        return _each(ufunc, *inputs, **options) if method == "__call__" else _refused(ufunc, method)
    if name == "clip":
        bounds = [kwargs.pop(key, kwargs.pop(f"a_{key}", None)) for key in ("min", "max")]
        args = (*args, *bounds[len(args) - 1 :])
    return _each(getattr(np, name), *args, **kwargs)


def _refused(ufunc: np.ufunc, method: str) -> NoReturn:
    raise TypeError(f"{ufunc.__name__}.{method} does not take dates or durations on a mesh")


def _ordered(name: str, call: Function, dtypes: Any, *args: Any, **kwargs: Any) -> Any:
    """NaT is the least of the ticks. Taking one from each makes it the greatest, by wrapping round,
    which is where NumPy sorts it, and what lets it win or lose as NaN does."""
    dtype, shift = np.result_type(*dtypes), int(name not in ("min", "amin", "argmin", "nanmax"))
    with np.errstate(over="ignore"):
        keys = [_ticks(x, dtype) - shift if time_dtype(x) else x for x in args]
    found = call(*keys, **kwargs)
    indices = "arg" in name or name in ("searchsorted", "digitize")
    return found if indices else TimeArray(found + shift, dtype)


def _among(
    name: str, call: Function, dtypes: Any, x: Any, chosen: Any, invert: bool = False
) -> Any:
    x, chosen = _ticks((x, chosen), np.result_type(*dtypes))
    found = call(x, chosen) & (x != _NAT)
    return ~found if invert else found


def _summed(name: str, call: Function, dtypes: Any, x: Any, axis: Any = None, **kw: Any) -> Array:
    if x.dtype.kind == "M":
        raise TypeError(f"dates cannot be added up, so they have no {name}")
    kw, total = {key: own for key, own in kw.items() if own is not None}, call
    if name == "mean":
        total = statistics.sum
    ticks = _ticks(x, x.dtype)
    missing = total(ticks == _NAT, axis=axis, **kw) > 0
    found = TimeArray(where(missing, _NAT, total(ticks, axis=axis, **kw)), x.dtype)
    return found / (x.size // max(1, found.size)) if name == "mean" else found


def _differences(name: str, call: Function, dtypes: Any, x: Any, n: int = 1, axis: int = -1) -> Any:
    before = (slice(None),) * range(x.ndim)[axis]
    for _ in range(n):
        x = x[(*before, slice(1, None))] - x[(*before, slice(-1))]
    return x


def _in_place(name: str, call: Function, dtypes: Any, x: Any, other: Any) -> Any:
    return _each(getattr(np, name.split()[0]), x, other, out=None if x._is_scalar else x)


@dataclass
class WithConstants:
    """Calls a function with `constants` put back in their places among its arguments."""

    function: Function
    constants: dict[int, Any]

    @property
    def __name__(self) -> str:
        function = getattr(self.function, "func", self.function)
        return getattr(function, "__name__", type(function).__name__)

    def __call__(self, *blocks: Any, **kwargs: Any) -> Any:
        args = list(blocks)
        for place, constant in sorted(self.constants.items()):
            args.insert(place, constant)
        return self.function(*args, **kwargs)


@dataclass
class _OnTicks:
    """A function of times, as a function of their ticks."""

    function: Function
    inputs: list[np.dtype | None]
    outputs: dict[int, np.dtype] = field(default_factory=dict)  # given, or seen in a trial

    @property
    def __name__(self) -> str:
        return getattr(self.function, "__name__", type(self.function).__name__)

    def __call__(self, *blocks: Any, **kwargs: Any) -> Any:
        args = (x if own is None else x.view(own) for x, own in zip(blocks, self.inputs))
        found = self.function(*args, **kwargs)
        results = list(found) if isinstance(found, tuple) else [found]
        for k, x in enumerate(results):
            if dtype := time_dtype(x):
                results[k] = np.asarray(x, self.outputs.setdefault(k, dtype)).view(np.int64)
        return tuple(results) if isinstance(found, tuple) else results[0]


def apply_gufunc(func: Function, signature: str, /, *args: Any, **kwargs: Any) -> Any:
    """`sk.apply_gufunc`, for a function that may take or give times."""
    call, stated = _OnTicks(func, list(map(time_dtype, args))), kwargs.pop("output_dtypes", None)
    if stated is not None:
        stated = [np.dtype(x) for x in (stated if isinstance(stated, (list, tuple)) else [stated])]
        call.outputs = {k: dtype for k, dtype in enumerate(stated) if time_dtype(dtype)}
        stated = [_ticks(dtype, dtype) for dtype in stated]
    ticks = [x if own is None else _ticks(x, own) for x, own in zip(args, call.inputs)]
    found = applying.apply_gufunc(call, signature, *ticks, output_dtypes=stated, **kwargs)
    results = list(found) if isinstance(found, tuple) else [found]
    for k, dtype in call.outputs.items():
        results[k] = TimeArray(results[k], dtype)
    return tuple(results) if isinstance(found, tuple) else results[0]


def _applied(name: str, call: Function, dtypes: Any, *args: Any, **kwargs: Any) -> Any:
    options = {
        key: kwargs.pop(key)
        for key in list(kwargs)
        if key != "output_dtypes" and time_dtype(kwargs[key])
    }
    return apply_gufunc(functools.partial(args[0], **options), *args[1:], **kwargs)


_FUNCTIONS: dict[str, Any] = {
    name: function
    for function, names in {
        _moved: "get_item reshape ravel permute_dims transpose swapaxes moveaxis matrix_transpose "
        "expand_dims squeeze flip roll broadcast_to take take_along_axis repeat tile pad copy "
        "unstack sliding_window_view rechunk redistribute persist ascontiguousarray",
        _joined: "concat concatenate stack",
        _assigned: "set_item",
        _cast: "asarray astype",
        _viewed: "reinterpreted",
        _filled: "full full_like",
        _blank: "zeros ones empty zeros_like ones_like empty_like",
        _elementwise: "array_ufunc where clip",
        _ordered: "min amin max amax nanmin nanmax argmin argmax sort argsort searchsorted "
        "digitize",
        _among: "isin",
        _summed: "sum mean cumsum",
        _differences: "diff",
        _applied: "apply_gufunc",
    }.items()
    for name in names.split()
} | {f"{name} in place": _in_place for name in ("add", "subtract", "multiply", "divide")}
wrappers.TAKERS.append(_taker)
