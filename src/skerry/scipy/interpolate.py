"""`scipy.interpolate`. An interpolator along an axis is only a recipe: each worker builds SciPy's
own for a block of lines, and evaluates it at once."""

import abc
import functools
import operator
import pkgutil
from dataclasses import replace
from typing import Any

import numpy as np

from skerry.api.array import Array
from skerry.api.calls import operation
from skerry.integrations import points
from skerry.integrations.patching import Function
from skerry.integrations.wrapping import array_in, has_ours
from skerry.ops.scipy_calls import Call
from skerry.scipy._lines import (
    LONGEST,
    Elementwise,
    Lines,
    Operands,
    arrays_among,
    axes_of,
    made_up,
    prepared,
    trial,
)
from skerry.scipy._tables import (
    Handler,
    argument,
    bound,
    by_scipy,
    call_of,
    changed,
    declare,
    each,
    handled,
    publish,
    read,
)

# Not Akima's, whose slopes for one line depend on the largest of all the lines.
_CLASSES = "CubicHermiteSpline CubicSpline PchipInterpolator interp1d"
_FACTORIES = "make_interp_spline make_lsq_spline make_smoothing_spline"
_TABLES = "BSpline PPoly interp1d"  # whose objects may be evaluated at points on a mesh
_GRID = "RegularGridInterpolator"
_OF_ANY_LINE = "axis", "bounds_error", "extrapolate", "fill_value", "k", "t", "x"  # attributes


class _Along(Lines):
    def tried(self, call: Call, operands: Operands) -> list[Any]:
        """Zeros suit every kind of ends, even periodic ones."""
        return [trial(call, {k: np.zeros_like(x) for k, x in made_up(call, operands).items()})]


_ALONG = _Along("y dydx")


class Interpolator:
    """What SciPy's would be for values that lie on a mesh."""

    def __init__(self, recipe: Call) -> None:
        vars(self).update(_recipe=recipe)

    def __call__(self, x: Any, *args: Any, **kwargs: Any) -> Any:
        if np.size(x) > LONGEST:
            why = f"evaluates every line at every point, so give at most {LONGEST} at a time"
            return by_scipy(self._recipe, why)(x, *args, **kwargs)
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
            theirs = _for_one_line(array_in(self._recipe.given.values()), self._recipe)
        elif name == "_recipe" or name.startswith("__"):
            raise AttributeError(name)
        else:
            theirs = by_scipy(self._recipe, f"has no {name!r}, and can only be called")
        if isinstance(found := getattr(theirs, name), np.ndarray):
            found = found.view()
            found.flags.writeable = False  # It is a copy, so a write would be lost.
        return found

    def __setattr__(self, name: str, value: Any) -> None:
        vars(self).update(_recipe=self._then("__setattr__", name, value))


@operation
def _for_one_line(ours: Any, call: Call) -> Any:
    slots, axis = arrays_among(call, _ALONG.operands.split()), argument(call, "axis")
    return _ALONG.tried(call, {k: axes_of(axis, call.given[k].ndim) for k in slots})[0]


@operation
def _recipe(ours: Any, call: Call) -> Call:
    """It has copies, so that later writes to the arguments change nothing."""
    call = prepared(call, arrays_among(call, _ALONG.operands.split()))
    arrays = {k: x for k, x in call.given.items() if isinstance(x, (Array, np.ndarray, list))}
    call = call.having({slot: x.copy() for slot, x in arrays.items()})
    _for_one_line(ours, call)
    y, kind = argument(call, "y"), argument(call, "kind", 0)
    is_curved = kind in ("quadratic", "cubic") if isinstance(kind, str) else kind > 1
    if is_curved and y.dtype.kind in "fc":  # For `interp1d`, one NaN then spoils every line.
        return changed(call, y=np.where(np.isnan(y).any(), np.nan, y))
    return call


def _made(call: Call) -> Any:
    """One line cannot be shared out, so it gets SciPy's own object, with all that that can do."""
    ours: Any = array_in(call.given.values())
    if np.ndim(argument(call, "y")) == 1 and not ours.mesh.dry_run:
        return by_scipy(call)
    return Interpolator(_recipe(ours, call))


def _at_points(place: str, table: Any, x: Any, /, *args: Any, **kwargs: Any) -> Any:
    """An interpolator that the script holds, at points that lie on a mesh. The workers call the
    method of SciPy's class at `place`, since that of a subclass has already run."""
    call = call_of(f"{place}.__call__", (table, x, *args), kwargs)
    axis = getattr(table, "axis", 0)  # The points' dimensions take its place.

    def form(axes: Any, own: int, ndim: int) -> tuple[int, ...]:
        return (*range(axis), *range(ndim - own + axis, ndim))

    return Elementwise(form=form).over(call, {1: ()})


def _called(original: Function, table: Any, /, *args: Any, **kwargs: Any) -> Any:
    places = (f"scipy.interpolate:{name}" for name in _TABLES.split())
    place = next(x for x in places if isinstance(table, pkgutil.resolve_name(x)))
    return _at_points(place, table, *args, **kwargs)


def _initialised(original: Function, self: Any, /, *args: Any, **kwargs: Any) -> None:
    """The object stays an instance of SciPy's class, but has our methods."""
    call = call_of(f"scipy.interpolate:{type(self).__name__}", args, kwargs)
    if isinstance(made := handled(_made, call), Interpolator):
        self.__class__ = _on_mesh(self.__class__)
        Interpolator.__init__(self, made._recipe)
    else:
        by_scipy(Call(original, (self, *call.args), call.kwargs))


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
            made = handled(_made, call_of(place, args, kwargs))
            if isinstance(made, Interpolator):
                return made
        return object.__new__(cls)

    def __call__(self: Any, x: Any, *args: Any, **kwargs: Any) -> Any:
        if not has_ours([x], {}):
            return pkgutil.resolve_name(f"{place}.__call__")(self, x, *args, **kwargs)
        return _at_points(place, self, x, *args, **kwargs)

    members = {"__new__": __new__, "__call__": __call__, "__doc__": kind.__doc__}
    ours = type(kind.__name__, (kind,), members | {"__module__": __name__})
    return ours


def _reading(original: Function, self: Any, /, *args: Any, **kwargs: Any) -> None:
    """For a grid that descends, SciPy would keep our array, and give it to compiled code."""
    original(self, *read(args), **read(kwargs))


def _reading_class(kind: Any) -> type:
    def __init__(self: Any, *args: Any, **kwargs: Any) -> None:
        _reading(kind.__init__, self, *args, **kwargs)

    def counts_as_ours(cls: type, other: type) -> Any:
        return (cls is ours and kind in other.__mro__) or NotImplemented

    members = {"__init__": __init__, "__doc__": kind.__doc__, "__module__": __name__}
    members["__subclasshook__"] = classmethod(counts_as_ours)
    ours = abc.ABCMeta(kind.__name__, (kind,), members)
    return ours


def _interpn(call: Call) -> Any:
    """The points go to the data. SciPy is tried on a grid's two ends, for its errors and dtype."""
    given = bound(call)
    values, method = argument(call, "values"), argument(call, "method")
    grid = [np.asarray(nodes, float) for nodes in given["points"]]
    is_regular = all(map(points.is_grid, grid))
    if not (isinstance(values, Array) and is_regular and method in points.METHODS):
        return by_scipy(call, 'needs two or more nodes on each axis, and "linear" or "nearest"')
    if values.shape[: len(grid)] != tuple(map(len, grid)):
        raise ValueError(f"values of shape {values.shape} do not fit the grid")
    at = given["xi"]
    if isinstance(at, tuple):
        at = np.stack(np.broadcast_arrays(*map(np.asarray, at)), -1) if len(at) > 1 else at[0]
    at = np.asarray(at).reshape(-1, len(grid)) if np.ndim(at) == 1 else np.asarray(at)
    corners = np.zeros((2,) * len(grid) + (1,) * (values.ndim - len(grid)), values.dtype)
    ends = [np.asarray(nodes)[[0, -1]] for nodes in given["points"]]
    dtype = changed(call, points=ends, values=corners, xi=at)().dtype
    places, fill = list(np.moveaxis(at.astype(float), -1, 0)), argument(call, "fill_value")
    return points.interpolated(values, 0, grid, places, method, fill, dtype)


TABLE: dict[str, Handler] = {
    "interpn": _interpn,
    **each(_FACTORIES, _made),
    **each("pchip_interpolate", Lines("yi")),
}
publish(__name__, TABLE, dict.fromkeys(_CLASSES.split(), _class) | {_GRID: _reading_class})
declare(__name__, "scipy.interpolate:grid", _reading, f"scipy.interpolate:{_GRID}.__init__")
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
    _called,
    *(f"scipy.interpolate:{name}.__call__" for name in _TABLES.split()),
    applies=lambda args, _: has_ours(args[1:2], {}),
)
