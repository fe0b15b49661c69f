"""A function sees an installed package as the script has it, however that keeps its state."""

import functools
import importlib
import itertools
import os
import shutil
import subprocess
import sys
import threading

import pytest

from skerry.ops.shipping import pickling
from tests.api.test_shipping import mapped, module  # noqa: F401

NUMBERS = itertools.count()
# A package whose `answer()` is 1, and a line after which it is 2.
WAYS = {
    "closure": (
        "def _make():\n n = 1\n def put(k):\n  nonlocal n\n  n = k\n return put, lambda: n\n"
        "put, answer = _make()",
        "p.put(2)",
    ),
    "flag": (
        "_on = False\ndef enable():\n global _on\n _on = True\ndef answer(): return 1 + _on",
        "p.enable()",
    ),
    "private": ("_n = 1\ndef answer(): return _n", "p._n = 2"),
    "nested dict": ("O = {'a': {'n': 1}}\ndef answer(): return O['a']['n']", "p.O['a']['n'] = 2"),
    "removed": ("O = {'a': 1}\ndef answer(): return O.get('a', 2)", "p.O.clear()"),
    "mixed dict": ("O = {'f': abs, 'n': 1}\ndef answer(): return O['n']", "p.O['n'] = 2"),
    "set": ("S = {'a'}\ndef answer(): return len(S)", "p.S.add('b')"),
    "array": ("import numpy\nA = numpy.ones(3)\ndef answer(): return A[1]", "p.A[1] = 2"),
    "thread": (
        "import threading\n_t = threading.local()\ndef answer(): return getattr(_t, 'n', 1)",
        "p._t.n = 2",
    ),
    "context": (
        "import contextvars\nV = contextvars.ContextVar('v', default=1)\nanswer = lambda: V.get()",
        "p.V.set(2)",
    ),
    "slots": (
        "class C:\n __slots__ = ('n',)\nc = C()\nc.n = 1\ndef answer(): return c.n",
        "p.c.n = 2",
    ),
    "class": (
        "class C:\n _n = 1\n @classmethod\n def put(c, n): c._n = n\ndef answer(): return C()._n",
        "p.C.put(2)",
    ),
    "replaced": (
        "import dataclasses\n@dataclasses.dataclass(frozen=True)\nclass C: _n: int\n_c = C(1)\n"
        "def put(c):\n global _c\n _c = c\ndef answer(): return _c._n",
        "p.put(p.C(2))",
    ),
    "another constant": (
        "class C:\n def __init__(s, n): s.n = n\nA, B = C(1), C(2)\nNOW = A\n"
        "def answer(): return NOW.n * A.n * (NOW in (A, B))",
        "p.NOW = p.B",
    ),
    "a constant no more": (
        "class C:\n def __init__(s, n): s.n = n\nA = C(1)\nNOW = A\n"
        "def answer(): return NOW.n * A.n",
        "p.NOW = p.C(2)",
    ),
    "credential": ("api_key = 'x'\ndef answer(): return len(api_key)", "p.api_key = 'xy'"),
    "made": (
        "class C:\n def __init__(s, n): s.n = n\n_c = None\n"
        "def put(n):\n global _c\n _c = C(n)\ndef answer(): return _c.n if _c else 1",
        "p.put(2)",
    ),
    "enumeration": (
        "import enum\nE = enum.Enum('E', 'A B')\nMODE = E.A\ndef answer(): return MODE.value",
        "p.MODE = p.E.B",
    ),
    "date": (
        "import datetime\nD = datetime.date(2000, 1, 1)\ndef answer(): return D.day",
        "p.D = p.D.replace(day=2)",
    ),
    "backend": (
        "def _a(): return 1\ndef _b(): return 2\n_f = _a\n"
        "def use(name):\n global _f\n _f = globals()[name]\ndef answer(): return _f()",
        "p.use('_b')",
    ),
    "patched": ("def f(): return 1\ndef g(): return 2\ndef answer(): return f()", "p.f = p.g"),
    "user's function": ("def f(): return 1\ndef answer(): return f()", "p.f = mine"),
    "user's method": (
        "class C:\n def f(s): return 1\ndef answer(): return C().f()",
        "p.C.f = mine",
    ),
    "hooks": ("H = []\ndef answer(): return max([1, *(f() for f in H)])", "p.H.append(mine)"),
    "dispatch": (
        "import functools\nf = functools.singledispatch(lambda x: 1)\ndef answer(): return f(0)",
        "p.f.register(int, mine)",
    ),
    "by type": ("T = {}\ndef answer(): return T.get(int, lambda: 1)()", "p.T[int] = mine"),
    "stack": (
        "class C: n = 1\n_s = [C()]\ndef push(n):\n _s.append(c := C())\n c.n = n\n"
        "def answer(): return _s[-1].n",
        "p.push(2)",
    ),
    "cached object": (
        "import functools, types\n@functools.cache\n"
        "def settings(): return types.SimpleNamespace(n=1)\ndef answer(): return settings().n",
        "p.settings().n = 2",
    ),
    "defaults": ("def answer(n=1): return n", "p.answer.__defaults__ = (2,)"),
    "set and reset": (
        "_n = 1\ndef put(n):\n global _n\n _n = n\n"
        "def answer():\n old = _n\n put(9)\n put(old)\n return old",
        "p.put(2)",
    ),
    "default when first needed": (
        "_n = None\ndef put(n):\n global _n\n _n = n\n"
        "def answer():\n global _n\n if _n is None: _n = 1\n return _n",
        "p.put(2)",
    ),
    "dict when first needed": (
        "_o = None\ndef options():\n global _o\n if _o is None: _o = {'n': 1}\n return _o\n"
        "def answer(): return options()['n']",
        "p.options()['n'] = 2",
    ),
    "object when first needed": (
        "class C: n = 1\n_o = None\ndef options(k=0):\n global _o\n if _o is None: _o = C()\n"
        " return _o\nheld = [options]\ndef answer(): return held[0]().n",
        "p.options().n = 2",
    ),
    "set only if it differs": (
        "_n = 1\ndef _put(n):\n global _n\n if n != _n: _n = n\ndef put(n): _put(n)\n"
        "def answer():\n old = _n\n _put(9)\n _put(old)\n return old",
        "p.put(2)",
    ),
    "behind a cached function": (
        "import functools\n_n = 1\n_times = functools.cache(lambda k: k * _n)\n"
        "def put(n):\n global _n\n _n = n\n _times.cache_clear()\ndef answer(): return _times(1)",
        "p.put(2)",
    ),
    "behind a table": (
        "import numpy\n_n, _T = 1, {}\ndef put(n):\n global _n\n _n = n\n _T.clear()\n"
        "def answer():\n if 1 not in _T: _T[1] = numpy.full(10**5, _n)\n return _T[1][0]",
        "p.put(2)",
    ),
    "behind a value": (
        "_n, _t = 1, None\ndef put(n):\n global _n, _t\n _n = n\n _t = None\n"
        "def answer():\n global _t\n if _t is None: _t = _n\n return _t",
        "p.put(2)",
    ),
    "with a way to reset it": (
        "class C:\n def __init__(s): s.reset()\n def reset(s): s.n = 1\nc = C()\n"
        "def answer(): return c.n",
        "p.c.n = 2",
    ),
    "with a private way": (
        "N = 1\ndef _reset():\n global N\n N = 1\ndef answer(): return N",
        "p.N = 2",
    ),
    "wrapped": (
        "def n(): return 1\ndef answer(): return n()",
        "import functools; p.n = functools.wraps(p.n)(type(mine)(mine.__code__, mine.__globals__))",
    ),
    "named like a handle": ("BASIN_ID = 1\ndef answer(): return BASIN_ID", "p.BASIN_ID = 2"),
    "named like a credential": (
        "O = {'sort_key': 'a'}\ndef answer(): return len(O['sort_key'])",
        "p.O['sort_key'] = 'bb'",
    ),
    "as large as an address": ("T = 1\ndef answer(): return T % 10", "p.T = 1_700_000_000_002"),
    "equal to the process's number": (
        "N = 0\ndef answer(): return 1 + bool(N)",
        "import os; p.N = os.getpid()",
    ),
    "another of its own files": (
        "TABLE = __file__ + '.1'\nfor k in '12': open(f'{__file__}.{k}', 'a').close()\n"
        "def answer(): return int(TABLE[-1])",
        "p.TABLE = p.__file__ + '.2'",
    ),
}


def mine(*_):
    return 2


def installed(module, text):  # noqa: F811
    return module(text, f"stateful{next(NUMBERS)}", "site-packages")


@pytest.mark.parametrize("way", WAYS)
def test_what_the_script_changes_in_a_package_takes_effect(mesh, module, way):  # noqa: F811
    text, change = WAYS[way]
    package = installed(module, text)
    before = lambda a: a * package.answer()  # noqa: E731
    assert mapped(before) == 1
    exec(change, {"p": package, "mine": mine})
    assert package.answer() == mapped(before) == 2


@pytest.mark.parametrize(
    "text",
    [
        "_o = None\ndef get(*, k=0):\n global _o\n if _o is None: _o = C()\n return _o",
        "_o = None\ndef get():\n global _o\n _o = _o or C()\n return _o",
        "_o = None\ndef _make():\n global _o\n _o = C()\n"
        "def get():\n if _o is None: _make()\n return _o",
        "class D:\n _o = None\n @classmethod\n def get(c):\n  if c._o is None: c._o = C()\n"
        "  return c._o\nget = D.get",
        "def _make():\n o = None\n def get():\n  nonlocal o\n  o = o or C()\n  return o\n"
        " return get\nget = _make()",
        "def _make(_k):\n o = None\n def get():\n  nonlocal o\n  o = o or _k()\n  return o\n"
        " return get\nget = _make(C)",
        "class get:\n _o = None\n def __new__(c):\n  if c._o is None:\n"
        "   c._o = super().__new__(c)\n   c._o.n = int(1)\n  return c._o",
        "class D:\n def __init__(s): s._o = None\n @property\n def o(s):\n  s._o = s._o or C()\n"
        "  return s._o\n_d = D()\ndef get(): return _d.o",
        "_o = None\ndef get():\n global _o\n if _o: return _o\n _o = C()\n"
        " vars(_o).update(n=1)\n return _o",
        "class D:\n def __init__(s): s._o = None\n def get(s):\n  if s._o is None:\n   o = C()\n"
        "   s._o = o\n  return s._o\n_d = D()\ndef get(): return _d.get()",
    ],
)
def test_an_object_that_no_worker_has_made_yet_is_changed_once_it_is(mesh, module, text):  # noqa: F811
    package = installed(module, "class C:\n def __init__(s): s.n = 1\n" + text)
    for n in (2, 1, 3):
        package.get().n = n
        assert mapped(lambda a: a * package.get().n) == n


@pytest.mark.parametrize(
    "text",
    [
        "def scale(a):\n global _o\n if _o is None: _o = C()\n a *= _o.n\n return a",
        "def scale(a):\n global _o\n if _o is None:\n  _o = C()\n  _o.n = int()\n return a * _o.n",
        "def scale(a):\n global _o\n if _o: return a * _o.n\n _o = C()\n return a * _o.n",
        "def _make():\n global _o\n _o = _o or C()\ndef scale(a): return _make() or a * _o.n",
        "def _make():\n global _o\n if _o is None:\n  _o = C()\n  vars(_o).update(n=1)\n"
        "def scale(a): return _make() or a * _o.n",
        "def _make():\n global _o\n _o = C()\n"
        "def scale(a):\n if _o is None: _make()\n return a * _o.n",
    ],
)
def test_so_is_one_that_a_package_makes_for_its_own_use(mesh, module, text):  # noqa: F811
    cls = "import threading\nclass C:\n def __init__(s): s.n, s.lock = 1, threading.Lock()\n"
    package = installed(module, f"{cls}_o = None\n{text}")
    package.scale(1)
    for n in (2, 1, 3):
        package._o.n = n
        assert mapped(lambda a: package.scale(a)) == n


@pytest.mark.parametrize(
    "text",
    [
        "def setup(n):\n global _o\n _o = C(n)\ndef scale(a, n): return setup(n) or a * _o.n",
        "def scale(a, n):\n global _o\n if _o is None or _o.n != n: _o = C(n)\n return a * _o.n",
        "def setup(n):\n global _o\n _o = C(n)\n"
        "def scale(a, n):\n if _o is None or _o.n != n: setup(n)\n return a * _o.n",
        "def _make():\n o = None\n def scale(a, n):\n  nonlocal o\n  o = C(n)\n  return a * o.n\n"
        " return scale\nscale = _make()",
        "class M:\n def __init__(s): s._o = None\n"
        " def fit(s, n):\n  s._o = C(n)\n  return s._o\n"
        "_m = M()\ndef scale(a, n): return a * _m.fit(n).n",
    ],
    ids=["set up", "kept for one key", "both", "in a closure", "in an object"],
)
def test_one_that_the_function_sets_up_for_itself_is_left_as_it_is(mesh, module, text):  # noqa: F811
    cls = "import threading\nclass C:\n def __init__(s, n): s.n, s.lock = n, threading.Lock()\n"
    package = installed(module, f"{cls}_o = None\n{text}")
    package.scale(1, 7)
    assert mapped(lambda a: package.scale(a, 3)) == 3


# It stands for a library in C, which knows only in this process that it has been started.
SET_UP = (
    "import sys\ndef start(): sys._xoptions.update({__name__: None})\n"
    "def started(): return int(__name__ in sys._xoptions)\n"
)
# Whichever side has used it first, `answer()` is 1.
LAZY = {
    "flag": "_ready, _T = False, []\ndef answer():\n global _ready\n"
    " if not _ready:\n  _T.append(1)\n  _ready = True\n return len(_T)",
    "handle": "import threading\n_ready, _lock = False, None\n"
    "def _start():\n global _ready, _lock\n"
    " _ready, _lock = True, threading.Lock()\n"
    "def answer():\n _ready or globals()['_st' + 'ART'.lower()]()\n with _lock: return 1",
    "address": "import ctypes\n_n = ctypes.c_int(1)\nAT = ctypes.addressof(_n)\n"
    "def answer(): return ctypes.c_int.from_address(AT).value",
    "process": "import os\nclass C:\n def __init__(s): s.pid = os.getpid()\nc = C()\n"
    "def answer(): return int(c.pid == os.getpid())",
    "descriptor": "import os\nclass C:\n def __init__(s): s._fd = os.open(__file__, 0)\nc = C()\n"
    "def answer(): return int(os.pread(c._fd, 6, 0) == b'import')",
    "order": "class C:\n def __init__(s, n): s.n = n\nT = {x: C(x) for x in 'abcdefgh'}\n"
    "L = [T[x] for x in set(T)]\n"
    "def answer(): return int(all(T[x.n] is x for x in L) and T['a'].n == 'a')",
    "object": "class C:\n _ready = False\n def __init__(s): s._t = {}\n def get(s):\n"
    "  if not s._ready: s._t['n'], s._ready = 1, True\n  return s._t['n']\nanswer = C().get",
    "name of what is loaded": SET_UP + "_now = None\ndef _use(x):\n global _now\n"
    " if _now != x:\n  start()\n  _now = x\ndef answer(): return _use('a') or started()",
    "set of what is loaded": SET_UP + "_done = set()\ndef answer():\n"
    " if 'a' not in _done:\n  start()\n  _done.add('a')\n return started()",
    "flag in a dict": SET_UP + "_is = {'ready': False}\ndef answer():\n"
    " if not _is['ready']:\n  start()\n  _is['ready'] = True\n return started()",
    "key of a table": "import numpy\n_n, _t = 0, numpy.zeros(10**5)\ndef _table(n):\n"
    " global _n, _t\n if _n != n:\n  _t = numpy.full(10**5, n)\n  _n = n\n return _t\n"
    "def answer(): return _table(1)[0]",
    "name with a process": "import os\n_at = f'in-{os.getpid()}.npy'\n"
    "def answer(): return int(_at == f'in-{os.getpid()}.npy')",
    "unique name": "import uuid\n_at = uuid.uuid4().hex\n__own = _at\n"
    "def answer(): return int(__own == _at)",
    "scratch folder": "import os, pathlib, tempfile\n"
    "_at = pathlib.Path(tempfile.mkdtemp(dir=os.path.dirname(__file__)))\n"
    "(_at / str(os.getpid())).touch()\n"
    "def answer(): return int((_at / str(os.getpid())).exists())",
}


@pytest.mark.parametrize("way", LAZY)
@pytest.mark.parametrize("first", ["driver", "workers"])
def test_what_a_package_keeps_for_itself_is_left_alone(mesh, module, way, first):  # noqa: F811
    package = installed(module, LAZY[way])
    for _ in range(2):
        assert first == "workers" or package.answer() == 1
        assert mapped(lambda a: a * package.answer()) == 1


@pytest.mark.parametrize(
    "made, answer",
    [
        ("p.start()", "ready() or p.started()"),
        ("p.start() or p", "ready().started()"),
        ("os.open(__file__, 0)", "os.pread(ready(), 6, 0) == b'import'"),
        ("open(__file__)", "os.pread(ready().fileno(), 6, 0) == b'import'"),
    ],
)
def test_a_worker_makes_a_call_that_is_cached_to_be_made_once(mesh, module, made, answer):  # noqa: F811
    text = f"import functools, os, {installed(module, SET_UP).__name__} as p\n"
    text += f"ready = functools.cache(lambda: {made})\ndef scale(a): return a * ({answer})"
    physics = module(text)
    assert physics.scale(1) == mapped(physics.scale) == 1
    if "open" in made:
        physics.ready().close() if made[:4] == "open" else os.close(physics.ready())


@pytest.mark.parametrize("step", ["T.append(2)", "add()", "global T; T = T + [2]"])
def test_a_cached_call_whose_effect_has_been_sent_is_not_made_again(mesh, module, step):  # noqa: F811
    text = (
        f"import functools\nT = []\ndef add(): T.append(2)\n@functools.cache\ndef ready(): {step}"
    )
    physics = module(text + "\ndef scale(a): return ready() or a * sum(T)")
    assert physics.scale(1) == mapped(physics.scale) == 2


def test_a_worker_makes_a_cached_call_to_a_library_that_it_loads(mesh, module):  # noqa: F811
    text = """
        import ctypes, functools
        @functools.cache
        def ready():
            ctypes.c_int.in_dll(ctypes.CDLL(None), "optind").value = 2
            return 0
        def scale(a): return ready() + a * ctypes.c_int.in_dll(ctypes.CDLL(None), "optind").value
    """
    physics = module(text)
    assert physics.scale(1) == mapped(physics.scale) == 2


def test_a_worker_calls_no_cached_function_in_vain(mesh, module, tmp_path):  # noqa: F811
    text = f"""
        import functools, pathlib, tempfile
        @functools.cache
        def submit(): return len(tempfile.mkdtemp(dir={str(tmp_path)!r}, prefix="job"))
        def answer(submits=False): return submit() if submits else 1
    """
    (package := installed(module, text)).submit()
    assert mapped(lambda a: a * package.answer()) == len(list(tmp_path.glob("job*"))) == 1


def test_the_driver_calls_no_cached_function_to_read_it(mesh, monkeypatch):
    xarray = importlib.import_module("xarray")
    monkeypatch.setattr(xarray, "fetch", functools.cache(os.getcwd), raising=False)
    assert mapped(lambda a: a if a.size else xarray.fetch()) == 1
    assert xarray.fetch.cache_info().misses == 0


def test_another_thread_may_be_using_the_package(mesh, module):  # noqa: F811
    text = """
        SEEN = set()
        def work(stop):
            while not stop.is_set():
                SEEN.add(len(SEEN))
                len(SEEN) < 1900 or SEEN.difference_update(range(1000, 1900))
        def answer(): return int(len(SEEN) >= 0)
    """
    package, stop, interval = installed(module, text), threading.Event(), sys.getswitchinterval()
    (thread := threading.Thread(target=package.work, args=[stop])).start()
    sys.setswitchinterval(1e-5)
    try:
        for _ in range(100):
            pickling.dumps(package.answer)
        assert mapped(lambda a: a * package.answer()) == 1
    finally:
        sys.setswitchinterval(interval)
        stop.set()
        thread.join()


def test_a_large_array_that_has_been_changed_is_refused(mesh, module):  # noqa: F811
    package = installed(module, "import numpy\nA = numpy.ones(10**5)\ndef answer(): return A[1]")
    assert mapped(lambda a: a * package.answer()) == 1
    package.A[1] = 2
    with pytest.raises(RuntimeError, match="has been changed on the driver"):
        mapped(lambda a: a * package.answer())


def test_a_setting_that_cannot_be_sent_is_refused(mesh, module):  # noqa: F811
    text = "_db = None\ndef put(x):\n global _db\n _db = x\ndef answer(): return 1 + bool(_db)"
    package = installed(module, text)
    package.put(importlib.import_module("sqlite3").connect(":memory:"))
    with pytest.raises(RuntimeError, match="_db has been set to a Connection on the driver"):
        mapped(lambda a: a * package.answer())


KNOWN = {
    "sklearn": ("with p.config_context(assume_finite=True)", "p.get_config()['assume_finite']"),
    "dask": ("with p.config.set({'sea.depth': True})", "p.config.get('sea.depth', False)"),
    "matplotlib": ("with p.rc_context({'image.lut': 7})", "p.rcParams['image.lut'] == 7"),
    "numpy": ("with p.printoptions(precision=1)", "len(str(p.array([p.pi]))) == 5"),
    "pandas": ("with p.option_context('compute.use_numba', True)", "p.options.compute.use_numba"),
}


@pytest.mark.parametrize("name", KNOWN)
def test_an_option_of_a_well_known_package_holds_while_it_is_set(mesh, name):
    block, answer = KNOWN[name]
    names = {"p": pytest.importorskip(name), "mapped": mapped, "__name__": "__main__"}
    function = names["f"] = eval(f"lambda a: a * ({answer})", names)
    exec(f"{block}: found = mapped(f)", names)
    assert (names["found"], mapped(function)) == (1, 0)


LIBRARY = "int gain = 1; void set_gain(int k) { gain = k; } int answer(void) { return gain; }"
WRAPPER = """
import ctypes, os
_library = ctypes.CDLL(os.path.dirname(__file__) + "/gain.so")
def set_gain(k): _library.set_gain(k)
def amplify(k): _library.set_gain(k)
def set_memory_pool(): _library.answer()
def answer(): return _library.answer()
"""
SCRIPT = """
import sys
sys.path.append("site-packages")
import skerry as sk, wrapper
{}
with sk.Mesh(2):
    try:
        y = sk.apply_gufunc(lambda a: a * {}, "()->()", sk.ones(4), output_dtypes=float)
        print(float(y.max()))
    except TypeError as error:
        print("refused" if "Set that inside the function" in str(error) else error)
"""


@pytest.mark.parametrize(
    "line, answer, printed",
    [
        ("import options", "wrapper.answer()", "2.0"),
        ("wrapper.set_gain(2)", "wrapper.answer()", "refused"),
        ("wrapper.set_gain(2)", "(wrapper.set_gain(3) or wrapper.answer())", "3.0"),
        ("wrapper.set_gain(2)", "4", "4.0"),
        ("wrapper.set_memory_pool()", "wrapper.answer()", "1.0"),
    ],
)
def test_a_setting_in_a_compiled_library_holds_or_is_refused(tmp_path, line, answer, printed):
    if not shutil.which("cc"):
        pytest.skip("there is no C compiler")
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "wrapper.py").write_text(WRAPPER)
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", folder / "gain.so"]
    subprocess.run(command, input=LIBRARY, text=True, check=True)
    (tmp_path / "options.py").write_text("import wrapper\nwrapper.amplify(2)")
    (tmp_path / "job.py").write_text(SCRIPT.format(line, answer))
    done = subprocess.run([sys.executable, "job.py"], capture_output=True, text=True, cwd=tmp_path)
    assert done.stdout.strip() == printed, done.stderr


def test_a_module_that_workers_import_sees_the_packages_that_it_uses_and_no_more(mesh, module):  # noqa: F811
    used, unused = (installed(module, "N = 1\ndef answer(): return N") for _ in range(2))
    module(f"import {unused.__name__} as p\ndef other(): return p.answer()", "unrelated")
    text = f"""
        import ctypes, sys
        from {used.__name__} import answer
        LIBRARY = ctypes.CDLL(None)
        def helper(a): return answer() + 10 * (a == 1) * ({unused.__name__!r} in list(sys.modules))
        def scale(a): return a * LIBRARY.abs(-1) * helper(a)
    """
    physics, used.N = module(text), 2
    assert mapped(physics.scale) == 2
