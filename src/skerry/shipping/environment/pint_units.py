"""Pint's application registry, which cannot be pickled. A worker changes its own to match."""

import contextlib
import functools
import math
import pickle
import sys
from collections.abc import Collection, Iterable
from typing import Any

from skerry.shipping.pickling.owners import package_of
from skerry.shipping.refusals import refuse

_SYSTEM = "_default_system_name"
_SETTINGS = (
    *(_SYSTEM, "autoconvert_offset_to_baseunit", "auto_reduce_dimensions"),
    *("case_sensitive", "default_as_delta", "force_ndarray", "force_ndarray_like"),
    "autoconvert_to_preferred",
)
# Importing one of these changes the application registry, or puts another in its place.
_REGISTRARS = "cf_xarray.units", "metpy.units", "pint_xarray", "xclim.core.units"
# Pint does not empty these when a unit is defined again, so they too decide what it means.
_CACHES = "root_units", "dimensionality", "parse_unit"


def registrars(packages: Collection[str]) -> Collection[str]:
    """Those that matter to a function that names `packages`."""
    return () if {"pint", *map(package_of, _REGISTRARS)}.isdisjoint(packages) else _REGISTRARS


def state_of(pint: Any, packages: Collection[str]) -> dict[str, Any]:
    """How it differs from a new registry. One that has not been used has only its `params`.
    Contexts go only if Pint matters to the function's `packages`, as xclim enables its own around
    functions that have no units."""
    attributes = vars(pint.application_registry.get())
    stock = vars(_stock(pint)) if "_units" in attributes else {}
    settings = {x: attributes[x] for x in _SETTINGS if attributes.get(x) != stock.get(x)}
    units, stocks, caches = dict(attributes.get("_units", {})), stock.get("_units", {}), {}
    if attributes.get("_non_int_type") is float:
        units = {name: x for name, x in units.items() if stocks.get(name) != x}
        # The others are units with a prefix, which Pint adds as it meets them.
        if any(name in attributes["_units_casei"].get(name.lower(), ()) for name in units):
            caches = {x: getattr(attributes["_cache"], x).copy() for x in _CACHES}
    else:  # Its numbers, such as decimals, would not mix with a worker's floats.
        units = {name: x for name, x in units.items() if name not in stocks}
    state = {"units": units, "settings": settings, "caches": caches}
    active = getattr(attributes.get("_active_ctx"), "contexts", ()) if registrars(packages) else ()
    style = getattr(attributes.get("formatter"), "default_format", None)
    return state | {"contexts": [(x.name, x.defaults) for x in reversed(active)], "format": style}


@functools.cache
def _stock(pint: Any) -> Any:
    return pint.UnitRegistry()


def put_in_place(pint: Any, state: dict[str, Any], undo: contextlib.ExitStack) -> None:
    """New units stay, as their definitions cannot be taken back. All else is undone."""
    registry, units = pint.application_registry.get(), state["units"]
    for unit in (x for x in units.values() if x.name not in registry._units):
        with contextlib.suppress(pint.PintError):  # One of its other names is taken.
            registry.define(unit)
    for name, unit in units.items():
        if (ours := registry._units.setdefault(name, unit)) != unit:
            undo.callback(registry._units.__setitem__, name, ours)
            registry._units[name] = unit
    for name, value in state["settings"].items():
        if name != _SYSTEM or value is None or value in registry._systems:
            _set(registry, name, value, undo)
    # Another package may have made the registry here, while the script has put its own in place.
    caches = state["caches"] if registry is getattr(pint, "_DEFAULT_REGISTRY", None) else {}
    if caches or _SYSTEM in state["settings"]:
        _set(registry, "_base_units_cache", {}, undo)
    for name, entries in (caches | {"conversion_factor": {}}).items() if caches else ():
        _set(registry._cache, name, entries.copy(), undo)
    if state["format"] is not None:
        _set(registry.formatter, "default_format", state["format"], undo)
    for name, parameters in state["contexts"]:
        if name not in registry._contexts:
            refuse(
                f"the script has enabled Pint's context {name}, which cannot be sent. Add it to "
                f"the application registry in a function, and pass that as sk.Mesh(..., setup=)"
            )
        if (name, parameters) not in [(x.name, x.defaults) for x in registry._active_ctx.contexts]:
            undo.enter_context(registry.context(name, **parameters))


def _set(owner: Any, name: str, value: Any, undo: contextlib.ExitStack) -> None:
    if hasattr(owner, name):  # It depends on Pint's version.
        undo.callback(setattr, owner, name, getattr(owner, name))
        setattr(owner, name, value)


def require_same_meanings(
    held: Iterable[Any], names: Collection[str], words: Collection[str]
) -> None:
    """A quantity or a unit is pickled with the bare names of its units, and joins the application
    registry. `names` and `words` are those in the function's code."""
    pint: Any = sys.modules.get("pint")
    if not hasattr(pint, "application_registry"):
        return
    application, uses = pint.application_registry.get(), dict[Any, set[str]]()
    for x in (x for x in held if issubclass(type(x), pint.Quantity | pint.Unit)):
        if x._REGISTRY is not application:
            uses.setdefault(x._REGISTRY, set(words)).update(x._units)
    for own, used in uses.items():
        other = application if "_units" in vars(application) else _stock(pint)
        shared = sorted(x for x in used if x in own._units and x in other._units)
        differing = [x for x in shared if not _mean_the_same(x, own, other)]
        if "to_base_units" in names and own.default_system != other.default_system:
            differing.append("default_system")
        if differing:
            raise pickle.PicklingError(
                f"it holds a quantity or a unit of a registry whose `{differing[0]}` is not that "
                f"of Pint's application registry, which is the one that workers have. Pass yours "
                f"to `pint.set_application_registry`"
            )


def _mean_the_same(name: str, own: Any, other: Any) -> bool:
    (size, roots), (other_size, other_roots) = _meaning(name, own), _meaning(name, other)
    return roots == other_roots and math.isclose(size, other_size, rel_tol=1e-12)


def _meaning(name: str, registry: Any) -> tuple[float, dict[str, Any]]:
    """It starts from the definition, as the registry may have cached an earlier one's size."""
    unit = registry._units[name]
    if unit.is_base:
        return 1.0, {unit.name: 1}
    factor, roots = registry.get_root_units(unit.reference, check_nonmult=False)
    return float(factor) * float(unit.converter.scale), dict(roots._units)
