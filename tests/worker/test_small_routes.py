"""Forwarded exchanges and wide trees give the bits of the direct ones."""

import itertools

import numpy as np
import pytest

import skerry as sk
from skerry.plan.bundles import Bundle, relay_for
from skerry.plan.policy import Policy
from tests.driver.passes.support import steps, watching

DATA = np.random.default_rng(1).normal(size=(11, 5, 7))
S, R, P = sk.Shard, sk.Replicate(), sk.Partial("sum")
PLACES = [(S(0), S(0)), (S(1), S(1)), (S(2), S(0)), (S(1), R), (R, R), (P, S(2)), (P, P)]


def parts(seen):
    return [part for found in seen for step in steps(found, Bundle) for part in step.parts]


def moves(ndim):
    places = dict.fromkeys(x[:ndim] for x in PLACES)
    for old, new in itertools.product(places, places):
        x = sk.asarray(DATA, placements=[S(0)] * ndim)
        x = (sk.stack([x, x * 0.3]).transpose(1, 0, 2, 3).sum(1) + 0.1).redistribute(old)
        yield x.redistribute(new)
        if old == new:
            yield sk.concat([x[::-2], x, x[3:4] * 2], axis=0).redistribute([S(2)] * ndim)
            yield sk.cumulative_sum(x, axis=0)
            yield (x > 0).reshape(55, 7)[: 0 if old[0] == R else 50].redistribute([S(1)] * ndim)
    product = sk.einsum("ijk,ilk->jl", *[sk.asarray(DATA, placements=(S(0), S(2))[:ndim])] * 2)
    yield product.redistribute([S(1)] * ndim)


@pytest.mark.parametrize("shape", [(2, 3), (4,)], ids=str)
def test_forwarding_changes_no_bit_and_moves_what_is_predicted(meshes, shape, monkeypatch):
    with meshes(shape).as_default() as mesh:
        direct = [x.to_numpy() for x in moves(len(shape))]
        monkeypatch.setattr(mesh._program, "policy", mesh._program.policy._replace(long_axis=2))
        before = mesh.stats().bytes_moved - mesh._program.ledger.moved
        with watching(mesh) as seen:
            forwarded = [x.to_numpy() for x in moves(len(shape))]
        assert mesh.stats().bytes_moved - mesh._program.ledger.moved == before
    assert sum(part.forwarding is not None for part in parts(seen)) > 10
    assert [x.tobytes() for x in forwarded] == [x.tobytes() for x in direct]


def test_a_wide_tree_keeps_the_brackets():
    terms = np.random.default_rng(2).normal(size=(11, 500))
    with sk.Mesh(11, shard_above=0) as mesh, watching(mesh) as seen:
        total = sk.local_map(lambda comm: terms[comm.rank], placements=[P]).redistribute([R])
        everywhere = sk.local_map(lambda _, x: x[None], total, placements=[S(0)]).to_numpy()
    assert [part.fan_in for part in parts(seen)] == [64]
    assert (everywhere == sum(terms[:8]) + sum(terms[8:])).all()
    assert (everywhere != sum(terms)).any()


@pytest.mark.parametrize("shape", [(301, 1203), (37, 41, 53)], ids=str)
@pytest.mark.parametrize("in_phases", [False, True])
def test_an_exchange_of_several_rounds_is_forwarded_round_by_round(
    mesh, monkeypatch, shape, in_phases
):
    policy = mesh._program.policy._replace(long_axis=2, floor=4096 + in_phases, tiny=2**20)
    monkeypatch.setattr(mesh._program, "policy", policy)
    monkeypatch.setattr("skerry.plan.rounds._STRETCH", 0 if in_phases else 2**60)
    data = np.random.default_rng(3).normal(size=shape)
    x = sk.asarray(data, placements=(S(0), S(0)))
    before = mesh.stats().bytes_moved - mesh._program.ledger.moved
    with watching(mesh) as seen:
        x = x.redistribute((S(1), S(1)), donate=True)
        assert mesh.stats().bytes_moved - mesh._program.ledger.moved == before
    assert [(x.in_rounds, x.step.rounds.phases > 1) for x in parts(seen)] == [(True, in_phases)]
    assert x.to_numpy().tobytes() == data.tobytes()


def test_a_crowded_all_to_all_of_small_shards_goes_in_two_legs():
    """Some shards are empty, and the larger take several rounds."""
    places = [(S(0), S(0)), (S(1), S(1)), (S(2), S(0)), (S(1), S(2))]
    with sk.Mesh((3, 4), shard_above=0, machines=2) as mesh, watching(mesh) as seen:
        mesh._program.policy = mesh._program.policy._replace(long_axis=8, floor=4096)
        for shape in (11, 13, 2), (36, 24, 53):
            data = np.random.default_rng(4).normal(size=shape)
            for k, (old, new) in enumerate(itertools.permutations(places, 2)):
                x = sk.asarray(data, placements=old).persist()
                y = x.redistribute(new, donate=bool(k % 2)).persist()
                assert mesh.stats().bytes_moved == mesh._program.ledger.moved
                for kept in [y] if k % 2 else [x, y]:
                    assert kept.to_numpy().tobytes() == data.tobytes()
    legs = [leg for part in parts(seen) for leg in part.legs]
    assert {leg.rounds.total > 1 for leg in legs} == {False, True}
    assert max(leg.most_peers for leg in legs) <= 4


ORDERS = {
    "random": lambda rng, n: rng.normal(size=n),
    "few values": lambda rng, n: rng.integers(0, 40, n).astype("i1"),
    "skewed": lambda rng, n: rng.normal(size=n) * np.linspace(0, 1, n) + np.linspace(3, 0, n),
    "zeros and gaps": lambda rng, n: rng.choice([0.0, -0.0, np.nan, 1.0, -2.0], n),
}


@pytest.mark.parametrize("shape", [(2, 3), (8,)], ids=str)
@pytest.mark.parametrize("floor", [2**20, 2**11], ids=["one round", "several"])
def test_a_forwarded_sort_has_the_same_bits_and_keeps_to_its_bound(shape, floor):
    rng, places = np.random.default_rng(5), [S(0)] * len(shape)
    with sk.Mesh(shape, shard_above=0) as mesh:
        mesh._program.policy = mesh._program.policy._replace(long_axis=2, floor=floor)
        for (name, make), n in itertools.product(ORDERS.items(), (3, 20_011)):
            x = sk.asarray(data := make(rng, n), placements=places).persist()
            before, predicted = mesh.stats().bytes_moved, mesh._program.ledger.moved
            ordered = sk.sort(x).to_numpy()
            moved = mesh.stats().bytes_moved - before
            assert ordered.tobytes() == np.sort(data, stable=True).tobytes()
            assert moved <= mesh._program.ledger.moved - predicted
            assert moved > data.nbytes or name != "random" or n == 3
            np.testing.assert_array_equal(sk.argsort(x).to_numpy(), np.argsort(data, stable=True))
            np.testing.assert_array_equal(np.unique(x).to_numpy(), np.unique(data))


def test_a_sort_of_runs_that_would_crowd_through_one_rank_goes_directly():
    """Each row of the grid holds all that belongs in one of its columns."""
    data = np.arange(4.0 * 6000).reshape(2, 2, -1).transpose(1, 0, 2).ravel()
    data = np.random.default_rng(6).permuted(data.reshape(2, -1), axis=1).ravel()
    with sk.Mesh(4, shard_above=0) as mesh:
        mesh._program.policy = mesh._program.policy._replace(long_axis=2, floor=2**11)
        np.testing.assert_array_equal(sk.sort(sk.asarray(data)).to_numpy(), np.sort(data))
        assert mesh.stats().bytes_moved < 0.8 * data.nbytes  # Forwarding would move it all.


@pytest.mark.parametrize(
    ("members", "shard", "grid"),
    [
        *((32, 2**17, ()), (256, 2**17, (16, 16)), (256, 2**23, ()), (257, 2**17, ())),
        *((4096, 2**28, (64, 64)), (4096, 2**30, ()), (16384, 2**30, (8, 16, 8, 16))),
    ],
)
def test_a_sort_is_forwarded_only_where_its_pieces_are_short(members, shard, grid):
    assert relay_for(members, shard, Policy()).grid == grid
