"""Whose turn it is on Ray."""

from collections import Counter

import pytest

from skerry.cluster.remote.placement import RayNode, Shape
from skerry.cluster.remote.turns import Claim, going_first, is_recalled, may_borrow, waiting_helps

NOW = 10_000.0
NODES = [RayNode("a1", 4, 1), RayNode("b1", 4, 1), RayNode("c1", 4, 1, answers=False)]


def waiting(seconds, *bundles, strategy="PACK", excluded=()):
    return Claim("", 1, NOW - seconds, bundles, strategy, excluded, Counter())


def running(seconds, **cores):
    return Claim("", 1, 0.0, (1,), "PACK", (), Counter(cores), NOW - seconds)


@pytest.mark.parametrize(
    ("claims", "expected"),
    [
        ([waiting(11, *[1] * 8), running(5, a1=1)], True),
        ([waiting(9, *[1] * 8), running(5, a1=1)], False),
        ([waiting(11, *[1] * 9)], False),  # the third machine is silent
        ([waiting(11, *[1] * 8), running(61, a1=1)], False),
        ([waiting(11, *[1] * 7), running(61, a1=1)], True),
        ([waiting(200, *[1] * 8), running(90, a1=1)], True),  # or meshes of 100 s could starve it
        # Six cores are free, but it needs the memory of a whole machine.
        ([waiting(11, 4), running(61, a1=1), running(61, b1=1)], False),
        ([waiting(11, 4), running(61, a1=1), running(5, b1=1)], True),
        ([waiting(11, 1, 1, 1, strategy="STRICT_SPREAD")], False),
        ([waiting(11, 2, 4, strategy="STRICT_SPREAD"), running(61, a1=2)], True),
        ([waiting(11, 3, 4, strategy="STRICT_SPREAD"), running(61, a1=2)], False),
        ([waiting(11, 4, 4, excluded=("b",))], False),
        ([waiting(11, 1, excluded=("",))], False),  # it is being held back itself
    ],
)
def test_cores_are_kept_only_for_a_mesh_that_could_use_them_soon(claims, expected):
    assert bool(going_first(NOW, claims, NODES, NOW)) == expected


def lent(seconds, **cores):
    return running(seconds, **cores)._replace(since=NOW - seconds, is_lent=True)


@pytest.mark.parametrize(
    ("others", "expected"),
    [
        ([running(5, a1=4)], True),
        ([running(5, a1=4), lent(5, b1=2)], True),
        ([running(5, a1=4), lent(5, b1=3)], False),  # It would take the next cores that are freed.
        ([lent(5, b1=1)], False),  # or a stream of borrowers would starve the large one
    ],
)
def test_cores_are_lent_while_the_large_mesh_could_not_use_them(others, expected):
    large, small = waiting(11, *[1] * 8), Shape((1, 1), "PACK", (), 0, (), "")
    assert may_borrow(small, [large], [large, *others], NODES) == expected


@pytest.mark.parametrize(
    ("seconds", "others", "expected"),
    [
        (11, [waiting(99, 4, 4)], True),
        (80, [waiting(99, 4, 4), lent(80, a1=1)], True),
        (9, [waiting(99, 4, 4)], False),
        (11, [waiting(99, 4, 4), running(5, a1=1)], False),
        (11, [waiting(5, 4, 4)], False),  # a younger one
        (11, [waiting(99, 4)], False),  # It has room as it is.
    ],
)
def test_a_loan_is_recalled_once_that_lets_an_older_mesh_start(seconds, others, expected):
    own = lent(seconds, b1=1)
    assert is_recalled(own, [own, *others], NODES, NOW) == expected


def test_nobody_gives_way_to_a_younger_mesh():
    assert not going_first(NOW - 30, [waiting(20, 4)], NODES, NOW)


def test_waiting_does_not_help_if_other_work_on_ray_has_the_cores():
    large = waiting(11, *[1] * 8)
    assert waiting_helps(large, [large, running(5, a1=3)], 5, NOW)
    assert not waiting_helps(large, [large, running(5, a1=3)], 4, NOW)
    assert not waiting_helps(large, [large], 8, NOW)  # whatever Ray's reason is
