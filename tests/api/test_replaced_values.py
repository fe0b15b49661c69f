"""A script replaces a value in an installed package. Workers have it, or refuse the function."""

import importlib
import itertools
import os
import sys

import pytest

import skerry as sk

IMPORTS = """
import collections, os, sqlite3, time
import numpy as np, pandas as pd
Pair = collections.namedtuple("Pair", "a b")
UNSET = object()
"""
_numbers = itertools.count()


@pytest.fixture(scope="module")
def answer():
    def of_workers(function):
        def in_deep_water(depth):  # Made-up data have none, so no trial shows a difference.
            return depth * 0 + (function() if (depth == 1234.5).any() else 0)

        y = sk.apply_gufunc(in_deep_water, "()->()", sk.full(2, 1234.5), output_dtypes=float)
        return float(y.max())

    with sk.Mesh(1):
        yield of_workers


@pytest.fixture
def install(tmp_path, monkeypatch):
    def package_with(text):
        (folder := tmp_path / "site-packages").mkdir()
        (folder / f"{name}.py").write_text(IMPORTS + text)
        monkeypatch.syspath_prepend(folder)
        return importlib.import_module(name)

    name = f"replaced_values{next(_numbers)}"
    yield package_with
    del sys.modules[name]


def with_value(made, read, base="object"):
    return (
        f"class Sub({base}): pass\ndef make(n): return {made}\n"
        f"value = make(9)\ndef get(): return float({read})"
    )


SENT = {
    "a named tuple": ("Pair(n, 1)", "value.a"),
    "one within another": ("Pair(Pair(n, 1), 1)", "value.a.a"),
    "one in a dict": ("{'k': Pair(n, 1)}", "value['k'].a"),
    "one with a sentinel": ("Pair(n, UNSET)", "value.a * (value.b is UNSET)"),
    "one with a function": ("Pair(abs if n == 9 else np.sqrt, 1)", "value.a(16)"),
    "a shorter tuple": ("Sub([0] * n)", "len(value)", "tuple"),
    "a frozen set": ("Sub([n])", "max(value)", "frozenset"),
    "an integer": ("Sub(n)", "value", "int"),
    "a float": ("Sub(n)", "value", "float"),
    "a string": ("Sub(n)", "value", "str"),
    "a range": ("range(n)", "len(value)"),
    "a slice": ("slice(n)", "value.stop"),
    "a timestamp": ("pd.Timestamp(2000, 1, n)", "value.day"),
}


@pytest.mark.parametrize("kind", SENT)
def test_a_value_is_sent_and_then_taken_back(answer, install, kind):
    package = install(with_value(*SENT[kind]))
    original, package.value = package.value, package.make(4)
    assert answer(lambda: package.get()) == 4
    package.value = original
    assert answer(lambda: package.get()) == package.get()


@pytest.mark.parametrize("made", ["Pair(os.getpid(), 1)", "os.terminal_size((os.getpid(), 1))"])
def test_a_tuple_that_describes_the_process_stays(answer, install, made):
    package = install(f"value = {made}\ndef get(): return value[0] * (value[0] == os.getpid())")
    assert answer(lambda: package.get()) not in (0, os.getpid())


def test_a_list_that_two_tuples_share_changes_in_only_one(answer, install):
    package = install("x = Pair([1], 1)\ny = Pair(x.a, 2)\ndef get(): return 10 * x.a[0] + y.a[0]")
    package.y = package.y._replace(a=[2])
    assert answer(lambda: package.get()) == 12


def test_a_worker_is_not_told_that_its_own_connection_is_the_scripts(answer, install):
    package = install(
        "def opened(n):\n db = sqlite3.connect(':memory:', check_same_thread=False)\n"
        " db.execute(f'create table t as select {n}')\n return Pair(n, db)\nstate = opened(1)\n"
        "def get(n):\n global state\n if state.a != n: state = opened(n)\n"
        " return state.b.execute('select * from t').fetchone()[0]"
    )
    assert package.get(2) == 2
    assert answer(lambda: package.get(2)) == 2


def with_loader(load="s.path = path", then="pass", use="return s.scale", more="pass"):
    return (
        "class Table:\n def __init__(s): s.path, s.db, s.scale, s.n = None, None, 1, 0\n"
        f" def load(s, path=__file__, scale=1): {load}\n def reset(s): s.scale = 1\n"
        f" def ensure(s):\n  if s.path is None: s.load(); {then}\n"
        f" def gain(s):\n  s.ensure()\n  {use}\n {more}\ntable = Table()"
    )


SETTER = "def set(s, x): s.scale = float(x)"
RESETS = {
    "with a setter": {"load": "s.path = path; s.scale = 1", "more": SETTER},
    "in a tuple": {"load": "s.path, s.scale = path, 1"},
    "in a tuple of arguments": {"load": "s.path, s.scale = path, scale"},
    "in a tuple of constants": {"load": "s.path = path; s.n, s.scale = 0, 1"},
    "in a chain": {"load": "s.path = path; s.n = s.scale = 1"},
    "by the guard": {"then": "s.scale = 1"},
    "by a helper": {"load": "s.path = path; s.reset()"},
}


@pytest.mark.parametrize("kind", RESETS)
def test_loading_never_resets_an_option_in_silence(answer, install, kind):
    table = install(with_loader(**RESETS[kind])).table
    table.gain()
    table.scale = 3
    with pytest.raises(RuntimeError, match="comes to another `scale`"):
        answer(lambda: table.gain())
    table.scale = 1
    assert answer(lambda: table.gain()) == 1
    table.scale = 3  # The worker has loaded it by now.
    assert answer(lambda: table.gain()) == 3


@pytest.mark.parametrize("kind", RESETS)
def test_an_option_that_the_function_does_not_depend_on_is_not_compared(answer, install, kind):
    table = install(with_loader(**RESETS[kind])).table
    table.gain()
    table.scale = 3
    assert answer(lambda: table.ensure() or 7) == 7


@pytest.mark.parametrize("kind", RESETS)
def test_a_function_may_set_the_option_once_it_is_loaded(answer, install, kind):
    def gain():
        table.ensure()
        table.scale = 3
        return table.gain()

    table = install(with_loader(**RESETS[kind])).table
    assert gain() == 3
    assert answer(gain) == 3


NO_OPTIONS = {
    "a time": {"load": "s.path, s.n = path, time.time()", "use": "return 3 + (s.n < 0)"},
    "a count": {"load": "s.path, s.n = path, 0", "use": "s.n += 1; return 3"},
    "a state with a setter": {
        "load": "s.db = sqlite3.connect(':memory:'); s.n = 2",
        "use": "if not s.is_open(): s.load()\n  return s.db.execute('select 3').fetchone()[0]",
        "more": "def set(s, n): s.n = n\n def is_open(s): return s.n == 2\n def ensure(s): pass",
    },
}


@pytest.mark.parametrize("kind", NO_OPTIONS)
def test_what_a_loader_keeps_for_itself_is_no_option(answer, install, kind):
    table = install(with_loader(**NO_OPTIONS[kind])).table
    assert table.gain() == 3
    assert answer(lambda: table.gain()) == 3


KEYS = "Pair(n, 1)", "Text(n)", "range(n)", "slice(n)", "pd.Timestamp(2000, 1, n)"
PLACES = {
    "a global": ("key, db = make(1), opened(1)", "global key, db", "key", "db"),
    "an attribute": ("s = Any(); s.key, s.db = make(1), opened(1)", "pass", "s.key", "s.db"),
    "an entry": ("s = {'key': make(1), 'db': opened(1)}", "pass", "s['key']", "s['db']"),
}
OPENED = """
class Text(str): pass
class Any: pass
def opened(n):
 db = sqlite3.connect(':memory:', check_same_thread=False)
 db.execute(f'create table t as select {n}')
 return db
def read(db): return db.execute('select * from t').fetchone()[0]
"""


@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize("made", KEYS)
def test_a_key_that_says_what_a_package_has_opened_stays(answer, install, made, place):
    start, scope, key, db = PLACES[place]
    package = install(
        f"{OPENED}def make(n): return {made}\n{start}\ndef get(n):\n {scope}\n"
        f" if {key} != make(n): {key} = make(n); {db} = opened(n)\n return read({db})"
    )
    assert package.get(2) == 2
    assert answer(lambda: package.get(2)) == 2


TIES = {
    "a dict with a name of its own": (
        "options = {'n': 0}\npair = Pair(options, 1)\n"
        "def get(n):\n options['n'] = n\n return pair.a['n']"
    ),
    "a list that its owner holds too": (
        "class Log:\n def __init__(s): s.all = [0]; s.pair = Pair(s.all, 1)\nlog = Log()\n"
        "def get(n):\n log.all.append(n)\n return log.pair.a[-1]"
    ),
    "a constant that holds a cache": (
        "now = USUAL = Pair({}, 1)\ndef get(n):\n now.a[n] = n\n return n * (now is USUAL)"
    ),
    "an attribute that cannot be sent": (
        "class Start(float): pass\nstart = Start(time.time())\nstart.read = lambda n: n\n"
        "def get(n): return start.read(n)"
    ),
}


@pytest.mark.parametrize("kind", TIES)
def test_no_copy_takes_the_place_of_what_is_tied_to_other_state(answer, install, kind):
    package = install(TIES[kind])
    assert package.get(2) == 2
    assert answer(lambda: package.get(5)) == 5


def test_an_option_is_the_very_constant_that_it_was_set_to(answer, install):
    package = install(
        "class Mode(str): pass\nMode.__module__ = 'attrs'\nA, B = Mode('a'), Mode('b')\nmode = A\n"
        "def get(): return 1 if mode is A else 2 if mode is B else 3"
    )
    package.mode = package.B
    assert answer(lambda: package.get()) == 2


def test_a_constant_that_says_what_a_package_has_opened_stays(answer, install):
    package = install(
        f"{OPENED}Text.__module__ = 'attrs'\nSHUT, OPEN = Text('a'), Text('b')\nstate = SHUT\n"
        "def get(n):\n global state, db\n if state is not OPEN: db = opened(n); state = OPEN\n"
        " return read(db)"
    )
    assert package.get(2) == 2
    assert answer(lambda: package.get(2)) == 2


def test_a_state_that_a_getter_sets_is_no_option(answer, install):
    package = install(
        f"{OPENED}class Source:\n def __init__(s): s.state, s.held = 'closed', None\n"
        " def close(s): s.state = 'closed'\n def set_state(s, x): s.state = x\n"
        " @property\n def db(s):\n"
        "  if s.state == 'closed': s.held = opened(3); s.state = 'open'\n  return s.held\n"
        "source = Source()\ndef get(): return read(source.db)"
    )
    assert package.get() == 3
    assert answer(lambda: package.get()) == 3
