"""A user's module that cannot go by value is never run on a worker, unless it is declared."""

import contextlib
import importlib
import os
import pickle
import shutil
import socket
import sys

import pytest

import skerry as sk
from skerry.system.linux import is_readable
from tests.shipping.applying import mapped
from tests.shipping.states_of_packages import PRECISE, SET_UP
from tests.support.probes import probes_in

# A module that workers have to import, as its function uses something that cannot be pickled.
IMPORTED = """
import ctypes, datetime, functools, os, pathlib, random, shutil
import numpy as np
LIBRARY = ctypes.CDLL(None)
{}
def scale(a):
    return a * LIBRARY.abs(-1) * {}
"""
HARMS = [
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
]
NAMES = [f"declared{k}" for k in range(100)]
_unused = iter(NAMES)


@pytest.fixture(scope="module")
def declared():
    with contextlib.closing(sk.Mesh(2, imports=NAMES)) as mesh:
        yield mesh.as_default


@pytest.fixture
def name():
    """A declared one. Workers keep what they import, so each is used once."""
    return next(_unused)


def refused(name):
    return pytest.raises(sk.PlanError, match=rf'imports=\[.*"{name}"\]')


@pytest.mark.parametrize("step", HARMS)
def test_an_undeclared_module_harms_no_file(mesh, module, tmp_path, monkeypatch, step):
    def late(a):
        import run

        return run.scale(a)

    monkeypatch.chdir(tmp_path)
    (table := tmp_path / "results/table").parent.mkdir()
    run = module(IMPORTED.format(step, 2), "run")
    table.parent.mkdir(exist_ok=True)
    table.write_text("a day's work")
    with refused("run"):
        mapped(run.scale)
    del sys.modules["run"]
    with refused("run"):
        mapped(late)
    assert table.read_text() == "a day's work"


def test_the_advice_names_the_other_modules_that_it_imports(mesh, module):
    module("N = 2", "constants")
    model = module(IMPORTED.format("import constants", "constants.N"), "model")
    with refused('model", "constants'):
        mapped(model.scale)
    with sk.Mesh(1, imports=["model", "constants"]):
        assert mapped(model.scale) == 2


def test_nor_does_it_call_a_server(mesh, module):
    with socket.create_server(("127.0.0.1", 0)) as server:
        call = f"import socket\nsocket.create_connection({server.getsockname()}).close()"
        client = module(IMPORTED.format(call, 2), "client")
        server.accept()[0].close()
        with refused("client"):
            mapped(client.scale)
        assert not is_readable(server, 0)


@pytest.mark.parametrize(
    "text",
    [
        IMPORTED.format("", 2),
        IMPORTED.format("_cache = {}", "_cache.setdefault('k', 2)"),
        IMPORTED.format("import enum\nSea = enum.IntFlag('Sea', 'A B C')", "int(Sea.B)"),
        IMPORTED.format("import tempfile\nwith tempfile.TemporaryFile() as f: f.write(b'x')", 2),
        IMPORTED.format("import subprocess\nN = int(subprocess.check_output(['echo', '2']))", "N"),
        IMPORTED.format("import xarray as xr\nFLOW = xr.Dataset({'w': 2})", "int(FLOW.w)"),
        "import sqlite3\nDB = sqlite3.connect(':memory:')\ndef scale(a): return a * 2 * bool(DB)",
        "class Only:\n def __reduce__(self): return 'ONLY'\nONLY = Only()\n"
        "def scale(a): return a * 2 * isinstance(ONLY, Only)",
    ],
)
def test_what_cannot_be_sent_is_refused_and_right_once_declared(mesh, declared, module, name, text):
    scale = module(text, name).scale
    with refused(name):
        mapped(scale)
    with declared():
        assert scale(1) == mapped(scale) == mapped(lambda a: scale(a)) == 2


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
def test_a_change_to_a_declared_module_is_refused(
    declared, module, name, definition, factor, change
):
    imported = module(IMPORTED.format(definition, factor), name)
    with declared():
        assert mapped(imported.scale) == 2
        exec(change, vars(imported))
        with pytest.raises(RuntimeError, match="setup="):
            mapped(imported.scale)


def test_a_declared_module_that_has_been_edited_is_refused(declared, module, name):
    with declared():
        assert mapped(module(IMPORTED.format("", 2), name).scale) == 2
        with pytest.raises(sk.PlanError, match=f"{name} has the code .* start a new mesh"):
            mapped(scale := module(IMPORTED.format("", 3), name).scale)
    with sk.Mesh(1, imports=[name]):
        assert mapped(scale) == 3


@pytest.mark.parametrize("folder", ["site-packages", "target"])
def test_a_package_must_have_the_scripts_version(declared, module, name, tmp_path, folder):
    (record := tmp_path / "target/package-1.dist-info/RECORD").parent.mkdir(parents=True)
    record.write_text(f"{name}.py,,\n")
    package = module("__version__ = 1\ndef scale(a): return a * 2", name, folder)
    with declared():
        assert mapped(package.scale) == 2
        package.__version__ = 3
        with pytest.raises(sk.PlanError, match="has version 3 in the script, but version 1"):
            mapped(package.scale)


@pytest.mark.parametrize(
    "definition, draw",
    [
        ("RNG = np.random.default_rng(0)", "RNG.random()"),
        ("random.seed(0)", "random.random()"),
        ("SEEDS = (k for k in range(999))", "next(SEEDS)"),
    ],
)
def test_draws_from_a_declared_module_are_refused(declared, module, name, definition, draw):
    with declared(), pytest.raises(ValueError, match="draws from a random generator"):
        mapped(module(IMPORTED.format(definition, draw), name).scale)


def test_the_class_of_a_model_that_a_function_unpickles(mesh, declared, module, name, tmp_path):
    model = module("class Model:\n def run(self, a): return a * 2", name)
    (path := probes_in(tmp_path) / "model.pickle").write_bytes(pickle.dumps(model.Model()))

    def run(a):
        return pickle.loads(path.read_bytes()).run(a)

    with refused(name):
        mapped(run)
    with declared():
        assert mapped(run) == 2


def test_a_compiled_module_in_the_users_package(mesh, declared, module, name, tmp_path):
    module("", f"{name}.__init__")
    del sys.modules[f"{name}.__init__"]
    if not (compiled := getattr(importlib.import_module("_bisect"), "__file__", None)):
        pytest.skip("this Python has no file of a compiled module to borrow")
    shutil.copy(compiled, tmp_path / "checkout" / name)
    text = "from ._bisect import bisect_left\ndef scale(a): return a * bisect_left([1, 2, 3], 3)"
    model = module(text, f"{name}.model")
    with refused(name):
        mapped(model.scale)
    with declared():
        assert mapped(model.scale) == 2


def test_a_declared_package_imports_only_declared_modules_of_the_users(declared, module, name):
    host = module("def factor(name): return __import__(name).FACTOR", name, "site-packages")
    plug_in = module("FACTOR = 2", next(_unused)).__name__
    other = module("FACTOR = 3", "other").__name__
    with declared():
        assert mapped(lambda a: a * host.factor(plug_in)) == 2
        with refused(other):
            mapped(lambda a: a * host.factor(other))


def test_an_option_that_a_module_sets_at_import_holds_once_both_are_declared(declared, module):
    for options in next(_unused), "options":
        precise = module(PRECISE, next(_unused), "site-packages")
        module(f"import {precise.__name__} as p\np.precision(50)", options)
        outcome = pytest.raises(RuntimeError, match="setup=")
        with declared(), outcome if options == "options" else contextlib.nullcontext():
            assert mapped(lambda a, precise=precise: a * precise.answer()) == 50


@pytest.mark.parametrize(
    "made, answer",
    [
        ("p.start()", "ready() or p.started()"),
        ("p.start() or p", "ready().started()"),
        ("os.open(__file__, 0)", "os.pread(ready(), 6, 0) == b'import'"),
        ("open(__file__)", "os.pread(ready().fileno(), 6, 0) == b'import'"),
    ],
)
def test_a_worker_makes_a_call_that_is_cached_to_be_made_once(declared, module, name, made, answer):
    module(SET_UP, name, "site-packages")
    text = f"import functools, os, {name} as p\n"
    text += f"ready = functools.cache(lambda: {made})\ndef scale(a): return a * ({answer})"
    physics = module(text)
    with declared():
        assert physics.scale(1) == mapped(physics.scale) == 1
    if "open" in made:
        physics.ready().close() if made[:4] == "open" else os.close(physics.ready())
