"""Workers run the code that the driver has, or refuse."""

import importlib
import itertools
import os
import sys
import textwrap

import numpy as np
import pytest

import skerry as sk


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
        del sys.modules[name]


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
import threading
LOCK, FACTORS = threading.Lock(), {{"sea": {}}}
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


@pytest.mark.parametrize("name, folder", [("FACTOR", "site-packages"), ("__version__", "target")])
def test_an_installed_package_that_differs_is_refused(mesh, module, tmp_path, name, folder):
    (record := tmp_path / "target/package-1.dist-info/RECORD").parent.mkdir(parents=True)
    record.write_text(f"installed{name}.py,,\n")
    text = "__version__, FACTOR = 1, 2\ndef scale(a): return a * FACTOR"
    package = module(text, f"installed{name}", folder)
    assert mapped(package.scale) == 2
    setattr(package, name, 3)
    with pytest.raises(RuntimeError, match=f"{name} is 3 on the driver"):
        mapped(package.scale)


def test_a_relative_path_is_from_the_drivers_folder(mesh, tmp_path, monkeypatch):
    for factor in (2, 3):
        (folder := tmp_path / f"run-{factor}").mkdir()
        monkeypatch.chdir(folder)
        np.save("factor.npy", factor)
        assert mapped(lambda a: a * np.load("factor.npy")) == factor
