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


def within_a_line(comm):
    ones, hundreds = np.ones(1), np.full(1, 100.0)
    if comm.rank == 2:
        count, total = comm.all_reduce(ones), comm.all_reduce(hundreds)
    else:
        total, count = comm.all_reduce(hundreds), comm.all_reduce(ones)
    return total / count


def within_a_line_that_also_chooses(comm):
    add, ones, tens = comm.all_reduce, np.ones(1), np.full(1, 10.0)
    if comm.rank == 2:
        count, total = add(ones if comm.rank else tens), add(tens if comm.rank else ones)
    else:
        total, count = add(tens if comm.rank else ones), add(ones if comm.rank else tens)
    return total / count


def behind_a_factor(comm):
    weight, ones, tens = 2, np.ones(1), np.full(1, 10.0)
    if comm.rank == 2:
        count, total = comm.all_reduce(ones), weight * comm.all_reduce(tens)
    else:
        total, count = weight * comm.all_reduce(tens), comm.all_reduce(ones)
    return total / count


def beside_a_comprehension(comm):
    add, ones, tens = comm.all_reduce, np.ones(1), np.full(1, 10.0)
    if comm.rank == 2:
        count, totals = add(ones), [add(x) for x in [tens]]
    else:
        totals, count = [add(x) for x in [tens]], add(ones)
    return totals[0] / count


@pytest.mark.parametrize(
    "function",
    [
        in_two_branches,
        rotated_behind_a_helper,
        within_a_line,
        within_a_line_that_also_chooses,
        behind_a_factor,
        beside_a_comprehension,
    ],
)
def test_like_collectives_in_another_order_are_refused(function):
    with sk.Mesh(3), pytest.raises(sk.MeshError, match="the order of their collectives"):
        sk.local_map(function, placements=(sk.Shard(0),)).to_numpy()


def test_a_conditional_expression_only_chooses_the_operand():
    def red_and_black(comm):
        def add(is_red):
            return comm.all_reduce([1]) if is_red else comm.all_reduce([2])

        total = 0
        for step in range(4):
            is_red = (step + comm.rank) % 2
            total += comm.all_reduce([1]) if is_red else comm.all_reduce([2])
            total += add(is_red)
        return total

    with sk.Mesh(2):
        assert (
            sk.local_map(red_and_black, placements=(sk.Shard(0),)).to_numpy().tolist() == [24] * 2
        )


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


def in_a_loop(comm):
    total = 0
    for root in (0, 1, 0, 1):
        if comm.rank == root:
            total += comm.all_reduce([root + 1.0])
        else:
            total += comm.all_reduce([0.0])
    return total


def behind_a_helper(comm):
    def broadcast(data, root):
        if comm.rank == root:
            comm.all_reduce(data, op="max")
            return data
        received = comm.all_reduce(np.full_like(data, -np.inf), op="max")
        return received

    first = broadcast(np.full(1, comm.rank + 2.0), 0)
    second = broadcast(np.full(1, comm.rank + 2.0), 1)
    return first * second


def side_by_side(comm):
    own, nothing = np.full(1, comm.rank + 2.0), np.zeros(1)
    if comm.rank == 0:
        first, second = comm.all_reduce(own), comm.all_reduce(nothing)
    else:
        first, second = comm.all_reduce(nothing), comm.all_reduce(own)
    return first * second


@pytest.mark.parametrize("function", [in_a_loop, behind_a_helper, side_by_side])
def test_two_ranks_may_take_turns_as_the_root(function):
    with sk.Mesh(2):
        assert sk.local_map(function, placements=(sk.Shard(0),)).to_numpy().tolist() == [6, 6]


def one_sum_is_zero(comm):
    for name in ("gaps", "total")[:: 1 - 2 * comm.rank]:
        if name == "gaps":
            gaps = comm.all_reduce([0.0])
        else:
            total = comm.all_reduce([100.0])
    return total - gaps


def kept_in_one_place(comm):
    found = {}
    for name in ("count", "total")[:: 1 - 2 * comm.rank]:
        if name == "count":
            found[name] = comm.all_reduce([1.0])
        else:
            found[name] = comm.all_reduce([100.0])
    return found["total"] / found["count"]


@pytest.mark.parametrize("function", [one_sum_is_zero, kept_in_one_place])
def test_a_swap_is_not_taken_for_turns_as_the_root(function):
    with sk.Mesh(2), pytest.raises(sk.MeshError, match="the order of their collectives"):
        sk.local_map(function, placements=(sk.Shard(0),)).to_numpy()
