"""`x[i, j] = values`, where the points are so few that one worker sends them all."""

import itertools

import numpy as np
import pytest

import skerry as sk


@pytest.mark.parametrize("points", [(24,), (4, 6)], ids=str)
def test_the_last_of_a_few_writes_to_one_place_wins(meshes, points):
    mesh, rng = meshes((2, 2)), np.random.default_rng(0)
    options = sk.Shard(0), sk.Shard(1), sk.Shard(2), sk.Replicate()
    for placements in itertools.product(options, repeat=2):
        for on_mesh in (False, True):
            data, values = np.zeros((2, 300, 300)), rng.random((2, *points))
            given = i, j, _ = [*rng.choice([0, 150, -1], (2, *points)), values]
            x = sk.asarray(data, device=mesh, placements=placements)
            if on_mesh:
                split = [[sk.Shard(a.ndim - 1), sk.Shard(0)] for a in given]
                given = [sk.asarray(a, device=mesh, placements=p) for a, p in zip(given, split)]
            x[:, given[0], given[1]], data[:, i, j] = given[2], values
            assert np.array_equal(x.to_numpy(), data), placements


def test_a_few_values_take_no_more_memory_than_one():
    def peak(values):
        with sk.Mesh(2, dry_run=True, sandbox=False) as mesh:
            x = sk.ones((400, 500, 500), dtype=bool).persist()
            x[[1, 2], [3, 4], [5, 6]] = values
            return mesh.stats().peak_bytes

    assert peak([True, False]) < peak(True) + 1000
