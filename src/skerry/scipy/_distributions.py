"""SciPy's distributions, whose points and parameters may be on a mesh."""

import copy
import importlib
from dataclasses import dataclass
from types import MethodType
from typing import Any

import numpy as np

from skerry.integrations.patching import Function
from skerry.integrations.wrapping import has_ours
from skerry.scipy._lines import Elementwise
from skerry.scipy._tables import by_scipy, call_of, handled

_SHARED = "cdf interval isf logcdf logsf mean median ppf sf stats std var"
_KINDS = {"rv_continuous": f"{_SHARED} logpdf pdf", "rv_discrete": f"{_SHARED} logpmf pmf"}
_METHODS = {name for names in _KINDS.values() for name in names.split()}
PLACES = [f"scipy.stats:{kind}.{name}" for kind, names in _KINDS.items() for name in names.split()]


def _evaluated(method: Function, /, *args: Any, **kwargs: Any) -> Any:
    if not has_ours(args, kwargs):
        return method(*args, **kwargs)
    call = call_of(method, args, kwargs)
    if method.__self__.name == "poisson_binom":  # type: ignore[attr-defined]
        return by_scipy(call, "takes a list of probabilities, and not one for each element")
    return handled(Elementwise(), call)


class _StandIn:
    """It has no state of its own. All but the `_METHODS` is SciPy's object's, even its class."""

    _theirs: Any

    def __init__(self, theirs: Any) -> None:
        object.__setattr__(self, "_theirs", theirs)

    def _call(self, name: str, /, *args: Any, **kwargs: Any) -> Any:
        raise NotImplementedError

    def __getattr__(self, name: str) -> Any:
        found = getattr(self._theirs, name)
        if name not in _METHODS:
            return found

        def method(self: _StandIn, /, *args: Any, **kwargs: Any) -> Any:
            return self._call(name, *args, **kwargs)

        method.__name__, method.__doc__ = name, found.__doc__
        return MethodType(method, self)

    def __setattr__(self, name: str, value: Any) -> None:
        setattr(self._theirs, name, value)

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        return type(self._theirs)

    def __eq__(self, other: object) -> bool:
        return self._theirs is getattr(other, "_theirs", other)

    def __hash__(self) -> int:
        return hash(self._theirs)

    def __repr__(self) -> str:
        return repr(self._theirs)

    def __reduce_ex__(self, protocol: Any) -> tuple[Any, ...]:
        return type(self), (self._theirs,)

    def __copy__(self) -> "_StandIn":
        return type(self)(copy.copy(self._theirs))


class Distribution(_StandIn):
    """One of SciPy's, whose arguments may be on a mesh. Calling it fixes its parameters."""

    def _call(self, name: str, /, *args: Any, **kwargs: Any) -> Any:
        return _evaluated(getattr(self._theirs, name), *args, **kwargs)

    def freeze(self, *args: Any, **kwargs: Any) -> "Frozen":
        if not has_ours(args, kwargs) or self.name == "poisson_binom":
            return Frozen(self._theirs(*args, **kwargs))
        # SciPy would read the parameters, to find the ends of the support.
        frozen = self._theirs(*np.ones(len(args)), **dict.fromkeys(kwargs, np.float64(1)))
        frozen.args, frozen.kwds = args, kwargs
        del frozen.a, frozen.b
        return Frozen(frozen)

    __call__ = freeze


class Frozen(_StandIn):
    """A distribution with its parameters. SciPy's methods hand those on to its `dist`."""

    @property
    def dist(self) -> Distribution:
        return Distribution(self._theirs.dist)

    def _call(self, name: str, /, *args: Any, **kwargs: Any) -> Any:
        return getattr(type(self._theirs), name)(self, *args, **kwargs)

    def __getattr__(self, name: str) -> Any:
        if name in ("a", "b") and not hasattr(self._theirs, name):
            return getattr(self._theirs.dist(*self.args, **self.kwds), name)
        return super().__getattr__(name)


def ours(x: Any) -> Any:
    """What `skerry.scipy.stats` has in the place of one of SciPy's things."""
    return Distribution(x) if isinstance(x, tuple(map(_class_called, _KINDS))) else x


def _class_called(name: str) -> Any:
    return getattr(importlib.import_module("scipy.stats"), name)


@dataclass(frozen=True)
class _Inherited:
    """The method of SciPy's base class. A bound one travels by its name, and would arrive as the
    subclass's, which has already had its turn."""

    __self__: Any
    owner: str
    __name__: str

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        return getattr(_class_called(self.owner), self.__name__)(self.__self__, *args, **kwargs)


def patched(original: Function, theirs: Any, /, *args: Any, **kwargs: Any) -> Any:
    method = getattr(theirs, name := original.__name__)
    if getattr(method, "__wrapped__", None) is not original:  # An override has called `super()`.
        owner = next(kind for kind in _KINDS if isinstance(theirs, _class_called(kind)))
        method = _Inherited(theirs, owner, name)
    return _evaluated(method, *args, **kwargs)
