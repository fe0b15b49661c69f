"""A declared module's values are compared with the workers', whatever blocks the audit takes."""

import contextlib

import pytest

import skerry as sk

# Only one line depends on the datum, and a budget of one element would never audit that line.
TIDES = """
import functools, os, pathlib, time
import numpy as np
{}
def datum():
    return {}
def height(a):
    return a - datum() * (a[0] == 35)
"""
WIDE = 10_000  # Lines of this length are too much for the script to compute them all again.
NAMES = [f"tides{k}" for k in range(50)]
_unused = iter(NAMES)


@pytest.fixture(scope="module")
def declared():
    with contextlib.closing(sk.Mesh(2, imports=NAMES, audit=1, shard_above=0)) as mesh:
        yield mesh


@pytest.fixture
def tides(declared, module):
    def make(definition, datum, folder="checkout"):
        return module(TIDES.format(definition, datum), next(_unused), folder)

    with declared.as_default():
        yield make


def applied(function, width=3):
    rows = sk.arange(400.0)[:, None] + sk.zeros((400, width))
    return sk.apply_gufunc(function, "(n)->(n)", rows, output_dtypes=float, vectorize=True)


def datum_of(result):
    return 35 - result.to_numpy()[35, 0]


def refused(name):
    return pytest.raises(RuntimeError, match=f"may use tides.*{name}.*another value.*setup=")


@pytest.mark.parametrize("folder", ["checkout", "site-packages"])
@pytest.mark.parametrize(
    "definition, datum, change",
    [
        ("D = 0", "D", "D = 1"),
        ("D = None", "D or 0", "D = 1.5"),
        ("_D = 0.0\ndef use(x):\n global _D\n _D = x", "_D", "use(1.0)"),
        ("_D = {'port': {'z': 0}}", "_D['port']['z']", "_D['port']['z'] = 1"),
        ("D = {}", "D.get('z', 0)", "D['z'] = 1"),
        ("D = np.zeros(9)", "D.sum()", "D[4] = 1"),
        ("D = []", "len(D)", "D.append('M2')"),
        ("class Port: D = 0", "Port.D", "Port.D = 1"),
        ("class Port: pass\nD = Port()\nD.z = 0", "D.z", "D.z = 1"),
        ("D = 0\nclass Port:\n def __call__(self): return D\nf = Port()", "f()", "D = 1"),
        ("D = 0\nWAYS = {'a': functools.partial(lambda: D)}", "WAYS['a']()", "D = 1"),
    ],
)
def test_a_change_is_refused_though_the_audit_misses_it(tides, definition, datum, change, folder):
    imported = tides(definition, datum, folder)
    assert datum_of(applied(imported.height)) == 0
    exec(change, vars(imported))
    with refused("D"):
        datum_of(applied(lambda a: imported.height(a)))


def test_a_difference_that_does_no_harm_is_refused_only_if_the_audit_cannot_show_that(tides):
    imported = tides("D = 1", "0 * D")
    imported.D = 2
    assert [datum_of(y) for y in [applied(imported.height) for _ in range(2)]] == [0, 0]
    with refused("D"):
        datum_of(applied(imported.height, WIDE))


def test_a_change_that_is_undone_before_the_read_is_refused(tides):
    imported = tides("D = 0", "D")
    imported.D = 1
    result = applied(imported.height)
    imported.D = 0
    for _ in range(2):
        with refused("D"):
            datum_of(result)
    assert datum_of(applied(imported.height)) == 0


def test_a_setup_mends_it_until_the_next_change(declared, tides):
    def configure():
        imported.D = 1

    imported = tides("D = 0", "D")
    configure()
    declared.add_imports(setup=configure)
    assert datum_of(applied(imported.height)) == 1
    imported.D = 2
    with refused("D"):
        datum_of(applied(imported.height))


def test_a_setup_that_only_the_workers_run_is_no_change_of_the_scripts(declared, tides):
    imported = tides("IS_QUIET = False", "IS_QUIET * 0")
    declared.add_imports(setup=lambda: setattr(imported, "IS_QUIET", True))
    assert datum_of(applied(imported.height, WIDE)) == 0


def test_a_change_to_a_module_that_the_function_imports_as_it_runs(declared, module):
    name = next(_unused)
    module("", f"{name}.__init__", "site-packages")
    module(TIDES.format("D = 0", "D"), f"{name}.ports", "site-packages").D = 1
    exec(f"def late(a):\n from {name}.ports import height\n return height(a)", made := {})
    with declared.as_default(), refused("D"):
        datum_of(applied(made["late"]))


@pytest.mark.parametrize(
    "definition, datum, scripts_use",
    [
        ("PID, START = os.getpid(), time.time()", "0 * PID * START", ""),
        ("ODD = np.timedelta64('NaT'), np.float16(1), 10**400", "0 * len(ODD)", ""),
        ("ORDER = list(set('abcdefgh'))\nHELP = ' '.join(ORDER)", "0 * len(ORDER + [HELP])", ""),
        ("COLOUR = 'red'", "0", "COLOUR = 'blue'"),
        ("N = 0\ndef count():\n global N\n N += 1\n return 0", "count()", "count()"),
        ("T = None\ndef table():\n global T\n T = T or [0]\n return T", "table()[0]", "table()"),
        ("T = None\ndef table():\n global T\n T = T or [0]\n return T", "table()[0]", ""),
        ("SEEN = {}", "SEEN.setdefault(1, 0)", "SEEN.setdefault(2, 0)"),
        ("_seen = {}", "_seen.get(1, 0)", "_seen[2] = 0"),
    ],
)
def test_what_a_module_notes_for_itself_is_no_change(tides, definition, datum, scripts_use):
    imported = tides(definition, datum)
    exec(scripts_use, vars(imported))
    for _ in range(2):
        assert datum_of(applied(imported.height, WIDE)) == 0
