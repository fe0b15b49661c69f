"""What a user's function is given, besides its blocks.

A worker has one set of the arguments that go to every block. If the function changed one in place,
the next block would see that, so each call gets copies.
"""

import contextlib
import copy
import functools
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from skerry.shipping.capture import Restored, WithConstants, name_of
from skerry.shipping.pickling.namespaces import OrderedSet


def own_copy(x: Any) -> Any:
    """Of an array of NumPy's, xarray's or pandas', or of a plain container or a partial of such."""
    if type(x) is functools.partial:
        return functools.partial(x.func, *own_copy(x.args), **own_copy(x.keywords))
    if type(x) in (list, tuple, set):
        return type(x)(map(own_copy, x))
    if type(x) is OrderedSet:  # This is how a set of the driver's arrives.
        return copy.copy(x)
    if type(x) is dict:
        return {key: own_copy(item) for key, item in x.items()}
    if isinstance(x, np.ndarray):
        return x.copy("K")
    package, name = type(x).__module__.partition(".")[0], type(x).__name__
    if package == "xarray" and name in ("DataArray", "Dataset", "Variable"):
        return x.copy(deep=True)
    return x.copy() if package == "pandas" and name in ("Series", "DataFrame") else x


def with_own_constants(call: WithConstants) -> WithConstants:
    return WithConstants(own_copy(call.function), own_copy(call.constants))


class WithCopies(functools.partial[Any]):
    """Like `functools.partial`, but each call gets copies of the keywords."""

    def __call__(self, /, *args: Any, **kwargs: Any) -> Any:
        return self.func(*self.args, *args, **own_copy(self.keywords) | kwargs)


@dataclass
class OnCopies:
    """Makes `call` with copies of its keywords and its constants."""

    call: Restored

    @property
    def __name__(self) -> str:
        return self.call.__name__

    def __call__(self, *blocks: Any) -> Any:
        inner = with_own_constants(self.call.function)
        return replace(self.call, function=inner, kwargs=own_copy(self.call.kwargs))(*blocks)


@dataclass
class OnPythonNumbers:
    """Calls a function of elements as `np.vectorize` does, with Python's own numbers.

    Dask gives it NumPy's, and scripts rely on that too: `1 / h` of a zero is then infinite, and
    `h**0.5` of a negative is NaN. So it gets those wherever `np.vectorize` would have raised.
    """

    function: Callable[..., Any]
    is_real: bool  # its results' dtypes have been stated, and none is complex

    @property
    def __name__(self) -> str:
        return name_of(self.function)

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        plain = (
            x.item() if isinstance(x, np.generic) and x.dtype.kind in "biufc" else x for x in args
        )
        with contextlib.suppress(ArithmeticError, AttributeError, IndexError, TypeError):
            returned = self.function(*plain, **kwargs)
            results = returned if type(returned) is tuple else (returned,)
            if not (self.is_real and any(isinstance(x, complex) for x in results)):
                return returned
        return self.function(*args, **kwargs)
