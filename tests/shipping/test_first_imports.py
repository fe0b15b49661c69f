"""A module that a function on trial is the first to import stays as its import has left it."""

import importlib
import sys

import pytest

import skerry as sk

CONSTANTS = """
import enum, functools
import numpy as np
G, WEIGHTS, seen, registry = 2, np.full(1, 2.0), [], {}
OPTIONS = {"eos": {"gain": 1}}
Kind = enum.Enum("Kind", "SALT")
class Grid: area = functools.cached_property(lambda _: 2)
grid = Grid()
def twice(x): return 2 * x
@functools.lru_cache(4)
def settings(): return {"gain": 1}
"""
DOUBLING = {
    "array": "from .constants import WEIGHTS\ndef step(b): return b * WEIGHTS",
    "function": "from .constants import twice as step",
    "star": "from .constants import *\ndef step(b): return b * G",
    "own list": "seen = []\ndef step(b): seen.append(b.max()); return b + seen[0]",
    "older list": "from . import constants as c\n"
    "def step(b): c.seen.append(b.max()); return b + c.seen[0]",
    "older cache": "from .constants import settings\n"
    "def step(b): return b + settings().setdefault('top', b.max())",
    "default": "def step(b, seen=[]): seen.append(b.max()); return b + seen[0]",
    "further import": "def step(b):\n from .deep import seen\n"
    " seen.append(b.max()); return b + seen[0]",
}


@pytest.fixture
def function(tmp_path, monkeypatch):
    """Makes a package's function from its body, and from the text of the module `eos`."""

    def make(body, eos):
        (folder := tmp_path / "sea").mkdir()
        first = f"import importlib\nfrom . import constants\ndef f(b):\n {body}"
        files = {"__init__": first, "constants": CONSTANTS, "eos": eos, "deep": "seen = []"}
        for name, text in files.items():
            (folder / f"{name}.py").write_text(text)
        monkeypatch.syspath_prepend(tmp_path)
        return importlib.import_module("sea").f

    yield make
    for name in [x for x in sys.modules if x.partition(".")[0] == "sea"]:
        del sys.modules[name]


@pytest.mark.parametrize("way", DOUBLING)
def test_it_holds_no_made_up_data(mesh, function, way):
    f = function("from . import eos; return eos.step(b)", DOUBLING[way])
    y = sk.map_blocks(f, sk.full(8, 5.0))
    assert sys.modules["sea.constants"].seen == []
    assert y.min() == y.max() == 10


def test_nor_after_a_trial_of_many_calls(mesh, function):
    f = function("from .eos import step; return step(b)", DOUBLING["own list"])
    sk.apply_gufunc(f, "(n)->(n)", sk.ones((8, 4)), vectorize=True)
    assert sys.modules["sea.eos"].seen == []


def test_it_may_add_to_a_registry(mesh, function):
    f = function(
        "from . import eos; return constants.registry[constants.Kind.SALT](b)",
        "from .constants import *\nregistry[Kind.SALT] = twice",
    )
    assert sk.map_blocks(f, sk.full(8, 5.0)).max() == 10


@pytest.mark.parametrize(
    "change", ["c.G = 0", "c.WEIGHTS[0] = 0", "c.OPTIONS['eos']['gain'] = 0", "c.twice = abs"]
)
def test_it_is_refused_if_it_changes_a_constant(mesh, function, change):
    """The real data would never have led to that import."""
    f = function(
        "if b.max() < 5: from . import eos\n c = constants\n"
        " return c.twice(b) * c.G * c.WEIGHTS * c.OPTIONS['eos']['gain']",
        f"from . import constants as c\n{change}",
    )
    with pytest.raises(sk.PlanError, match="has now changed another"):
        sk.map_blocks(f, sk.full(8, 5.0))


def test_it_may_add_to_any_collection(mesh, function):
    f = function(
        "from . import eos; return b * constants.settings()['gain'] * constants.seen[0]",
        "from .constants import *\nseen.append(2); OPTIONS['eos']['name'] = settings()['gain']",
    )
    assert sk.map_blocks(f, sk.full(8, 5.0)).max() == 10


def test_it_may_use_what_is_worked_out_on_demand(mesh, function):
    f = function(
        "from . import eos; return b * constants.grid.area",
        "from .constants import grid\nAREA = grid.area",
    )
    assert sk.map_blocks(f, sk.full(8, 5.0)).max() == 10


def test_it_is_refused_if_it_would_miss_the_functions_setting(mesh, function):
    f = function(
        "constants.settings()['gain'] = 2\n try: from .eos import G\n except Exception: G = 3\n"
        " return b * G",
        "from .constants import settings\nG = settings()['gain']",
    )
    with pytest.raises(sk.PlanError, match="in the script too"):
        sk.map_blocks(f, sk.ones(8))
    assert "sea.eos" not in sys.modules


def test_it_is_refused_if_it_would_not_be_sent(mesh, function):
    f = function("return importlib.import_module('soe.aes'[::-1]).step(b)", DOUBLING["own list"])
    with pytest.raises(sk.PlanError, match="without naming"):
        sk.map_blocks(f, sk.ones(8))
    assert sys.modules["sea.eos"].seen == []
