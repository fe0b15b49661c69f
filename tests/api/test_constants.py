"""`is` gives on a worker what it gives in the script, for constants that a function holds."""

import functools
import importlib
import itertools
import sys

import numpy as np
import pytest

import skerry as sk
from skerry.ops.shipping import pickling

PACKAGE = """
import datetime, os
import numpy as np
AUTO = {}
HOME = f"process {{os.getpid()}}"
mode = None
class Modes:
    BEST = {}
def gain(how): return 1 + (how is AUTO)
def best(how): return 1 + (how is Modes.BEST)
def set_mode(how):
    global mode
    mode = how
_last, _seen = None, {{}}
def total(grid):
    global _last, _total
    if grid is not _last or grid is not _seen.get("grid"):
        _last, _seen["grid"], _total = grid, grid, grid.sum()
    return _total
def current(): return gain(mode)
def count(): return 0 if mode is AUTO else len(mode)
"""
UNCHANGING = ["'<auto>'", "b'<auto>'", "(1, 'a b')", "-9999", "1e20", "float('nan')"]
OTHERS = ["object()", "[]", "{'a': 1}", "np.arange(3)", "np.float32(1)", "datetime.date.min"]
_numbers = itertools.count()


@pytest.fixture(scope="module")
def answer():
    def of_workers(function):
        y = sk.apply_gufunc(lambda a: a * function(), "()->()", sk.ones(2), output_dtypes=float)
        return float(y.max())

    with sk.Mesh(1):
        yield of_workers


@pytest.fixture
def install(tmp_path, monkeypatch):
    def package_with(constant, more=""):
        (folder := tmp_path / "site-packages").mkdir()
        (folder / f"{name}.py").write_text(PACKAGE.format(constant, constant) + more)
        monkeypatch.syspath_prepend(folder)
        return importlib.import_module(name)

    name = f"modes{next(_numbers)}"
    yield package_with
    del sys.modules[name]


@pytest.mark.parametrize("constant", UNCHANGING + OTHERS)
def test_a_packages_constant_is_its_own_wherever_it_is_held(answer, install, constant):
    modes = install(constant)
    options, gain = {"how": [modes.AUTO]}, modes.gain
    assert answer(lambda how=modes.AUTO: modes.gain(how)) == 2
    assert answer(lambda: gain(*options["how"])) == 2
    assert answer(functools.partial(modes.best, how=modes.Modes.BEST)) == 2


@pytest.mark.parametrize("constant", UNCHANGING)
def test_an_option_that_is_set_to_a_constant_is_that(answer, install, constant):
    modes = install(constant)
    modes.set_mode(modes.AUTO)
    assert answer(lambda: modes.current()) == 2


@pytest.mark.parametrize("other", ["<other>", (2, "c d"), 12345])
def test_a_constant_that_the_script_has_replaced_is_the_new_one(answer, install, other):
    modes = install("'<auto>'")
    modes.AUTO = other
    assert answer(lambda how=other: modes.gain(how) + 2 * (how != "<auto>")) == 4


def test_an_equal_value_is_not_taken_for_the_constant(answer, install):
    modes = install("'<auto>'")
    equal = "".join(["<", "auto>"])
    assert answer(lambda how=equal: modes.gain(how)) == 1


def test_what_a_worker_has_otherwise_keeps_the_scripts_value(answer, install):
    modes = install("[1]")
    modes.AUTO.append(2)
    home = modes.HOME.encode()
    assert answer(lambda x=modes.HOME: modes.gain(0) * (x.encode() == home)) == 1
    assert answer(lambda x=modes.AUTO: modes.best(0) * sum(x)) == 3


@pytest.mark.parametrize("constant", ["[1]", "np.zeros(2**18)", "{'a': lambda: 0}"])
def test_a_copy_is_refused_only_if_code_tests_for_the_original(answer, install, constant):
    modes = install(constant)
    if type(modes.AUTO) is list:
        modes.AUTO.append(2)
    assert answer(lambda how=modes.AUTO: modes.best(0) * bool(len(how))) == 1
    with pytest.raises(RuntimeError, match=r"holds modes\d+\.AUTO, which code tests for by `is`"):
        answer(lambda how=modes.AUTO: modes.gain(how))
    assert answer(lambda: modes.gain(modes.AUTO)) == 2


@pytest.mark.parametrize(
    "body", ["return AUTO is how[0]", "return AUTO is max(how)", "a = AUTO; return how[0] is a"]
)
def test_a_copy_is_refused_however_the_test_is_spelled(answer, install, body):
    modes = install("[1]", f"def is_auto(*how): {body}")
    assert answer(lambda how=modes.AUTO: modes.is_auto(how)) == 1
    modes.AUTO.append(2)
    with pytest.raises(RuntimeError, match=r"holds modes\d+\.AUTO, which code tests for by `is`"):
        answer(lambda how=modes.AUTO: modes.is_auto(how))


NESTED = """
class Grid:
    class Edges:
        class Kinds:
            OPEN = {}
def is_open(how): return how is Grid.Edges.Kinds.OPEN
"""


@pytest.mark.parametrize("constant", ["'<open>'", "object()", "[]"])
def test_a_constant_that_lies_deep_is_the_packages_own(answer, install, constant):
    modes = install("None", NESTED.format(constant))
    assert answer(lambda how=modes.Grid.Edges.Kinds.OPEN: modes.is_open(how)) == 1


def test_a_collection_keeps_the_members_that_the_function_also_holds(answer, install):
    modes = install("[object(), object()]")
    kinds = modes.AUTO
    weights = dict(zip(kinds, (2, 3), strict=True))
    assert answer(lambda: modes.best(0) * sum(weights.get(x, 0) for x in kinds)) == 5


def test_a_table_keeps_a_row_that_the_function_also_holds(answer, install):
    modes = install("{'a': [1], 'b': [1]}")
    table, row = modes.AUTO, modes.AUTO["b"]
    assert answer(lambda: modes.best(0) + (row is table["b"])) == 2


def test_a_copy_of_a_table_has_the_packages_own_keys(answer, install):
    modes = install("object()")
    modes.TABLE = table = {modes.AUTO: 3}
    assert answer(lambda how=modes.AUTO: table.get(how, 0) * modes.gain(how)) == 6


def test_an_option_that_is_compared_with_a_constant_is_not_taken_for_one(answer, install):
    modes = install("object()")
    modes.mode = levels = [1, 2]
    assert answer(lambda: modes.count() + levels[0]) == 3


def test_what_a_package_only_remembers_by_its_identity_is_no_constant(answer, install):
    modes = install(0)
    for size in 5, 2**18, 2**18 + 1:
        assert modes.total(grid := np.ones(size)) == size
        assert answer(functools.partial(modes.total, grid)) == size


def test_a_credential_that_has_two_names_is_still_not_sent(install):
    modes = install("'<auto>'")
    vars(modes).update(mode={"password": "open sesame", "token": "open sesame"})
    assert b"open sesame" not in pickling.dumps(modes.current)[0]


def test_numpys_infinity_and_the_scripts_own_numbers_stay_one_object(answer):
    fill, equal = float("-9999"), float("-9999")
    assert answer(lambda limit=np.inf: 1 + (limit is np.inf)) == 2
    assert answer(lambda x=fill: 1 + (x is fill) + 2 * (x is equal)) == 2


COLLECTIONS = ["[1, 2]", "{'a': 1}", "{1, 2}", "[[1], [2]]", "np.arange(3)"]


@pytest.mark.parametrize("constant", COLLECTIONS)
def test_an_option_that_is_set_to_the_packages_collection_is_that(answer, install, constant):
    modes = install(constant)
    modes.set_mode(modes.AUTO)
    assert answer(lambda: modes.current()) == 2
    modes.set_mode(modes.AUTO.copy())
    assert answer(lambda: modes.current()) == 1


@pytest.mark.parametrize("other", [[5, 6, 7], [1]])
def test_an_option_that_has_left_its_default_changes_no_constant(answer, install, other):
    modes = install("[1]", "mode = AUTO")
    assert answer(lambda: modes.current()) == 2
    modes.set_mode(other)
    assert answer(lambda: modes.current() + 10 * len(modes.AUTO) + 100 * modes.count()) == (
        11 + 100 * len(other)
    )


def test_an_objects_option_that_has_left_its_default_changes_no_constant(answer, install):
    modes = install("{'a': 1}", "class Model: pass\nmodel = Model()\nmodel.options = AUTO")
    modes.model.options = {"a": 5}
    assert answer(lambda: 10 * modes.AUTO["a"] + modes.model.options["a"]) == 15


TABLES = """
import sqlite3
class Tables:
    path = file = None
    def open(self, path):
        self.path, self.file = path, sqlite3.connect(path, check_same_thread=False)
    def version(self):
        if self.path is None:
            self.open(AUTO)
        return self.file.execute("pragma user_version").fetchone()[0]
tables, path, file = Tables(), None, None
def connect(where):
    global path, file
    path, file = where, sqlite3.connect(where, check_same_thread=False)
def version():
    if not path:
        connect(AUTO)
    return file.execute("pragma user_version").fetchone()[0]
"""


def test_a_worker_opens_a_packages_default_but_not_in_place_of_another(answer, install, tmp_path):
    modes = install("':memory:'", TABLES)
    modes.tables.open(str(tmp_path / "other.db"))
    modes.tables.file.execute("pragma user_version = 7")
    with pytest.raises((RuntimeError, AttributeError)):
        answer(lambda: modes.tables.version())
    modes.tables.path = None
    assert modes.tables.version() == modes.version() == 0
    assert answer(lambda: 1 + modes.tables.version()) == 1
    assert answer(lambda: 1 + modes.version()) == 1


FILTER = """
import threading
class Filter:
    def __init__(self): self.order = self.lock = None
    def setup(self, order=3):
        {}
        self.order, self.lock = order, threading.Lock()
    def gain(self, is_forced=False):
        {}
        return 2 * (self.order or 0)
filter = Filter()
"""
SETUPS = {
    "a constant of the caller": ("pass", "if self.order is None: self.setup(1)", 2),
    "a constant of the setter": ("assert order <= 4", "if not self.order: self.setup()", 4),
    "a default that is not used": ("pass", "if self.order is None: self.setup(1)", 3),
    "a call that is not made": ("if self.order: return", "if is_forced: self.setup()", 3),
    "a setter that tests": ("if self.order: return", "self.setup(1)", 3),
    "a second condition": ("pass", "if self.order is None and is_forced: self.setup()", 3),
}


@pytest.mark.parametrize("kind", SETUPS)
def test_an_option_whose_setter_makes_a_lock_is_not_taken_for_a_note(answer, install, kind):
    check, guard, order = SETUPS[kind]
    modes = install("None", FILTER.format(check, guard))
    modes.filter.setup(order)
    assert answer(lambda: modes.filter.gain()) == 2 * order
