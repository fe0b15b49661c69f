"""What a pickle or a fresh import would lose: patches, shared memory, and Numba's frozen values.

Each kind is a module with a function `f`, which is applied again after `change`, if it has that.
A group is one script, as most of them change their process for good.
"""

import subprocess
import sys

import pytest

PATCHES = {
    "in a submodule": """
np.linalg.norm = lambda x: 7
def f(a): return a * np.linalg.norm(a)
""",
    "of a class's data": """
np.polynomial.Polynomial.maxpower = 3
def f(a): return a * np.polynomial.Polynomial.maxpower
""",
    "with other defaults": """
import functools, xarray as xr
xr.DataArray.std = functools.partialmethod(xr.DataArray.std, ddof=1)
def f(a): return a * float(xr.DataArray([1, 2]).std())
""",
    "by an old name": """
import pandas as pd
pd.DataFrame.iteritems = pd.DataFrame.items
def f(a): return a * len(list(pd.DataFrame([[1, 2]]).iteritems()))
""",
    "by another package": """
import pandas as pd, tqdm
tqdm.tqdm.pandas(disable=True)
def f(a): return a * pd.Series([1, 2]).groupby([0, 0]).progress_apply(len).iloc[0]
""",
    "of a class that is not named": """
import xarray as xr
type(xr.DataArray([1]).rolling(dim_0=1)).mean = lambda self: 5
def f(a): return a * xr.DataArray([1, 2]).rolling(dim_0=2).mean()
""",
    "of a function that is not named": """
import xarray as xr
xr.Variable.reduce = lambda self, *_, **__: xr.Variable((), 9)
def f(a): return a * float(xr.DataArray([1, 2]).median())
""",
    "that wraps what it replaces": """
import functools, xarray as xr
original = xr.Variable.clip
xr.Variable.clip = functools.wraps(original)(lambda *given, **more: 2 * original(*given, **more))
def f(a): return xr.Variable("x", a).clip(2, 3).values
""",
    "of a cycle of colours": """
import matplotlib
matplotlib.rcParams["axes.prop_cycle"] = matplotlib.cycler(color=np.eye(3), lw=[1, 2, 3])
matplotlib.rcParams["lines.solid_capstyle"] = "round"
def f(a):
    options = matplotlib.rcParams
    return a * len(options["axes.prop_cycle"]) * len(options["lines.solid_capstyle"].name)
""",
    "of the environment in C": """
RUNS_A_PROGRAM = True
import os, subprocess
def f(a): return a * int(subprocess.check_output("echo ${GAIN:-1}", shell=True))
def change(): os.putenv("GAIN", "3")
""",
    "of the backend of transforms": """
import scipy.fft
from concurrent.futures import ThreadPoolExecutor
class Mine:
    __ua_domain__ = "numpy.scipy.fft"
    __ua_function__ = staticmethod(lambda *_: [7])
def f(a):
    with ThreadPoolExecutor(1) as pool:
        return a * (scipy.fft.fft([1])[0] + pool.submit(scipy.fft.fft, [1]).result()[0]).real
def change(): scipy.fft.set_global_backend(Mine)
""",
    "of that backend, taken back": """
import scipy.fft
scipy.fft.set_global_backend("scipy")
class Mine:
    __ua_domain__ = "numpy.scipy.fft"
    __ua_function__ = staticmethod(lambda *_: [5])
def f(a): return a * scipy.fft.fft([1])[0].real
def change(): scipy.fft.set_backend(Mine).__enter__()
""",
}
ALIASES = {
    "interior": """
padded = np.zeros(6)
inner = padded[1:-1]
def f(a):
    inner[:] = a
    return padded[2:] + padded[:-2]
""",
    "fields": """
class Model:
    def __init__(self):
        self.state = np.zeros((4, 1000), "f4")
        self.parts = {"first": self.state[::-1, 0]}
    def __call__(self, a):
        self.parts["first"][:] = a
        return self.state.sum(1)
f = Model()
""",
    "arguments": """
import functools, types
def g(a, padded, work):
    work.inner[:] = a
    return padded[2:]
padded = np.zeros(6)
f = functools.partial(g, padded=padded, work=types.SimpleNamespace(inner=padded[1:-1]))
""",
    "a frame and its column": """
import pandas as pd
frame = pd.DataFrame({"x": np.zeros(4)})
column = frame["x"]
def f(a):
    column.iloc[0] = 5
    return a + frame["x"].to_numpy()
""",
    "NaN": "def f(a, fill=np.nan): return a * (1 + (fill is np.nan))",
    "a NaN of its own": """
MISSING = float("nan")
FLAGS = [MISSING, 1.0]
def f(a): return a * (1 + (MISSING in FLAGS))
""",
    "NaNs that are not one another": """
MISSING, FLAGS = float("nan"), [float("nan"), -float("nan")]
def f(a): return a * (1 + (MISSING in FLAGS) + 2 * len({*FLAGS})) + np.copysign(1, FLAGS[1])
""",
    "a word": """
import sys
MODE, MADE = "linear", "".join(["line", "ar"])
def f(a): return a * (1 + (MODE is sys.intern("linear")) + 2 * (MADE is MODE))
""",
    "the namespace of exec": """
names = {"first": 0, "K": 2, "__name__": "formulas"}
exec("def g(x): return K * x\\ndef put(k):\\n    global L\\n    L = k", names)
g = names["g"]
def f(a):
    names["K"] = 5
    names["put"](3)
    return g(a) * names["L"] + list(names).index("K")
""",
    "order in memory": """
def grid(): return np.arange(120.0).reshape(4, 5, 6)
parts = grid()[0].T[::2], grid()[1:].transpose(2, 0, 1), grid().T[:, ::-2, None, 0]
def f(a): return a + sum(x.ravel(order)[:4] for x in parts for order in "KAC")
""",
    "order of a flipped array": """
flipped = np.arange(24.0).reshape(4, 6).T[::-1]
def f(a): return a + sum(flipped.ravel(order)[:4] for order in "KAC")
""",
    "a broadcast grid": """
x, y = np.meshgrid(np.arange(4.0), np.arange(3.0), copy=False)
row = x[0]
def f(a): return a + x[1] + row
def change(): __import__("warnings").filterwarnings("error", ".*broadcast_array")
""",
    "messages of errors": """
class TooDeep(ValueError):
    def __init__(self, depth):
        super().__init__(f"{depth} m is too deep")
        self.depth = depth
class NoGrid(FileNotFoundError):
    def __init__(self, name): super().__init__(2, "no grid", f"{name}.nc")
errors = TooDeep(3), NoGrid("a")
def f(a): return a * len(f"{errors[0]} {errors[1]}") + errors[0].depth + errors[1].errno
""",
    "the number of an error": """
class Failed(OSError):
    def __init__(self, number):
        super().__init__(number)
        self.errno = number
error = Failed(5)
def f(a): return a * error.errno
""",
    "items as attributes": """
class Options(dict):
    def __init__(self): self.__dict__ = self
options = Options()
def f(a):
    options["gain"] = 5
    return a * options.gain
""",
    "attributes of all instances": """
class Options:
    shared = {}
    def __init__(self): self.__dict__ = self.shared
options = Options()
def f(a):
    Options().gain = 5
    return a * options.gain
""",
    "attribute of an array": """
class Lengths(np.ndarray): unit = 1
depths = np.ones(4).view(Lengths)
depths.unit = 1000
def f(a): return a * depths.unit
""",
    "attribute of a frozen array": """
class Frozen(np.ndarray):
    def __setattr__(self, name, value): raise AttributeError(name)
depths = np.ones(4).view(Frozen)
vars(depths)["unit"] = 1000
def f(a): return a * depths.unit
""",
    "hard mask": """
land = np.ma.array(np.zeros(4), mask=[1, 0, 0, 0], fill_value=-7, hard_mask=True)
def f(a):
    (copy := land.copy())[:] = a
    return copy.filled()
""",
    "module from a path": """
import importlib.util, pathlib
pathlib.Path("conf.py").write_text("K = 2\\ndef put(k):\\n    global K\\n    K = k")
spec = importlib.util.spec_from_file_location("conf", "conf.py")
spec.loader.exec_module(conf := importlib.util.module_from_spec(spec))
del spec
def f(a): return conf.put(4) or a * conf.K
""",
}
NUMBA = {
    "installed constant": """
import numba
from scipy import constants
def change(rho=2.0):
    global f
    constants.g = rho
    lazy = numba.njit(lambda a: a * constants.g)
    eager = numba.njit("f8()")(lambda: constants.g)
    f = lambda a: lazy(a) * eager()
change(3.0)
""",
    "signature of a helper": """
import numba
def change(signature="i8(f8)"):
    global f
    helper = numba.njit(signature)(lambda x: x)
    f = numba.njit(lambda a: a * helper(2.5))
change("f8(f8)")
""",
    "enumeration of another module": """
import enum, numba
def change(value=7):
    global f
    Kind = enum.Enum("Kind", {"A": value}, module="module0")
    f = numba.njit(lambda a: a * Kind.A.value)
change(2)
""",
    "ufunc that gains loops": """
import numba
twice = numba.vectorize(lambda x: 2 * x)
f = numba.njit(lambda a: twice(a))
def change(): twice(np.ones(1, "c8"))
""",
}
SCRIPT = """
import importlib, sys, numpy as np, skerry as sk
with sk.Mesh(1, pure=False) as eager, sk.Mesh(1) as lazy:
    for k, name in enumerate(sys.argv[1:]):
        module, line = importlib.import_module(f"module{k}"), np.arange(1.0, 5)
        for change in filter(None, (int, vars(module).get("change"))):
            change()
            try:
                x = sk.asarray(line, device=eager if "RUNS_A_PROGRAM" in vars(module) else lazy)
                y = sk.apply_gufunc(module.f, "(n)->(n)", x, output_dtypes=float)
                found = y.to_numpy()
            except Exception as error:
                found = repr(error)
            if not np.array_equal(found, module.f(line.copy())):
                print(name, "gave", found)
"""


def printed_by(script, modules, folder):
    for package in ("matplotlib", "numba", "scipy", "tqdm", "xarray"):
        pytest.importorskip(package)
    for k, text in enumerate(modules.values()):
        (folder / f"module{k}.py").write_text(f"import numpy as np\n{text}")
    command = [sys.executable, "-c", script, *modules]
    done = subprocess.run(command, capture_output=True, text=True, cwd=folder)
    assert not done.returncode, done.stderr
    return done.stdout


@pytest.mark.parametrize("modules", [PATCHES, ALIASES, NUMBA], ids=["patches", "aliases", "numba"])
def test_each_function_gives_what_it_gives_in_the_script(tmp_path, modules):
    assert printed_by(SCRIPT, modules, tmp_path) == ""


def test_the_script_may_choose_the_backend_of_transforms(tmp_path):
    script = tmp_path / "script.py"
    script.write_text(
        "import scipy.fft, skerry as sk\n"
        "scipy.fft.set_global_backend('scipy')\n"
        "with sk.Mesh(1):\n"
        "    y = sk.apply_gufunc(lambda a: scipy.fft.fft(a).real, '(n)->(n)', sk.ones(4))\n"
        "    print(float(y[0]))"
    )
    assert subprocess.check_output([sys.executable, script], text=True) == "4.0\n"
