"""Silent wrong answers from the user's own functions, and from xarray. The worst come first.

Every case runs on local workers with the default thresholds, and compares with NumPy or xarray in
one process.
"""

import contextlib
import importlib
import os
import subprocess
import sys
import warnings
from pathlib import Path

import numpy as np
import xarray as xr

import skerry as sk
from tests.support.cases import case, main

warnings.simplefilter("ignore")
sys.dont_write_bytecode = True  # or an edit within the same second could go unseen


def refused_or():
    """A clear refusal is an honest fix for the cases that use this."""
    return contextlib.suppress(TypeError, ValueError, RuntimeError)


def on_mesh(labelled):
    return labelled.copy(data=sk.asarray(labelled.values))


def module_from(name, text):
    """A module of the user's own. If it has been imported before, it is reloaded."""
    Path(f"{name}.py").write_text(text)
    sys.path.insert(0, os.getcwd())
    importlib.invalidate_caches()
    old = sys.modules.get(name)
    return importlib.reload(old) if old else importlib.import_module(name)


def applied(function):
    """The distinct values that an elementwise function gives for ones, on the workers."""
    result = sk.apply_gufunc(function, "()->()", sk.ones((400, 500)), output_dtypes=float)
    return np.unique(result.to_numpy()).tolist()


def check(function):
    found = applied(function)
    expected = np.unique(function(np.ones(3))).tolist()
    assert found == expected, f"the workers gave {found}, and the driver gives {expected}"


# Which code and settings the workers use


@case("lost")
def workers_do_not_run_a_modules_set_up_again():
    """Applying a function does not run its module again, which would empty the folder of
    results."""
    run = module_from(
        "run",
        "import pathlib, shutil\n"
        "RESULTS = pathlib.Path('results')\n"
        "shutil.rmtree(RESULTS, ignore_errors=True)\n"
        "RESULTS.mkdir(exist_ok=True)\n"
        "def kelvin(x):\n"
        "    return x + 273.15\n",
    )
    with sk.Mesh((2, 2)):
        sk.to_zarr(sk.ones((400, 500)), "results/first.zarr")
        assert os.listdir("results") == ["first.zarr"]
        check(run.kelvin)
    assert os.path.exists("results/first.zarr"), "the store that had been written has gone"


@case("wrong")
def write_to_a_selection_from_a_file_spares_the_data_set():
    """After `winter = ds.sst.sel(...)` and `winter -= 273.15`, `ds.sst` is as it was."""
    days = xr.date_range("2000", periods=366)
    sst = xr.DataArray(np.full((366, 30, 50), 288.15), {"time": days}, ("time", "y", "x"))
    sst.to_dataset(name="sst").to_zarr("sst.zarr")

    def mean_afterwards(**how):
        ds = xr.open_zarr("sst.zarr", **how)
        winter = ds.sst.sel(time=slice("2000-01", "2000-03"))
        winter -= 273.15
        return float(ds.sst.mean())

    assert np.allclose([mean_afterwards(chunks=None), mean_afterwards()], 288.15)
    with sk.Mesh((2, 2)), refused_or():
        found = mean_afterwards(chunked_array_type="skerry")
        assert np.isclose(found, 288.15), f"the data set's mean became {found}, from 288.15"


@case("wrong")
def numba_function_sees_a_changed_setting_of_a_module():
    """A Numba function uses a module's setting as the script has changed it."""
    import numba

    config = module_from("config", "GAIN = 1.0\n")
    config.GAIN = 2.0

    def scaled(x):
        return config.GAIN * x

    with sk.Mesh((2, 2)):
        check(scaled)
        with refused_or():
            check(numba.njit(scaled))


@case("wrong")
def setting_made_inside_a_function_takes_effect():
    """A module's attributes and its functions' globals are one and the same on a worker."""
    physics = module_from("physics", "GAIN = 1.0\ndef scaled(x):\n    return GAIN * x\n")

    def doubled(x):
        physics.GAIN = 2.0
        return physics.scaled(x)

    with sk.Mesh((2, 2)), refused_or():
        check(doubled)


@case("wrong")
def edited_accessor_takes_effect():
    """An xarray accessor that is corrected and reloaded is used as corrected."""
    text = (
        "import xarray as xr\n"
        "@xr.register_dataarray_accessor('ocean')\n"
        "class Ocean:\n"
        "    def __init__(self, sst):\n"
        "        self.sst = sst\n"
        "    def kelvin(self):\n"
        "        return self.sst + 237.15\n"
        "def converted(block):\n"
        "    return block.ocean.kelvin()\n"
    )
    with sk.Mesh((2, 2)):
        sst = xr.DataArray(sk.zeros((40, 500)), dims=("time", "x")).chunk(time=10)
        tools = module_from("tools", text)
        assert sst.map_blocks(tools.converted).max() == 237.15
        tools = module_from("tools", text.replace("237.15", "273.15"))
        assert tools.converted(sst.compute()).max() == 273.15
        with refused_or():
            found = sst.map_blocks(tools.converted).max().item()
            assert found == 273.15, f"the workers gave {found}, from the code before the edit"


@case("wrong")
def module_imported_by_a_call_is_the_drivers():
    """A module that a function gets from `import_module` has the driver's settings."""
    scheme = module_from("scheme", "GAIN = 1.0\ndef scaled(x):\n    return GAIN * x\n")
    scheme.GAIN = 5.0

    def by_statement(x):
        import scheme

        return scheme.scaled(x)

    with sk.Mesh((2, 2)):
        check(by_statement)
        with refused_or():
            check(lambda x: importlib.import_module("scheme").scaled(x))


@case("wrong")
def private_setting_of_an_imported_module_is_noticed():
    """A setting that a module keeps under a private name, behind a lock, takes effect."""
    physics = module_from(
        "physics",
        "import threading\n"
        "_lock, _gain = threading.Lock(), 1.0\n"
        "def set_gain(gain):\n"
        "    global _gain\n"
        "    _gain = gain\n"
        "def scaled(x):\n"
        "    with _lock:\n"
        "        return _gain * x\n",
    )
    physics.set_gain(2.0)
    with sk.Mesh((2, 2)), refused_or():
        check(physics.scaled)


@case("wrong")
def generator_of_an_imported_module_is_not_repeated():
    """Workers do not all draw the same from a generator of a module that has a lock."""
    noise = module_from(
        "noise",
        "import threading\n"
        "import numpy as np\n"
        "LOCK, RNG = threading.Lock(), np.random.default_rng(0)\n"
        "def perturbed(x):\n"
        "    with LOCK:\n"
        "        return x + RNG.normal(size=x.shape)\n",
    )
    with sk.Mesh((2, 2)), refused_or():
        distinct = len(applied(noise.perturbed))
        assert distinct == 400 * 500, f"{distinct} distinct of {400 * 500}"


@case("wrong")
def set_of_names_has_one_order_on_every_machine():
    """A function that loops over a set of names finds one order on every machine."""
    os.environ.pop("PYTHONHASHSEED", None)
    ratios = {"salt": 1.0, "oxygen": 2.0, "nitrate": 3.0, "iron": 4.0, "silicate": 5.0, "dic": 6.0}

    def tracers(x):
        return np.stack([x * ratios[name] for name in ratios.keys() & ratios.keys()], -1)

    with sk.Mesh((2, 2), machines=4, audit=0):  # The script has another order.
        result = sk.apply_gufunc(tracers, "()->(k)", sk.ones(400_000)).to_numpy()
    orders = np.unique(result, axis=0)
    assert len(orders) == 1, f"equal elements gave {len(orders)} different rows: {orders.tolist()}"


@case("wrong")
def recompiled_numba_function_takes_effect():
    """A Numba function that has been recompiled with another setting uses that one."""
    import numba

    gain = 1.0

    @numba.njit
    def scaled(x):
        return gain * x

    with sk.Mesh((2, 2)):
        check(scaled)
        gain = 2.0
        scaled.recompile()
        with refused_or():
            check(scaled)


OFFSET = 4.0


@case("wrong")
def function_of_the_script_finds_a_global_by_name():
    """`globals().get` finds what the script has set."""
    with sk.Mesh((2, 2)), refused_or():
        check(lambda x: x + globals().get("OFFSET", 0))


@case("wrong")
def changed_constant_of_a_package_is_noticed_however_it_is_imported():
    """A changed constant of an installed package is noticed if the function imports it too."""
    import scipy.constants

    scipy.constants.g = 3.71

    def weight(mass):
        from scipy.constants import g

        return mass * g

    with sk.Mesh((2, 2)), refused_or():
        check(weight)


@case("wrong")
def draws_from_pythons_own_generator_are_refused_or_right():
    """Workers do not all draw the same from Python's own generator, or ignore its seed."""
    noise = module_from(
        "noise",
        "import random\n"
        "random.seed(0)\n"
        "def perturbed(line):\n"
        "    return line.mean() + random.gauss(0, 1)\n",
    )

    def members():
        noise.random.seed(0)
        with sk.Mesh((2, 2)):
            return np.apply_along_axis(noise.perturbed, 1, sk.zeros((400, 500))).to_numpy()

    with refused_or():
        first = members()
        assert len(np.unique(first)) == 400, f"{len(np.unique(first))} distinct of 400"
        assert (first == members()).all(), "a second run gave other numbers"


@case("wrong")
def map_blocks_keeps_the_scripts_xarray_options():
    """A function runs under the options that the script has set for xarray."""
    sst = xr.DataArray(np.ones((40, 30)), {"level": np.arange(30)}, ("time", "level"))

    def gaps(block):
        return (block - block[:, :10]).isnull().sum("level")

    with xr.set_options(arithmetic_join="outer"), sk.Mesh((2, 2)):
        assert gaps(sst).max() == 20
        with refused_or():
            found = on_mesh(sst).chunk(time=10).map_blocks(gaps).max().item()
            assert found == 20, f"{found} levels are missing, and not 20"


@case("wrong")
def subclasses_are_registered_once():
    """Classes that `__init_subclass__` registers are each counted once."""
    model = module_from(
        "model",
        "TERMS = []\n"
        "class Term:\n"
        "    def __init_subclass__(cls):\n"
        "        TERMS.append(cls)\n"
        "class Wind(Term):\n"
        "    rate = 1.0\n"
        "class Heat(Term):\n"
        "    rate = 10.0\n"
        "def tendency(x):\n"
        "    return x * sum(term.rate for term in TERMS)\n",
    )
    with sk.Mesh((2, 2)), refused_or():
        check(model.tendency)


# What a function is given


@case("wrong")
def generalised_ufunc_gets_the_chunks_that_were_asked_for():
    """A generalised ufunc that works along a dimension of the batch gets that in its chunks."""
    import numba

    @numba.guvectorize(["(float64[:], float64[:])"], "(n)->(n)")
    def running_total(series, out):
        out[:] = np.cumsum(series)

    def total(rain):
        how = {"dask": "parallelized", "output_dtypes": [float]}
        return float(xr.apply_ufunc(running_total, rain.chunk(x=200, time=-1), **how).max())

    rain = xr.DataArray(np.ones((400, 1000)), dims=("x", "time"))
    assert total(rain) == 1000
    with sk.Mesh((2, 2)), refused_or():
        found = total(on_mesh(rain))
        assert found == 1000, f"the total is {found}, and not 1000"


@case("wrong")
def whole_dimension_stays_whole_after_filling_it():
    """After `.chunk(time=-1).ffill("time")`, a function still gets all of time."""
    days = np.arange(100.0)[:, None, None] + np.zeros((300, 400))
    sst = xr.DataArray(days, dims=("time", "y", "x"))

    def largest_anomaly(field):
        cores = {"input_core_dims": [["y", "x"]], "output_core_dims": [["y", "x"]]}
        how = {"dask": "parallelized", "output_dtypes": [float]}
        return float(xr.apply_ufunc(lambda a: a - a.mean(0), field, **cores, **how).max())

    assert largest_anomaly(sst.chunk(time=-1).ffill("time")) == 49.5
    with sk.Mesh((2, 2)):
        whole = on_mesh(sst).chunk(time=-1)
        assert largest_anomaly(whole) == 49.5
        with refused_or():
            found = largest_anomaly(whole.ffill("time"))
            assert found == 49.5, f"the largest anomaly is {found}, and not 49.5"


@case("wrong")
def map_blocks_gives_copies_of_small_arguments_too():
    """A function may convert its climatology in place, and no other block sees that."""

    def anomaly(block, usual):
        usual -= 273.15
        return block - usual

    def anomalies(sst):
        usual = xr.DataArray(np.full(sst.shape[1:], 288.15), dims=("y", "x"))
        return np.unique(xr.map_blocks(anomaly, sst, [usual], template=sst).values.round(6))

    small, large = (np.full((40, *shape), 15.0) for shape in ((30, 50), (300, 500)))
    small, large = (xr.DataArray(x, dims=("time", "y", "x")) for x in (small, large))
    assert not anomalies(small).any()
    with sk.Mesh((2, 2)):
        assert not anomalies(on_mesh(large).chunk(time=5)).any()
        with refused_or():
            found = anomalies(on_mesh(small).chunk(time=5))
            assert not found.any(), f"the anomalies are {found}, and not zero"


# Left over from NumPy's own tests


@case("wrong")
def storing_a_scalar_that_does_not_fit_raises():
    """`counts[0] = (x > 0).sum()` raises if the count does not fit, as in NumPy."""

    def counted(xp):
        counts = xp.zeros(12, np.int16)
        with contextlib.suppress(OverflowError, ValueError):
            counts[0] = (xp.ones((400, 500)) > 0).sum()
            return int(counts[0])

    assert counted(np) is None
    with sk.Mesh((2, 2)):
        found = counted(sk)
    assert found is None, f"a count of 200000 was stored as {found}"


@case("wrong")
def unique_gives_numpys_index_of_a_complex_nan():
    """The index is that of the complex NaN which sorts first."""
    z = np.array([2 - 1j, np.nan, 1 + 1j, complex(0, np.nan), complex(1, np.nan)])
    with sk.Mesh((2, 2)):
        found = np.unique(sk.asarray(z), return_index=True)[1].tolist()
    assert found == np.unique(z, return_index=True)[1].tolist(), found


WITHOUT_DASK = """
from importlib.machinery import PathFinder
find, hidden = PathFinder.find_spec, ("dask", "distributed")
PathFinder.find_spec = lambda name, *rest: None if name in hidden else find(name, *rest)
import skerry as sk, xarray as xr
with sk.Mesh(2):
    sst = xr.DataArray(sk.arange(4.0), {"x": [0, 2, 4, 6]}, name="sst")
    assert sst.interp(x=[3]).values == [1.5]
    sst.to_zarr("template.zarr", compute=False)
"""


@case("promise")
def interp_and_templates_need_no_dask():
    """docs/xarray.md lists both as working, and the `xarray` extra does not bring Dask."""
    done = subprocess.run([sys.executable, "-c", WITHOUT_DASK], capture_output=True, text=True)
    assert not done.returncode, done.stderr[-200:]


@case("crash", seconds=90)
def the_wrappers_can_be_enabled_once_dask_is_imported_and_xarray_is_not():
    """Cause: `without_dask` imports xarray, whose patches need `without_dask`."""
    script = "import dask.array, skerry as sk; sk.compat.enable()"
    done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert not done.returncode, done.stderr.splitlines()[-1]


@case("crash", seconds=90)
def the_wrappers_can_be_enabled_where_dask_is_installed_and_xarray_is_not():
    """Cause: Dask's wrappers import `adapters/writing.py`, which needs xarray."""
    script = "import sys, dask.array, skerry as sk\n"
    script += "sys.modules['xarray'] = None\nsk.compat.enable()"
    done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert not done.returncode, done.stderr.splitlines()[-1]


@case("promise", seconds=60)
def a_data_array_on_another_mesh_than_the_default_can_be_filled():
    """Cause: xarray makes an array of each scalar, and does not say on which mesh."""
    import xarray as xr

    import skerry as sk

    with sk.Mesh(1) as first, sk.Mesh(1):
        gappy = xr.DataArray(sk.asarray([1, float("nan")], device=first))
        assert gappy.fillna(0).values.tolist() == [1, 0]
        assert (xr.where(gappy > 0, 1, 0) + xr.ones_like(gappy)).values.tolist() == [2, 1]
        assert float(gappy.weighted(xr.ones_like(gappy)).mean()) == 1
        assert float(xr.concat([gappy, xr.DataArray([2.0])], "dim_0").sum()) == 3


@case("promise", seconds=120)
def a_random_chunked_function_can_be_persisted_though_its_result_spills():
    """What is stored is the rearranged result, so the function itself is streamed."""
    import numpy as np
    import xarray as xr

    import skerry as sk

    def noisy(block):
        return block + np.random.default_rng().random(block.shape)

    with sk.Mesh((2, 2), memory_limit="40 MiB"):
        x = xr.DataArray(sk.random.default_rng(0).random((4000, 6000))).chunk(500)
        y = xr.apply_ufunc(noisy, x, dask="parallelized", output_dtypes=[float]).persist()
        assert 0 <= y.min().item() < 2


if __name__ == "__main__":
    main()
