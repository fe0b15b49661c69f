"""What the script sets in a package's singleton holds on workers, however that is kept."""

import pytest

from tests.api.test_shipping import mapped, module  # noqa: F401
from tests.api.test_state_of_packages import installed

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
WAYS = {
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


@pytest.mark.parametrize("way", WAYS)
def test_a_setting_holds_and_goes_with_its_function(mesh, module, way):  # noqa: F811
    package = installed(module, WAYS[way])
    for n in 2, 5, 1:
        package.Options().n, package.Other().n = n, 3 * n
        assert mapped(lambda a: a * package.Options(7).n * package.Other().n) == 3 * n * n


@pytest.mark.parametrize("way", MADE_AGAIN)
def test_one_that_is_made_again_is_left_as_it_is(mesh, module, way):  # noqa: F811
    package = installed(module, MADE_AGAIN[way])
    package.Options(7)
    assert mapped(lambda a: a * package.Options(3).n) == 3


@pytest.mark.parametrize("who", ["the package", "the user"])
def test_one_that_the_function_first_forgets_is_left_as_it_is(mesh, module, who):  # noqa: F811
    package = installed(module, WAYS["under a lock"] + "def forget(): One._all.clear()")
    package.Options(7)
    forget = package.forget if who == "the package" else lambda: package.One._all.clear()
    assert mapped(lambda a: forget() or a * package.Options(3).n) == 3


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


@pytest.mark.parametrize("what", LOADED_WHEN_NEEDED)
def test_a_worker_loads_for_itself_what_cannot_be_sent(mesh, module, what):  # noqa: F811
    package = installed(module, WAYS["under a lock"] + TABLES + LOADED_WHEN_NEEDED[what])
    package.Tables().n = package.Tables().value("depths") - 1
    assert mapped(lambda a: a * package.Tables().value("depths") * package.Tables().n) == 6


@pytest.mark.parametrize("answer", ["return type", "raise RuntimeError('not configured')"])
def test_a_proxy_is_not_asked_for_its_class(mesh, module, answer):  # noqa: F811
    text = f"class Proxy:\n @property\n def __class__(self): {answer}\n"
    package = installed(module, text + "old = Proxy()\ndef gain(x): return x or old.gain")
    assert mapped(lambda a: a * package.gain(2)) == 2
