"""The order in memory that NumPy's array would have, in place of each of ours.

It changes no element. It only decides whether a reshape is a view or a copy, and so whether a write
shows in both arrays. `Handle._permuted` says that NumPy might hold the root of the array's family
in some order other than C's. If a write then depends on it, that write is refused.

Most of NumPy's functions lay a result out like their operands, so that is the default. It is
applied once, as a new array is handed to the user. An exception declares its convention.
"""

import functools
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import numpy as np

from skerry.api.handle import Handle
from skerry.units import KiB

_REUSED = 256 * KiB  # NumPy writes over a temporary operand from this size, and keeps its order
_WITH_ORDERS = (np.ndarray, list, tuple, dict)  # arguments that have an order, or may hold one

# Given a result and the call's arguments: False for C order, "F" for Fortran's, True for some
# other, None for the operands' order.
Convention = Callable[..., bool | str | None]


def c_order(*_: Any, **__: Any) -> bool:
    return False


def other_order(*_: Any, **__: Any) -> bool:
    return True


def c_unless_batched(result: Handle, *_: Any, **__: Any) -> bool | None:
    return False if len(result._spec.shape) <= 2 else None


def line_by_line(result: Handle, x: Any, q: Any, *_: Any, **__: Any) -> bool | None:
    """Skipping NaN, NumPy moves the quantiles' axis to the front afterwards."""
    return (np.ndim(q) > 0 and len(result._spec.shape) > 1) or None


def of_counts(
    result: Handle, sample: Any, bins: Any = 0, range: Any = 0, density: Any = 0, *_: Any, **__: Any
) -> bool:
    """NumPy's counts are the middle of a larger array."""
    return not density and len(result._spec.shape) > 1


def as_asked(position: int, default: str) -> Convention:
    """For a function that takes NumPy's `order`. "A" and "K" follow its first argument."""

    def convention(result: Handle, *args: Any, **kwargs: Any) -> str | None:
        order = args[position] if len(args) > position else kwargs.get("order")
        order = checked_order(order or default)
        like: Any = args[0] if args else None
        settled = isinstance(like, Handle) and like._permuted is not None
        if order in "AK" and settled and like._spec.shape == result._spec.shape:
            return next((way for way in "CF" if like._is_contiguous(way)), None)
        return order if order in "CF" else None

    return convention


def checked_order(order: str) -> str:
    if str(order).upper() not in ("C", "F", "A", "K"):
        raise ValueError(f"order must be one of 'C', 'F', 'A', or 'K' (got {order!r})")
    return order.upper()


def with_convention(function: Callable[..., Any], convention: Convention) -> Callable[..., Any]:
    """`function`, which also sets its new results' order as NumPy's namesake does."""

    @functools.wraps(function)
    def ordered(*args: Any, **kwargs: Any) -> Any:
        returned = function(*args, **kwargs)
        for result in returned if isinstance(returned, tuple) else (returned,):
            if isinstance(result, Handle) and not any(_shares(result, x) for x in args):
                set_order(result, convention(result, *args, **kwargs))
        return returned

    return ordered


def set_order(result: Handle, order: bool | str | None) -> None:
    """Give a new array what a convention says."""
    result._fortran = order == "F" and len(result._spec.shape) > 1
    result._permuted = result._fortran if isinstance(order, str) else order


def inherited(is_elementwise: bool, result: Handle, arguments: Iterable[Any]) -> bool:
    """Whether a new result takes an order other than C's from the arguments of its function."""
    shape = result._spec.layout.shape
    if len(shape) < 2:
        return False
    for x in arguments:  # the usual case, as quickly as it can be told
        if x._permuted or x._chain if isinstance(x, Handle) else isinstance(x, _WITH_ORDERS):
            break
    else:
        return False
    orders = list(_orders(arguments))
    if not any(permuted for _, permuted in orders):
        return False
    full = {permuted for lengths, permuted in orders if lengths == shape}
    c_wins = False in full and (True not in full or result._spec.nbytes < _REUSED)
    return not (c_wins and is_elementwise)


def _orders(arguments: Iterable[Any]) -> Iterator[tuple[tuple[int, ...], bool]]:
    """The shape of each array among `arguments`, and whether it may be out of C order."""
    for x in arguments:
        if isinstance(x, Handle):
            yield x._spec.shape, bool(x._permuted) or any(view.permutes for view in x._chain)
        elif isinstance(x, np.ndarray):
            yield x.shape, not x.flags.c_contiguous
        elif isinstance(x, (list, tuple, dict)):
            yield from _orders(x.values() if isinstance(x, dict) else x)


def _shares(result: Handle, x: Any) -> bool:
    family = result._family
    return x is result or (family is not None and isinstance(x, Handle) and x._family is family)
