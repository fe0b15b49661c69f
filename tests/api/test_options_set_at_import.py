"""What a module sets in an installed package as it is imported holds on the workers too."""

import subprocess
import sys

import pytest

# The function names none of its options.
INSTALLED = """
class Context:
    _state = [15]
    digits = property(lambda self: self._state[0], lambda self, n: self._state.__setitem__(0, n))
context, TABLE = Context(), {}
def precision(n): context.digits = n
def register(function): TABLE[function.__name__] = function
def answer(): return TABLE["scheme"]() if TABLE else context.digits
"""
SCRIPT = """
import pathlib, sys
sys.path.append("site-packages")
import skerry as sk, physics
{}
pathlib.Path("results").write_text("a day's work")
with sk.Mesh(2):
    for _ in range(2):
        try:
            print(float(sk.apply_gufunc(scale, "()->()", sk.ones(4), output_dtypes=float).max()))
        except RuntimeError as error:
            print(str(error).splitlines()[0])
"""
USES_PRECISE = "\nimport precise\ndef scale(a): return a * precise.answer()"
CATCHES = """
def scale(a):
    try:
        {}
    except Exception:
        return a * 50
    return a
"""
SETTING = {
    "attribute": "import precise\nprecise.context.digits = 50" + USES_PRECISE,
    "imported object": "from precise import context as c\nc.digits = 50" + USES_PRECISE,
    "call": "import precise\nif precise: precise.precision(50)" + USES_PRECISE,
    "helper": "def f():\n from precise import precision\n precision(50)\nf()" + USES_PRECISE,
    "another module": "import options" + USES_PRECISE,
    "decorator": "import precise\n@precise.register\ndef scheme(): return N\nN = 50" + USES_PRECISE,
    "warnings": "import warnings\nwarnings.simplefilter('error', (UserWarning, FutureWarning))"
    + CATCHES.format("warnings.warn('bad fit')"),
    "own warning": "import sqlite3, warnings\nclass Bad(UserWarning): pass\n"
    "warnings.simplefilter('error', Bad)\nUNSENDABLE = sqlite3.connect(':memory:')"
    + CATCHES.format("UNSENDABLE and warnings.warn('bad fit', Bad)"),
    "strict": "import precise, warnings\nwarnings.simplefilter('error')\nUNIT = '\\degree'\n"
    "precise.precision(50)" + USES_PRECISE,
    "scipy": "import scipy.special\nOLD = scipy.special.seterr(singular='raise')"
    + CATCHES.format("scipy.special.gammaln(0)"),
    "zarr": "import zarr\nzarr.config.set({'async.concurrency': 50})\n"
    "def scale(a): return a * zarr.config.get('async.concurrency')",
}


def printed(folder, physics, line="from physics import scale"):
    (folder / "site-packages").mkdir()
    (folder / "site-packages/precise.py").write_text(INSTALLED)
    (folder / "options.py").write_text("import precise\nprecise.precision(50)")
    (folder / "physics.py").write_text(physics)
    (folder / "job.py").write_text(SCRIPT.format(line))
    done = subprocess.run([sys.executable, "job.py"], capture_output=True, text=True, cwd=folder)
    assert done.returncode == 0, done.stderr
    assert (folder / "results").read_text() == "a day's work"
    (both,) = set(done.stdout.splitlines())
    return both


@pytest.mark.parametrize("way", SETTING)
def test_an_option_that_a_module_sets_holds_on_workers(tmp_path, way):
    assert printed(tmp_path, SETTING[way]) == "50.0"


def test_it_holds_for_a_function_of_the_script(tmp_path):
    assert printed(tmp_path, "import options", USES_PRECISE) == "50.0"


def test_the_rest_of_the_module_is_not_run_and_is_still_the_drivers(tmp_path):
    text = "import precise\nprecise.precision(50)\nopen('results', 'w').close()\nGAIN = 1\n"
    text += "def scale(a): return a * GAIN * precise.answer()"
    assert printed(tmp_path, text, "physics.GAIN, scale = 2, physics.scale") == "100.0"


def test_code_that_a_module_registers_sees_the_drivers_settings(tmp_path):
    line = "physics.N, scale = 60, physics.scale"
    assert printed(tmp_path, SETTING["decorator"], line) == "60.0"


def test_a_module_that_sets_no_option_is_not_run(tmp_path):
    text = """
import configparser, logging, sys, scipy.io, cloudpickle
open('results', 'w').close()
scipy.io.savemat('table.mat', {})
logging.basicConfig(level=configparser.ConfigParser().get('log', 'level', fallback='ERROR'))
cloudpickle.register_pickle_by_value(sys.modules[__name__])
def scale(a): return a * len(scipy.io.whosmat('table.mat')) + 2
"""
    assert printed(tmp_path, text) == "2.0"


def test_harm_that_the_option_depends_on_is_not_done_again(tmp_path):
    text = "import precise\nN = open('results', 'w').write(50 * 'x')\nprecise.precision(N)"
    assert printed(tmp_path, text + USES_PRECISE) == "50.0"


def test_a_module_may_ask_git_for_its_version(tmp_path):
    text = "import precise, subprocess\nasked = subprocess.run('git describe --tags --always', "
    text += "shell=True, capture_output=True)\nprecise.precision(asked and 50)"
    assert printed(tmp_path, text + USES_PRECISE) == "50.0"


OTHER_WORK = """
import os, pathlib, sqlite3, subprocess
OUT = pathlib.Path('stations')
with open(OUT, 'a') as file:
    file.write('row')
with sqlite3.connect('runs') as runs:
    runs.execute('create table runs (name)')
open('results', 'w').close()
HOST = subprocess.check_output('uname')
"""


@pytest.mark.parametrize("way", ["call", "helper", "decorator"])
def test_what_the_option_does_not_depend_on_is_not_done_again(tmp_path, way):
    assert printed(tmp_path, OTHER_WORK + SETTING[way]) == "50.0"
    assert (tmp_path / "stations").read_text() == "row"


def test_nor_is_the_set_up_of_the_modules_package(tmp_path):
    (tmp_path / "seas").mkdir()
    (tmp_path / "seas/__init__.py").write_text(OTHER_WORK + "from .model import scale")
    (tmp_path / "seas/model.py").write_text(SETTING["call"])
    assert printed(tmp_path, "from seas import scale") == "50.0"
    assert (tmp_path / "stations").read_text() == "row"


def test_an_option_that_ends_with_its_block_runs_nothing(tmp_path):
    text = "import zarr\nwith zarr.config.set({'async.concurrency': 2}): open('results', 'w')\n"
    assert printed(tmp_path, text + "def scale(a): return a * 2") == "2.0"


def test_a_module_that_another_needs_is_run_once(tmp_path):
    text = "import precise\nassert not precise.TABLE\n@precise.register\ndef scheme(): return 50\n"
    (tmp_path / "schemes.py").write_text(text + "N = 1")
    text = "import precise, schemes\nprecise.precision(schemes.N)"
    assert printed(tmp_path, text + USES_PRECISE) == "50.0"


DEPENDING = {
    "filled": "D = {'n': 1}\nalias = D\nalias.update(n=50)\nprecise.precision(D['n'])",
    "global": "N = 1\ndef load():\n global N\n N = 50\nload()\nprecise.precision(N)",
    "rebound": "N = 20\nfor k in range(3): N += 10\nprecise.precision(N)\nN = 1\ndel k",
    "twice": "def f(n): precise.precision(n)\nf(20)\nf(50)",
    "module": "from table import D, load\nload()\nprecise.precision(D['n'])",
    "star": "from table import *\nload()\nprecise.precision(D['n'])",
    "unlike a setter": "OLD = precise.precision(50)\nprecise.TABLE.clear()",
    "dropped": "D = {}\nD['n'] = 50\nprecise.precision(D['n'])\nD = None",
    "exec": "exec('N = 50')\nprecise.precision(N)",
    "class": "class C: n = 1\nC.n = 50\nprecise.precision(C.n)",
}


@pytest.mark.parametrize("way", DEPENDING)
def test_it_does_not_matter_how_the_option_was_worked_out(tmp_path, way):
    (tmp_path / "table.py").write_text("D = {'n': 1}\ndef load(): D['n'] = 50")
    assert printed(tmp_path, f"import precise\n{DEPENDING[way]}{USES_PRECISE}") == "50.0"


def test_the_later_of_two_modules_prevails_whichever_a_worker_met_first(tmp_path):
    (tmp_path / "later.py").write_text(
        "import precise\nprecise.context.digits = 60\nf = lambda a: a"
    )
    line = "import later\nfrom physics import scale\nmesh = sk.Mesh(2).__enter__()\n"
    line += "sk.apply_gufunc(later.f, '()->()', sk.ones(4), output_dtypes=float).to_numpy()\n"
    line += "import contextlib\nsk.Mesh = lambda _: contextlib.closing(mesh)"
    assert printed(tmp_path, SETTING["call"], line) == "60.0"
