"""An all-to-all in phases, with the thresholds shrunk so that small, awkward arrays take it."""

from collections.abc import Callable

import numpy as np
import pytest

import skerry as sk
from skerry.layout import Layout, Spec
from skerry.plan import rounds
from skerry.plan.movement import route
from skerry.plan.policy import Policy
from tests.support.arrays import assert_matches


@pytest.mark.parametrize("few_peers", [rounds.FEW_PEERS, 1])
@pytest.mark.parametrize("shape", [(2, 3), (2, 2, 2), (10,)])
def test_every_piece_arrives(
    meshes: Callable[..., sk.Mesh],
    monkeypatch: pytest.MonkeyPatch,
    thorough: bool,
    shape: tuple[int, ...],
    few_peers: int,
) -> None:
    mesh, rng = meshes(shape), np.random.default_rng(None if thorough else 0)
    policy, left = Policy(shard_above=0, tiny=0, floor=257), 2000 if thorough else 15
    monkeypatch.setattr(mesh._program, "policy", policy)
    monkeypatch.setattr(rounds, "_STRETCH", 0)
    monkeypatch.setattr(rounds, "FEW_PEERS", few_peers)
    options = [sk.Replicate(), sk.Partial(), *[*map(sk.Shard, range(3))] * 3]
    with mesh.as_default():
        while left:
            monkeypatch.setattr(rounds, "_MESSAGE", int(rng.integers(64, 2000)))
            data = rng.random(rng.integers(1, 60, 3))
            old, new = ([options[k] for k in rng.integers(11, size=len(shape))] for _ in range(2))
            x = sk.asarray(data, placements=old)
            if rng.random() < 0.3:
                x, data = x.T[::-1], data.T[::-1]
            steps = route(x._spec, Layout.of(shape, x.shape, new), policy, False)
            if any(hasattr(step, "rounds") and step.rounds.phases > 2 for step in steps):
                left -= 1
                assert_matches(x.redistribute(new), data, exact=True)
                assert_matches(x.redistribute(new, donate=True), data, exact=True)


@pytest.mark.parametrize("side", [1024, 3000, 4096])
def test_small_shards_on_many_workers_are_not_cut_into_crumbs(side: int) -> None:
    old, new = (Layout.of((16, 16), (side, side), (sk.Shard(d),) * 2) for d in (0, 1))
    (step,) = route(Spec(old, np.dtype(float)), new, Policy(), False)
    assert step.rounds.total == 1
