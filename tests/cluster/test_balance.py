"""How many ranks each machine gets, and when a move is worth its cost."""

import itertools
import random

import pytest

from skerry.cluster.failover.balance import MOST_SHARERS, Balance, Machine, assign, highest_load
from skerry.cluster.remote.placement import (
    RayNode,
    Shape,
    could_be_moved_to,
    free_parts,
    idle_parts,
    shape_for,
)
from skerry.cluster.remote.protocol import Offer, Request
from skerry.cluster.remote.slurm import script
from skerry.driver.ledger import Ledger
from skerry.units import GiB


def machines(*ranks, **speeds):
    return {k: Machine(2, 100, n, speeds.get(k, 1.0)) for k, n in zip("abcdef", ranks)}


@pytest.mark.parametrize("seed", range(200))
def test_no_assignment_is_faster_or_has_fewer_moves(seed):
    rng, needed = random.Random(seed), 10
    given = {}
    for key in "abcd"[: rng.randint(2, 4)]:
        ranks = rng.randint(0, 4)
        memory = needed * (ranks + rng.randint(0, 4))
        given[key] = Machine(rng.randint(1, 3), memory, ranks, rng.choice([1, 1, 0.5, 0.3]))
    homeless, tolerated = rng.randint(0, 3), rng.choice([0, 1, 2])
    total = homeless + sum(x.ranks for x in given.values())

    def cost(counts):
        moves = sum(max(0, x.ranks - counts[key]) for key, x in given.items())
        return round(max(tolerated, highest_load(given, counts)), 6), moves

    ranges = (range(x.memory // needed + 1) for x in given.values())
    every = [dict(zip(given, x)) for x in itertools.product(*ranges) if sum(x) == total]
    found = assign(given, needed, homeless, tolerated)
    assert found in every and cost(found) == min(map(cost, every)) if every else found is None


def test_a_lost_machines_ranks_go_to_a_few_others_and_no_other_rank_moves():
    crowd = {f"n{k}": Machine(32, 100, 32) for k in range(20)}
    counts = assign(crowd, 1, homeless=32)
    assert sorted(counts.values()) == [32] * (20 - MOST_SHARERS) + [36] * MOST_SHARERS
    assert max(assign(crowd, 100 / 34, homeless=32).values()) == 34
    assert assign(crowd, 100 / 33, homeless=32) is None
    doubted = machines(2, 0) | {"b": Machine(2, 100, is_doubted=True)}
    assert assign(doubted, 25, homeless=3) == {"a": 4, "b": 1}


def watched(given, seconds, balance=None, ticks=10):
    """Return a balance that has seen each machine compute for so long in each tick."""
    balance = balance or Balance()
    balance.tolerated = 2
    for tick in range(ticks + 1):
        balance.watch(given, 1, {k: tick * x for k, x in zip(given, seconds)}, judges=True)
    return balance


def test_time_is_wasted_only_while_a_better_assignment_can_be_had():
    assert not watched(machines(4, 4, 4, 0), (1, 0.8, 0.7)).waste
    assert not watched(machines(6, 6), (1, 1)).waste
    assert watched(machines(6, 6, 0), (1, 1)).waste == pytest.approx(10 / 3)
    (offered := Balance()).on_offer = {"a": Machine(2, 100)}
    assert watched(machines(6, 6), (1, 1), offered).waste == pytest.approx(10 / 3)


@pytest.mark.parametrize(("probe", "wanted"), [(0.45, {"a": 5, "b": 5, "c": 2}), (0.9, {})])
def test_a_machine_sheds_ranks_only_if_a_probe_finds_it_slow_too(probe, wanted):
    balance = watched(machines(4, 4, 4), (0.5, 0.5, 1))
    assert balance.waste and balance.has_doubts
    balance.confirm({"a": 1, "b": 0.3, "c": probe, "d": 1})
    assert balance.wanted(machines(4, 4, 4, **balance.speeds), 1)[0] == wanted


def test_the_limit_follows_the_room_and_a_batch_beyond_it_is_noticed():
    ledger = Ledger(4 * GiB)
    ledger.peak, ledger.room = GiB, 3 * GiB
    assert (ledger.limit, ledger.high_water, ledger.is_overfull) == (3 * GiB, GiB, False)
    assert ledger.raise_limit() and ledger.limit == 4 * GiB and not ledger.raise_limit()
    ledger.peak = 4 * GiB
    assert ledger.is_overfull
    ledger.room = 4 * GiB
    assert not ledger.is_overfull


def request(**more):
    return Request("me", 12, 12, b"", {}, **more)


@pytest.mark.parametrize(
    ("cores", "more", "bundles", "spares"),
    [
        ((4, 4, 4, 4), {"machines": 3, "spares": 1}, (4, 4, 4, 4), 1),
        ((4, 4, 4), {"machines": 3, "spares": 1}, (4, 4, 4), 0),
        ((4, 3), {"machines": 3, "spares": 1}, (4, 3), 0),
        ((4, 1), {}, (1,) * 5, 0),
        ((4,), {"fewest": 1}, None, 0),
        ((), {"machines": 3}, None, 0),
    ],
)
def test_min_cores_takes_what_there_is_and_no_less(cores, more, bundles, spares):
    nodes = [RayNode(f"n{k}", n, n * GiB) for k, n in enumerate(cores)]
    shape = shape_for(request(least=5, **more), nodes, waited=100)
    assert (None if shape.shortage else shape.bundles, shape.spares) == (bundles, spares)
    assert bundles or "it needs 5 cores" in shape.shortage


def test_only_free_cores_of_machines_that_answer_are_idle():
    nodes = [RayNode("a", 4, 8), RayNode("b", 4, 8), RayNode("c", 4, 8, answers=False)]
    assert [x.cores for x in free_parts(nodes, {"a": 3, "b": 9})] == [1, 0, 4]
    assert idle_parts(request(), nodes, {"a": 3, "b": 4}) == {"a": (1, 2)}


def test_ray_is_expected_to_move_only_a_lost_bundle_and_only_to_a_new_machine_with_room():
    nodes = [RayNode(key, 2, 8, answers=key != "b") for key in "abcde"]
    shape = Shape((2, 2), "STRICT_SPREAD", ("e",), 0, (), "")
    idle = {"a": (2, 8), "c": (2, 8), "d": (1, 4), "e": (2, 8)}

    def coming(held):
        offers = [Offer(key, key, (key, 0), b"", 2, 8, {}, ()) for key in held]
        return could_be_moved_to(shape, offers, nodes, idle)

    assert coming("ab") == coming("a") == {"c"} and not coming("ad")


def test_slurm_is_asked_for_a_range_of_nodes():
    job = (("ntasks-per-node", "4"),)
    assert "--nodes=2-3" in script.new_job(request(least=5, job=job), {})
    assert "--nodes=3-4" in script.new_job(request(least=5, spares=1, job=job), {})
    assert "--nodes=3" in script.new_job(request(least=9, job=job), {})
