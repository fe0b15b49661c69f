"""A package opens something when first needed. A worker comes to the script's values or refuses."""

import importlib
import itertools
import sys

import pytest

import skerry as sk

PACKAGE = """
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
REFUSAL = "comes to another `{}`. Set it up inside the function"
_numbers = itertools.count()


@pytest.fixture(scope="module")
def applied():
    def apply(function):
        def in_deep_water(depth):  # Made-up data have none, so no trial shows a difference.
            return depth * 0 + (function() if (depth == 1234.5).any() else 0)

        return sk.apply_gufunc(in_deep_water, "()->()", sk.full(2, 1234.5), output_dtypes=float)

    with sk.Mesh(1):
        yield apply


@pytest.fixture
def answer(applied):
    return lambda function: float(applied(function).max())


@pytest.fixture
def install(tmp_path, monkeypatch):
    def package_with(**lines):
        (folder := tmp_path / "site-packages").mkdir()
        (folder / f"{name}.py").write_text(PACKAGE.format(**USUAL | lines))
        monkeypatch.syspath_prepend(folder)
        return importlib.import_module(name)

    name = f"lazy_filters{next(_numbers)}"
    yield package_with
    del sys.modules[name]


# In each, the script's order of 3 is the only value that the opening call seems to have.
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


@pytest.mark.parametrize("kind", MISLEADING)
def test_an_option_never_falls_back_to_its_default(applied, install, kind):
    filters = install(**MISLEADING[kind])
    filters.filter.setup(retries=3, order=3)
    y = applied(lambda: filters.filter.gain())
    for _ in range(2):  # A refusal must leave nothing open for the next read.
        with pytest.raises(RuntimeError, match=REFUSAL.format("order")):
            float(y.max())


def test_a_guard_that_is_a_generator_is_checked(answer, install):
    filters = install(
        **MISLEADING["a keyword"],
        decorator="@contextlib.contextmanager",
        use="with self.lock: yield self.order",
    )

    def gain():
        with filters.filter.gain() as order:
            return order

    filters.filter.setup(order=3)
    with pytest.raises(RuntimeError, match=REFUSAL.format("order")):
        answer(gain)
    filters.filter.setup()
    assert answer(gain) == 1


@pytest.mark.parametrize(
    "lines",
    [
        {"more": "self.reset()"},
        {"guard": "if self.order is None: self.setup(); self.scale = wanted or DEFAULT"},
    ],
)
def test_an_opening_does_not_undo_another_option(answer, install, lines):
    filters = install(**lines)
    filters.filter.gain()
    filters.filter.scale = 5
    with pytest.raises(RuntimeError, match=REFUSAL.format("scale")):
        answer(lambda: filters.filter.gain())


def test_an_opening_may_empty_a_cache_that_the_script_has_filled(answer, install):
    use = "with self.lock: return self.known.setdefault(wanted, self.order)"
    guard = "if self.order is None: self.setup(); self.forget()"
    filters = install(guard=guard, use=use, decorator="def forget(self): self.known = {}")
    filters.filter.gain(8)
    assert answer(lambda: filters.filter.gain(9)) == 1


GUARDED = "if filter.order is None: filter.setup()"
ELSEWHERE = {
    "a constructor": f"class Run:\n def __init__(self):\n  {GUARDED}\n  filter.lock.locked()\n"
    "def gain(): return Run() and filter.gain()",
    "a decorator": f"def ready(f):\n def call():\n  {GUARDED}\n  return f()\n return call\n"
    "@ready\ndef gain(): return 1 + filter.lock.locked()",
    "a coroutine": f"async def later():\n {GUARDED}\n return 1 + filter.lock.locked()\n"
    "def gain(): return asyncio.run(later())",
}


@pytest.mark.parametrize("place", ELSEWHERE)
def test_a_guard_opens_wherever_it_is(answer, install, place):
    filters = install(rest=ELSEWHERE[place])
    assert filters.gain() == 1
    assert answer(lambda: filters.gain()) == 1


def test_the_functions_own_code_sees_the_option_before_anything_is_open(answer, install):
    filters = install()
    filters.filter.gain()
    assert answer(lambda: 10 * (filters.filter.order or 0) + filters.filter.gain()) == 11


# A worker that has opened nothing has no locks, and so counts none without an error.
COUNTING = {
    "start": "self.locks = []",
    "more": "self.locks = [self.lock]",
    "use": "pass",
    "rest": "def count(): return len(filter.locks)",
}
TESTING = "if filters.filter.order is None: filters.filter.gain()"


def test_a_function_that_tests_the_note_itself_finds_nothing_open(answer, install):
    filters = install(**COUNTING)

    def count():
        if filters.filter.order is None:
            filters.filter.gain()
        return filters.count()

    assert count() == 1
    assert answer(count) == 1


def test_another_module_that_tests_the_note_finds_nothing_open(answer, install, tmp_path):
    name = install(**COUNTING).__name__
    text = f"import {name} as filters\ndef count():\n {TESTING}\n return filters.count()"
    (tmp_path / "site-packages" / f"{name}_front.py").write_text(text)
    importlib.invalidate_caches()
    front = importlib.import_module(f"{name}_front")
    try:
        assert front.count() == 1
        assert answer(lambda: front.count()) == 1
    finally:
        del sys.modules[front.__name__]


@pytest.mark.parametrize(
    "lines",
    [
        {"parameters": "order=1, retries=3"},
        {"guard": "if self.order is None: self.order = DEFAULT; self.lock = threading.Lock()"},
        {"parameters": "order=1, size=2", "more": "self.size, self.plan = size, threading.Lock()"},
        {"parameters": "order=None", "check": "order = int(os.environ.get('NO_SUCH_ORDER', 1))"},
        {"parameters": "order, retries", "guard": "if not self.order: self.setup(DEFAULT, 3)"},
    ],
)
def test_a_worker_works_out_what_the_script_did(answer, install, lines):
    filters = install(**lines)
    assert filters.filter.gain() == 1
    assert [answer(lambda: filters.filter.gain()) for _ in range(2)] == [1, 1]


@pytest.mark.parametrize(
    "lines",
    [
        {"start": "self.lock = threading.Lock()"},
        {"use": "return self.order"},
        {"use": "with self.lock or contextlib.nullcontext(): return self.order"},
        {"use": "return self.lock.locked() if wanted else self.order"},
    ],
)
def test_an_option_holds_if_a_worker_can_do_without_the_scripts_lock(answer, install, lines):
    filters = install(**lines)
    filters.filter.setup(3)
    assert answer(lambda: filters.filter.gain()) == 3


@pytest.mark.parametrize("scripts", [1, 3])
def test_a_function_can_set_the_package_up_for_itself(answer, install, scripts):
    filters = install()
    filters.filter.setup(scripts)
    for order in 3, 5:
        assert answer(lambda k=order: filters.filter.setup(k) or filters.filter.gain()) == order
    assert answer(lambda: filters.filter.close() or filters.filter.gain()) == 1


@pytest.mark.parametrize(
    "guard",
    [
        "if self.order != wanted: self.setup(wanted)",
        "if wanted: self.setup(wanted)\n        if self.order is None: self.setup()",
    ],
)
def test_a_function_can_ask_a_guard_for_another_value(answer, install, guard):
    filters = install(guard=guard)
    filters.filter.gain(1)
    assert answer(lambda: filters.filter.gain(5)) == 5


@pytest.mark.parametrize("more", ["pass", "self.lock = None"])
def test_a_packaged_file_is_not_opened_in_place_of_another(answer, install, more):
    filters = install(parameters="order=__file__", more=more, use="return len(self.order)")
    filters.filter.setup(filters.__file__ + ".other")
    with pytest.raises(RuntimeError, match=REFUSAL.format("order")):
        answer(lambda: filters.filter.gain())
    filters.filter.setup()
    assert answer(lambda: filters.filter.gain()) == len(filters.__file__)


@pytest.mark.parametrize(
    "more", ["self.plan = threading.Semaphore(size)", "self.plan = Plan(); self.plan.gain = 1"]
)
def test_a_worker_does_not_open_what_it_could_not_check(answer, install, more):
    """The script's choice shows only in something that cannot be sent."""
    filters = install(parameters="order=1, size=2", more=more)
    filters.filter.setup(size=5)
    with pytest.raises(TypeError, match="context manager"):
        answer(lambda: filters.filter.gain())


def test_what_a_guard_makes_is_given_the_scripts_settings_before_it_is_used(answer, install):
    guard = "if self.plan is None or self.order is None: self.setup()"
    filters = install(more="self.plan = Plan()", guard=guard, use="return self.plan.gain")
    filters.filter.gain()
    filters.filter.plan.gain = 7
    assert answer(lambda: filters.filter.gain()) == 7
