"""Workers run the code that the driver has, or refuse."""

import asyncio
import contextlib
import decimal
import functools
import importlib
import os
import random
import subprocess
import sys
import time
import timeit
import warnings

import numpy as np
import pytest

import skerry as sk
from skerry.shipping.environment import surroundings
from skerry.shipping.packages import Declared
from skerry.shipping.pickling import pickler
from tests.shipping.applying import mapped
from tests.support.probes import probes_in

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


def test_a_relative_path_is_from_the_drivers_folder(mesh, tmp_path, monkeypatch):
    for factor in (2, 3):
        (folder := probes_in(tmp_path) / f"run-{factor}").mkdir()
        monkeypatch.chdir(folder)
        np.save("factor.npy", factor)
        assert mapped(lambda a: a * np.load("factor.npy")) == factor


def test_a_modules_lock_does_not_keep_it_from_being_sent(mesh, module):
    text = LOCKED.replace('sqlite3.connect(":memory:")', "__import__('threading').Lock()")
    locked = module(text.format(2, 0), "locked")
    locked.FACTORS["sea"] = 5
    assert mapped(locked.scale) == 5


def test_a_function_may_seed_pythons_generator_for_itself(mesh):
    def seeded(a):
        random.seed(7)
        return a * random.random()

    assert mapped(seeded) == random.Random(7).random()


def test_a_refusal_cannot_be_caught(mesh, module):
    module("FACTOR = 2").FACTOR = 3

    def scale(a):
        try:
            return a * __builtins__["__imp" + "ORT__".lower()]("physics").FACTOR
        except Exception:
            return a

    with pytest.raises(RuntimeError, match="reaches your module physics without naming it"):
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
    assert mapped(lambda a: a * factorial(3)) == 6
    with pytest.raises(sk.PlanError, match=r'imports=\["physics"\]'):
        mapped(physics.scale)
    with sk.Mesh(1, imports=["physics"]):
        assert mapped(physics.scale) == 2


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
        wanted = np.asarray(function(data.copy()))
        found = sk.apply_gufunc(function, "(n)->(n)", sk.asarray(data), output_dtypes=wanted.dtype)
        np.testing.assert_array_equal(found.to_numpy(), wanted)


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


def test_a_new_type_arrives(mesh, module):
    text = "import typing\nK = typing.NewType('K', float)\ndef typed(a: K): return K(a) * 2"
    assert mapped(module(text).typed) == 2


FIRST_IMPORT = """
import sys, xarray, skerry as sk
def mapped(function):
    return float(sk.apply_gufunc(function, "()->()", sk.ones(4), output_dtypes=float).max())
def is_outer(a):
    package = __import__("XARRAY".lower())
    return a * (package.get_options()["arithmetic_join"] == "outer")
with sk.Mesh(1, audit=0), xarray.set_options(arithmetic_join="outer"):
    assert mapped(lambda a: a * ("XARRAY".lower() in sys.modules)) == 0
    assert mapped(is_outer) == 1
"""


def test_a_function_that_a_module_has_made_by_exec_is_sent(mesh, module):
    twice = module("exec('def twice(a): return 2 * a', names := {})").names["twice"]
    assert mapped(lambda a: twice(a)) == 2


@pytest.mark.measured
def test_a_list_of_nans_is_sent_nearly_as_fast_as_one_of_numbers():
    """Each NaN stays an object of its own, which takes four times as long. It once took thirty."""

    def seconds(value):
        held = np.full(200_000, value).tolist()
        timer = timeit.Timer(
            lambda: pickler.dumps(lambda: held, Declared()), timer=time.thread_time
        )
        return min(timer.repeat(5, 1))

    assert seconds(np.nan) < 12 * seconds(1.0)


def test_options_are_set_as_a_worker_first_imports_their_package():
    """In a script of its own, since other tests' filters of warnings can have xarray imported."""
    done = subprocess.run([sys.executable, "-c", FIRST_IMPORT], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr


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
    with pytest.raises(sk.PlanError, match="Use `isinstance`"):
        mapped(module(text).scale)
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
def test_a_function_finds_the_data_of_its_package(module, tmp_path, statement, text):
    module("", "bays.__init__")
    (tmp_path / "checkout/bays/k").write_text("3")
    model = module(f"{statement}\ndef scale(a): return a * float({text})", "bays.model")
    with sk.Mesh(2, pure=False):
        assert mapped(model.scale) == 3


@pytest.mark.parametrize(
    "step", ["T.append(2)", "add()", "global T; T = T + [2]", "import heapq; heapq.heappush(T, 2)"]
)
def test_a_cached_call_whose_effect_has_been_sent_is_not_made_again(mesh, module, step):
    text = (
        f"import functools\nT = []\ndef add(): T.append(2)\n@functools.cache\ndef ready(): {step}"
    )
    physics = module(text + "\ndef scale(a): return ready() or a * sum(T)")
    assert physics.scale(1) == mapped(physics.scale) == 2


def test_a_worker_makes_a_cached_call_to_a_library_that_it_loads(mesh, module):
    text = """
        import ctypes, functools
        @functools.cache
        def ready():
            ctypes.c_int.in_dll(ctypes.CDLL(None), "optind").value = 2
            return 0
        def scale(a): return ready() + a * ctypes.c_int.in_dll(ctypes.CDLL(None), "optind").value
    """
    physics = module(text)
    assert physics.scale(1) == mapped(physics.scale) == 2


def test_the_driver_calls_no_cached_function_to_read_it(mesh, monkeypatch):
    xarray = importlib.import_module("xarray")
    monkeypatch.setattr(xarray, "fetch", functools.cache(os.getcwd), raising=False)
    assert mapped(lambda a: a if a.size else xarray.fetch()) == 1
    assert xarray.fetch.cache_info().misses == 0


UNAUDITED = {
    "a constructor": "class K(float):\n def __new__(c, x): return super().__new__(c, 2 * x)\n"
    "k = K(1)\ndef scale(a): return a * k",
    "an item's setter": "class D(dict):\n def __setitem__(s, k, x): super().__setitem__(k, 2 * x)\n"
    "d = D(x=2)\ndef scale(a): return a * d['x']",
    "a cached method": "import functools\nclass M:\n n = 1\n @functools.cache\n"
    " def ready(s): s.n += 1\nm = M()\ndef scale(a): return m.ready() or a * m.n",
    "a formula": "import numpy as np, patsy\nt = np.full(1, 4.0)\n"
    "def scale(a): return a * patsy.dmatrix('~ np.sqrt(t) - 1')[0, 0]",
}


@pytest.fixture(scope="module")
def unaudited():
    with contextlib.closing(sk.Mesh(1, audit=0)) as mesh:
        yield mesh


@pytest.mark.parametrize("name", UNAUDITED)
def test_it_is_right_with_no_audit(unaudited, module, name):
    physics = module(UNAUDITED[name])
    with unaudited.as_default():
        assert physics.scale(1) == mapped(physics.scale) == 2
