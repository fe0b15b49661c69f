"""Ways in which an installed package may keep state, and a script may change it.

Each is the package's text, what the script does to it, and an expression whose value depends on
that. The package is called `p`, and `mine` is a function of the script's that returns 2. An
expression may use `held`, which the function holds: the value of a fourth expression.
"""

from typing import NamedTuple


class Scenario(NamedTuple):
    text: str
    change: str
    answer: str = "p.answer()"
    held: str = "None"


SCENARIOS = {}


def add(name, *parts):
    assert name not in SCENARIOS, name
    SCENARIOS[name] = Scenario(*parts)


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


for name, parts in WAYS.items():
    add(name, *parts)

# Objects that are made when first needed.
GETTERS = [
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
]
FOR_ITS_OWN_USE = [
    "def scale(a):\n global _o\n if _o is None: _o = C()\n a *= _o.n\n return a",
    "def scale(a):\n global _o\n if _o is None:\n  _o = C()\n  _o.n = int()\n return a * _o.n",
    "def scale(a):\n global _o\n if _o: return a * _o.n\n _o = C()\n return a * _o.n",
    "def _make():\n global _o\n _o = _o or C()\ndef scale(a): return _make() or a * _o.n",
    "def _make():\n global _o\n if _o is None:\n  _o = C()\n  vars(_o).update(n=1)\n"
    "def scale(a): return _make() or a * _o.n",
    "def _make():\n global _o\n _o = C()\ndef scale(a):\n if _o is None: _make()\n return a * _o.n",
]
FOR_EACH_CALL = [
    "def setup(n):\n global _o\n _o = C(n)\ndef scale(a, n): return setup(n) or a * _o.n",
    "def scale(a, n):\n global _o\n if _o is None or _o.n != n: _o = C(n)\n return a * _o.n",
    "def setup(n):\n global _o\n _o = C(n)\n"
    "def scale(a, n):\n if _o is None or _o.n != n: setup(n)\n return a * _o.n",
    "def _make():\n o = None\n def scale(a, n):\n  nonlocal o\n  o = C(n)\n  return a * o.n\n"
    " return scale\nscale = _make()",
    "class M:\n def __init__(s): s._o = None\n"
    " def fit(s, n):\n  s._o = C(n)\n  return s._o\n"
    "_m = M()\ndef scale(a, n): return a * _m.fit(n).n",
]
WITH_A_LOCK = (
    "import threading\nclass C:\n def __init__(s, n=1): s.n, s.lock = n, threading.Lock()\n"
)
for k, text in enumerate(GETTERS):
    add(f"getter {k}", WITH_A_LOCK + text, "p.get().n = 2", "p.get().n")
for k, text in enumerate(FOR_ITS_OWN_USE):
    add(f"own use {k}", f"{WITH_A_LOCK}_o = None\n{text}", "p.scale(1); p._o.n = 2", "p.scale(1)")
for k, text in enumerate(FOR_EACH_CALL):
    add(f"each call {k}", f"{WITH_A_LOCK}_o = None\n{text}", "p.scale(1, 7)", "p.scale(1, 3)")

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


for name, text in LAZY.items():
    add(f"used {name}", text, "p.answer()")

# Singletons.
CLASSES = """
{0}class Options{1}:
    def __init__(self, n=1): self.n, self.lock = n, threading.Lock()
{0}class Other{1}:
    def __init__(self): self.n, self.lock = 1, threading.Lock()
"""
METACLASS = """import threading
class One(type):
    _all, _instance, _lock = {{}}, None, threading.RLock()
    def __call__(cls, *given, **more):{}
""" + CLASSES.format("", "(metaclass=One)")
DECORATOR = """import functools, threading
def single(cls):
    made, instances = None, {{}}
    @functools.wraps(cls, updated=())
    def get(*given, **more):{}
    return get
""" + CLASSES.format("@single\n", "")
SINGLETONS = {
    "in a metaclass's dict": METACLASS.format("""
        if cls not in cls._all:
            cls._all[cls] = super().__call__(*given, **more)
        return cls._all[cls]"""),
    "under a lock": METACLASS.format("""
        with cls._lock:
            if cls not in One._all:
                One._all[cls] = super(One, cls).__call__(*given, **more)
        return One._all[cls]"""),
    "in its class": METACLASS.format("""
        if cls._instance is None:
            cls._instance = super().__call__(*given, **more)
        return cls._instance"""),
    "in a decorator's dict": DECORATOR.format("""
        if cls not in instances:
            instances[cls] = cls(*given, **more)
        return instances[cls]"""),
    "in a decorator's variable": DECORATOR.format("""
        nonlocal made
        if made is None:
            made = cls(*given, **more)
        return made"""),
}
MADE_AGAIN = {
    "for other arguments": DECORATOR.format("""
        nonlocal made
        if made is None or made.n != given[0]:
            made = cls(*given)
        return made"""),
    "on request": METACLASS.format("""
        if cls not in cls._all or given:
            cls._all[cls] = super().__call__(*given)
        return cls._all[cls]"""),
    "in place": METACLASS.format("""
        if cls not in cls._all:
            cls._all[cls] = super().__call__(*given)
        else:
            cls._all[cls].__init__(*given)
        return cls._all[cls]"""),
}


LOADED_WHEN_NEEDED = {
    "a connection": """
        if self.path is None:
            self.open(":memory:")
        return self.file.execute("select 3").fetchone()[0]""",
    "a large array": """
        if self.path != name:
            self.path, self.file = name, np.full(2**18, 3)
        return self.file[0]""",
    "a list of those": """
        if name not in self.index:
            self.index[name] = len(self.rows)
            self.rows.append(np.full(2**18, 3))
        return self.rows[self.index[name]][0]""",
}
TABLES = """
import sqlite3, numpy as np
class Tables(metaclass=One):
    def __init__(self):
        self.n, self.path, self.file, self.index, self.rows = 1, None, np.ones(1), {}, []
    def open(self, path):
        self.path, self.file = path, sqlite3.connect(path, check_same_thread=False)
    def value(self, name):"""


for name, text in SINGLETONS.items():
    add(
        f"singleton {name}",
        text,
        "p.Options().n, p.Other().n = 2, 6",
        "p.Options(7).n * p.Other().n",
    )
for name, text in MADE_AGAIN.items():
    add(f"singleton made again {name}", text, "p.Options(7)", "p.Options(3).n")
add(
    "singleton that can be made again",
    MADE_AGAIN["on request"],
    "p.Options().n = 2",
    "p.Options().n",
)
LOCKED = SINGLETONS["under a lock"]
add("forgotten singleton", LOCKED, "p.Options(7)", "p.One._all.clear() or p.Options(3).n")
for name, text in LOADED_WHEN_NEEDED.items():
    add(
        f"singleton with {name}",
        LOCKED + TABLES + text,
        "p.Tables().n = p.Tables().value('depths') - 1",
        "p.Tables().value('depths') * p.Tables().n",
    )
for body in "return type", "raise RuntimeError":
    add(
        f"proxy: {body}",
        f"class Proxy:\n @property\n def __class__(self): {body}\n"
        "old = Proxy()\ndef gain(x): return x or old.gain",
        "pass",
        "p.gain(2)",
    )

# Constants that a package knows by `is`.
MODES = """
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
COLLECTIONS = ["[1, 2]", "{'a': 1}", "{1, 2}", "[[1], [2]]", "np.arange(3)"]
NESTED = """
class Grid:
    class Edges:
        class Kinds:
            OPEN = {}
def is_open(how): return how is Grid.Edges.Kinds.OPEN
"""
for x in UNCHANGING + OTHERS:
    add(f"held {x}", MODES.format(x, x), "pass", "p.gain(*held['how'])", "{'how': [p.AUTO]}")
    add(f"held in a class {x}", MODES.format(x, x), "pass", "p.best(held)", "p.Modes.BEST")
for x in (*UNCHANGING, *COLLECTIONS, "object()", "slice(None)", "range(9)"):
    add(f"set to {x}", MODES.format(x, x), "p.set_mode(p.AUTO)", "p.current()")
for x in COLLECTIONS:
    add(f"set to a copy of {x}", MODES.format(x, x), "p.set_mode(p.AUTO.copy())", "p.current()")
PHRASE, LIST = MODES.format("'<auto>'", 0), MODES.format("[1]", 0)
for x in "'<other>'", "(2, 'c d')", "12345":
    add(f"constant replaced by {x}", PHRASE, f"p.AUTO = {x}", "p.gain(held)", "p.AUTO")
for x in "'<open>'", "object()", "[]":
    add(f"deep {x}", NESTED.format(x), "pass", "p.is_open(held)", "p.Grid.Edges.Kinds.OPEN")
add("equal to a constant", PHRASE, "pass", "p.gain(held)", "''.join(['<', 'auto>'])")
add("another on a worker", PHRASE, "pass", "p.gain(0) * int(held.split()[1])", "p.HOME")
add("changed list", LIST, "p.AUTO.append(2)", "p.gain(held) + 10 * sum(held)", "p.AUTO")
add(
    "changed list in an object",
    LIST + "class Model:\n def __init__(s): s.mode = AUTO",
    "p.AUTO.append(2)",
    "p.AUTO is held.mode",
    "p.Model()",
)
for x in "np.zeros(2**18)", "{'a': lambda: 0}":
    add(f"named in full {x}", MODES.format(x, 0), "pass", "p.gain(p.AUTO)")
add(
    "members of a constant",
    MODES.format("[object(), object()]", 0),
    "pass",
    "p.best(0) * sum(map(held[1].get, held[0]))",
    "p.AUTO, dict(zip(p.AUTO, (2, 3)))",
)
add(
    "row of a constant",
    MODES.format("{'a': [1], 'b': [1]}", 0),
    "pass",
    "p.best(0) + (held[1] is held[0]['b'])",
    "p.AUTO, p.AUTO['b']",
)
BARE = MODES.format("object()", 0)
add("constant as a key", BARE, "p.TABLE = {p.AUTO: 3}", "held.get(p.AUTO, 0)", "p.TABLE")
add("held option", BARE, "p.mode = [1, 2]", "p.count() + held[0]", "p.mode")
add("remembered by identity", BARE, "p.total(p.np.ones(5))", "p.total(held)", "p._last")
add(
    "option that has left its default",
    LIST + "mode = AUTO",
    "p.set_mode([5, 6, 7])",
    "p.current() + 10 * len(p.AUTO) + 100 * p.count()",
)
for body in "return AUTO is how[0]", "return AUTO is max(how)", "a = AUTO; return how[0] is a":
    add(body, f"{LIST}def is_auto(*how): {body}", "p.AUTO.append(2)", "p.is_auto(held)", "p.AUTO")
add(
    "object's option that has left its default",
    LIST + "class Model: pass\nmodel = Model()\nmodel.options = AUTO",
    "p.model.options = [5]",
    "10 * p.AUTO[0] + p.model.options[0]",
)

# A package that opens something when first needed.
FILTER = """
import asyncio, contextlib, os, threading
DEFAULT = 1
class Plan:
    def __init__(self): self.gain, self.lock = 1, threading.Lock()
class Filter:
    def __init__(self): self.order = self.lock = self.plan = None; self.scale = 1; {start}
    def setup(self, {parameters}):
        {check}
        self.order = order; self.lock = threading.Lock(); {more}
    def reset(self): self.scale = 1
    def close(self): self.order = self.lock = None
    {decorator}
    def gain(self, wanted=None):
        {guard}
        {use}
filter = Filter()
{rest}
"""
USUAL = {
    "start": "pass",
    "parameters": "order=1",
    "check": "pass",
    "more": "pass",
    "decorator": "",
    "guard": "if self.order is None: self.setup()",
    "rest": "",
    "use": "with self.lock: return self.order * self.scale",
}
MISLEADING = {
    "a keyword": {"parameters": "retries=3, *, order=1"},
    "a default of None": {"parameters": "order=None, retries=3", "check": "order = order or 1"},
    "another's argument": {
        "parameters": "retries, order=1",
        "guard": "if self.order is None: self.setup(3)",
    },
    "a formula": {
        "parameters": "order=None, retries=3",
        "check": "if order is None: order = retries - 2",
    },
}
GUARDED = "if filter.order is None: filter.setup()"
ELSEWHERE = {
    "a constructor": f"class Run:\n def __init__(self):\n  {GUARDED}\n  filter.lock.locked()\n"
    "def gain(): return Run() and filter.gain()",
    "a decorator": f"def ready(f):\n def call():\n  {GUARDED}\n  return f()\n return call\n"
    "@ready\ndef gain(): return 1 + filter.lock.locked()",
    "a coroutine": f"async def later():\n {GUARDED}\n return 1 + filter.lock.locked()\n"
    "def gain(): return asyncio.run(later())",
}
WORKED_OUT = [
    {"parameters": "order=1, retries=3"},
    {"guard": "if self.order is None: self.order = DEFAULT; self.lock = threading.Lock()"},
    {"parameters": "order=1, size=2", "more": "self.size, self.plan = size, threading.Lock()"},
    {"parameters": "order=None", "check": "order = int(os.environ.get('NO_SUCH_ORDER', 1))"},
    {"parameters": "order, retries", "guard": "if not self.order: self.setup(DEFAULT, 3)"},
]
WITHOUT_A_LOCK = [
    {"start": "self.lock = threading.Lock()"},
    {"use": "return self.order"},
    {"use": "with self.lock or contextlib.nullcontext(): return self.order"},
    {"use": "return self.lock.locked() if wanted else self.order"},
]


def add_filter(name, change, answer="p.filter.gain()", **lines):
    add(f"filter: {name}", FILTER.format(**USUAL | lines), change, answer)


for name, lines in MISLEADING.items():
    add_filter(name, "p.filter.setup(retries=3, order=3)", **lines)
for name, rest in ELSEWHERE.items():
    add_filter(name, "p.gain()", "p.gain()", rest=rest)
for k, lines in enumerate(WORKED_OUT):
    add_filter(f"worked out {k}", "p.filter.gain()", **lines)
for k, lines in enumerate(WITHOUT_A_LOCK):
    add_filter(f"without a lock {k}", "p.filter.setup(3)", **lines)
add_filter("a generator", "p.filter.setup(3)", "[*p.filter.gain()][0]", use="yield self.order")
add_filter("reset", "p.filter.gain(); p.filter.scale = 5", more="self.reset()")
add_filter("note read first", "p.filter.gain()", "10 * (p.filter.order or 0) + p.filter.gain()")
add_filter("set up again", "p.filter.setup(3)", "p.filter.setup(5) or p.filter.gain()")
add_filter("closed", "p.filter.setup(3)", "p.filter.close() or p.filter.gain()")
add_filter(
    "setter that tests", "p.filter.setup(3)", check="if self.order: return", guard="self.setup()"
)
add_filter(
    "another value",
    "p.filter.gain(1)",
    "p.filter.gain(5)",
    guard="if self.order != wanted: self.setup(wanted)",
)
add_filter(
    "packaged file",
    "p.filter.setup(p.__file__ + '.other')",
    parameters="order=__file__",
    use="return len(self.order)",
)
add_filter(
    "semaphore",
    "p.filter.setup(size=5)",
    parameters="order=1, size=2",
    more="self.plan = threading.Semaphore(size)",
    use="return self.plan._value",
)
add_filter(
    "plan",
    "p.filter.gain(); p.filter.plan.gain = 7",
    more="self.plan = Plan()",
    use="return self.plan.gain",
)
SETUPS = {
    "a constant of the caller": ("pass", "if self.order is None: self.setup(1)", 2),
    "a constant of the setter": ("assert order <= 4", "if not self.order: self.setup()", 4),
    "a default that is not used": ("pass", "if self.order is None: self.setup(1)", 3),
    "a call that is not made": ("if self.order: return", "if wanted: self.setup()", 3),
    "a second condition": ("pass", "if self.order is None and wanted: self.setup()", 3),
}
for name, (check, guard, order) in SETUPS.items():
    lines = {"parameters": "order=3", "use": "return 2 * (self.order or 0)"}
    add_filter(name, f"p.filter.setup({order})", check=check, guard=guard, **lines)
add_filter(
    "counting",
    "p.filter.gain()",
    "(p.filter.order is None and p.filter.gain()) or len(p.filter.locks)",
    start="self.locks = []",
    more="self.locks = [self.lock]",
    use="pass",
)
add_filter(
    "emptied cache",
    "p.filter.gain(8)",
    "p.filter.gain(9)",
    guard="if self.order is None: self.setup(); self.known = {}",
    use="with self.lock: return self.known.setdefault(wanted, self.order)",
)
add_filter(
    "reset by the guard",
    "p.filter.gain(); p.filter.scale = 5",
    guard="if self.order is None: self.setup(); self.scale = wanted or DEFAULT",
)

# Values that the script replaces.
IMPORTS = """
import collections, functools, os, sqlite3, tempfile, time, types, weakref
import numpy as np, pandas as pd
Pair = collections.namedtuple("Pair", "a b")
UNSET = object()
"""
VALUES = {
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
    "a list": ("Sub([n])", "value[0]", "list"),
    "a proxy": ("types.MappingProxyType({0: n})", "value[0]"),
    "a masked array": ("np.ma.array([n])", "value[0]"),
    "a partial": ("functools.partial(max, n)", "value(0)"),
    "a deque": ("collections.deque([0] * n)", "len(value)"),
    "a series": ("pd.Series([n])", "value[0]"),
    "a large array": ("np.full(2**18, n) if n == 4 else n", "np.max(value)"),
}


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
NO_OPTIONS = {
    "a time": {"load": "s.path, s.n = path, time.time()", "use": "return 3 + (s.n < 0)"},
    "a count": {"load": "s.path, s.n = path, 0", "use": "s.n += 1; return 3"},
    "a state with a setter": {
        "load": "s.db = sqlite3.connect(':memory:'); s.n = 2",
        "use": "if not s.is_open(): s.load()\n  return s.db.execute('select 3').fetchone()[0]",
        "more": "def set(s, n): s.n = n\n def is_open(s): return s.n == 2\n def ensure(s): pass",
    },
}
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
for name, (made, read, *base) in VALUES.items():
    text = f"class Sub({''.join(base)}): pass\ndef make(n): return {made}\nvalue = make(9)\n"
    add(f"replaced: {name}", f"{IMPORTS}{text}def answer(): return {read}", "p.value = p.make(4)")
for name, lines in (
    RESETS | {"worked out": {"load": "s.path = path; s.scale = scale / 1"}}
).items():
    text, change = IMPORTS + with_loader(**lines), "p.table.gain(); p.table.scale = 3"
    add(f"loader resets {name}", text, change, "p.table.gain()")
    again = "p.table.ensure() or setattr(p.table, 'scale', 4) or p.table.gain()"
    add(f"function sets after a loader {name}", text, change, again)
for name, lines in NO_OPTIONS.items():
    add(f"loader keeps {name}", IMPORTS + with_loader(**lines), "p.table.gain()", "p.table.gain()")
for made in KEYS:
    for name, (start, scope, key, db) in PLACES.items():
        add(
            f"{made} says what is open in {name}",
            f"{IMPORTS}{OPENED}def make(n): return {made}\n{start}\ndef get(n):\n {scope}\n"
            f" if {key} != make(n): {key} = make(n); {db} = opened(n)\n return read({db})",
            "p.get(2)",
            "p.get(2)",
        )
for name, text in TIES.items():
    add(name, IMPORTS + text, "p.get(2)", "p.get(5)")

DATABASE = (
    "path = file = None\ndef connect(where):\n global path, file\n"
    " path, file = where, sqlite3.connect(where, check_same_thread=False)\n"
    "def answer():\n if path is None: connect(':memory:')\n return len([*file.iterdump()])"
)
LOADING = (
    "class Table:\n def __init__(s): s.state, s._rows = 1, np.zeros(100_000)\n"
    " def close(s): s.state = 1\n @property\n def rows(s):\n"
    "  if s.state == 1: s._rows = np.full(100_000, 3.0); s.state = 2\n  return s._rows\n"
    "table = Table()\ndef answer(exact=True): return table.rows[0] if exact else 2"
)
FROZEN = "import numba\nparams = Pair(9, 0)\n@numba.njit\ndef answer(): return params.a"
MORE = {
    "another database": (DATABASE, "p.connect(''); p.file.execute('create table heights (h)')"),
    "the default database": (DATABASE, "p.answer()"),
    "a constant of another package's class": (
        "class Mode(str): pass\nMode.__module__ = 'attrs'\nA, B = Mode('a'), Mode('b')\nmode = A",
        "p.mode = p.B",
        "p.mode is p.B",
    ),
    "a connection in a tuple": (
        OPENED + "state = Pair(1, opened(1))\ndef get(n):\n global state\n"
        " if state.a != n: state = Pair(n, opened(n))\n return read(state.b)",
        "p.get(2)",
        "p.get(2)",
    ),
    "a constant that says what is open": (
        OPENED + "state, OPEN = Text('a'), Text('b')\ndef get(n):\n global state, db\n"
        " if state is not OPEN: db = opened(n); state = OPEN\n return read(db)",
        "p.get(2)",
        "p.get(2)",
    ),
    "a connection": ("db = None", "p.db = p.sqlite3.connect(':memory:')", "bool(p.db)"),
    "a getter that has loaded": (LOADING, "p.answer()"),
    "a getter that is not called": (LOADING, "p.answer()", "p.answer(False)"),
    "a getter that loads again": (LOADING, "p.answer()", "p.table.close() or p.answer()"),
    "a getter that is closed": (LOADING, "p.answer()", "(p.answer(), p.table.close())[0]"),
    "frozen by Numba": (FROZEN, "p.answer(); p.params = p.Pair(4, 0)"),
    "not yet frozen by Numba": (FROZEN, "p.params = p.Pair(4, 0)"),
    "a large array changed": ("A = np.ones(10**5)", "p.A[1] = 2", "p.A[1]"),
    "a reversed list": ("rules = [Pair(1, 0), Pair(2, 0)]", "p.rules.reverse()", "p.rules[0].a"),
    "a shared list": (
        "x = Pair([1], 1)\ny = Pair(x.a, 2)",
        "p.y = p.y._replace(a=[2])",
        "10 * p.x.a[0] + p.y.a[0]",
    ),
    "the order of a deque": (
        "gains, order = {}, collections.deque()\ndef use(k, x): gains[k] = x; order.appendleft(k)",
        "p.use('a', 1); p.use('b', 2)",
        "p.gains[p.order[0]]",
    ),
    "a view": (
        "both = np.zeros(3), 1\ntop = both[0][:1]\ndef answer():\n both[0][0] = 5\n return top[0]",
        "p.both[0][0] = 2",
    ),
    "a tuple of the process": (
        "value = Pair(os.getpid(), 1)",
        "pass",
        "p.value.a == p.os.getpid()",
    ),
    "a temporary folder": (
        "own = tempfile.mkdtemp(dir=os.path.dirname(__file__))\nplace, gains = (own, 1), {own: 5}",
        "pass",
        "p.gains[p.place[0]]",
    ),
    "a descriptor in a tuple": (
        "source = Pair(os.open(__file__, 0), 0)",
        "pass",
        "p.os.pread(p.source.a, 1, 1)[0]",
    ),
    **{
        f"a {x}": (
            f"ALL = weakref.{x}()",
            "p.keep = mine; p.ALL.update({mine: mine})",
            "len(p.ALL)",
        )
        for x in ("WeakSet", "WeakKeyDictionary", "WeakValueDictionary")
    },
}
for name, (text, *parts) in MORE.items():
    add(name, IMPORTS + text, *parts)
add(
    "a setting in C",
    "import ctypes\n_c = ctypes.c_int.in_dll(ctypes.CDLL(None), 'optopt')\n"
    "def amplify(k): _c.value = k\ndef answer(): return _c.value",
    "p.amplify(2)",
)

# Options that the function does not name.
PRECISE = """
class Context:
    _state = [15]
    digits = property(lambda self: self._state[0], lambda self, n: self._state.__setitem__(0, n))
context, TABLE = Context(), {}
def precision(n): context.digits = n
def register(function): TABLE[function.__name__] = function
def answer(): return TABLE["scheme"]() if TABLE else context.digits
"""
add("a property", PRECISE, "p.context.digits = 50")
add("a call", PRECISE, "p.precision(50)")
add("a decorator", PRECISE, "@p.register\ndef scheme(): return N\nN = 50")
DEPENDING = {
    "another name": "c = p.context\nc.digits = 50",
    "filled": "D = {'n': 1}\nalias = D\nalias.update(n=50)\np.precision(D['n'])",
    "global": "N = 1\ndef load():\n global N\n N = 50\nload()\np.precision(N)",
    "rebound": "N = 20\nfor k in range(3): N += 10\np.precision(N)\nN = 1\ndel k",
    "twice": "def f(n): p.precision(n)\nf(20)\nf(50)",
    "unlike a setter": "OLD = p.precision(50)\np.TABLE.clear()",
    "dropped": "D = {}\nD['n'] = 50\np.precision(D['n'])\nD = None",
    "exec": "exec('N = 50')\np.precision(N)",
    "class": "class C: n = 1\nC.n = 50\np.precision(C.n)",
}
for name, lines in DEPENDING.items():
    add(f"an option: {name}", PRECISE, lines)
