"""Capturing the settings in the `option_table` at the call, and putting them in place on a worker.

They go with every function, as one may be handed a package's objects without naming the package. A
worker sets them once it has the package, and imports none just for that.
"""

import contextlib
import sys
from collections.abc import Collection

from skerry.shipping.environment import pint_units
from skerry.shipping.environment.option_table import TABLE, UNSET, Options, Packed, is_simple
from skerry.shipping.pickling.namespaces import Unsent
from skerry.shipping.pickling.owners import attributes_of, package_of


def of_driver(packages: Collection[str], only_those: bool) -> dict[str, Options]:
    """By module. `packages` are those that the function names, and it may use `only_those`."""
    options = {}
    for name, access in TABLE.items():
        is_wanted = not only_those or package_of(name) in {*packages, "math", "numpy"}
        spec = is_wanted and attributes_of(name).get("__spec__")
        if spec and not getattr(spec, "_initializing", False):
            module = sys.modules[name]
            with contextlib.suppress(AttributeError, KeyError):  # Its version lacks the setting.
                changed = _differing(access.get(module), access.defaults(module))
                options[name] = {k: x for k, x in changed.items() if access.is_sent(module, k, x)}
                if access.only_for and access.only_for not in packages:
                    options[name] = {k: unsent(f"{access.only_for}'s {k}") for k in options[name]}
    if "pint" in sys.modules and not only_those:
        with contextlib.suppress(AttributeError, KeyError):
            options["pint"] = {"": Packed.of(pint_units.state_of(sys.modules["pint"], packages))}
    return options


def unsent(name: str) -> Packed:
    """In place of a setting that stays behind. A function that uses it is refused."""
    return Packed.of(_Unsent(name))


class _Unsent(str):
    def __reduce__(self) -> tuple[type, tuple[str]]:
        return Unsent, (str(self),)


def put_in_place(name: str, options: Options, undo: contextlib.ExitStack) -> None:
    """All are set, as an earlier function may have changed any of them."""
    options = {key: x.value if type(x) is Packed else x for key, x in options.items()}
    if name == "pint":
        pint_units.put_in_place(sys.modules[name], options[""], undo)
        return
    module, access = sys.modules[name], TABLE[name]
    ours = access.get(module)
    if changes := _differing(access.defaults(module) | options, ours):
        undo.callback(access.set, module, {key: ours.get(key, UNSET) for key in changes})
        access.set(module, changes)


def are_in_place(options: dict[str, Options]) -> bool:
    """On the driver: whether it still has these, by module. Only simple values can be compared."""

    def simple(own: Options) -> Options:
        return {key: x for key, x in own.items() if is_simple(key) and is_simple(x)}

    now = of_driver((), False)
    return all(simple(then) == simple(now.get(name, {})) for name, then in options.items())


def _differing(options: Options, others: Options) -> Options:
    return {
        key: x
        for key, x in options.items()
        if x is not (other := others.get(key, UNSET))
        if not (is_simple(x) and is_simple(other) and x == other)
    }
