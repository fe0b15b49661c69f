"""Copies and terms cross between machines once, and nobody sends every copy."""

import itertools

import numpy as np
import pytest
from cheapest import traffic

import skerry as sk
from skerry.driver import hooks
from skerry.layout import Dim, Layout, Spec
from skerry.plan.movement import route
from skerry.plan.policy import Policy
from skerry.tools.checking.checker import TIGHT

S0, S1, R, P = sk.Shard(0), sk.Shard(1), sk.Replicate(), sk.Partial("sum")
FLOAT = np.dtype(float)


def between_rows(steps, mesh):
    """The most that the ranks of one row of the mesh send to the others, or receive."""
    sent = sum(traffic(step, mesh)[0] for step in steps if step.moved)
    rows = sent.reshape(mesh[0], -1, mesh[0], len(sent) // mesh[0]).sum((1, 3))
    np.fill_diagonal(rows, 0)
    return max(rows.sum(0).max(), rows.sum(1).max())


@pytest.mark.parametrize("mesh", [(4, 8), (3, 5)], ids=str)
def test_a_machines_link_carries_a_replica_or_a_partial_once(mesh):
    shape = 3001, 2003
    olds = itertools.product((S0, S1, R, P), repeat=2)
    for old, new in itertools.product(olds, itertools.product((S0, S1, R), repeat=2)):
        x = Spec(Layout.of(mesh, shape, old), FLOAT)
        steps = route(x, Layout.of(mesh, shape, new), Policy())
        if any(step.moved for step in steps):
            both = P in old and R in new
            assert between_rows(steps, mesh) <= 1.01 * (1 + both) * x.nbytes, (old, new)


@pytest.mark.parametrize(
    ("function", "shapes"),
    [
        (lambda x, w: x @ w, [((600_000, 10_000), (S0, S0)), ((10_000, 10_000), (S0, S1))]),
        (lambda x: x.T @ x, [((600_000, 10_000), (S0, S0))]),
    ],
)
def test_it_carries_their_panels_once_too(function, shapes):
    plans = []
    with (
        sk.Mesh((4, 8), dry_run=True, sandbox=False),
        hooks.setting(hooks.on_plan, lambda x, _: plans.append(x)),
    ):
        function(*(sk.ones(shape, placements=placements) for shape, placements in shapes))
    assert "panels" in plans[-1].decisions[-1].way
    assert between_rows([call.step for call in plans[-1].calls], (4, 8)) <= 8 * 10_000**2


@pytest.mark.parametrize("mesh", [(16, 32), (128,), (2, 3, 4)], ids=str)
@pytest.mark.parametrize("side", [200, 2000])
def test_one_owner_sends_about_two_copies(mesh, side):
    whole = Layout.replicated(mesh, (1, side, side))
    x = Spec(whole.with_dim(0, Dim.balanced(1, range(len(mesh)), mesh)), FLOAT)
    sent = sum(traffic(step, mesh)[0] for step in route(x, whole, Policy()))
    assert sent.sum(1).max() <= 4 * x.nbytes


def test_going_one_axis_at_a_time_changes_no_bit(mesh, monkeypatch):
    rng, found = np.random.default_rng(0), []
    total = sk.asarray(rng.standard_normal((600, 11, 7)), placements=(S0, S0)).sum(0)
    for policy in (Policy(shard_above=0), TIGHT._replace(row=99), TIGHT):
        monkeypatch.setattr(mesh._program, "policy", policy)
        steps = route(total._spec, Layout.of(mesh.shape, total.shape, (S0, S1)), policy)
        assert sum(bool(step.moved) for step in steps) == 1 + (policy is TIGHT)
        found += [total.redistribute(new).to_numpy() for new in ((S0, S1), (S1, S1), (R, R))]
    assert len({y.tobytes() for y in found}) == 1
