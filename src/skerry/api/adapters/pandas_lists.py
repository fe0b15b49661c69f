"""pandas knows only NumPy's scalars and Python's, and misreads a list of ours with no error.

It asks them nothing by which they could tell. These wrappers only convert arguments, so they do not
depend on the version of pandas.
"""

import functools
import itertools
from collections.abc import Collection, Iterable, Set
from typing import Any

import numpy as np
import pandas  # noqa: F401  If another thread is importing it, that must end before it is patched.

from skerry.api.adapters.patching import Function
from skerry.api.adapters.wrapping import wraps
from skerry.api.array import Array


def _has_ours(items: Any) -> bool:
    kinds = set(map(type, items))
    if any(issubclass(kind, Array) for kind in kinds):
        return True
    rows = (x for x in items if type(x) is tuple)
    return tuple in kinds and _has_ours(list(itertools.chain.from_iterable(rows)))


def _read(x: Any) -> Any:
    if isinstance(x, Array):
        return np.array(x)[()] if x._is_scalar else np.array(x)
    return tuple(map(_read, x)) if type(x) is tuple else x


def _as_numpys(x: Any) -> Any:
    """What pandas would have been given in its place, had the script used NumPy's arrays."""
    if isinstance(x, Array):
        return _read(x)
    if isinstance(dtype := getattr(x, "dtype", None), np.dtype):
        if dtype.kind == "O" and _has_ours(items := np.asarray(x).ravel()):
            return np.fromiter(map(_read, items), object, len(items)).reshape(x.shape)
        return x
    if dtype is None and isinstance(x, Iterable) and not isinstance(x, Collection):
        x = list(x)  # It may be one that can be read only once.
    is_listed = dtype is None and isinstance(x, Collection) and not isinstance(x, Set)
    return list(map(_read, x)) if is_listed and _has_ours(x) else x


@wraps("pandas.core.algorithms:isin", always=True)
def _isin(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    """Its table takes whatever cannot be hashed to have a hash of zero."""
    return original(*map(_as_numpys, args), **{k: _as_numpys(x) for k, x in kwargs.items()})


@wraps(
    "pandas.core.internals.managers:BaseBlockManager.replace_list",
    "pandas.core.arrays.datetimelike:DatetimeLikeArrayMixin.isin",
    always=True,
)
def _matching(original: Function, holder: Any, /, *args: Any, **kwargs: Any) -> Any:
    """They conclude from the type of what they are given that nothing can equal it."""
    return _isin(functools.partial(original, holder), *args, **kwargs)


def _is_truth(x: Any) -> bool:
    return isinstance(x, (bool, np.bool_)) or (
        isinstance(x, Array) and x._is_scalar and x.dtype == bool
    )


@wraps("pandas.core.common:is_bool_indexer", always=True)
def _is_mask(original: Function, key: Any) -> Any:
    """It would take a list of our truth values for the positions or the labels 0 and 1."""
    return original(key) or (isinstance(key, list) and bool(key) and all(map(_is_truth, key)))
