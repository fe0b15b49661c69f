"""A long double scalar keeps its bits as it enters a NumPy array, or is refused."""

import numpy as np
import pytest

import skerry as sk

pytestmark = pytest.mark.skipif(np.finfo("g").nmant < 60, reason="long doubles are doubles here")


def assigned(x):
    (totals := np.zeros(2, x.dtype))[0] = x
    return totals[0]


def filled(x):
    (totals := np.zeros(2, x.dtype)).fill(x)
    return totals[0]


WAYS = {
    "assigned": assigned,
    "filled": filled,
    "in a list": lambda x: np.array([x])[0],
    "from an iterator": lambda x: np.fromiter([x], x.dtype)[0],
    "by its type": lambda x: x.dtype.type(x),
}


@pytest.mark.parametrize("unit", [1, 1j])
@pytest.mark.parametrize("way", WAYS)
def test_no_bit_is_lost_in_silence(mesh, way, unit):
    terms = np.array([1, 2.0**-60], "g") * unit
    total = sk.asarray(terms).sum()
    assert WAYS[way](total.to_numpy()) == terms.sum()
    try:
        assert WAYS[way](total) == terms.sum()
    except TypeError as error:
        assert "would be rounded" in str(error)


def test_what_a_double_can_hold_is_converted(mesh):
    for number in 0.1, -np.inf, np.nan:
        np.testing.assert_equal(float(sk.asarray(np.longdouble(number))), number)
    assert complex(sk.asarray(np.clongdouble(0.1 + 2j))) == 0.1 + 2j
    third = sk.ones(3, "g").sum() ** -1
    with pytest.raises(TypeError, match=r"astype\(float\)"):
        float(third)
    assert (float(third.astype(float)), f"{third:.3f}") == (1 / 3, "0.333")
