"""Our operations, when a function that was sent to the workers calls them on its blocks.

It may have taken us for its array namespace, as xarray's `quantile` does. A worker has no mesh, so
NumPy's function of the same name does the work, and must give what ours would in the script.
"""

from collections.abc import Callable
from typing import Any

import numpy as np

from skerry.api import wrappers


class _Result(np.ndarray):
    """It stands for one of our arrays. Those have views, and any other array is copied in."""


def _argsort(x: Any, /, axis: Any = -1, kind: Any = None, *, stable: Any = True) -> Any:
    return np.argsort(x, axis, stable=True)


def _complex(x: np.ndarray) -> np.ndarray:
    return x.astype(np.result_type(x, 1j))


# For those of NumPy's functions that give something else than ours.
_INSTEAD: dict[Any, Callable[..., Any]] = {
    np.argsort: _argsort,
    np.empty: np.zeros,
    np.empty_like: np.zeros_like,
    np.linalg.eig: lambda x: type(pair := np.linalg.eig(x))(*map(_complex, pair)),
    np.linalg.eigvals: lambda x: _complex(np.linalg.eigvals(x)),
}


def call(namesake: Callable[..., Any], args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
    args = tuple(map(_numbers_of, args))
    kwargs = {key: _numbers_of(x) for key, x in kwargs.items() if key not in ("placements", "mesh")}
    result = _INSTEAD.get(namesake, namesake)(*args, **kwargs)
    return _as_ours(result, [x for x in (*args, *kwargs.values()) if type(x) is np.ndarray])


def _numbers_of(x: Any) -> Any:
    """NumPy would call the methods of xarray's or pandas's arrays, which skip gaps."""
    is_array = hasattr(type(x), "__array__") and not isinstance(x, (_Result, np.generic))
    return np.asarray(wrappers.unmasked(x)) if is_array else x


def _as_ours(result: Any, others: list[np.ndarray]) -> Any:
    """It shares no memory with `others`."""
    if isinstance(result, (list, tuple)):
        return getattr(result, "_make", type(result))(_as_ours(x, others) for x in result)
    if type(result) is not np.ndarray:
        return result
    is_shared = any(np.may_share_memory(result, x) for x in others)
    return (result.copy("K") if is_shared else result).view(_Result)
