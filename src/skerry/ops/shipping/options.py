"""The options of well-known packages, which are read and set through their own functions.

These packages keep them in C, or are used in ways that no code shows, as when a function is handed
their objects. So they go with every function, and a worker sets them once it has the package.
"""

import contextlib
import enum
import functools
import locale
import re
import runpy
import sys
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from typing import Any, NamedTuple

from skerry.ops.shipping import pint_units

# Their code is not searched for settings. Their options are in the table below.
KNOWN_PACKAGES = {
    *("xarray", "pandas", "dask", "distributed", "zarr", "matplotlib", "numba", "llvmlite"),
    *("pint", "h5py", "ray", "mpi4py", "threadpoolctl", "joblib", "pytest", "_pytest", "IPython"),
}
# These parts of them keep more than options, so a function that uses one is tried on a sample.
_WITH_OTHER_STATE = "pint.", "matplotlib.", "pandas.tseries.holiday."
# Their dicts of plug-ins, and Python's: the package that uses one, its module, and the way to it.
REGISTRIES = (
    ("matplotlib", "matplotlib.cm", "_colormaps", "_cmaps"),
    *(("zarr", "zarr.registry", x) for x in ("__codec_registries", "_codec_registries")),
    *(("sqlite3", "sqlite3", x) for x in ("adapters", "converters")),
    *((x, "copyreg", "dispatch_table") for x in ("copy", "pickle")),
)
_CREDENTIAL = re.compile(
    r".*(ACCESS_?KEY|API_?KEY|TOKEN|SECRET|PASSWORD|PASSWD|PASSPHRASE|CREDENTIAL|WEBHOOK).*"
    r"|.*_(KEY|PASS|PWD|PAT|AUTH|JWT|COOKIE|DSN|CONNECTION_STRING)",
    re.IGNORECASE,
)
# A password or a signature within a URL, or a private key, whatever it is called.
_HOLDS_CREDENTIAL = re.compile(
    r"://[^/\s]+@|[?&;](sig|signature|token|password)=|PRIVATE KEY-----", re.IGNORECASE
)
_OF_THE_CLUSTER = {
    *(("scheduler",), ("scheduler-address",), ("temporary-directory",), ("shuffle",)),
    ("dataframe", "shuffle", "method"),
}
_WITHIN_A_PROCESS = "sync", "synchronous", "single-threaded", "threads"
_CYCLE = "axes.prop_cycle"
Options = dict[Any, Any]


def is_secret(name: Any, value: Any) -> bool:
    """Whether a value looks like a credential, or is a dict that holds one."""
    if type(value) is dict:
        return any(is_secret(*item) for item in value.items())
    is_named = type(name) is str and type(value) is str and _CREDENTIAL.fullmatch(name)
    return bool(is_named or (type(value) is str and _HOLDS_CREDENTIAL.search(value)))


def may_miss_state(modules: Iterable[str]) -> bool:
    prefixes = (*_WITH_OTHER_STATE, "joblib.") if _has_number_of_jobs() else _WITH_OTHER_STATE
    return any(f"{x}.".startswith(prefixes) for x in modules)


def _has_number_of_jobs() -> bool:
    """Whether the script has set joblib's, which is not sent."""
    state = getattr(sys.modules.get("joblib.parallel"), "_backend", None)
    return type(getattr(state, "config", {}).get("n_jobs")) is int


def _is_simple(x: Any) -> bool:
    """Whether a worker can load it without importing anything."""
    is_sequence = type(x) in (list, tuple)
    return (
        all(map(_is_simple, x)) if is_sequence else type(x) in (type(None), bool, int, float, str)
    )


class _Access(NamedTuple):
    get: Callable[[Any], Options]  # from the module
    set: Callable[[Any, Options], object]  # some of them
    defaults: Callable[[Any], Options] = lambda _: {}  # Options that have these are not sent.


def of_driver(names: Collection[str]) -> dict[str, Options]:
    """Units are many, and loading them imports pint, so they go only if it is among `names`."""
    options = {}
    for name, access in _ACCESS.items():
        if module := sys.modules.get(name):
            with contextlib.suppress(AttributeError, KeyError):  # It is being imported, or is old.
                defaults = access.defaults(module)
                options[name] = _differing(access.get(module), defaults)
    if "pint" in names and "pint" in sys.modules:
        with contextlib.suppress(AttributeError, KeyError):
            options["pint"] = pint_units.state_of(sys.modules["pint"])
    return options


def put_in_place(name: str, options: Options, undo: contextlib.ExitStack) -> None:
    """All are set, as an earlier function may have changed any of them."""
    if name == "pint":
        pint_units.put_in_place(sys.modules[name], options, undo)
        return
    module, access = sys.modules[name], _ACCESS[name]
    ours = access.get(module)
    if changes := _differing(access.defaults(module) | options, ours):
        undo.callback(access.set, module, {key: ours.get(key, _UNSET) for key in changes})
        access.set(module, changes)


_UNSET = object()


def _differing(options: Options, others: Options) -> Options:
    return {k: x for k, x in options.items() if k not in others or (x is not others[k] != x)}


def _given(options: Options) -> Options:
    return {key: value for key, value in options.items() if value is not _UNSET}


def _pair(getter: str, setter: str) -> _Access:
    """One value, which is all that two functions take and give."""
    return _Access(
        lambda module: {"": getattr(module, getter)()},
        lambda module, options: getattr(module, setter)(options[""]),
    )


def _keywords(getter: str, setter: str) -> _Access:
    return _Access(
        lambda module: {k: x for k, x in getattr(module, getter)().items() if _is_simple(x)},
        lambda module, options: getattr(module, setter)(**_given(options)),
    )


def _attributes(owner: Callable[[Any], Any], *names: str) -> _Access:
    def get(module: Any) -> Options:
        return {x: getattr(owner(module), x) for x in names if hasattr(owner(module), x)}

    def put(module: Any, options: Options) -> None:
        for name, value in _given(options).items():
            setattr(owner(module), name, value)

    return _Access(get, put)


def _numpys(numpy: Any) -> Options:
    printing = {k: x for k, x in numpy.get_printoptions().items() if _is_simple(x)}
    return printing | {"buffer": numpy.getbufsize()}  # Sums that cast are grouped by the buffer.


def _set_numpys(numpy: Any, options: Options) -> None:
    numpy.setbufsize(options.get("buffer", numpy.getbufsize()))
    printing = _given(options).items()
    numpy.set_printoptions(**{k: x for k, x in printing if k != "buffer" and x is not None})


def _xarrays(options: Mapping[str, Any]) -> Options:
    """A worker has no mesh, so what a function chunks there is Dask's."""
    sent = {k: x for k, x in options.items() if not k.startswith(("display", "cmap"))}
    return sent | {"chunk_manager": "dask"} if sent.get("chunk_manager") == "skerry" else sent


@functools.cache
def _xarrays_defaults(xarray: Any) -> Options:
    """xarray keeps no copy of them, so its file of options is run again."""
    return _xarrays(runpy.run_path(xarray.core.options.__file__)["OPTIONS"])


def _pandas_options(pandas: Any) -> Options:
    flat = _flattened(pandas._config.config._global_config)
    return {".".join(key): value for key, value in flat if key[0] != "plotting"}


@functools.cache
def _pandas_defaults(pandas: Any) -> Options:
    registered = pandas._config.config._registered_options
    return {key: registered[key].defval for key in _pandas_options(pandas) if key in registered}


def _flattened(tree: Mapping[str, Any], above: tuple[str, ...] = ()) -> Iterator[Any]:
    """A tree of options. A worker does not use the driver's Dask cluster."""
    for key, value in tree.items():
        if type(value) is dict and key != "distributed":
            yield from _flattened(value, (*above, key))
        elif _is_simple(value) and not is_secret(key, value):
            is_sent = (*above, key) not in _OF_THE_CLUSTER or value in _WITHIN_A_PROCESS
            yield from [((*above, key), value)] if is_sent else []


def _set_in_tree(package: Any, options: Options) -> None:
    for (*above, key), value in options.items():
        tree = functools.reduce(lambda x, y: x.setdefault(y, {}), above, package.config.config)
        tree.pop(key, None) if value is _UNSET else tree.update({key: value})


_TREE = _Access(lambda package: dict(_flattened(package.config.config)), _set_in_tree)


def _matplotlibs(parameters: Any) -> Options:
    """Its own objects go as plain data, as loading them would import it."""
    own, plain = ("backend", "interactive", "webagg"), dict(dict.items(parameters))
    plain |= {k: x.value for k, x in plain.items() if isinstance(x, enum.Enum)}
    cycles = plain[_CYCLE].by_key().items()
    plain[_CYCLE] = [(k, [getattr(x, "tolist", lambda x=x: x)() for x in xs]) for k, xs in cycles]
    return {k: x for k, x in plain.items() if _is_simple(x) and not k.startswith(own)}


def _set_matplotlibs(matplotlib: Any, options: Options) -> None:
    for key, value in _given(options).items():
        if key == _CYCLE:
            value = matplotlib.cycler(**dict(value))
        elif isinstance(default := dict.get(matplotlib.rcParamsDefault, key), enum.Enum):
            value = type(default)(value)
        dict.__setitem__(matplotlib.rcParams, key, value)


def _epoch(dates: Any) -> Options:
    """`get_epoch` would fix the epoch, after which the script could no longer set it."""
    return {"": dates._epoch} if getattr(dates, "_epoch", None) else {}


def _set_epoch(dates: Any, options: Options) -> None:
    """One that is not yet fixed is left so, as a module that a worker imports may set it too."""
    for epoch in _given(options).values():
        if dates._epoch is None:
            dict.__setitem__(sys.modules["matplotlib"].rcParams, "date.epoch", epoch)
        else:
            dates._epoch = epoch


def _set_locale(_: Any, options: Options) -> None:
    with contextlib.suppress(locale.Error):  # If it is not installed, its first use will show it.
        for category, value in options.items():
            locale.setlocale(category, value)


def _set_limits(_: Any, options: Options) -> None:
    sys.setrecursionlimit(options.get("depth", sys.getrecursionlimit()))
    sys.set_int_max_str_digits(options.get("digits", sys.get_int_max_str_digits()))


_LOCALES = locale.LC_NUMERIC, locale.LC_TIME, locale.LC_COLLATE
_ACCESS = {
    "numpy": _Access(_numpys, _set_numpys),
    "numpy.ma": _Access(
        lambda x: {k: y for k, y in x.core.default_filler.items() if _is_simple(y)},
        lambda x, options: x.core.default_filler.update(_given(options)),
    ),
    "xarray": _Access(
        lambda x: _xarrays(x.core.options.OPTIONS),
        lambda x, options: x.core.options.OPTIONS.update(_given(options)),
        _xarrays_defaults,
    ),
    "pandas": _Access(
        _pandas_options,
        lambda x, options: [x.set_option(*item) for item in _given(options).items()],
        _pandas_defaults,
    ),
    "scipy.special": _keywords("geterr", "seterr"),
    "sklearn": _keywords("get_config", "set_config"),
    "dask": _TREE,
    "zarr": _TREE,
    "matplotlib": _Access(
        lambda x: _matplotlibs(x.rcParams),
        _set_matplotlibs,
        functools.cache(lambda x: _matplotlibs(x.rcParamsDefault)),
    ),
    "matplotlib.dates": _Access(_epoch, _set_epoch),
    "numba": _attributes(lambda x: x.config, "DISABLE_JIT", "BOUNDSCHECK"),
    "h5py": _attributes(lambda x: x.get_config(), "complex_names", "bool_names", "track_order"),
    "calendar": _pair("firstweekday", "setfirstweekday"),
    "csv": _pair("field_size_limit", "field_size_limit"),
    "locale": _Access(lambda _: {x: locale.setlocale(x) for x in _LOCALES}, _set_locale),
    "sys": _Access(
        lambda _: {"depth": sys.getrecursionlimit(), "digits": sys.get_int_max_str_digits()},
        _set_limits,
    ),
}
