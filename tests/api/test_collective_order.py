"""Ranks that swap two like collectives are refused, and those that only branch are not."""

import numpy as np
import pytest

import skerry as sk


def in_two_branches(comm):
    ones, hundreds = np.ones(1), np.full(1, 100.0)
    if comm.rank == 2:
        count = comm.all_reduce(ones)
        total = comm.all_reduce(hundreds)
    else:
        total = comm.all_reduce(hundreds)
        count = comm.all_reduce(ones)
    return total / count


def rotated_behind_a_helper(comm):
    def added(value):
        return comm.all_reduce([value])

    steps = [
        lambda: added(1.0),
        lambda: added(10.0),
        lambda: added(100.0),
    ]
    return np.concatenate([steps[(comm.rank + k) % 3]() for k in range(3)])


@pytest.mark.parametrize("function", [in_two_branches, rotated_behind_a_helper])
def test_like_collectives_in_another_order_are_refused(function):
    with sk.Mesh(3), pytest.raises(sk.MeshError, match="the order of their collectives"):
        sk.local_map(function, placements=(sk.Shard(0),)).to_numpy()


def test_the_root_may_pass_from_rank_to_rank():
    def broadcasts(comm):
        total = 0
        for root in (0, 1, 2, 0, 1, 2):
            if comm.rank == root:
                total += comm.all_reduce([root + 1.0])
            else:
                total += comm.all_reduce([0.0])
        return total

    with sk.Mesh(3):
        assert sk.local_map(broadcasts, placements=(sk.Shard(0),)).to_numpy().tolist() == [12] * 3
