"""What a module sets in an installed package as it is imported holds on the workers too."""

import subprocess
import sys

import pytest

# Its options are out of sight, as they would be in C.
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


def test_harm_that_comes_before_the_option_is_refused(tmp_path):
    said = printed(tmp_path, "open('results', 'w').close()\n" + SETTING["call"])
    assert "sets an installed package's options" in said and "would overwrite" in said


def test_a_module_may_ask_git_for_its_version(tmp_path):
    asking = "import subprocess\nsubprocess.run('git describe --tags --always', shell=True, "
    assert printed(tmp_path, f"{asking}capture_output=True)\n{SETTING['call']}") == "50.0"
