"""The engine skips a candidate by a bound on its cost, which must never change the plan."""

import itertools

import numpy as np
import pytest

from skerry.layout import Layout, Partial, Replicate, Shard, Spec
from skerry.ops.elementwise import elementwise
from skerry.ops.reductions import reduction
from skerry.plan.engine import candidates
from skerry.plan.policy import Policy

FLOAT = np.dtype(float)


@pytest.mark.parametrize("mesh", [(2, 3), (1, 70)])
@pytest.mark.parametrize("shape", [(1, 5), (7, 9), (3000, 1001)])
def test_no_candidate_costs_less_than_its_bound(mesh, shape):
    ways = itertools.product([Shard(0), Shard(1), Replicate(), Partial("sum")], repeat=2)
    specs, policy = [Spec(Layout.of(mesh, shape, x), FLOAT) for x in ways], Policy()
    for a, b in itertools.combinations(specs, 2):
        added = elementwise((a, b), policy, np.add, (0, 1), FLOAT)
        largest = reduction((a,), policy, "max", (0,), False, FLOAT)
        for x in (*candidates(added, (a, b), policy), *candidates(largest, (a,), policy)):
            assert x.least_cost <= x.cost
