"""A compiled library that is set up otherwise on a worker is noticed, and nothing else is."""

import ctypes
import os
import time

import numpy as np
import pytest

import skerry as sk
from tests.api.test_shipping import mapped


def is_set():
    return bool(ctypes.CDLL(None).getenv(b"SET_IN_C"))


def scaled(a):
    return a * (1 + is_set())


@pytest.fixture
def set_in_c(mesh):
    ctypes.CDLL(None).setenv(b"SET_IN_C", b"1", 1)
    yield
    ctypes.CDLL(None).unsetenv(b"SET_IN_C")


WAYS = {
    "blocks": lambda x: sk.apply_gufunc(scaled, "(n)->(n)", x, output_dtypes=float),
    "lines": lambda x: sk.apply_gufunc(scaled, "(n)->(n)", x, vectorize=True),
    "along an axis": lambda x: sk.apply_along_axis(scaled, 0, x),
    "map_blocks": lambda x: sk.map_blocks(scaled, x, dtype=float),
    "map_overlap": lambda x: sk.map_overlap(scaled, x, depth=1, dtype=float),
}


@pytest.mark.parametrize("way", WAYS)
def test_a_function_that_gives_another_result_there_is_refused(set_in_c, way):
    y = WAYS[way](sk.ones((6, 4)))
    with pytest.raises(RuntimeError, match="another result on a worker than in your script"):
        y.to_numpy()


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
