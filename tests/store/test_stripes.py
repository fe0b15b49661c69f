"""A large block's second copy is spread over several disks, and any one disk may still be lost."""

import math
import shutil
from collections import Counter, defaultdict

import numpy as np
import pytest

import skerry as sk
from skerry.io.store import saving
from skerry.layout import Layout, Spec

ROWS = (sk.Shard(0),)


@pytest.mark.parametrize(("machines", "spares"), [(2, 0), (3, 0), (16, 0), (64, 4)])
def test_every_disk_gets_an_even_share_and_no_chunk_twice(machines, spares):
    names = [f"n{k}" for k in range(machines + spares)]
    spec = Spec(Layout.of((machines,), (machines * 100, 540, 1000), ROWS), np.dtype(float))
    homes = saving.Homes(dict.fromkeys(names, math.inf), dict(enumerate(names)), 2, 7)
    saved = homes.place("x", spec)
    assert {len(set(own)) for own in saved.homes} == {min(5, machines)}
    chunks = Counter(disk for index in saved.indices() for disk in set(saved.homes_of(index)))
    assert chunks.total() == 2 * math.prod(saved.grid)
    assert max(chunks.values()) <= 1.2 * chunks.total() / len(names)


def test_a_striped_save_has_two_copies_and_outlives_any_one_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(saving, "STRIPED_ABOVE", 0)
    data, store = np.random.default_rng(0).random((4, 2**20)), tmp_path / "store"
    with sk.Mesh(4, machines=4, store=store) as mesh:
        sk.save(sk.asarray(data, placements=ROWS), "x")
        assert mesh._store.find("x").arrays[None].is_striped
    holders = defaultdict(set)
    for path in store.glob("*/versions/**/c.*"):
        holders[path.name].add(path.relative_to(store).parts[0])
    assert len(holders) > 16 and min(map(len, holders.values())) == 2
    for lost in range(4):
        copy = shutil.copytree(store, tmp_path / str(lost))
        shutil.rmtree(copy / f"machine-{lost}")
        with sk.Mesh(3, machines=3, store=copy):
            np.testing.assert_array_equal(sk.load("x").to_numpy(), data)
