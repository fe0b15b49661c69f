"""No partial is ever visible, whatever it meets and however it is read."""

import itertools
import math

import numpy as np
import pytest

import skerry as sk
from skerry.layout import Layout
from tests.support.arrays import all_placements, assert_matches, place, random_array

USES = [
    *("p + 1", "1.5 - p", "p * 3", "p * xp.inf", "p / 0.0", "p // 2", "p**2", "-p", "abs(p)"),
    *("p + r", "r - p", "p * r", "p @ r", "p + r.sum()", "p + [1, 2, 3, 4]", "p > r"),
    *("p + q", "p - q", "p * q", "p @ q", "xp.maximum(p, q)", "p + p", "p + q + r + 1"),
    *("p.astype('f4')", "p.astype('i8')", "p.astype(bool)", "p.astype('c16') + 1"),
    *("p.sum()", "p.sum().sum()", "p.prod()", "p.max()", "p.min()", "p.any()", "p.all()"),
    *("p.mean()", "p.var()", "p.argmax()", "p.cumsum()", "xp.sort(p)", "p[1] + 1"),
    *("xp.concat([p, r])", "xp.stack([p, q])", "xp.where(r > 0, p, q)", "xp.triu(p)"),
    *("xp.broadcast_to(p, (3, 4)).sum(0)", "xp.zeros_like(p) + 1", "xp.ones_like(p)"),
]
KINDS = [("sum", "f8"), ("sum", "i1"), ("prod", "i1"), ("max", "f8"), ("min", "i1")]
KINDS += [("any", "?"), ("all", "?")]


@pytest.mark.parametrize(("monoid", "dtype"), KINDS)
def test_a_partial_gives_numpys_answer(mesh, monoid, dtype):
    rng, pending = np.random.default_rng(0), sk.Partial(monoid)
    ways = itertools.cycle([(pending, pending), (sk.Replicate(), pending), (pending, sk.Shard(0))])
    for use in USES:
        layouts = [next(ways)] * 2 + [(sk.Replicate(),) * 2]
        pairs = [random_array(rng, mesh, (4,), dtype, own, dtype != "f8") for own in layouts]
        ours, theirs = (dict(zip("pqr", side)) for side in zip(*pairs))
        with np.errstate(all="ignore"):
            try:
                want = eval(use, {"xp": np}, theirs)
            except TypeError:
                continue
        assert_matches(eval(use, {"xp": sk}, ours), want)


@pytest.mark.parametrize("shape", [(2, 3), (2, 2, 2), (10,)])
@pytest.mark.parametrize("rows", [3, 130])  # reduced by a tree, and by an exchange
def test_every_plan_adds_the_terms_in_one_order(meshes, shape, rows):
    mesh = meshes(shape)
    terms = np.random.default_rng(0).standard_normal((mesh.size, rows, 70))
    with mesh.as_default():
        y = place(mesh, terms, Layout.of(shape, (rows, 70), [sk.Partial()] * len(shape)))
        total = y.to_numpy()
        np.testing.assert_allclose(total, terms.sum(0), atol=1e-13)
        assert_matches(y.T, total.T, exact=True)
        assert_matches(y[1], total[1], exact=True)
        for placements in all_placements(shape, 2, "f8"):
            assert_matches(y.redistribute(placements), total, exact=True)


def test_every_kind_of_read_reduces(mesh):
    total = sk.arange(10).sum()
    assert sk.Partial("sum") in total.placements
    reads = [int, float, complex, np.asarray, sk.Array.item, sk.Array.to_numpy, math.floor]
    assert [read(total) for read in reads] == [45] * len(reads)
    assert (range(99)[total], f"{total:.1f}", bool(total - 45)) == (45, "45.0", False)
    assert [int(x) for x in sk.ones((6, 2), int).sum(0)] == [6, 6]


def test_a_write_into_a_partial_counts_once(mesh):
    total = sk.ones((12, 4)).sum(0)
    total[1] = 5
    total[2:] += 1
    assert_matches(total, np.array([12.0, 5, 13, 13]))


def test_subtracting_partials_keeps_the_sign_of_zero(mesh):
    a, b = (sk.asarray([x], placements=[sk.Partial()] * 2) for x in (-0.0, 0.0))
    assert_matches(a - b, np.array([-0.0]), exact=True)


def test_a_sum_of_two_products_costs_one_reduction(mesh):
    rng = np.random.default_rng(0)
    data = [rng.random(shape) for shape in [(8, 600), (600, 8)] * 2]
    a, b, c, d = (
        sk.asarray(x, placements=[sk.Shard(x.shape.index(600))] * mesh.ndim) for x in data
    )

    def cost(compute):
        before = mesh.stats().bytes_moved
        compute().to_numpy()
        return mesh.stats().bytes_moved - before

    assert cost(lambda: a @ b + c @ d) == cost(lambda: a @ b) > 0
    assert_matches(a @ b + c @ d, data[0] @ data[1] + data[2] @ data[3])


@pytest.mark.parametrize("rows", [3, 20_000])  # reduced by a tree, and by an exchange
@pytest.mark.parametrize(
    ("monoid", "dtype"),
    [("sum", "f8"), ("sum", "c16"), ("prod", "f4"), ("max", "f8"), ("min", "f4")],
)
def test_zeros_and_nans_of_both_signs_give_one_value_however_it_is_read(mesh, monoid, dtype, rows):
    choices = np.array([0.0, -0.0] * 4 + [np.nan, -np.nan])
    terms = np.random.default_rng(0).choice(choices, (6, rows, 5)).astype(dtype)

    def total(order):
        x = sk.asarray(terms[order], placements=(sk.Shard(0),) * 2)
        return getattr(x, monoid)(axis=0)

    whole = total(np.s_[:]).to_numpy()
    assert total(np.s_[::-1]).to_numpy().tobytes() == whole.tobytes()
    assert total(np.s_[:])[1, 2].to_numpy().tobytes() == whole[1, 2].tobytes()


def test_a_nan_keeps_its_sign_through_a_partial(mesh):
    data = np.array([np.nan, -np.nan, -0.0, 1.0])
    x = sk.asarray(data).redistribute((sk.Partial("sum"),) * 2)
    assert x.to_numpy().tobytes() == data.tobytes()
