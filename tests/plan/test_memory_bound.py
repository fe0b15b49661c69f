"""Promise 5, on the workers' real memory."""

import itertools
import math
import os
import signal
import time
from collections.abc import Callable
from typing import Any

import numpy as np
import pytest
from footprint import Footprint, is_numbered, numbered, shard_bytes

import skerry as sk
from skerry.layout import Layout, Spec
from skerry.plan.exchange import Exchange
from skerry.plan.movement import route
from skerry.plan.policy import Policy
from skerry.units import GiB, MiB

pytestmark = pytest.mark.measured

S0, S1, R, P = sk.Shard(0), sk.Shard(1), sk.Replicate(), sk.Partial("sum")
FLOOR = 4 * MiB  # as in docs/memory.md
SHAPE = (4099, 4001)  # uneven on every mesh; 31 MiB on each of four workers
PAIRS = list(itertools.permutations(itertools.product((S0, S1, R, P), repeat=2), 2))
TELLING = [
    ((S0, S0), (S1, S1)),
    ((S1, S1), (S0, S0)),
    ((S0, S1), (S1, S0)),
    ((S0, S1), (R, S1)),
    ((S0, R), (S1, S0)),
    ((P, S0), (S1, S0)),
    ((P, S1), (R, S1)),
    ((S0, R), (S1, P)),
    ((P, S0), (S0, P)),
]


def assert_bounded(mesh: sk.Mesh, shape: tuple[int, ...], old: Any, new: Any) -> None:
    x = numbered(shape, old)
    with Footprint(mesh) as kept:
        y = x.redistribute(new)
    source, shard = shard_bytes(x), max(shard_bytes(x), shard_bytes(y))
    assert kept.added <= shard + max(0.1 * shard, FLOOR), (old, new)
    del y
    with Footprint(mesh) as rebound:
        x = x.redistribute(new)
    assert source + rebound.added < 1.5 * shard, (old, new)
    assert is_numbered(x), (old, new)


def test_pairs_of_placements(roomy: sk.Mesh, thorough: bool) -> None:
    for old, new in PAIRS if thorough else TELLING:
        assert_bounded(roomy, SHAPE, old, new)


def test_moves_that_go_one_mesh_axis_at_a_time() -> None:
    with sk.Mesh((2, 4)) as mesh:
        for old, new in [((S0, S1), (R, R)), ((S0, R), (S1, R)), ((P, P), (S0, S0))]:
            assert_bounded(mesh, (4099, 3001), old, new)


@pytest.mark.parametrize("machines", [1, 6])
def test_three_dimensions_on_an_odd_mesh(machines: int, thorough: bool) -> None:
    placements = list(itertools.product((S0, S1, sk.Shard(2), R, P), repeat=2))
    rng = np.random.default_rng(None if thorough else machines)
    with sk.Mesh((2, 3), machines=machines) as mesh:
        # A worker's first link between machines pages in the cipher's code, which is no array's.
        assert is_numbered(numbered((48, 48, 48), (S0, S0)).redistribute((S1, S1)))
        for _ in range(100 if thorough else 1):
            old, new = rng.choice(len(placements), 2, replace=False)
            assert_bounded(mesh, (37, 641, 701), placements[old], placements[new])


@pytest.mark.parametrize(
    ("shape", "old", "new"),
    [
        ((3, 4, 1801, 1603), (sk.Shard(2), sk.Shard(3)), (S0, S1)),
        ((3, 4, 1801, 1603), (S0, S1), (sk.Shard(2), sk.Shard(3))),
        ((5801, 5903), (S0, S0), (S1, S1)),
    ],
)
def test_an_all_to_all_that_goes_a_few_peers_at_a_time(shape: Any, old: Any, new: Any) -> None:
    source, target = (Layout.of((3, 4), shape, placements) for placements in (old, new))
    (step,) = route(Spec(source, np.dtype(float)), target, Policy())
    assert isinstance(step, Exchange) and step.rounds.phases > 2
    with sk.Mesh((3, 4), machines=3) as mesh:
        assert is_numbered(numbered((48, 48, 48, 48), old).redistribute(new))  # makes the links
        assert_bounded(mesh, shape, old, new)


def donated(box: list[sk.Array]) -> sk.Array:
    return box[0].redistribute((S1, S1), donate=True)


def temporary(box: list[sk.Array]) -> sk.Array:
    return box.pop().redistribute((S1, S1))


def transposed(box: list[sk.Array]) -> sk.Array:
    return box.pop().T.redistribute((S0, S0)).T


def reversed_view(box: list[sk.Array]) -> sk.Array:
    return box.pop()[:, ::-1].redistribute((S1, S1))[:, ::-1]


@pytest.mark.parametrize(
    ("move", "shape"),
    [
        (donated, SHAPE),
        (temporary, SHAPE),
        (temporary, (1_000_003, 16)),
        (transposed, SHAPE),
        (transposed, (65_537, 256)),  # every round reads a little of every page
        (reversed_view, SHAPE),
    ],
)
def test_a_source_that_is_given_up_is_released_as_it_is_sent(
    roomy: sk.Mesh, move: Callable[..., sk.Array], shape: tuple[int, int]
) -> None:
    box = [numbered(shape, (S0, S0))]
    shard = shard_bytes(box[0])
    with Footprint(roomy) as cost:
        y = move(box)
    assert cost.added < 0.5 * shard
    assert is_numbered(y)


def test_a_donated_source_stays_whole_for_its_views(roomy: sk.Mesh) -> None:
    x = numbered(SHAPE, (S0, S0))
    view = x.T
    y = x.redistribute((S1, S1), donate=True)
    with pytest.raises(ValueError, match="given up"):
        x + 1
    assert is_numbered(view.T) and is_numbered(y)


def test_a_slow_receiver_makes_no_buffer_grow(roomy: sk.Mesh) -> None:
    x, slow = numbered(SHAPE, (S0, S0)), roomy.workers[3].pid
    with Footprint(roomy) as cost:
        os.kill(slow, signal.SIGSTOP)
        try:
            for placements in [(S1, S1), (S0, S1), (S1, S0), (S0, S0)]:
                x = x.redistribute(placements)
            time.sleep(1.0)
        finally:
            os.kill(slow, signal.SIGCONT)
    assert cost.added < 0.5 * shard_bytes(x)
    assert is_numbered(x)


@pytest.mark.parametrize("machines", [1, 2])
def test_one_piece_can_exceed_2_gib(machines: int, thorough: bool) -> None:
    """The short form goes through the same code, with a piece of many rounds."""
    nbytes = int(2.1 * GiB) if thorough else 48 * MiB
    with sk.Mesh(2, machines=machines, memory_limit=8 * GiB) as mesh:
        x = sk.arange(float(nbytes // 8)).reshape(1, -1).redistribute((S0,))
        with Footprint(mesh) as cost:
            x = x.redistribute((R,))
        assert cost.moved == x.nbytes
        assert cost.added <= 1.1 * nbytes
        count = x.size
        assert is_numbered(x[:, : count // 2]) and float(x[0, -1]) == count - 1


def assign(a: sk.Array, b: sk.Array) -> sk.Array:
    a[1:] = b[:-1]
    return a


OPERATIONS: dict[str, Callable[[sk.Array, sk.Array], sk.Array]] = {
    "add": lambda a, b: a + b,
    "where": lambda a, b: sk.where(a > b, a, b),
    "sort": lambda a, _: sk.sort(a, axis=0),
    "var": lambda a, _: sk.var(a, axis=0),
    "argmax": lambda a, _: sk.argmax(a),
    "cumsum": lambda a, _: sk.cumsum(a, axis=0),
    "flat cumsum": lambda a, _: sk.cumsum(a),
    "reshape": lambda a, _: a.T.reshape(3 * 700, -1),
    "concat": lambda a, b: sk.concat([a, b]),
    "setitem": assign,
    "flip": lambda a, _: a[::-1],
    "roll": lambda a, _: sk.roll(a, 1500, 0),
}


@pytest.mark.parametrize("name", OPERATIONS)
def test_other_operations_add_their_result_and_under_one_shard(
    roomy: sk.Mesh, name: str, thorough: bool
) -> None:
    for placements in [(S0, S1), *[(S0, S0), (P, S0), (R, S1)] * thorough]:
        a, b = (
            sk.ones((3900, 4200), placements=placements),
            sk.ones((3900, 4200), placements=(S1, S0)),
        )
        with Footprint(roomy) as cost:
            result = OPERATIONS[name](a, b)
        shard = max(map(shard_bytes, (a, b, result)))
        assert cost.added < shard_bytes(result) + 0.9 * shard
        del a, b, result


def test_a_product_is_streamed_and_adds_under_two_shards(roomy: sk.Mesh, thorough: bool) -> None:
    for rows, inner, columns in [
        (3001, 3002, 3003),
        *[(9000, 2000, 2100), (2100, 9000, 2000)] * thorough,
    ]:
        a = sk.ones((rows, inner), placements=(S0, S1))
        b = numbered((inner, columns), (S0, S1))
        with Footprint(roomy) as cost:
            c = a @ b
        assert cost.added < 2 * max(map(shard_bytes, (a, b, c)))
        totals = inner * np.arange(columns) + columns * math.comb(inner, 2)
        assert not bool(sk.any(c - totals))
        del a, b, c
