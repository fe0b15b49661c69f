"""`nan_policy` for `scipy.stats`, when `SCIPY_ARRAY_API` lets its functions keep our arrays.

One decorator gives most of them `axis`, `keepdims` and `nan_policy`. For an array of several
dimensions that is not NumPy's, it drops the policy, and passes the gaps on to code that may rank
them as numbers. So the decorator still lines the samples up, but is given another function to call.
"""

import dataclasses
import functools
import inspect
import pkgutil
import sys
from collections.abc import Iterator
from types import CellType, FunctionType
from typing import Any

import numpy as np
from scipy._lib._array_api import SCIPY_ARRAY_API
from scipy.stats._axis_nan_policy import _axis_nan_policy_factory

from skerry.api.array import Array
from skerry.api.functions.applying import apply_gufunc
from skerry.integrations.wrapping import Function, count_import, mesh_of, sk, wraps

_DECORATED = _axis_nan_policy_factory(tuple)(lambda sample: sample).__code__
_WORKSPACE = 64  # bytes for each element of a sample: the samples joined, ranked and centred


def _places() -> Iterator[str]:
    """Where each function that has the decorator is defined. Some have another on top of it."""
    for name, module in sorted(sys.modules.copy().items()):
        for path, function in vars(module).items() if name.startswith("scipy.stats.") else ():
            while isinstance(function, FunctionType) and function.__module__ == name:
                if function.__code__ is _DECORATED:
                    yield f"{name}:{path}"
                path, function = f"{path}.__wrapped__", getattr(function, "__wrapped__", None)


def _parts(decorated: Function) -> dict[str, Any]:
    """What the decorator was told about a function, and the function itself."""
    return dict(inspect.getclosurevars(decorated).nonlocals)


@functools.cache
def _found(place: str) -> tuple[Function, Function]:
    """A function, and what takes its result apart."""
    public = pkgutil.resolve_name(place)
    decorated = inspect.unwrap(public, stop=lambda f: f.__code__ is _DECORATED)
    return public, _parts(decorated)["result_to_tuple"]


@dataclasses.dataclass(frozen=True)
class _OnOneLine:
    """A function of SciPy's as a worker calls it. SciPy too takes one line at a time if any has a
    gap, and a test may choose its method by the ties in all the lines that it is given."""

    place: str
    keywords: tuple[str, ...]  # the names of the last samples
    options: dict[str, Any]
    count: int

    def __call__(self, *samples: np.ndarray) -> np.ndarray:
        public, to_tuple = _found(self.place)
        split = len(samples) - len(self.keywords)
        named = dict(zip(self.keywords, samples[split:]))
        result = public(*samples[:split], **named, **self.options)
        return np.array(to_tuple(result, self.count))


def _obeying(decorated: Function, policy: str, /, *args: Any, **kwargs: Any) -> Any:
    """What the decorator calls, with samples that lie along their last dimension."""
    parts = _parts(decorated)
    bare, override, count = parts["hypotest_fun_in"], parts["override"], parts["n_outputs"]
    keywords = tuple(name for name in parts["kwd_samples"] if kwargs.get(name) is not None)
    samples = [*args, *(kwargs[name] for name in keywords)]
    if not all(isinstance(x, Array) and x.ndim > 1 for x in samples):
        return bare(*args, **kwargs)  # The decorator has dealt with a single line's gaps.
    count = count(kwargs) if callable(count) else count
    gaps = functools.reduce(sk.logical_or, [sk.isnan(x).any(-1) for x in samples])
    takes_lines = "axis" in inspect.signature(bare).parameters and not override["vectorization"]
    if policy == "propagate" and not override["nan_propagation"]:
        has_gaps = False  # The function has its own rule for them.
    else:
        has_gaps = policy == "omit" if gaps.mesh.dry_run else bool(gaps.any())
    if has_gaps and policy == "raise":
        raise ValueError("The input contains nan values")
    if takes_lines and not has_gaps:
        return bare(*args, **kwargs)
    dtype = np.result_type(*(x.dtype for x in samples), 1.0)
    options = {name: x for name, x in kwargs.items() if name not in keywords}
    place = f"{bare.__module__}:{bare.__qualname__}"
    call = _OnOneLine(place, keywords, options | {"nan_policy": policy}, count)
    if dtype != np.float64 and gaps.size and not gaps.mesh.dry_run:
        # Some tests widen their results, as a p-value may be far too small for single precision.
        # SciPy too takes the dtype from the first line.
        dtype = call(*(x[(0,) * (x.ndim - 1)].to_numpy() for x in samples)).dtype
    signature = ",".join(f"(n{k})" for k in range(len(samples))) + "->(results)"
    count_import(gaps, "scipy.stats")
    stated: Any = {"output_dtypes": dtype, "output_sizes": {"results": count}, "vectorize": True}
    results = apply_gufunc(call, signature, *samples, **stated, workspace=_WORKSPACE * len(samples))
    return parts["tuple_to_result"](*sk.unstack(results, axis=-1))


def _with_policy(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    if kwargs.pop("_no_deco", False):  # One of SciPy's functions is calling another.
        return original(*args, _no_deco=True, **kwargs)
    given = inspect.signature(original).bind_partial(*args).arguments | kwargs
    if (policy := given.get("nan_policy", "propagate")) not in ("propagate", "omit", "raise"):
        raise ValueError("nan_policy must be one of 'propagate', 'omit' and 'raise'")
    parts = _parts(original)
    called: Any = functools.partial(_obeying, original, policy)
    called.__signature__ = inspect.signature(parts["hypotest_fun_in"])
    parts["hypotest_fun_in"] = called
    cells = tuple(CellType(parts[name]) for name in original.__code__.co_freevars)
    # SciPy skips its decorator for an array whose first element it fails to read, for any reason.
    # Only a single line in a dry run needs that, as the decorator would look for its gaps.
    is_dry = mesh_of(args, kwargs).dry_run
    names = original.__globals__ | {"is_lazy_array": lambda x: is_dry and np.ndim(x) < 2}
    return FunctionType(original.__code__, names, closure=cells)(*args, _no_deco=False, **kwargs)


if SCIPY_ARRAY_API:  # Otherwise SciPy reads our arrays into NumPy's, and is right.
    wraps(*_places(), name="scipy.stats:nan_policy", in_place=True)(_with_policy)
