"""`scipy.interpolate`. An interpolator along an axis is only a recipe: each worker builds SciPy's
own for a block of lines, and evaluates it at once."""

import functools
import operator
import pkgutil
from dataclasses import replace
from typing import Any

import numpy as np

from skerry.api.array import Array
from skerry.api.calls import operation
from skerry.integrations.patching import Function
from skerry.integrations.wrapping import array_in
from skerry.ops.scipy_calls import Call, evaluated
from skerry.scipy._lines import (
    LONGEST,
    Elementwise,
    Lines,
    arrays_among,
    axes_of,
    made_up,
    prepared,
    trial,
)
from skerry.scipy._tables import Handler, argument, call_of, declare, each, has_ours, publish

_CLASSES = "Akima1DInterpolator CubicHermiteSpline CubicSpline PchipInterpolator interp1d"
_FACTORIES = "make_interp_spline make_lsq_spline make_smoothing_spline"
_TABLES = "BSpline PPoly interp1d"  # whose objects may be evaluated at points on a mesh
_OF_ANY_LINE = "axis", "bounds_error", "extrapolate", "fill_value", "k", "t", "x"  # attributes
_ALONG = Lines("y dydx")


class Interpolator:
    """What SciPy's would be for values that lie on a mesh."""

    def __init__(self, recipe: Call) -> None:
        vars(self).update(_recipe=recipe)

    def __call__(self, x: Any, *args: Any, **kwargs: Any) -> Any:
        if np.size(x) > LONGEST:
            raise ValueError(
                f"every line is evaluated at every point, and {np.size(x)} are too many. Give at "
                f"most {LONGEST} at a time"
            )
        return _ALONG(self._then("__call__", np.array(x), *args, **kwargs))

    def integrate(self, *args: Any, **kwargs: Any) -> Any:
        return _ALONG(self._then("integrate", *args, **kwargs))

    def derivative(self, nu: int = 1) -> "Interpolator":
        return Interpolator(self._then("derivative", nu))

    def antiderivative(self, nu: int = 1) -> "Interpolator":
        return Interpolator(self._then("antiderivative", nu))

    def _then(self, method: str, /, *args: Any, **kwargs: Any) -> Call:
        step = prepared(Call(method, args, kwargs), ())
        return replace(self._recipe, then=(*self._recipe.then, step))

    def __getattr__(self, name: str) -> Any:
        if name in _OF_ANY_LINE:
            return getattr(_for_one_line(array_in(self._recipe.given.values()), self._recipe), name)
        raise AttributeError(
            f"an interpolator of values on a mesh has no {name!r}. Call it, or use its derivative, "
            f"antiderivative or integrate. For the rest, make one from y.to_numpy()"
        )

    def __setattr__(self, name: str, value: Any) -> None:
        raise AttributeError(f"on a mesh, give {name} when the interpolator is made")


@operation
def _for_one_line(ours: Any, call: Call) -> Any:
    slots, axis = arrays_among(call, _ALONG.operands.split()), argument(call, "axis")
    return trial(call, made_up(call, {k: axes_of(axis, call.given[k].ndim) for k in slots}))


@operation
def _recipe(ours: Any, call: Call) -> Call:
    """It has copies, so that later writes to the arguments change nothing."""
    call = prepared(call, arrays_among(call, _ALONG.operands.split()))
    arrays = {k: x for k, x in call.given.items() if isinstance(x, (Array, np.ndarray, list))}
    call = call.having({slot: x.copy() for slot, x in arrays.items()})
    _for_one_line(ours, call)
    return call


def _made(call: Call) -> Interpolator:
    return Interpolator(_recipe(array_in(call.given.values()), call))


def _at_points(table: Any, x: Any, /, *args: Any, **kwargs: Any) -> Any:
    """An interpolator that the script holds, at points that lie on a mesh."""
    call = call_of(evaluated, (table, x, *args), kwargs)
    axis = getattr(table, "axis", 0)  # The points' dimensions take its place.

    def form(axes: Any, own: int, ndim: int) -> tuple[int, ...]:
        return (*range(axis), *range(ndim - own + axis, ndim))

    return Elementwise(form=form).over(call, {1: ()})


def _initialised(original: Function, self: Any, /, *args: Any, **kwargs: Any) -> None:
    """The object stays an instance of SciPy's class, but has our methods."""
    recipe = _made(call_of(f"scipy.interpolate:{type(self).__name__}", args, kwargs))._recipe
    self.__class__ = _on_mesh(self.__class__)
    Interpolator.__init__(self, recipe)


@functools.cache
def _on_mesh(kind: type) -> type:
    methods = {name: x for name, x in vars(Interpolator).items() if callable(x)}
    # Its slots and properties have nothing behind them, and so would not reach `__getattr__`.
    hidden = {name: property(operator.methodcaller("__getattr__", name)) for name in _OF_ANY_LINE}
    return type(kind.__name__, (kind,), methods | hidden)


def _is_scipys_own(args: Any, kwargs: Any) -> bool:
    kind = type(args[0])
    is_listed = kind.__name__ in _CLASSES.split() and kind.__module__.startswith("scipy.")
    return is_listed and has_ours(args, kwargs)


def _class(kind: type) -> type:
    """SciPy's class, as the patches would make it."""
    place = f"scipy.interpolate:{kind.__name__}"

    def __new__(cls: type, *args: Any, **kwargs: Any) -> Any:
        if has_ours(args, kwargs) and cls is ours:
            return _made(call_of(place, args, kwargs))
        return object.__new__(cls)

    def __call__(self: Any, x: Any, *args: Any, **kwargs: Any) -> Any:
        if not has_ours([x], {}):
            return pkgutil.resolve_name(f"{place}.__call__")(self, x, *args, **kwargs)
        return _at_points(self, x, *args, **kwargs)

    members = {"__new__": __new__, "__call__": __call__, "__doc__": kind.__doc__}
    ours = type(kind.__name__, (kind,), members | {"__module__": __name__})
    return ours


TABLE: dict[str, Handler] = {
    **each(_FACTORIES, _made),
    **each("pchip_interpolate", Lines("yi")),
}
publish(__name__, TABLE, dict.fromkeys(_CLASSES.split(), _class))
declare(
    __name__,
    "scipy.interpolate:classes",
    _initialised,
    *(f"scipy.interpolate:{name}.__init__" for name in _CLASSES.split()),
    applies=_is_scipys_own,
)
declare(
    __name__,
    "scipy.interpolate:points",
    lambda original, /, *args, **kwargs: _at_points(*args, **kwargs),
    *(f"scipy.interpolate:{name}.__call__" for name in _TABLES.split()),
    applies=lambda args, _: has_ours(args[1:2], {}),
)
