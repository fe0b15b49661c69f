"""A compiled library that is set up otherwise on a worker is noticed, and nothing else is."""

import ctypes
import os
import subprocess
import sys
import textwrap
import time

import numpy as np
import pytest

import skerry as sk
from skerry.ops.shipping import samples
from tests.api.test_shipping import mapped


def variable_in_c():
    """One of `getopt`'s, which Python does not use. It is 1 at first."""
    return ctypes.c_int.in_dll(ctypes.CDLL(None), "opterr")


def is_set():
    return variable_in_c().value == 2


def scaled(a):
    return a * (1 + is_set())


@pytest.fixture
def set_in_c(mesh):
    variable_in_c().value = 2
    yield
    variable_in_c().value = 1


SCRIPT = """
import ctypes, os, signal, threading, time
import numpy as np, skerry as sk
def variable_in_c(): return ctypes.c_int.in_dll(ctypes.CDLL(None), "opterr")
def scaled(a): return a * variable_in_c().value
def applied(f): return sk.apply_gufunc(f, "(n)->(n)", x, output_dtypes=float)
with sk.Mesh(2):
    x = sk.ones((6, 4))
"""


def printed_by(lines, **variables):
    """It has a process of its own, where no other test has left a thread."""
    script = SCRIPT + textwrap.indent(textwrap.dedent(lines), "    ")
    command, variables = [sys.executable, "-c", script], os.environ | variables
    done = subprocess.run(command, capture_output=True, text=True, env=variables, timeout=100)
    assert not done.returncode, done.stderr
    return done.stdout


def test_a_function_that_gives_another_result_there_is_refused():
    lines = """
        variable_in_c().value = 2
        for y in (
            applied(scaled),
            sk.apply_gufunc(scaled, "(n)->(n)", x, vectorize=True),
            sk.apply_along_axis(scaled, 0, x),
            sk.map_blocks(scaled, x, dtype=float),
            sk.map_overlap(scaled, x, depth=1, dtype=float),
        ):
            try: y.to_numpy()
            except RuntimeError as error: print(error)
    """
    assert printed_by(lines).count("another result on a worker than in your script") == 5


def test_a_setting_that_matters_only_to_other_numbers_is_noticed():
    lines = """
        variable_in_c().value = 2
        for low, high in (30, 99), (-9, 0), (6000, np.inf), (0, 0.01):
            try: applied(lambda a: np.where((low < a) & (a < high), scaled(a), a)).to_numpy()
            except RuntimeError as error: print(error)
    """
    assert printed_by(lines).count("another result on a worker than in your script") == 4


def test_a_file_that_changes_before_the_first_read_is_no_setting(tmp_path):
    lines = f"""
        np.savetxt(path := {str(tmp_path / "gain")!r}, [2])
        y = applied(lambda a: scaled(a) * np.loadtxt(path))
        np.savetxt(path, [-3])
        print(float(y.max()))
    """
    assert printed_by(lines).split() == ["-3.0"]


def test_a_difference_that_goes_away_in_another_try_is_no_setting(monkeypatch):
    """So it is with a bootstrap's verdict. The tries are given here, as real ones go by chance."""
    yes, no = (np.float64(x).tobytes().hex() for x in (1, 0))
    sample = samples.Sample((), (), ((1.0, yes), (30.0, yes)))

    def differs(*tries):
        left = iter(tries)
        monkeypatch.setattr(samples, "_rehearsed", lambda *_: (next(left, tries[-1]), set()))
        return samples.differs(abs, sample)

    assert not differs({1.0: no, 30.0: yes}, {1.0: no, 30.0: no}, {1.0: yes, 30.0: no})
    assert differs({1.0: no, 30.0: no}, {1.0: yes, 30.0: no})
    assert differs({1.0: no, 30.0: yes}, {})


def test_the_driver_does_not_fork_while_another_thread_multiplies_matrices():
    lines = """
        forks, stop, a = [], threading.Event(), np.ones((300, 300))
        def work():
            while not stop.is_set(): a @ a
        (thread := threading.Thread(target=work)).start()
        os.register_at_fork(before=lambda: forks.append(1))
        print(*{float(applied(scaled).max()) for _ in range(5)}, len(forks))
        stop.set()
        thread.join()
    """
    assert printed_by(lines, OPENBLAS_NUM_THREADS="2").split() == ["1.0", "0"]


def test_ctrl_c_during_a_sample_leaves_the_mesh_working():
    lines = """
        def endless(a):
            while scaled(1): pass
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        os.register_at_fork(after_in_parent=lambda: signal.setitimer(signal.ITIMER_REAL, 0.5))
        try: applied(endless)
        except KeyboardInterrupt: print(float(x.sum()))
    """
    assert printed_by(lines).split() == ["24.0"]


def test_rounding_is_no_difference_even_if_it_is_magnified(set_in_c):
    def rounded(a):
        return a * (1 + is_set() * 2**-52)

    def chaotic(a):
        x = rounded(a) / 3
        for _ in range(200):
            x = 3.9 * x * (1 - x)
        return x

    assert mapped(rounded) == 1
    assert 0 < mapped(chaotic) < 1


@pytest.mark.parametrize("varying", [os.getpid, time.time_ns])
def test_a_function_need_not_repeat_itself(set_in_c, varying):
    y = sk.apply_gufunc(lambda a: scaled(a) * varying(), "()->()", sk.ones(4), output_dtypes=float)
    assert y.persist().to_numpy().all()


@pytest.mark.parametrize("harm", ["raises", "crashes", "writes", "sleeps"])
def test_made_up_data_does_no_harm(mesh, tmp_path, harm):
    harms = {
        "raises": lambda: 1 / 0,
        "crashes": lambda: ctypes.string_at(0),
        "writes": (tmp_path / "written").touch,
        "sleeps": lambda: time.sleep(1000),
    }
    act = harms[harm]
    assert mapped(lambda a: scaled(a) if np.all(a == 1) else act()) == 1
    assert not list(tmp_path.iterdir())


def test_a_constant_that_changed_after_numba_froze_it_is_noticed(tmp_path):
    pytest.importorskip("numba")
    (tmp_path / "constants.py").write_text("RHO = 2.0")
    lines = """
        import constants, numba
        density = numba.njit(lambda a: a * constants.RHO)
        applied(density).to_numpy()  # Loading Numba could take all of a sample's time.
        density = numba.njit(lambda a: constants.RHO * a)
        density(np.ones((1, 4)))
        constants.RHO = 5.0
        try: print(float(applied(density).max()))
        except RuntimeError as error: print(error)
    """
    assert "Define a Numba function again" in printed_by(lines, PYTHONPATH=str(tmp_path))


def test_what_numba_reads_past_the_end_of_a_table_is_no_result(tmp_path):
    """Only the script has large numbers after the table. The second time, workers have compiled."""
    pytest.importorskip("numba")
    (tmp_path / "constants.py").write_text("RHO = 2.0")
    lines = """
        import constants, numba
        applied(numba.njit(lambda a: 2 * a)).to_numpy()  # Loading Numba could take a sample's time.
        table = np.repeat([3.0, 1e9], [4, 30_000])[:4]
        lookup = numba.njit(lambda a, table: table[int(a[0, 0]) + 2] * constants.RHO + 0 * a)
        lookup(np.ones((1, 4)), table)
        for _ in range(2):
            print(float(applied(lambda a: lookup(a.reshape(-1, 4), table).reshape(a.shape)).max()))
    """
    assert printed_by(lines, PYTHONPATH=str(tmp_path)).split() == ["6.0", "6.0"]


def test_stale_machine_code_is_noticed_though_compiling_it_again_would_agree(tmp_path):
    """A worker compiles a function with signatures before the package's constant has arrived."""
    pytest.importorskip("numba")
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "ocean.py").write_text(
        "import numba\nRHO = G = 1.0\n@numba.njit(inline='always')\ndef rho(): return RHO"
    )
    lines = """
        import numba, ocean
        applied(numba.njit(lambda a: 2 * a)).to_numpy()  # Loading Numba could take a sample's time.
        ocean.RHO = 5.0
        from ocean import rho
        for f in (lambda: ocean.rho() * ocean.G, lambda: ocean.rho(), lambda: rho()):
            weight = numba.njit("f8()")(f)
            try: print(float(applied(lambda a: a * weight()).max()) == 5)
            except RuntimeError as error: print("another result" in str(error))
    """
    assert printed_by(lines, PYTHONPATH=str(folder)).split() == ["True"] * 3


def test_a_packages_setting_that_looks_like_its_own_state_is_noticed(tmp_path):
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "single.py").write_text(
        "class One(type):\n _all = {}\n"
        " def __call__(c): return c._all.setdefault(c, super().__call__())\n"
        "class Options(metaclass=One):\n def __init__(s): s.n = 1"
    )
    lines = """
        import single
        for n in (1, 2):
            single.Options().n = n
            try: print(float(applied(lambda a: a * single.Options().n).max()))
            except RuntimeError as error: print(2.0 * ("private state" in str(error)))
    """
    assert printed_by(lines, PYTHONPATH=str(folder)).split() == ["1.0", "2.0"]


def test_memory_that_a_function_leaves_unfilled_is_no_result():
    lines = """
        def only_for_ones(a):
            out = np.empty(3000)
            if (a == 1).all(): out[:] = 3 * scaled(1)
            return a + out[4:8]
        ctypes.CDLL(None).mallopt(-6, 0xBF)  # Each new block of the script's now looks used.
        print(float(applied(only_for_ones).max()))
    """
    assert printed_by(lines).split() == ["4.0"]


def test_an_object_that_loading_would_change_is_noticed(tmp_path):
    (tmp_path / "units.py").write_text(
        "import collections\n"
        "class Kilo(float):\n def __new__(c, x): return super().__new__(c, 1000 * x)\n"
        "class Doubled(dict):\n def __setitem__(s, k, x): super().__setitem__(k, 2 * x)\n"
        "class Table(collections.defaultdict): gain = 1"
    )
    lines = """
        import units
        length, doubled, table = units.Kilo(1), units.Doubled(x=1), units.Table()
        table.gain = 2
        for f in (lambda a: a * length, lambda a: a * doubled["x"], lambda a: a * table.gain):
            try: print(float(applied(f).max()) == f(1))
            except RuntimeError as error: print("another result" in str(error))
    """
    assert printed_by(lines, PYTHONPATH=str(tmp_path)).split() == ["True"] * 3
