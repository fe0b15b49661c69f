"""Workers run the code that the driver has, or refuse."""

import asyncio
import decimal
import importlib
import itertools
import os
import pickle
import random
import shutil
import socket
import subprocess
import sys
import textwrap
import time
import timeit
import warnings

import numpy as np
import pytest

import skerry as sk
from skerry.linux import is_readable
from skerry.ops.shipping import pickling, surroundings


@pytest.fixture
def module(tmp_path, monkeypatch):
    """Writes a module, and imports it or loads it again."""
    names, seconds = set(), itertools.count(1)

    def write(text, name="physics", folder="checkout"):
        path = tmp_path / folder / f"{name.replace('.', '/')}.py"
        path.parent.mkdir(exist_ok=True, parents=True)
        path.write_text(textwrap.dedent(text))
        os.utime(path, (0, next(seconds)))  # or Python could take its cached bytecode to be current
        monkeypatch.syspath_prepend(tmp_path / folder)
        names.update({name, name.partition(".")[0]})
        known = sys.modules.get(name)
        return importlib.reload(known) if known else importlib.import_module(name)

    yield write
    for name in names:
        sys.modules.pop(name, None)


def mapped(function):
    found = sk.apply_gufunc(function, "(n)->(n)", sk.ones((6, 4)), output_dtypes=float)
    (value,) = np.unique(found.to_numpy())
    return value


WAYS = {
    "function": "def scale(a): return a * FACTOR",
    "helper": "def factor(): return FACTOR\ndef scale(a): return a * factor()",
    "method": "class Model:\n def run(self, a): return a * FACTOR\nscale = Model().run",
    "cached": "from functools import cache\nf = cache(lambda: FACTOR)\nscale = lambda a: a * f()",
    "import inside": "def scale(a):\n import physics\n return a * physics.FACTOR",
    "numba": "import numba\n@numba.njit\ndef scale(a): return a * FACTOR",
}


@pytest.mark.parametrize("way", WAYS)
def test_a_module_is_used_as_the_driver_has_it(mesh, module, way):
    text = f"FACTOR = {{}}\n{WAYS[way]}"
    assert mapped(module(text.format(2)).scale) == 2
    physics = module(text.format(3))
    assert mapped(physics.scale) == mapped(lambda a: physics.scale(a)) == 3
    physics = module(text.format(4))
    physics.FACTOR = 5
    assert mapped(physics.scale) == mapped(lambda a: getattr(physics, "SCALE".lower())(a)) == 5


def test_each_result_keeps_the_code_of_its_own_call(mesh, module):
    physics, x = module("FACTOR = 2\ndef scale(a): return a * FACTOR"), sk.ones(12)
    before = sk.apply_gufunc(physics.scale, "()->()", x)
    physics.FACTOR = 3
    assert (10 * before + sk.apply_gufunc(physics.scale, "()->()", x)).max() == 23
    found = sk.local_map(lambda comm: physics.scale(1), placements=(sk.Replicate(),) * 2)
    assert found == 3


def test_a_package_imports_its_own_modules_as_the_driver_has_them(mesh, module):
    settings = module("FACTOR = 2", "lab.settings")
    model = module("def scale(a):\n from .settings import FACTOR\n return a * FACTOR", "lab.model")
    settings.FACTOR = 3
    assert mapped(model.scale) == 3


def test_what_importing_a_module_does_to_others_is_done_on_workers_too(mesh, module):
    text = "import string\nstring.FACTOR = 3\ndef scale(a): return a * string.FACTOR"
    assert mapped(module(text, "with_effects").scale) == 3


LOCKED = """
import sqlite3
LOCK, FACTORS = sqlite3.connect(":memory:"), {{"sea": {}}}
def scale(a):
    with LOCK:
        return a * FACTORS["sea"] + {}
"""


def test_what_cannot_be_sent_is_imported_and_compared(mesh, module, tmp_path):
    assert mapped(module(LOCKED.format(2, 0), "locked").scale) == 2
    locked = module(LOCKED.format(3, 0), "locked")
    assert mapped(locked.scale) == 3
    (tmp_path / "checkout/locked.py").write_text(LOCKED.format(4, 10))  # and not reloaded
    locked.FACTORS["sea"] = 4
    with pytest.raises(RuntimeError, match=r"locked\.scale is not what the driver has"):
        mapped(locked.scale)
    module(LOCKED.format(4, 10), "locked").FACTORS["sea"] = 5
    with pytest.raises(RuntimeError, match=r"locked\.FACTORS is not what the driver has"):
        mapped(locked.scale)


def test_a_change_to_the_environment_is_seen(mesh, monkeypatch):
    monkeypatch.setenv("SALINITY", "35")
    assert mapped(lambda a: a * float(os.environ.get("SALINITY", "0"))) == 35


@pytest.mark.parametrize(
    "name, value",
    [
        *((name, "hunter2") for name in ("CDSAPI_KEY", "MYSQL_PWD", "GH_PAT", "earthdata_token")),
        ("https_proxy", "http://ann:hunter2@proxy:3128"),
        ("ARCHIVE", "https://archive/sst?sv=1&sig=hunter2"),
    ],
)
def test_credentials_go_only_to_a_function_that_names_them(monkeypatch, name, value):
    """On a Ray cluster, every member can read what a worker is sent."""
    monkeypatch.setenv(name, value)
    monkeypatch.setitem(surroundings._BOOT_VARIABLES, name, value)
    assert name not in surroundings.Surroundings.of_driver(()).variables
    assert surroundings.Surroundings.of_driver([name]).variables[name] == value


@pytest.mark.parametrize("folder", ["site-packages", "target"])
def test_an_installed_package_has_the_drivers_data_and_version(mesh, module, tmp_path, folder):
    (record := tmp_path / "target/package-1.dist-info/RECORD").parent.mkdir(parents=True)
    record.write_text(f"installed{folder[0]}.py,,\n")
    text = "__version__, FACTOR = 1, 2\ndef scale(a): return a * FACTOR"
    package = module(text, f"installed{folder[0]}", folder)
    for package.FACTOR in (2, 3, 2):
        assert mapped(package.scale) == package.FACTOR
    package.__version__ = 3
    with pytest.raises(RuntimeError, match="__version__ is 3 on the driver"):
        mapped(package.scale)


def test_a_relative_path_is_from_the_drivers_folder(mesh, tmp_path, monkeypatch):
    for factor in (2, 3):
        (folder := tmp_path / f"run-{factor}").mkdir()
        monkeypatch.chdir(folder)
        np.save("factor.npy", factor)
        assert mapped(lambda a: a * np.load("factor.npy")) == factor


def test_a_modules_lock_does_not_keep_it_from_being_sent(mesh, module):
    text = LOCKED.replace('sqlite3.connect(":memory:")', "__import__('threading').Lock()")
    locked = module(text.format(2, 0), "locked")
    locked.FACTORS["sea"] = 5
    assert mapped(locked.scale) == 5


# A module that workers have to import, as its function uses something that cannot be pickled.
IMPORTED = """
import ctypes, datetime, functools, os, pathlib, random, shutil
import numpy as np
LIBRARY = ctypes.CDLL(None)
{}
def scale(a):
    return a * LIBRARY.abs(-1) * {}
"""


@pytest.mark.parametrize(
    "step",
    [
        "shutil.rmtree('results', ignore_errors=True)",
        "open('results/table', 'w').close()",
        "pathlib.Path('results/table').unlink(missing_ok=True)",
        "os.system('rm -f results/table')",
        "import netCDF4\nnetCDF4.Dataset(\n'results/table',\n'w').close()",
        "import xarray\nxarray.Dataset().to_netcdf('results/table')",
        "import xarray as xr\nfrom netCDF4 import Dataset\n"
        "xr.backends.NetCDF4DataStore(Dataset('results/table', 'w')).close()",
        "import zarr\nzarr.open_group('results', mode='w')",
        "LIBRARY.unlink(b'results/table')",
        "LIBRARY.rename(b'results/table', b'results/old')",
        "LIBRARY.close(LIBRARY.creat(b'results/../results/table', 0o600))",
        "LIBRARY.system(b'rm -f results/table')",
        "LIBRARY.write(k := LIBRARY.open(b'results/table', os.O_WRONLY), b'x', 1)",
        "import sqlite3\nwith sqlite3.connect('runs') as _runs:\n"
        " _runs.execute('create table if not exists runs (name)')\n"
        " _runs.execute('insert into runs values (1)')",
        "try: np.savetxt('results/table', [0])\nexcept Exception: pass",
    ],
)
def test_an_import_on_a_worker_harms_no_file(mesh, module, tmp_path, monkeypatch, step):
    monkeypatch.chdir(tmp_path)
    (table := tmp_path / "results/table").parent.mkdir()
    run = module(IMPORTED.format(step, 2), "run")
    table.parent.mkdir(exist_ok=True)
    table.write_text("a day's work")
    with pytest.raises(RuntimeError, match="imports your module run for itself, and that would"):
        mapped(run.scale)
    assert table.read_text() == "a day's work"


@pytest.mark.parametrize(
    "definition, factor, change",
    [
        ("_gain = 2", "_gain", "_gain = 3"),
        ("F = np.float64(2)", "F", "F = np.float64(3)"),
        ("SEAS = {'a', 'b'}", "len(SEAS)", "SEAS.add('c')"),
        ("DAY = datetime.date(2020, 1, 2)", "DAY.day", "DAY = datetime.date(2020, 1, 3)"),
        ("def f(*, k=2): return k", "f()", "f.__kwdefaults__['k'] = 3"),
        ("class C: _k = 2", "C._k", "C._k = 3"),
        ("f = functools.singledispatch(lambda x: 2)", "f(0)", "f.register(int, lambda x: 3)"),
        ("", "globals().get('NEW', 2)", "NEW = 3"),
    ],
)
def test_any_change_to_an_imported_module_is_noticed(mesh, module, definition, factor, change):
    imported = module(IMPORTED.format(definition, factor), "imported")
    assert mapped(imported.scale) == 2
    exec(change, vars(imported))
    with pytest.raises(RuntimeError, match="is not what the driver has"):
        mapped(imported.scale)


def test_an_imported_module_may_keep_a_cache_and_a_log(mesh, module, tmp_path):
    setup = f"open({str(tmp_path / 'log')!r}, 'a').close()\n_cache = {{}}"
    imported = module(IMPORTED.format(setup, "_cache.setdefault('k', 2)"), "imported")
    assert mapped(imported.scale) == imported.scale(1) == mapped(imported.scale) == 2


IN_C = """
_socket = LIBRARY.socket(socket.AF_INET, socket.SOCK_STREAM, 0)
_place = struct.pack('=H', socket.AF_INET) + struct.pack('!H4B8x', PORT, 127, 0, 0, 1)
assert not LIBRARY.connect(_socket, _place, len(_place))
os.close(_socket)
del _socket
"""
FORGIVEN = "try: socket.create_connection(('127.0.0.1', PORT)).close()\nexcept Exception: pass"


@pytest.mark.parametrize("call", [IN_C, FORGIVEN], ids=["in C", "forgiven"])
def test_an_import_on_a_worker_calls_no_server(mesh, module, call):
    with socket.create_server(("127.0.0.1", 0)) as server:
        setup = f"import socket, struct\nPORT = {server.getsockname()[1]}\n{call}"
        client = module(IMPORTED.format(setup, 2), "client")
        server.accept()[0].close()
        with pytest.raises(RuntimeError, match="that would use the network again"):
            mapped(client.scale)
        assert not is_readable(server, 0)


def test_a_module_that_only_workers_import_finds_no_files_of_its_rehearsal(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "late.py").write_text(f"import os\nos.mkdir({str(tmp_path / 'out')!r})\nN = 2")

    def scale(a):
        import late

        return a * late.N

    with sk.Mesh(1):
        assert mapped(scale) == 2


@pytest.mark.parametrize("making", ["os.mkdir(NEW)", "open(NEW, 'w').write('ready')"])
def test_what_such_a_module_does_after_making_a_file_is_seen(tmp_path, monkeypatch, making):
    monkeypatch.syspath_prepend(tmp_path)
    (results := tmp_path / "results").write_text("a day's work")
    harm = f"ctypes.CDLL(None).truncate({bytes(results)!r}, ctypes.c_long(0))"
    text = f"import ctypes, os\nNEW = {str(tmp_path / 'new')!r}\n{making}\n{harm}\nN = 2"
    (tmp_path / "late.py").write_text(text)

    def scale(a):
        import late

        return a * late.N

    with sk.Mesh(1), pytest.raises(RuntimeError, match="would overwrite"):
        mapped(scale)
    assert results.read_text() == "a day's work" and not (tmp_path / "new").exists()


def test_an_imported_module_logs_its_set_up_once_and_its_work_always(mesh, module, tmp_path):
    setup = f"""
import logging
LOG = logging.getLogger({tmp_path.name!r})
LOG.handlers or LOG.addHandler(logging.FileHandler({str(tmp_path / "log")!r}))
LOG.warning('ready')
"""
    for k in (2, 3):
        imported = module(IMPORTED.format(setup, f"(LOG.warning('work') or {k})"), "imported")
        assert mapped(imported.scale) == k
    lines = (tmp_path / "log").read_text().split()
    assert lines.count("ready") == 2 and lines[-1] == "work"


@pytest.mark.parametrize(
    "setup",
    [
        "import subprocess\nsubprocess.run('git describe --tags', shell=True, capture_output=True)",
        "import sqlite3\nsqlite3.connect('runs').execute('create table if not exists t (x)')",
        "import tempfile\nwith tempfile.NamedTemporaryFile() as _f: _f.write(b'x')\ndel _f",
        "import ctypes.util, netCDF4, matplotlib.pyplot\nctypes.util.find_library('m')",
        "print('ready', flush=True)\nos.makedirs('results', exist_ok=True)",
        "import getpass, socket, ssl, urllib3, uuid\ngetpass.getuser(), uuid.uuid1()\n"
        "with socket.socket() as _port: _port.bind(('127.0.0.1', 0))\ndel _port",
    ],
    ids=["git", "database", "temporary", "packages", "print", "sockets"],
)
def test_an_import_that_harms_nothing_is_let_run(mesh, module, tmp_path, monkeypatch, setup):
    monkeypatch.chdir(tmp_path)
    assert mapped(module(IMPORTED.format(setup, 2), "imported").scale) == 2


@pytest.mark.parametrize(
    "definition, draw",
    [
        ("RNG = np.random.default_rng(0)", "RNG.random()"),
        ("random.seed(0)", "random.random()"),
        ("SEEDS = (k for k in range(999))", "next(SEEDS)"),
    ],
)
def test_draws_from_an_imported_module_are_refused(mesh, module, definition, draw):
    with pytest.raises(ValueError, match="draws from a random generator"):
        mapped(module(IMPORTED.format(definition, draw), "imported").scale)


def test_a_function_may_seed_pythons_generator_for_itself(mesh):
    def seeded(a):
        random.seed(7)
        return a * random.random()

    assert mapped(seeded) == random.Random(7).random()


def test_a_model_that_a_function_unpickles_has_the_drivers_code(mesh, module, tmp_path):
    model = module("GAIN = 2\nclass Model:\n def run(self, a): return a * GAIN", "model")
    (path := tmp_path / "model.pickle").write_bytes(pickle.dumps(model.Model()))

    def run(a):
        return pickle.loads(path.read_bytes()).run(a)

    assert mapped(run) == mapped(lambda a: run(a) * (model.__name__ == "model")) == 2
    model.GAIN = 3
    with pytest.raises(RuntimeError, match=r"model\.GAIN is not what the driver has"):
        mapped(run)


def test_a_module_that_only_the_function_imports_is_read_afresh(mesh, module):
    module("FACTOR = 2", "settings")

    def scale(a):
        import late

        return a * late.GAIN

    for times in (1, 10):
        module(f"from settings import FACTOR\nGAIN = {times} * FACTOR", "late")
        del sys.modules["late"]
        assert mapped(scale) == 2 * times


def test_a_refusal_cannot_be_caught(mesh, module):
    module("FACTOR = 2").FACTOR = 3

    def scale(a):
        try:
            return a * __builtins__["__imp" + "ORT__".lower()]("physics").FACTOR
        except Exception:
            return a

    with pytest.raises(RuntimeError, match="reaches your module physics in a way"):
        mapped(scale)


def test_a_set_is_gone_through_in_the_drivers_order(mesh):
    weights = {f"tracer {k}": k for k in range(20)}
    names = set(weights)

    def weighted(a):
        return a * sum(place**2 * weights[name] for place, name in enumerate(names))

    assert mapped(weighted) == weighted(1)


def test_subclasses_and_registries_are_the_drivers(mesh, module):
    text = """
        ALL = []
        class Registering(type):
            def __init__(cls, *args):
                ALL.append(cls)
        class Term(metaclass=Registering): digit = 0
        class Wind(Term): digit = 1
        class Heat(Term): digit = 2
        def count(a): return a * len(ALL)
        def in_order(a):
            return a * Heat.digit * int("".join(str(x.digit) for x in Term.__subclasses__()))
    """
    terms = module(text)
    assert (mapped(terms.count), mapped(terms.in_order)) == (3, 24)


NUMBA = {
    "njit": "@numba.njit('f8[:, :](f8[:, :])')\ndef scale(a): return a * config.GAIN",
    "vectorize": "@numba.vectorize(['f8(f8)'])\ndef scale(a): return a * config.GAIN",
    "guvectorize": (
        "@numba.guvectorize(['(f8[:], f8[:])'], '(n)->(n)')\n"
        "def scale(a, out): out[:] = a * config.GAIN"
    ),
}


@pytest.mark.parametrize("way", NUMBA)
def test_numba_freezes_what_it_froze_on_the_driver(mesh, module, way):
    config = module("GAIN = 1.0", "config")
    for config.GAIN in (2.0, 3.0):
        physics = module(f"import numba, config\n{NUMBA[way]}")
        assert mapped(physics.scale) == config.GAIN
    config.GAIN = 4.0
    with pytest.raises(ValueError, match=r"config\.GAIN has changed since Numba froze it"):
        mapped(physics.scale)


def test_a_value_that_numba_froze_before_it_was_first_sent_is_noticed(mesh, module):
    physics = module("import numba\nGAIN = 2.0\n@numba.njit\ndef scale(a): return a * GAIN")
    physics.scale(1.0)
    physics.GAIN = 3.0
    with pytest.raises(ValueError, match="GAIN has changed since Numba froze it"):
        mapped(physics.scale)


def test_numba_may_call_itself_and_what_a_module_has_registered(mesh, module):
    text = """
        import numba, numba.extending
        @numba.njit
        def factorial(n): return 1 if n < 2 else n * factorial(n - 1)
        @numba.extending.register_jitable
        def doubled(a): return 2 * a
        @numba.njit
        def scale(a): return doubled(a)
    """
    physics = module(text)
    factorial = physics.factorial
    assert (mapped(lambda a: a * factorial(3)), mapped(physics.scale)) == (6, 2)


def test_the_scripts_arguments_and_precision_are_seen(mesh, monkeypatch):
    monkeypatch.setattr(sys, "argv", ["job.py", "35"])
    assert mapped(lambda a: a * float(sys.argv[1])) == 35
    with decimal.localcontext(prec=2):
        assert mapped(lambda a: a * float(decimal.Decimal(1) / 3)) == 0.33


def test_what_the_script_adds_to_a_package_is_there_for_that_function_alone(mesh, monkeypatch):
    import scipy.special

    with monkeypatch.context() as patch:
        patch.setattr(scipy.special, "erf", lambda a: 7 * a)
        assert mapped(lambda a: scipy.special.erf(a)) == 7
    assert mapped(lambda a: scipy.special.erf(a)) == scipy.special.erf(1)


def test_a_cancelled_task_inside_a_function_spoils_only_its_result(mesh):
    def cancelled(a):
        raise asyncio.CancelledError

    with pytest.raises(RuntimeError, match="cancelled raised CancelledError"):
        mapped(cancelled)
    assert mapped(abs) == 1


SCRIPT = """
import ctypes, os, sys
os.environ["REMOVED"] = "1"
import numpy as np, skerry as sk
def outcome(function):
    try:
        print(float(sk.apply_gufunc(function, "()->()", sk.ones(4), output_dtypes=float).max()))
    except RuntimeError as error:
        print("refused" if sys.argv[1] in str(error) else error)
with sk.Mesh(2):
    TABLE, KEY, UNSENDABLE = np.full(9999, 2.0), "TAB" + "LE".lower().upper(), sk.ones(3)
    {}
"""


@pytest.mark.parametrize(
    "line, reason, printed",
    [
        ("outcome(lambda a: a * ('UNSENDABLE' in globals()))", "", "1.0"),
        ("G = 2; outcome(lambda a: a * getattr(sys.modules[__name__], 'G', 0))", "", "2.0"),
        ("outcome(lambda a: a * eval('TABLE[0]'))", "", "2.0"),
        ("outcome(lambda a: a * globals().get(KEY, [0])[0])", "TABLE was not sent", "refused"),
        ("del os.environ['REMOVED']; outcome(lambda a: a * ('REMOVED' in os.environ))", "", "0.0"),
        ("outcome(lambda a: a * sk.Mesh(1).size)", "cannot start a mesh", "refused"),
    ],
)
def test_a_function_of_the_script_is_right_or_refused(tmp_path, line, reason, printed):
    (script := tmp_path / "job.py").write_text(SCRIPT.format(line))
    done = subprocess.run([sys.executable, script, reason], capture_output=True, text=True)
    assert done.stdout.strip() == printed, done.stderr


def test_our_functions_take_a_workers_blocks(mesh):
    """Without Dask, xarray's `quantile` sends a function whose array namespace is ours."""

    def function(block, xp=sk):
        order = xp.argsort(xp.floor(block), axis=-1)
        return xp.moveaxis(xp.stack([order, xp.ones_like(order)]), 0, -1).sum(-1)

    data = np.random.default_rng(0).uniform(0, 3, (8, 200))
    found = sk.apply_gufunc(function, "(n)->(n)", sk.asarray(data), output_dtypes=np.int64)
    assert np.array_equal(found.to_numpy(), np.argsort(np.floor(data), stable=True) + 1)


def test_our_functions_give_on_a_worker_what_they_give_in_the_script(mesh):
    import xarray as xr

    def write_to_an_upload(block):
        sk.asarray(block)[...] = 0
        sk.flip(block)[...] = 0
        return block

    def write_through_a_view(block):
        ours = sk.asarray(block) + 1
        sk.flip(sk.asarray(ours))[0] = -1
        return ours

    def unwritten(block):
        del (_ := [np.ones_like(block)])[0]  # the next array of this size takes its memory
        return sk.empty_like(block)

    data = np.array([[3.0, np.nan, 1, 1]])
    for function in (
        write_to_an_upload,
        write_through_a_view,
        unwritten,
        lambda block: sk.cumsum(xr.DataArray(block), axis=-1),  # xarray's would skip the gap
        lambda block: sk.argsort(block, kind="stable"),
        lambda block: np.ones_like(block) * sk.sqrt(sk.linalg.eigvals(-np.eye(4))).imag,
    ):
        found = sk.apply_gufunc(function, "(n)->(n)", sk.asarray(data), output_dtypes=float)
        np.testing.assert_array_equal(found.to_numpy(), np.asarray(function(data.copy())))


INSTALLED = """
GRAVITY, _order, _calls = 9.0, 1, 0
class Config: density = 1
config = Config()
config.depth = 1
def set_order(order):
    global _order
    _order = order
def _weight(a):
    global _calls
    _calls += 1
    return a * GRAVITY * _order + 0 * _calls
def weight(a): return _weight(a)
"""


@pytest.mark.parametrize(
    "place, change",
    list(enumerate(["GRAVITY = 3.0", "set_order(2)", "Config.density = 2", "config.depth = 2"])),
)
def test_a_setting_deep_in_an_installed_package_takes_effect(mesh, module, place, change):
    package = module(INSTALLED, f"deep{place}", "site-packages")

    def weight(a):
        return package.weight(a) * package.Config.density * package.config.depth

    assert weight(1) == mapped(weight) == mapped(weight) == 9
    exec(change, vars(package))
    assert mapped(weight) == weight(1) != 9


def test_a_function_may_catch_numpys_warnings_and_errors(mesh):
    def root(a):
        try:
            with warnings.catch_warnings(action="error"):
                return np.sqrt(-a)
        except RuntimeWarning:
            return a * 2
        except FloatingPointError:
            return a * 3

    with np.errstate(invalid="warn"):
        assert mapped(root) == 2
    with np.errstate(invalid="raise"):
        assert mapped(root) == 3


def test_a_compiled_module_in_the_users_package_is_imported_alone(mesh, module, tmp_path):
    ran = tmp_path / "ran"
    module(f"open({str(ran)!r}, 'a').write('x')", "fortran.__init__")
    del sys.modules["fortran.__init__"]
    if not (compiled := getattr(importlib.import_module("_bisect"), "__file__", None)):
        pytest.skip("this Python has no file of a compiled module to borrow")
    shutil.copy(compiled, tmp_path / "checkout/fortran")
    text = "from ._bisect import bisect_left\ndef scale(a): return a * bisect_left([1, 2, 3], 3)"
    model, runs = module(text, "fortran.model"), ran.read_text()
    assert mapped(model.scale) == 2
    assert ran.read_text() == runs


def test_what_is_pickled_by_its_name_arrives(mesh, module):
    text = """
        import typing
        Kelvin = typing.NewType("Kelvin", float)
        class Only:
            def __reduce__(self): return "ONLY"
        ONLY = Only()
        def typed(a: Kelvin): return Kelvin(a) * 2
        def single(a): return a * 3 * isinstance(ONLY, Only)
    """
    physics = module(text)
    assert (mapped(physics.typed), mapped(physics.single)) == (2, 3)


def test_an_installed_package_may_import_the_users_plug_in(mesh, module, tmp_path):
    (record := tmp_path / "checkout/plug_in-1.dist-info").mkdir(parents=True)
    (record / "METADATA").write_text("Name: plug_in\nVersion: 1\n")
    (record / "entry_points.txt").write_text("[host.schemes]\nours = plug_in\n")
    module("FACTOR = 2", "plug_in")
    text = "def scale(a): return a * __import__('PLUG_IN'.lower()).FACTOR"
    assert mapped(module(text, "host", "site-packages").scale) == 2


FIRST_IMPORT = """
import sys, xarray, skerry as sk
def mapped(function):
    return float(sk.apply_gufunc(function, "()->()", sk.ones(4), output_dtypes=float).max())
def is_outer(a):
    package = __import__("XARRAY".lower())
    return a * (package.get_options()["arithmetic_join"] == "outer")
with sk.Mesh(1), xarray.set_options(arithmetic_join="outer"):
    assert mapped(lambda a: a * ("XARRAY".lower() in sys.modules)) == 0
    assert mapped(is_outer) == 1
"""


@pytest.mark.parametrize("factor", ["2", "2 * bool(source)"], ids=["sent", "imported"])
def test_a_function_that_a_module_has_made_by_exec_is_sent(mesh, module, factor):
    text = f"""
        exec("def twice(a): return 2 * a", names := {{}})
        twice, source = names["twice"], open(__file__)
        def factor(): return {factor}
    """
    physics = module(text)
    twice = physics.twice
    assert mapped(lambda a: twice(a) * physics.factor()) == 4
    physics.source.close()


@pytest.mark.measured
def test_a_list_of_nans_is_sent_nearly_as_fast_as_one_of_numbers():
    """Each NaN stays an object of its own, which takes four times as long. It once took thirty."""

    def seconds(value):
        held = np.full(200_000, value).tolist()
        timer = timeit.Timer(lambda: pickling.dumps(lambda: held), timer=time.thread_time)
        return min(timer.repeat(5, 1))

    assert seconds(np.nan) < 12 * seconds(1.0)


def test_options_are_set_as_a_worker_first_imports_their_package():
    """In a script of its own, since other tests' filters of warnings can have xarray imported."""
    done = subprocess.run([sys.executable, "-c", FIRST_IMPORT], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr


LAZY = """
class Model:
    _table = {}
    def __init__(self): self._library = self._gain = None
    @functools.cached_property
    def depth(self): return 2
    def run(self):
        self._library, self._gain = self._library or ctypes.CDLL(None), self._gain or 1
        return self._library.abs(-1) * self._gain * self._table.setdefault("k", 1) * self.depth
MODEL = Model()
"""


@pytest.mark.parametrize(
    "definition, factor",
    [
        ("import enum\nSea = enum.IntFlag('Sea', 'A B C')", "int(Sea.A | Sea.B) - 1"),
        ("class Sea: pass", "2 + len(Sea.__annotations__)"),
        ("@functools.singledispatch\ndef f(x): return 2", "f(0)"),
        ("import xarray as xr\nFLOW = xr.Dataset({'w': 2})", "int(FLOW.w)"),
        (LAZY, "MODEL.run()"),
    ],
    ids=["flags", "annotations", "dispatch", "velocity", "caches"],
)
def test_an_imported_module_that_the_script_has_used_is_not_refused(
    mesh, module, definition, factor
):
    imported = module(IMPORTED.format(definition, f"({factor})"), "imported")
    assert imported.scale(1) == mapped(imported.scale) == 2


def test_a_private_field_of_an_imported_module_is_the_drivers(mesh, module):
    imported = module(IMPORTED.format(LAZY, "MODEL.run()"), "imported")
    imported.MODEL._gain = 5
    assert mapped(imported.scale) == 10


def test_numba_may_have_run_in_parallel_on_the_driver(tmp_path):
    line = (
        "import numba; f = numba.njit(parallel=True)(lambda a: a * 2); f(np.ones(3)); "
        "outcome(lambda a: f(a))"
    )
    test_a_function_of_the_script_is_right_or_refused(tmp_path, line, "", "2.0")


def test_members_of_an_enumeration_keep_their_attributes(mesh, module):
    text = """
        import enum
        class Sea(enum.Enum):
            RED = 40, 2
            def __init__(self, salt, depth): self.salt = salt
        def scale(a): return a * getattr(Sea.RED, "salt", 35)
    """
    assert mapped(module(text).scale) == 40


def test_a_set_is_never_taken_for_something_else(mesh, module):
    text = "SEAS = {'red', 'dead'}\ndef scale(a): return a * (1 + (type(SEAS) in (list, set)))"
    assert mapped(module(text).scale) == 2
    seas = {"red", "dead"}
    assert mapped(lambda a: a * len(str(seas))) == len(str(seas))
    with pytest.raises(TypeError, match="Use `isinstance`"):
        mapped(lambda a: a * (type(seas) is set))


@pytest.mark.parametrize(
    "statement, text",
    [
        ("from importlib import resources", "resources.files('bays').joinpath('k').read_text()"),
        ("from importlib.resources import files", "(files(__package__) / 'k').read_text()"),
        ("import pkgutil", "pkgutil.get_data('bays', 'k')"),
    ],
)
def test_a_function_finds_the_data_of_its_package(mesh, module, tmp_path, statement, text):
    module("", "bays.__init__")
    (tmp_path / "checkout/bays/k").write_text("3")
    model = module(f"{statement}\ndef scale(a): return a * float({text})", "bays.model")
    assert mapped(model.scale) == 3
