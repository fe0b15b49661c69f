"""pandas knows only NumPy's scalars and Python's, and misreads ours with no error.

It asks them nothing by which they could tell, so they are read at each entrance to a table. These
wrappers only convert arguments and results, so they do not depend on the version of pandas.
"""

import functools
import itertools
import threading
from collections.abc import Collection, Set
from contextvars import ContextVar
from typing import Any

import numpy as np
import pandas  # If another thread is importing it, that must end before it is patched.

from skerry.api.array import Array
from skerry.api.time_array import TimeArray
from skerry.integrations.patching import Function
from skerry.integrations.wrapping import setting, wraps

_has_left_one = threading.Event()  # Some table may hold a scalar of a dry run's.
_is_printing = ContextVar("is_printing", default=False)


def _has_ours(items: Any, within: tuple[type, ...] = (tuple,)) -> bool:
    kinds = set(map(type, items))
    if any(issubclass(kind, Array) for kind in kinds):
        return True
    if kinds.isdisjoint(within):
        return False
    rows = (x for x in items if type(x) in within)
    return _has_ours(list(itertools.chain.from_iterable(rows)), within)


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
    if dtype is None and not isinstance(x, Collection) and pandas.api.types.is_list_like(x):
        x = list(x)  # It may be one that can be read only once.
    is_listed = dtype is None and isinstance(x, Collection) and not isinstance(x, Set)
    return list(map(_read, x)) if is_listed and _has_ours(x) else x


@wraps("pandas.core.algorithms:isin", always=True)
def _isin(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    """Its table takes whatever cannot be hashed to have a hash of zero."""
    return original(*map(_as_numpys, args), **{k: _as_numpys(x) for k, x in kwargs.items()})


@wraps(
    "pandas.core.internals.managers:BaseBlockManager.replace_list",
    "pandas.core.internals.managers:BaseBlockManager.replace",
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
    """It would take our truth values, or a list of them, for positions or labels 0 and 1."""
    if isinstance(key, Array):
        return key.dtype == bool and key.ndim > 0
    return original(key) or (isinstance(key, list) and bool(key) and all(map(_is_truth, key)))


def _read_if_scalar(x: Any) -> Any:
    """An array of no dimensions counts as one, since pandas often unpacks NumPy's."""
    if not issubclass(type(x), Array) or x.ndim:
        return x
    if x.mesh.dry_run:  # It must not end at a table that it never uses.
        _has_left_one.set()
        return x
    return np.array(x)[()]


def _with_scalars_read(x: Any) -> Any:
    """`x` itself, unless it is one of our scalars, or a list or an array of objects with some."""
    if type(x) in (list, tuple):
        return type(x)(map(_with_scalars_read, x)) if _has_ours(x, (list, tuple)) else x
    if type(x) is not np.ndarray:
        return _read_if_scalar(x)
    if x.dtype != object:
        return x
    kind = pandas.api.types.infer_dtype(x, skipna=True)  # This is quicker than our search.
    if not (kind.startswith(("mixed", "unknown")) and _has_ours(x.flat, ())):
        return x
    return np.fromiter(map(_read_if_scalar, x.flat), object, x.size).reshape(x.shape)


@wraps(
    "pandas._libs.lib:maybe_convert_objects",
    "pandas.core.dtypes.cast:construct_1d_arraylike_from_scalar",
    "pandas.core.dtypes.cast:infer_dtype_from_scalar",
    "pandas.core.dtypes.cast:maybe_promote",
    "pandas.core.dtypes.cast:np_can_hold_element",
    "pandas.core.indexes.base:Index.insert",
    "pandas.core.internals.managers:BaseBlockManager.apply",
    "pandas.core.ops.array_ops:comparison_op",
    always=True,
)
def _reading_arguments(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    """They choose a dtype by the type of what they are given, or put that in a column."""
    named = {name: _with_scalars_read(x) for name, x in kwargs.items()}
    return original(*map(_with_scalars_read, args), **named)


def _is_operand_to_read(args: tuple[Any, ...], _: Any) -> bool:
    if not (args and isinstance(x := args[0], Array)):
        return False
    return x.ndim > 0 if isinstance(x, TimeArray) else not x.mesh.dry_run


@wraps("pandas.core.ops.common:item_from_zerodim", applies=_is_operand_to_read)
def _reading_operand(original: Function, /, *args: Any) -> Any:
    """Each operand passes through here. Any of times but NumPy's is taken for one of pandas's,
    its durations cannot hold what they make of our numbers, and beside `&` it takes our integers
    for truth values."""
    return original(*map(_read, args))


@wraps("pandas:array", "pandas:Series.case_when")
def _reading_arrays(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    """They too choose a dtype, and would take our arrays for lists."""
    named = {name: _read(x) for name, x in kwargs.items()}
    return _reading_arguments(original, *map(_read, args), **named)


@wraps(
    "pandas.core.construction:sanitize_array",
    "pandas.core.internals.blocks:maybe_coerce_values",
    always=True,
)
def _reading_result(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    """What they return becomes a column. That is our array if NumPy has passed a call on to us."""
    column = original(*args, **kwargs)
    return np.array(column) if isinstance(column, Array) else _with_scalars_read(column)


@wraps("pandas._libs.lib:map_infer", "pandas._libs.lib:map_infer_mask", always=True)
def _mapped(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    read = _with_scalars_read(result := original(*args, **kwargs))
    is_typed = read is not result and kwargs.get("convert", True)
    return pandas._libs.lib.maybe_convert_objects(read) if is_typed else read


@wraps("pandas._libs.missing:isnaobj", always=True)
def _finding_gaps(original: Function, objects: Any, /, *args: Any, **kwargs: Any) -> Any:
    """Nobody can tell whether a dry run's scalar is a gap, so this raises as a read does."""
    if not _is_printing.get():
        objects = _with_scalars_read(objects)
        objects = _as_numpys(objects) if _has_left_one.is_set() else objects
    return original(objects, *args, **kwargs)


wraps("pandas.io.formats.format:format_array", always=True)(setting(_is_printing))
