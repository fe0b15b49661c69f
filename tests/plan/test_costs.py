"""The price of a move is its busiest link's, and no size or mesh falls off a cliff."""

import itertools
import math
import re

import numpy as np
import pytest
from cheapest import traffic

import skerry as sk
from skerry.driver.passes import regions
from skerry.layout import Dim, DimMap, Layout, Spec
from skerry.layout.overlap import overlap, tally
from skerry.ops.products import product
from skerry.ops.reductions import reduction
from skerry.plan import streaming
from skerry.plan.costs import busiest_link
from skerry.plan.engine import plan_for
from skerry.plan.exchange import Exchange, Source
from skerry.plan.movement import resolved, route
from skerry.plan.policy import Policy
from skerry.units import MiB

S0, S1, S2, R, P = sk.Shard(0), sk.Shard(1), sk.Shard(2), sk.Replicate(), sk.Partial("sum")
FLOAT = np.dtype(float)


def any_cuts(rng, size, axes, parts):
    return Dim.cut(axes, [0, *sorted(rng.integers(0, size + 1, parts - 1).tolist()), size])


def test_all_overlaps_at_once_are_those_of_each_pair():
    rng = np.random.default_rng(0)
    for _ in range(300):
        segments, end = [], 0
        for _ in range(rng.integers(4)):
            start, stop = rng.integers(0, 30, 2).tolist()
            source = range(start, stop, int(rng.integers(1, 5)) * (1 if start < stop else -1))
            step = int(rng.integers(1, 3))
            segments.append((source, range(end, end := end + step * len(source), step)))
        old, new = any_cuts(rng, 30, (0,), 5), any_cuts(rng, end, (0,), 4)
        i, j, n = tally(old, new, mapping := DimMap(segments))
        np.add.at(found := np.zeros((5, 4), int), (i, j), n)
        for i, j in np.ndindex(found.shape):
            assert found[i, j] == sum(run.shape[0] for run in overlap(old, i, new, j, mapping))


def test_the_busiest_link_is_that_of_the_traffic_between_all_ranks():
    mesh, rng = (3, 4), np.random.default_rng(1)
    layouts = [Layout.of(mesh, (9, 14), x) for x in itertools.product((S0, S1, R, P), repeat=2)]
    for old, new in itertools.product(layouts, repeat=2):
        old = old.with_dims(any_cuts(rng, x.size, x.axes, x.parts) for x in old.dims)
        if not {*new.partial} & {*old.replicas}:
            step = Exchange((Source.all_of(old),), (Spec(new, FLOAT),), MiB)
            sent = traffic(step, mesh)[0]
            assert busiest_link(step, mesh) == max(sent.sum(0).max(), sent.sum(1).max()), (old, new)


def spec(mesh, shape, *dims):
    return Spec(Layout.of(mesh, shape, [sk.Shard(d) for d in dims[-len(mesh) :]]), FLOAT)


def link_of(rule, operands, *params):
    plan, policy, mesh = (
        plan_for(rule, operands, Policy(), *params),
        Policy(),
        operands[0].layout.mesh,
    )
    result = plan.specs[plan.results[0]]
    owed = route(result, resolved(result, policy), policy)
    return sum(busiest_link(step, mesh) for step in (*(x.step for x in plan.calls), *owed))


def matmul(a, b):
    return link_of(product, (a, b), ("i", "k"), ("k", "j"), ("i", "j"))


# Each keeps 1.5 GB on a worker, while a smaller array grows from a fortieth of that to more.
SWEEPS = {
    "x.T @ x": lambda mesh, n, long: matmul(
        spec(mesh, (n, long), 1, 1), spec(mesh, (long, n), 0, 0)
    ),
    "w @ x": lambda mesh, n, long: matmul(spec(mesh, (n, n), 0, 1), spec(mesh, (n, long), 1, 1)),
    "x @ w": lambda mesh, n, long: matmul(spec(mesh, (long, n), 0, 0), spec(mesh, (n, n), 0, 1)),
    "x.sum(0)": lambda mesh, n, long: link_of(
        reduction,
        (spec(mesh, (max(math.prod(mesh), long // n), n, n), 0, 0),),
        "sum",
        (0,),
        False,
        FLOAT,
    ),
}


@pytest.mark.parametrize("mesh", [(4, 8), (16, 32), (5, 7), (64,)], ids=str)
@pytest.mark.parametrize("name", SWEEPS)
def test_a_slightly_larger_problem_never_costs_many_times_more(name, mesh):
    for n in (int(2200 * 1.15**k) for k in range(15)):
        link = SWEEPS[name](mesh, n, 187_500_000 * math.prod(mesh) // n)
        assert link <= 1.25 * 8 * n * n, n


@pytest.mark.parametrize("mesh", [(16, 32), (4, 4), (8,), (2, 2, 2), (3, 5)], ids=str)
def test_shapes_that_are_alike_lie_alike(mesh):
    shapes = [(4000, 4001), (4001, 4000), (4000, 4000), (4400, 4000)]
    with sk.Mesh(mesh, dry_run=True, sandbox=False):
        (placements,) = {sk.ones(shape).placements for shape in shapes}
        stacked = {sk.ones((3, 7, *shape)).placements for shape in shapes}
        assert stacked == {tuple(sk.Shard(x.dim + 2) for x in placements)}


@pytest.mark.parametrize("side", [1080, 1100, 1200])
def test_a_large_result_of_small_operands_that_must_move_anyway_lies_as_a_new_array_does(side):
    with sk.Mesh((2, 2), dry_run=True, sandbox=False):
        x = sk.ones((50, 1, side)) * sk.ones((50, 1080, 1))
        assert x.placements == sk.ones(x.shape).placements


def test_an_operand_that_lies_apart_moves_to_the_others():
    with sk.Mesh((4, 8), dry_run=True, sandbox=False):
        a, b = sk.ones((3000, 500, 1000)), sk.ones((3000, 500, 1000), placements=(S1, S2))
        assert (a * b).placements == a.placements != b.placements


def test_einsum_first_contracts_what_is_not_split():
    with sk.Mesh((4, 8), dry_run=True, sandbox=False) as mesh:
        x, w = sk.ones((1280,) * 3, placements=(S0, S1)), sk.ones((1280, 128), placements=(R, R))
        _core = sk.einsum("ijk,ia,jb,kc->abc", x, w, w, w, optimize=True)
        assert mesh.stats().bytes_moved < 0.12 * x.nbytes


def test_a_middle_sized_matrix_is_held_whole_if_there_is_no_other_way():
    rng = np.random.default_rng(2)
    a, b = rng.random((2950, 2950)) + 100 * np.eye(2950), rng.random(2950)
    with sk.Mesh(2):
        x = sk.asarray(a)
        assert x.nbytes > Policy().large and x.placements == (S0,)
        np.testing.assert_allclose(a @ sk.linalg.solve(x, b).to_numpy(), b, atol=1e-10)


@pytest.mark.parametrize("count", [1, 40, 365, 3650])
def test_a_batch_of_middle_sized_matrices_is_accepted_however_short(count):
    with sk.Mesh((16, 32), dry_run=True, sandbox=False, memory_limit="7 GiB", spill=False) as mesh:
        x = sk.random.random((count, 4000, 4000)).persist()
        _determinants = sk.linalg.det(x).persist()
        assert count == 1 or mesh.stats().bytes_moved <= x.nbytes


def test_the_advice_for_a_larger_matrix_works_when_it_is_followed():
    def attempt(limit, placements):
        with sk.Mesh((4, 8), dry_run=True, sandbox=False, memory_limit=limit, spill=False):
            a = sk.random.random((12_000, 12_000)).redistribute(placements)
            sk.linalg.eigvals(a).persist()

    with pytest.raises(sk.PlanError, match=r"redistribute the operands to Replicate.*1\.07 GiB"):
        attempt("64 GiB", (S0, S1))
    limit = "2 GiB"
    for _ in range(2):  # for the work itself, and then for what is held beside it
        with pytest.raises(sk.PlanError, match="raise memory_limit") as refusal:
            attempt(limit, (R, R))
        assert "shard it" not in str(refusal.value)
        limit = re.findall(r"at least (\d+ MiB)", str(refusal.value))[0]
    attempt(limit, (R, R))


def test_explain_shows_the_busiest_link():
    with sk.Mesh((4, 8), dry_run=True, sandbox=False):
        x = sk.random.random((32, 1024, 1024), placements=(S0, S0)).persist()
        found = sk.explain(lambda x: x - x[:1], x, show=False)
    assert 8 * MiB < found.link_bytes < 16 * MiB < found.bytes_moved
    assert re.search(r"moved +link +peak", str(found)) and "15.5 MiB" in str(found)


@pytest.mark.parametrize("shape", [(64, 64), (512,)], ids=str)
def test_the_panels_of_a_product_on_many_workers_are_few_runs(shape):
    """Planning takes as long as there are runs, and so does sending."""
    a = spec(shape, (320_000, 320_000), 0, 0)
    plan = plan_for(product, (a, a), Policy(), ("i", "k"), ("k", "j"), ("i", "j"))
    steps = [call.step for call in plan.calls if type(call.step) is Exchange]
    maps = {m for step in steps for source in step.sources for m in source.maps if m}
    assert sum(len(m.segments) for m in maps) < 5000


def test_panels_that_take_indices_at_even_steps_give_the_product(mesh, monkeypatch):
    monkeypatch.setattr(streaming, "_MOST_RUNS", 0)
    monkeypatch.setattr(mesh._program, "policy", Policy(shard_above=0, tiny=0, floor=24))
    a, b = np.arange(37.0 * 41).reshape(37, 41), np.arange(41.0 * 43).reshape(41, 43) % 7
    x, y = (sk.asarray(own, placements=(S0, S1)) for own in (a, b))
    np.testing.assert_array_equal(((x + 1) @ y).to_numpy(), (a + 1) @ b)
    merged = sk.asarray(a[:36].reshape(3, 12, 41), placements=(R, S1)).reshape(36, 41)
    for forced in range(40):  # a dimension with factors has no even steps
        monkeypatch.setattr(mesh._program, "policy", mesh._program.policy._replace(forced=forced))
        np.testing.assert_array_equal((merged.T @ x[:36]).to_numpy(), a[:36].T @ a[:36])


def test_the_panels_that_take_most_of_an_array_are_not_looked_into_one_by_one(monkeypatch):
    looks, moved = [], regions.Narrowing.moved
    monkeypatch.setattr(regions.Narrowing, "moved", lambda *x: looks.append(x) or moved(*x))
    with sk.Mesh(64, dry_run=True, sandbox=False, memory_limit="7 GiB"):
        a, b = (sk.random.default_rng(k).random((40_000, 40_000)).persist() for k in range(2))
        (a.T @ b).persist()
    assert not any(mapping and new.size < old.size == 40_000 for *_, mapping, new, old in looks)
