"""The documented settings of the listed packages, and how each is read and set.

Left out are those that describe a machine or a process, such as numbers of threads, sizes of caches
and a plotting backend. A listed package with no row documents no other.
"""

import contextlib
import ctypes
import enum
import functools
import locale
import os
import pickle
import re
import runpy
import sys
import sysconfig
from collections.abc import Callable, Iterator, Mapping
from contextvars import ContextVar
from types import FunctionType
from typing import Any, NamedTuple, Self

import cloudpickle

from skerry.shipping.pickling.owners import is_users
from skerry.shipping.refusals import refuse

# The objects that hold settings. A function that refers to one gets the worker's own.
HOLDERS = (
    *("matplotlib:rcParams", "matplotlib:colormaps", "zarr:config", "dask.config:config"),
    *(f"{x}.options:OPTIONS" for x in ("xarray.core", "xclim.core", "flox", "cf_xarray")),
    *("pint:application_registry", "cf_xarray.units:units", "xclim.core.units:units"),
    *("climpred.options:OPTIONS", "pandas:options", "statsmodels.formula:options"),
    *("netCDF4:default_fillvals", "os:environ", "os:environb", "posix:environ"),
    *("xsdba.options:OPTIONS", "cartopy:config", "geopandas:options"),
    "regionmask.core.options:OPTIONS",
)
UNSET = object()
_libc = ctypes.CDLL(None)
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
    *(("scheduler",), ("scheduler-address",), ("temporary-directory",), ("shuffle",), ("pool",)),
    ("dataframe", "shuffle", "method"),
}
_WITHIN_A_PROCESS = "sync", "synchronous", "single-threaded", "threads"
_CARTOPYS = "data_dir", "pre_existing_data_dir", "downloaders"  # The rest describe a machine.
# These settings of GDAL's describe a machine or a process, or hold a password.
_NOT_GDALS = re.compile(
    r"GDAL_(DATA|DRIVER_PATH|NUM_THREADS|CACHEMAX|HTTP_(BEARER|HEADERS|.*USERPWD))|RASTERIO_ENV"
    r"|PROJ_(LIB|DATA)|CPL_TMPDIR|.*CA_BUNDLE"
)
_CYCLE = "axes.prop_cycle"
Options = dict[Any, Any]


def is_secret(name: Any, value: Any) -> bool:
    """Whether a value looks like a credential, or is a dict that holds one."""
    if type(value) is dict:
        return any(is_secret(*item) for item in value.items())
    is_named = type(name) is str and type(value) is str and _CREDENTIAL.fullmatch(name)
    return bool(is_named or (type(value) is str and _HOLDS_CREDENTIAL.search(value)))


def is_simple(x: Any) -> bool:
    """Whether a worker can load it without importing anything."""
    is_sequence = type(x) in (list, tuple)
    return all(map(is_simple, x)) if is_sequence else type(x) in (type(None), bool, int, float, str)


class Packed:
    """A value that is unpickled only once it is needed, as that imports its package."""

    def __init__(self, pickled: bytes) -> None:
        self._pickled = pickled

    @classmethod
    def of(cls, value: Any) -> Self:
        return cls(cloudpickle.dumps(value))

    @functools.cached_property
    def value(self) -> Any:
        return pickle.loads(self._pickled)


class _Access(NamedTuple):
    get: Callable[[Any], Options]  # from the module
    set: Callable[[Any, Options], object]  # some of them. `UNSET` is for one that is to be removed
    defaults: Callable[[Any], Options] = lambda _: {}  # Options that have these are not sent.
    is_sent: Callable[[Any, Any, Any], bool] = lambda module, key, value: True
    only_for: str = ""  # These are large, so they go only to a function that names this package.


def _given(options: Options) -> Options:
    return {key: value for key, value in options.items() if value is not UNSET}


def _pair(getter: str, setter: str) -> _Access:
    """One value, which is all that two functions take and give."""
    return _Access(
        lambda module: {"": getattr(module, getter)()},
        lambda module, options: getattr(module, setter)(options[""]),
    )


def _keywords(getter: str, setter: str) -> _Access:
    return _Access(
        lambda module: dict(getattr(module, getter)()),
        lambda module, options: getattr(module, setter)(**_given(options)),
    )


def _attributes(owner: Callable[[Any], Any], *names: str) -> _Access:
    def get(module: Any) -> Options:
        return {x: getattr(owner(module), x) for x in names if hasattr(owner(module), x)}

    def put(module: Any, options: Options) -> None:
        for name, value in _given(options).items():
            setattr(owner(module), name, value)

    return _Access(get, put)


def _update(entries: Any, options: Options) -> None:
    for key, value in options.items():
        if value is not UNSET:
            entries[key] = value
        elif key in entries:
            del entries[key]


def _entries(holder: Callable[[Any], Any], **more: Any) -> _Access:
    return _Access(lambda x: dict(holder(x)), lambda x, new: _update(holder(x), new), **more)


def _registry(holder: Callable[[Any], Any]) -> _Access:
    """Of plug-ins. The user's are sent, and a package adds its own as it is imported."""
    return _entries(holder, is_sent=lambda _, key, x: _is_users_code(key) or _is_users_code(x))


def _is_users_code(x: Any) -> bool:
    if issubclass(type(x), dict | tuple):
        return any(map(_is_users_code, x.values() if isinstance(x, dict) else x))
    home = getattr(x, "__module__", None)
    is_from_exec = home is None and type(x) is FunctionType
    return home == "__main__" or is_users(home) or is_from_exec


def _numpys(numpy: Any) -> Options:
    """Sums that cast are grouped by the buffer."""
    return {**numpy.get_printoptions(), "buffer": numpy.getbufsize()}


def _set_numpys(numpy: Any, options: Options) -> None:
    whole = _numpys(numpy) | _given(options)  # NumPy forgets a formatter that is not given again.
    numpy.setbufsize(whole.pop("buffer"))
    numpy.set_printoptions(**whole)


def _xarrays(options: Mapping[str, Any]) -> Options:
    """A worker has no mesh, so what a function chunks there is Dask's."""
    sent = dict(options)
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
        elif key != "distributed" and not is_secret(key, value):
            is_sent = (*above, key) not in _OF_THE_CLUSTER or value in _WITHIN_A_PROCESS
            yield from [((*above, key), value)] if is_sent else []


def _set_in_tree(package: Any, options: Options) -> None:
    for (*above, key), value in options.items():
        tree = functools.reduce(lambda x, y: x.setdefault(y, {}), above, package.config.config)
        tree.pop(key, None) if value is UNSET else tree.update({key: value})


_TREE = _Access(lambda package: dict(_flattened(package.config.config)), _set_in_tree)


def _matplotlibs(parameters: Any) -> Options:
    """Its own objects go as plain data, as loading them would import it."""
    own, plain = ("backend", "interactive", "webagg"), dict(dict.items(parameters))
    plain |= {k: x.value for k, x in plain.items() if isinstance(x, enum.Enum)}
    cycles = plain[_CYCLE].by_key().items()
    plain[_CYCLE] = [(k, [getattr(x, "tolist", lambda x=x: x)() for x in xs]) for k, xs in cycles]
    return {k: x for k, x in plain.items() if is_simple(x) and not k.startswith(own)}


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


def _is_new_colour(colors: Any, name: str, value: Any) -> bool:
    return _stock_colours(colors).get(name.replace("grey", "gray")) is not value


@functools.cache
def _stock_colours(colors: Any) -> Options:
    stock = colors.XKCD_COLORS | colors.CSS4_COLORS | colors.TABLEAU_COLORS | colors.BASE_COLORS
    return {name.replace("grey", "gray"): x for name, x in stock.items()}


def _is_new_sequence(colors: Any, name: str, _: Any) -> bool:
    return name not in colors.color_sequences._BUILTIN_COLOR_SEQUENCES


def _joblibs(parallel: Any) -> Options:
    return dict(getattr(parallel._backend, "config", parallel.default_parallel_config))


def _set_joblibs(parallel: Any, options: Options) -> None:
    parallel._backend.config = _joblibs(parallel) | _given(options)


def _xclims(module: Any) -> Options:
    """Since version 1, each is a variable of the context."""
    return {k: x.get() if type(x) is ContextVar else x for k, x in module.OPTIONS.items()}


def _set_xclims(module: Any, options: Options) -> None:
    for key, value in _given(options).items():
        if type(module.OPTIONS.get(key)) is ContextVar:
            module.OPTIONS[key].set(value)
        else:
            module.OPTIONS[key] = value


def _set_projs_folder(pyproj: Any, options: Options) -> None:
    """`set_data_dir` cannot go back to having none."""
    vars(pyproj.datadir).update(_USER_PROJ_DATA=options[""], _VALIDATED_PROJ_DATA=None)
    pyproj.datadir._set_context_data_dir()


@functools.cache
def _gdal(extension: Any) -> Any:
    """The copy of GDAL that a compiled module is linked to. Only its C interface lists settings."""
    gdal = ctypes.CDLL(extension.__file__, os.RTLD_NOLOAD)
    for function in gdal.CPLGetConfigOptions, gdal.CPLGetThreadLocalConfigOptions:
        function.restype = ctypes.POINTER(ctypes.c_char_p)
    return gdal


def _gdals(extension: Any) -> Options:
    """The process's settings, and over those this thread's."""
    gdal, found = _gdal(extension), list[bytes]()
    for lines in gdal.CPLGetConfigOptions(), gdal.CPLGetThreadLocalConfigOptions():
        found += lines[: gdal.CSLCount(lines)] if lines else []
        gdal.CSLDestroy(lines)
    pairs = (os.fsdecode(line).partition("=")[::2] for line in found)
    return {k: x for k, x in pairs if not (_NOT_GDALS.fullmatch(k.upper()) or is_secret(k, x))}


def _set_gdals(extension: Any, options: Options) -> None:
    for key, value in options.items():
        text = None if value is UNSET else os.fsencode(value)
        _gdal(extension).CPLSetConfigOption(os.fsencode(key), text)


def _dialects(csv: Any) -> Options:
    dialects = {name: csv.get_dialect(name) for name in csv.list_dialects()}
    return {name: [getattr(x, key) for key in _DIALECT] for name, x in dialects.items()}


def _set_dialects(csv: Any, options: Options) -> None:
    for name, values in options.items():
        if values is UNSET:
            csv.unregister_dialect(name)
        else:
            csv.register_dialect(name, **dict(zip(_DIALECT, values, strict=True)))


def _set_adapters(sqlite3: Any, options: Options) -> None:
    """SQLite looks for an adapter of a built-in type only once one has been registered."""
    _update(sqlite3.adapters, options)
    for (kind, _), adapter in _given(options).items():
        sqlite3.register_adapter(kind, adapter)


def _set_locale(_: Any, options: Options) -> None:
    for category, value in options.items():
        try:
            locale.setlocale(category, value)
        except locale.Error:
            if category != locale.LC_CTYPE:  # Python sets that one unasked, as it starts.
                refuse(f"the script has set the locale {value}. Install it on the workers too")


def _yamls(yaml: Any) -> Options:
    """What each loader and dumper has in its tables, beyond what it inherits."""
    classes = {k: x for k, x in vars(yaml).items() if k.endswith(("Loader", "Dumper"))}
    return {
        (name, table, key): x
        for name, cls in classes.items()
        for table, entries in vars(cls).items()
        if table.startswith("yaml_")
        for key, x in entries.items()
        if x != getattr(super(cls, cls), table).get(key)
    }


def _set_yamls(yaml: Any, options: Options) -> None:
    for (name, table, key), value in options.items():
        entries = dict(getattr(cls := getattr(yaml, name), table))
        inherited = getattr(super(cls, cls), table).get(key, UNSET)
        _update(entries, {key: inherited if value is UNSET else value})
        setattr(cls, table, {k: list(x) if type(x) is list else x for k, x in entries.items()})


def _together(**parts: _Access) -> _Access:
    """The settings of one module, under keys that begin with the name of their part."""

    def merged(field: str) -> Callable[[Any], Options]:
        return lambda module: {
            (name, key): x
            for name, part in parts.items()
            for key, x in _if_there(getattr(part, field), module).items()
        }

    def put(module: Any, options: Options) -> None:
        for name, part in parts.items():
            if own := {key: x for (its, key), x in options.items() if its == name}:
                part.set(module, own)

    def is_sent(module: Any, key: Any, value: Any) -> bool:
        return parts[key[0]].is_sent(module, key[1], value)

    return _Access(merged("get"), put, merged("defaults"), is_sent)


def _if_there(get: Callable[[Any], Options], module: Any) -> Options:
    """Another version of the package may lack the setting."""
    with contextlib.suppress(AttributeError, KeyError):
        return get(module)
    return {}


def _set_limits(_: Any, options: Options) -> None:
    sys.setrecursionlimit(options.get("depth", sys.getrecursionlimit()))
    sys.set_int_max_str_digits(options.get("digits", sys.get_int_max_str_digits()))


_LOCALES = locale.LC_NUMERIC, locale.LC_TIME, locale.LC_COLLATE, locale.LC_MONETARY, locale.LC_CTYPE
_DIALECT = (
    *("delimiter", "doublequote", "escapechar", "lineterminator", "quotechar", "quoting"),
    *("skipinitialspace", "strict"),
)
_HANDLERS = "strict", "ignore", "replace", "xmlcharrefreplace", "backslashreplace", "namereplace"
_ZONES = tuple((sysconfig.get_config_var("TZPATH") or "").split(os.pathsep))
TABLE = {
    "numpy": _Access(_numpys, _set_numpys),
    "numpy.ma": _Access(
        lambda x: {k: y for k, y in x.core.default_filler.items() if is_simple(y)},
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
    "pandas.tseries.holiday": _together(
        span=_attributes(lambda x: x.AbstractHolidayCalendar, "start_date", "end_date"),
        calendars=_registry(lambda x: x.holiday_calendars),
    ),
    "numpy.polynomial": _attributes(lambda x: x._polybase.ABCPolyBase, "_use_unicode"),
    "scipy.sparse.linalg": _entries(lambda x: vars(x._dsolve.linsolve.useUmfpack)),
    "scipy.cluster.hierarchy": _attributes(lambda x: x, "_link_line_colors"),
    "flox.options": _entries(lambda x: x.OPTIONS),
    "cf_xarray.options": _entries(lambda x: x.OPTIONS),
    "climpred.options": _entries(lambda x: x.OPTIONS),
    "xclim": _together(
        options=_Access(
            lambda x: _xclims(x.core.options), lambda x, new: _set_xclims(x.core.options, new)
        ),
        methods=_registry(lambda x: x.core.options.MISSING_METHODS),
    ),
    "xsdba.options": _entries(lambda x: x.OPTIONS),
    "cartopy": _entries(lambda x: x.config, is_sent=lambda _, key, x: key in _CARTOPYS),
    "rasterio._env": _Access(_gdals, _set_gdals),
    "pyogrio._ogr": _Access(_gdals, _set_gdals),
    "geopandas": _attributes(lambda x: x.options, "display_precision", "io_engine"),
    "regionmask.core.options": _entries(lambda x: x.OPTIONS),
    "joblib.parallel": _together(
        config=_Access(_joblibs, _set_joblibs, lambda x: x.default_parallel_config),
        default=_attributes(lambda x: x, "DEFAULT_BACKEND"),
        backends=_registry(lambda x: x.BACKENDS),
    ),
    "pyproj": _together(
        network=_Access(
            lambda x: {"": x.network.is_network_enabled()},
            lambda x, options: x.network.set_network_enabled(options[""]),
        ),
        folder=_Access(lambda x: {"": x.datadir._USER_PROJ_DATA}, _set_projs_folder),
    ),
    "statsmodels.formula": _attributes(lambda x: x.options, "formula_engine", "ordering"),
    "PIL.Image": _attributes(lambda x: x, "MAX_IMAGE_PIXELS"),
    "PIL.ImageFile": _attributes(lambda x: x, "LOAD_TRUNCATED_IMAGES"),
    "fsspec.config": _entries(lambda x: x.conf, is_sent=lambda _, key, x: not is_secret(key, x)),
    "fsspec.registry": _registry(lambda x: x._registry),
    "numcodecs.registry": _registry(lambda x: x.codec_registry),
    "zarr.registry": _registry(
        lambda x: x._codec_registries if "_codec_registries" in vars(x) else x.__codec_registries
    ),
    "scipy.special": _keywords("geterr", "seterr"),
    "sklearn": _keywords("get_config", "set_config"),
    "dask": _TREE,
    "zarr": _TREE,
    "matplotlib": _together(
        parameters=_Access(
            lambda x: _matplotlibs(x.rcParams),
            _set_matplotlibs,
            functools.cache(lambda x: _matplotlibs(x.rcParamsDefault)),
        ),
        sequences=_entries(lambda x: x.color_sequences._color_sequences, is_sent=_is_new_sequence),
    ),
    "matplotlib.colors": _entries(lambda x: x.get_named_colors_mapping(), is_sent=_is_new_colour),
    "matplotlib.cm": _entries(
        lambda x: x._colormaps._cmaps,
        is_sent=lambda cm, name, _: name not in cm._colormaps._builtin_cmaps,
        only_for="matplotlib",
    ),
    "matplotlib.dates": _Access(_epoch, _set_epoch),
    "numba": _attributes(lambda x: x.config, "DISABLE_JIT", "BOUNDSCHECK"),
    "h5py": _attributes(lambda x: x.get_config(), "complex_names", "bool_names", "track_order"),
    "netCDF4": _entries(lambda x: x.default_fillvals),
    "yaml": _Access(_yamls, _set_yamls),
    "calendar": _pair("firstweekday", "setfirstweekday"),
    "csv": _together(
        limit=_pair("field_size_limit", "field_size_limit"),
        dialects=_Access(_dialects, _set_dialects),
    ),
    # Python cannot list the other handlers, nor the codecs. A worker that lacks one raises.
    "codecs": _Access(
        lambda x: {name: x.lookup_error(name) for name in _HANDLERS},
        lambda x, options: [x.register_error(*item) for item in options.items()],
        is_sent=lambda x, name, handler: handler is not getattr(x, f"{name}_errors"),
    ),
    "copyreg": _registry(lambda x: x.dispatch_table),
    "decimal": _attributes(lambda x: x.DefaultContext, "prec", "rounding", "Emin", "Emax", "clamp"),
    "math": _Access(lambda _: {"": _libc.fegetround()}, lambda _, x: _libc.fesetround(x[""])),
    "sqlite3": _together(
        adapters=_registry(lambda x: x.adapters)._replace(set=_set_adapters),
        converters=_registry(lambda x: x.converters),
    ),
    "zoneinfo": _Access(
        lambda x: {"": x.TZPATH},
        lambda x, options: x.reset_tzpath(options[""]),
        is_sent=lambda _, key, folders: folders != _ZONES,
    ),
    "locale": _Access(lambda _: {x: locale.setlocale(x) for x in _LOCALES}, _set_locale),
    "sys": _Access(
        lambda _: {"depth": sys.getrecursionlimit(), "digits": sys.get_int_max_str_digits()},
        _set_limits,
    ),
}
