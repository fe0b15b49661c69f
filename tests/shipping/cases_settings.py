"""The script's settings of other packages hold on the workers, or the function is refused."""

import contextlib
import ctypes
import functools
import importlib
import os
import shutil
import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path

import numpy as np

import skerry as sk
from tests.support.cases import Skipped, case, known_bug, main


@case("wrong")
def option_that_the_script_sets_in_c_holds_on_workers():
    """The script itself has SciPy raise its errors, and a function catches one."""
    import scipy.special

    def with_a_default(a):
        try:
            return a * scipy.special.gammaln(0)
        except scipy.special.SpecialFunctionError:
            return a

    with scipy.special.errstate(singular="raise"), sk.Mesh(2), contextlib.suppress(RuntimeError):
        y = sk.apply_gufunc(with_a_default, "()->()", sk.ones(4), output_dtypes=float)
        assert float(y.max()) == with_a_default(1.0)


@case("wrong")
def option_that_a_later_import_sets_again_is_the_drivers():
    """A module sets an option, and further down imports another, which sets it otherwise."""
    setting = "import zarr\nzarr.config.set({{'async.concurrency': {}}})\n"
    Path("inner.py").write_text(setting.format(3))
    Path("outer.py").write_text(
        setting.format(5) + "import inner\n"
        "def scaled(x):\n"
        "    return x * zarr.config.get('async.concurrency')\n"
    )
    sys.path.insert(0, os.getcwd())
    outer = importlib.import_module("outer")
    with sk.Mesh(2), contextlib.suppress(RuntimeError):
        y = sk.apply_gufunc(outer.scaled, "()->()", sk.ones(4), output_dtypes=float)
        assert float(y.max()) == outer.scaled(1)


@case("promise", seconds=90)
def nested_function_of_a_module_may_use_dask():
    """Dask pickles its local function, and pickle looks for that under the outermost one's name."""
    if not find_spec("dask"):
        raise Skipped("it needs Dask")
    Path("nesting.py").write_text(
        "def analyse():\n"
        "    def add_one(rows):\n"
        "        import dask.array\n"
        "        blocks = dask.array.from_array(rows).map_blocks(lambda x: x + 1, dtype=float)\n"
        "        return blocks.compute(scheduler='sync')\n"
        "    return add_one\n"
    )
    sys.path.insert(0, os.getcwd())
    add_one = importlib.import_module("nesting").analyse()
    with sk.Mesh(1):
        y = sk.apply_gufunc(add_one, "(i)->(i)", sk.ones((2, 2)), output_dtypes=float)
        assert float(y.sum()) == 8


@case("wrong")
def setting_that_the_script_makes_in_c_by_any_name_holds():
    """An installed package keeps a number in C, and the script sets it by a call like any other."""
    if not shutil.which("cc"):
        raise Skipped("it needs a C compiler")
    (folder := Path("site-packages").absolute()).mkdir()
    source = "int gain = 1; void put(int k) { gain = k; } int get(void) { return gain; }"
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", folder / "gain.so"]
    subprocess.run(command, input=source, text=True, check=True)
    (folder / "amplifier.py").write_text(
        f"import ctypes\n_library = ctypes.CDLL({str(folder / 'gain.so')!r})\n"
        "def amplify(k): _library.put(k)\n"
        "def scaled(x): return x * _library.get()\n"
    )
    sys.path.append(str(folder))
    import amplifier

    amplifier.amplify(2)
    with sk.Mesh(2), contextlib.suppress(RuntimeError, TypeError):
        y = sk.apply_gufunc(amplifier.scaled, "()->()", sk.ones(4), output_dtypes=float)
        assert float(y.max()) == 2


def answer_of_workers(answer, pure=None):
    """None if the function is refused."""
    with sk.Mesh(2, pure=pure), contextlib.suppress(RuntimeError, TypeError):
        y = sk.apply_gufunc(lambda a: a * answer(), "()->()", sk.ones(4), output_dtypes=float)
        return float(y.max())


@case("wrong")
def set_up_behind_a_flag_of_the_users_is_done_on_workers():
    """The function sets something up in C on its first call, and the script has called it."""
    Path("model.py").write_text(
        "import ctypes\nis_ready = False\n"
        "def answer():\n    global is_ready\n    library = ctypes.CDLL(None)\n"
        "    if not is_ready:\n        library.setenv(b'MODEL_IS_READY', b'1', 1)\n"
        "        is_ready = True\n"
        "    return 1 + bool(library.getenv(b'MODEL_IS_READY'))\n"
    )
    sys.path.insert(0, os.getcwd())
    model = importlib.import_module("model")
    assert model.answer() == 2
    assert answer_of_workers(model.answer) in (2, None)


@case("wrong")
def setting_in_c_that_matters_only_to_real_data_holds():
    """The setting changes nothing for numbers near 1."""
    library = ctypes.CDLL(None)

    def clipped(a):
        return a.clip(max=30) if ctypes.CDLL(None).getenv(b"CLIPS") else a

    with sk.Mesh(2), contextlib.suppress(RuntimeError, TypeError):
        library.setenv(b"CLIPS", b"1", 1)
        y = sk.apply_gufunc(clipped, "()->()", sk.full(4, 35.0), output_dtypes=float)
        assert float(y.max()) == 30


@case("wrong")
def setting_in_c_that_matters_only_to_a_narrow_range_holds():

    def variable():
        return ctypes.c_int.in_dll(ctypes.CDLL(None), "opterr")

    def corrected(a):
        return a + (abs(a - 35) < 0.01) * variable().value

    with sk.Mesh(2), contextlib.suppress(RuntimeError, TypeError):
        variable().value = 2
        y = sk.apply_gufunc(corrected, "()->()", sk.full(4, 35.0), output_dtypes=float)
        assert float(y.max()) == 37


@case("promise")
def table_that_c_reads_without_checking_the_index_is_no_setting():
    table = np.repeat([3.0, 1e9], [4, 30_000])[:4]

    def looked_up(a):
        start = ctypes.cast(table.ctypes.data, ctypes.POINTER(ctypes.c_double))
        return np.array([start[int(x)] for x in a.flat]).reshape(a.shape)

    with sk.Mesh(2):
        assert float(sk.apply_gufunc(looked_up, "()->()", sk.ones(4), output_dtypes=float)[0]) == 3


@case("wrong")
def joblibs_number_of_jobs_holds():
    joblib = imported("joblib")
    with joblib.parallel_config(n_jobs=3, backend="threading"):
        assert answer_of_workers(lambda: joblib.effective_n_jobs(None)) == 3


@case("wrong")
def named_colour_that_the_script_changes_holds():
    colors = imported("matplotlib.colors")
    colors.get_named_colors_mapping()["red"] = 0.5, 0, 0
    assert answer_of_workers(lambda: colors.to_rgba("red")[0]) == 0.5


@case("promise")
def unit_in_the_spelling_of_cf_is_understood_by_workers():
    pint = imported("pint")
    imported("cf_xarray.units")
    assert pint.Quantity(3, "m s-1").magnitude == 3
    assert answer_of_workers(lambda: pint.Quantity(3, "m s-1").magnitude) == 3


@case("promise")
def function_may_open_a_store_while_skerry_is_the_chunk_manager():
    xr, _, path = imported("xarray"), imported("dask"), os.path.abspath("gain.zarr")
    xr.Dataset({"gain": ("x", [1.0, 2.0])}).to_zarr(path)
    with xr.set_options(chunk_manager="skerry"):
        assert answer_of_workers(lambda: float(xr.open_zarr(path).gain.sum()), pure=False) == 3


@case("promise")
def jinja_template_that_the_script_has_used_works_on_a_worker():
    jinja2 = imported("jinja2")

    def rendered():
        return float(jinja2.Template("{{ n + 1 }}").render(n=2))

    with sk.Mesh(2):
        assert [rendered(), answer_of_open_mesh(rendered), answer_of_open_mesh(rendered)] == [3] * 3
        jinja2.clear_caches()
        assert answer_of_open_mesh(rendered) == 3


def imported(name):
    if not find_spec(name.partition(".")[0]):
        raise Skipped(f"{name} is not installed")
    return importlib.import_module(name)


def answer_of_open_mesh(answer):
    y = sk.apply_gufunc(lambda a: a * answer(), "()->()", sk.ones(4), output_dtypes=float)
    return float(y.max())


@case("wrong")
def matplotlibs_epoch_holds_though_a_worker_has_used_another():
    dates, day = imported("matplotlib.dates"), np.datetime64("2000-01-01")
    with sk.Mesh(2, audit=0):  # The audit would fix the script's own epoch, by using it.
        assert answer_of_open_mesh(lambda: dates.date2num(day)) == 10957
        dates.set_epoch("1950-01-01")
        assert answer_of_open_mesh(lambda: dates.date2num(day)) == 18262
    assert answer_of_workers(lambda: dates.date2num(day)) == 18262


@case("promise")
def function_can_set_matplotlibs_epoch_for_itself():
    dates = imported("matplotlib.dates")

    @functools.cache
    def set_up():
        dates.set_epoch("1950-01-01")

    def days():
        set_up()
        return dates.date2num(np.datetime64("2000-01-01"))

    assert [answer_of_workers(days), days(), answer_of_workers(days)] == [18262] * 3


@case("wrong")
def changed_colour_or_start_of_holidays_is_not_lost_in_silence():
    colors, holiday = imported("matplotlib.colors"), imported("pandas.tseries.holiday")
    calendar = holiday.USFederalHolidayCalendar
    assert answer_of_workers(lambda: colors.to_rgb("red")[0]) == 1
    colors.get_named_colors_mapping()["red"] = "#000000"
    assert answer_of_workers(lambda: colors.to_rgb("red")[0]) in (0, None)
    holiday.AbstractHolidayCalendar.start_date = imported("pandas").Timestamp("2190")
    count = len(calendar().holidays())
    assert answer_of_workers(lambda: len(calendar().holidays())) in (count, None)


def registry_with(*definitions):
    registry = imported("pint").UnitRegistry()
    for definition in definitions:
        registry.define(definition)
    return registry


@case("wrong")
def pint_units_mean_what_the_script_has_last_defined():
    """The workers have cached each unit's earlier meaning."""
    pint = imported("pint")

    def in_base_units(unit):
        return answer_of_open_mesh(lambda: pint.Quantity(1.0, unit).to_base_units().m)

    with sk.Mesh(2):
        assert in_base_units("Sv") == 1
        pint.set_application_registry(registry_with("Sv = 1e6 m**3/s", "cast = 2 m"))
        assert (in_base_units("Sv"), in_base_units("cast")) == (1e6, 2)
        pint.set_application_registry(registry_with("cast = 3 m"))
        assert (in_base_units("Sv"), in_base_units("cast")) == (1, 3)


@case("wrong")
def pints_default_system_holds():
    pint = imported("pint")
    with sk.Mesh(2):
        for system, size in ("mks", 1e3), ("cgs", 1e5), ("mks", 1e3):
            pint.get_application_registry().default_system = system
            found = answer_of_open_mesh(lambda: pint.Quantity(1.0, "km").to_base_units().m)
            assert np.isclose(found, size), (system, found)


@case("wrong")
def quantity_of_another_registry_is_refused_only_if_its_meaning_would_change():
    registry = registry_with("Sv = 1e6 m**3/s", "year = 360 day")
    flow, age, depth = (registry.Quantity(1.0, x) for x in ("Sv", "year", "km"))
    assert answer_of_workers(lambda: flow.to_base_units().m) in (1e6, None)
    assert answer_of_workers(lambda: age.to("day").m) in (360, None)
    assert answer_of_workers(lambda: depth.to("m").m) == 1e3


@known_bug
@case("promise")
def magnitude_of_a_quantity_of_another_registry_can_be_used():
    """Cause: the function is refused for the unit's meaning, though it converts nothing."""
    flow = registry_with("Sv = 1e6 m**3/s").Quantity(17.0, "Sv")
    assert answer_of_workers(lambda: flow.magnitude) == 17


@case("wrong", measured=True)  # Its sample must be compiled within 5 s.
def array_changed_in_place_since_numba_froze_it_is_noticed():
    table = np.ones(2)
    first = imported("numba").njit(lambda: table[0])
    assert first() == 1
    table[0] = 5
    assert answer_of_workers(first) in (first(), None)


def table_before_large_numbers():
    """Only the script has them. Numba copies a small table, but reads this one where it lies."""
    return np.repeat([3.0, 1e9], [200_000, 30_000])[:200_000]


def looks_up_twice(lookup):
    """The second time, the worker has compiled it."""
    assert lookup(np.zeros(2))[0] == 3
    with sk.Mesh(1):
        for _ in range(2):
            y = sk.apply_gufunc(lookup, "()->()", sk.zeros(4), output_dtypes=float)
            assert float(y.max()) == 3


@case("promise")
def table_that_numba_reads_through_flat_is_no_setting():
    numba, table = imported("numba"), table_before_large_numbers()
    looks_up_twice(numba.njit(lambda a: np.full(a.size, table.flat[int(a[0]) + 199_999])))


@case("wrong")
def array_changed_in_place_since_a_numba_ufunc_froze_it_is_noticed():
    table = np.ones(2)
    scaled = imported("numba").vectorize(["f8(f8)"])(lambda x: x * table[0])
    table[0] = 5
    assert answer_of_workers(lambda: scaled(1.0)) in (scaled(1.0), None)


if __name__ == "__main__":
    main()
