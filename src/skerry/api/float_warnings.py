"""Raises NumPy's floating-point warnings where a filter turns them into errors.

Under such a filter a result is computed as usual, and then passes through a step that checks it.
What that finds is an error in the data like any other. See journal/warnings-as-errors.md.
"""

import warnings
from collections.abc import Callable, Sequence
from contextvars import ContextVar
from typing import Any, NamedTuple, TypeVar, cast

import numpy as np

from skerry.api import catching, chunks
from skerry.api.float_errors import DIVISIONS
from skerry.api.handle import Handle
from skerry.driver import hooks, operations
from skerry.driver.program import sites
from skerry.driver.program.graph import Value
from skerry.ops.elementwise import Bound, Signalling, unless
from skerry.worker.functions import Cast

Function = Callable[..., Any]
_A = TypeVar("_A", bound=Handle)

# How NumPy words each kind of error.
_WORDS = {
    "divide": "divide by zero",
    "over": "overflow",
    "under": "underflow",
    "invalid": "invalid value",
}
_SUMS = "sum", "prod", "mean", "nansum", "nanprod", "nanmean", "average", "trace"
_SCANS = "cumsum", "cumprod", "nancumsum", "nancumprod", "cumulative_sum", "cumulative_prod"
# The operations that give infinity for finite operands only by an overflow, and the step that
# NumPy's warning then names.
_MAY_OVERFLOW = {
    **dict.fromkeys((*_SUMS, "reduce"), "reduce"),
    **dict.fromkeys((*_SCANS, "accumulate"), "accumulate"),
    **dict.fromkeys(("var", "std", "nanvar", "nanstd"), "square"),
    **dict.fromkeys(("dot", "tensordot", "cov", "norm"), "dot"),
    **dict.fromkeys(("diff", "ptp"), "subtract"),
    **dict.fromkeys(("outer", "kron"), "multiply"),
    **{name: name for name in ("matmul", "vecdot", "fft", "ifft", "rfft", "irfft")},
}
# These modules only pass a call on. Any other of ours may compute elements that it then discards.
_PASSING = (
    *("skerry.api.calls", "skerry.api.methods", "skerry.api.protocols", __name__),
    *("skerry.api.functions.elementwise", "skerry.api.tracebacks"),
    *("skerry.driver.hooks", "skerry.tools."),
)


class Watch(NamedTuple):
    """For one call of a ufunc or a cast."""

    module: str
    line: int
    mask: Value | bool = True  # the ufunc's `where`


watch = ContextVar[Watch | None]("watch", default=None)
_last: tuple[list[Any], bool] = [], False


def may_be_errors() -> bool:
    """As a rule there is no such filter, and this is all that an operation pays."""
    global _last
    filters, answer = _last
    if filters != warnings.filters:
        filters = list(warnings.filters)
        answer = any(x[0] == "error" and issubclass(RuntimeWarning, x[2]) for x in filters)
        _last = filters, answer
    return answer


def watched(operation: Function, /, *args: Any, **kwargs: Any) -> Any:
    """Call an operation while warnings `may_be_errors`."""
    caller = Watch(*sites.caller_beyond(_PASSING))
    if caller.module.partition(".")[0] == "skerry":
        return operation(*args, **kwargs)
    name, options = operation.__name__, kwargs
    is_direct = hasattr(operation, "ufunc") or name in ("astype", "in_place")
    if name == "array_ufunc":
        ufunc, method, _, options = args
        is_direct = method in ("__call__", "outer")
        name = ufunc.__name__ if is_direct else method
    if name in _MAY_OVERFLOW:
        message = f"overflow encountered in {_MAY_OVERFLOW[name]}"
        if options.get("out") is None and _is_an_error("over", message, caller):
            return _unless_it_overflows(operation, args, kwargs, message)
    elif is_direct:
        with hooks.setting(watch, caller):
            return operation(*args, **kwargs)
    return operation(*args, **kwargs)


def only_where(mask: Callable[[], Value]) -> None:
    """For the rest of this operation, only the elements that a mask selects are checked."""
    if caller := watch.get():
        watch.set(caller._replace(mask=mask()))


def checked(result: _A, function: Function, operands: Sequence[Any], **options: Any) -> _A:
    """`result`, which under a `watch` raises if NumPy warns as it applies a ufunc or a cast to
    these values and scalars."""
    if not (caller := watch.get()) or not isinstance(function, (np.ufunc, Cast)):
        return result
    name = "cast" if isinstance(function, Cast) else function.__name__
    messages = {kind: f"{words} encountered in {name}" for kind, words in _WORDS.items()}
    kinds = tuple(kind for kind, text in messages.items() if _is_an_error(kind, text, caller))
    has_floats = result._spec.dtype.kind in "fc" or (
        name == "cast" and operands[0].dtype.kind in "fc"
    )
    if not kinds or not (has_floats or function in DIVISIONS):
        return result
    check = Signalling(function, kinds, tuple(options.items()))
    return cast(_A, _through(check, result, caller.mask, *operands))


def _is_an_error(kind: str, message: str, caller: Watch) -> bool:
    """By the first filter that matches, as in `warnings.warn`."""

    def matches(pattern: Any, text: str) -> bool:
        if isinstance(pattern, str):
            return pattern == text
        return pattern is None or bool(pattern.match(text))

    if np.geterr()[kind] != "warn":  # type: ignore[literal-required]
        return False
    for action, words, category, module, line in warnings.filters:
        is_there = matches(module, caller.module) and line in (0, caller.line)
        if is_there and issubclass(RuntimeWarning, category) and matches(words, message):
            return action == "error"
    return False


def _unless_it_overflows(
    operation: Function, args: tuple[Any, ...], kwargs: dict[str, Any], message: str
) -> Any:
    """An element has overflowed if it is not finite, but would be if its finite terms were ones."""

    def with_ones(x: Any) -> Any:
        if type(x) is tuple:
            return tuple(map(with_ones, x))
        has_floats = isinstance(x, Handle) and x._spec.dtype.kind in "fc"
        return np.where(np.isfinite(x), 1, x) if has_floats else x

    result = operation(*args, **kwargs)
    has_floats = isinstance(result, Handle) and result._spec.dtype.kind in "fc"
    # Windows would be built, and an operand that is given back, as by `diff`, must stay itself.
    if not has_floats or any(x._windows or x is result for x in chunks.arrays_among(args)):
        return result
    wrong = ~np.isfinite(result) & np.isfinite(operation(*with_ones(args), **kwargs))
    return _through(Bound(unless, constants=(RuntimeWarning, message)), result, wrong._get())


def _through(check: Function, result: Any, *operands: Any) -> Any:
    """An array like `result`, whose elements come through `check`."""

    def make() -> Any:
        return type(result)(operations.elementwise(check, [result._get(), *operands]))

    passed = catching.checked(RuntimeWarning, make)._as_scalar(result._is_scalar)
    passed._permuted, passed._fortran = result._permuted, result._fortran
    return chunks.alike(passed, result) if passed.shape == result.shape else passed
