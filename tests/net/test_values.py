"""Replies come back as they were sent, and can make the driver run nothing."""

import contextlib
import json
import random
import subprocess
import sys
import types
from typing import NamedTuple

import numpy as np
import pytest

import skerry as sk
from skerry.net import values
from skerry.net.wire import Garbled
from skerry.plan.instructions import DeferredError
from tests.fuzzing.harm import damaged

PLAIN = [
    *(None, True, -(2**63), 2**64, -(10**30), 0.5, 1 - 2j, "x", "\xe9\udcff", b"\0"),
    *([1, (2, [3])], {(0, 1): {"a": None}}, {1}, frozenset([2]), slice(None, 3), range(1, 9, 2)),
    *(np.dtype(">i2"), np.float16(3), np.bool_(True), np.datetime64("2020-01-01")),
    *(np.zeros((0, 3)), np.array(2 + 1j), np.arange(6).reshape(2, 3).T, np.ones(2, "i1,f8")),
]


@pytest.mark.parametrize("value", PLAIN, ids=ascii)
def test_a_value_keeps_its_type(value):
    found = values.decode(values.encode(value))
    assert (type(found), repr(found)) == (type(value), repr(value))
    assert not isinstance(found, np.ndarray) or found.flags.writeable


def test_what_is_not_plain_data_is_refused_by_the_sender():
    class Unregistered(NamedTuple):
        x: int

    for value in Unregistered(1), object(), np.array([None]), np.dtype("O"), len:
        with pytest.raises(TypeError):
            values.encode([value])


class Picky(ValueError):
    """Pickle cannot rebuild this one, since its arguments are not its `args`."""

    made = 0

    def __init__(self, depth, *, unit):
        super().__init__(f"{depth} {unit} is too deep")
        self.depth, Picky.made = depth, Picky.made + 1


def caught(function, *arguments):
    with pytest.raises(Exception) as info:
        function(*arguments)
    return info.value


ERRORS = [
    *(KeyError("k"), StopIteration(3), sk.StoreError("gone"), Picky(9, unit="km")),
    *(caught(open, "/no/such\udcff"), caught(b"\xff".decode), caught(json.loads, "[")),
    *(caught(np.ones(2).sum, 3), caught(np.linalg.inv, np.zeros((2, 2)))),
    subprocess.CalledProcessError(2, ["model", "-x"]),
]


@pytest.mark.parametrize("error", ERRORS, ids=lambda error: type(error).__name__)
def test_an_exception_is_rebuilt_without_running_its_constructor(error):
    error.add_note("on rank 3")
    made, found = Picky.made, values.decode(values.encode(DeferredError(1, 2, error))).error
    assert (type(found), str(found), vars(found)) == (type(error), str(error), vars(error))
    assert Picky.made == made


def test_an_exception_that_cannot_be_rebuilt_keeps_its_text_and_its_nearest_class(monkeypatch):
    module = types.ModuleType("only_on_workers")
    monkeypatch.setitem(sys.modules, module.__name__, module)
    exec("class Deep(IndexError): pass\nclass Odd(Exception): pass", vars(module))
    cast = caught(np.add, np.ones(2), 1j, np.ones(2))  # it holds a ufunc, which is not data
    sent = values.encode([module.Deep("far"), module.Odd(len), SystemExit(1), cast])
    del sys.modules[module.__name__]
    deep, odd, ending, found = values.decode(sent)
    assert (type(deep), str(deep)) == (IndexError, "Deep: far")
    assert (type(odd), str(odd)) == (RuntimeError, "Odd: <built-in function len>")
    assert type(ending) is RuntimeError
    assert isinstance(found, TypeError) and str(cast) in str(found)


def test_damaged_bytes_give_a_value_or_one_kind_of_error(thorough):
    sound, rng = [values.encode(value) for value in (*PLAIN, *ERRORS)], random.Random(0)
    for _ in range(500_000 if thorough else 5_000):
        with contextlib.suppress(Garbled):
            values.decode(damaged(rng.choice(sound), rng))
