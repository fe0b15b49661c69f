"""Ranks that swap two like collectives are refused, and so are calls that could hide a swap."""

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
        def add(is_red, name):
            return comm.all_reduce([1], name=name) if is_red else comm.all_reduce([2], name=name)

        return sum(add((step + comm.rank) % 2, step) for step in range(4))

    with sk.Mesh(2):
        assert (
            sk.local_map(red_and_black, placements=(sk.Shard(0),)).to_numpy().tolist() == [12] * 2
        )


def test_the_root_may_pass_from_rank_to_rank():
    def broadcasts(comm):
        total = 0
        for turn, root in enumerate((0, 1, 2, 0, 1, 2)):
            if comm.rank == root:
                total += comm.all_reduce([root + 1.0], name=turn)
            else:
                total += comm.all_reduce([0.0], name=turn)
        return total

    with sk.Mesh(3):
        assert sk.local_map(broadcasts, placements=(sk.Shard(0),)).to_numpy().tolist() == [12] * 3


def in_a_loop(comm):
    total = 0
    for step in range(2):
        total += comm.all_reduce([1.0], name=step)
        total += comm.all_reduce([1.0], name=step) / 2
    return total


def with_every_kind(comm):
    total = np.zeros(1)
    for step in range(2):
        parts = comm.all_to_all(comm.all_gather([0.75], name=step), name=step)
        total += comm.all_reduce(comm.reduce_scatter(parts, name=step), name=step)
    return total


def behind_a_helper(comm):
    def added(value):
        return comm.all_reduce([value])

    return added(1.0) + added(2.0)


def in_one_branch_or_the_other(comm):
    return comm.all_reduce([6.0]) if comm.rank == 0 else comm.all_reduce([0.0])


def with_other_options_each_turn(comm):
    return sum(comm.all_reduce([2.0], op=op) for op in ("sum", "max"))


def side_by_side(comm):
    own, nothing = np.full(1, comm.rank + 2.0), np.zeros(1)
    if comm.rank == 0:
        first, second = comm.all_reduce(own, name=0), comm.all_reduce(nothing, name=1)
    else:
        first, second = comm.all_reduce(nothing, name=0), comm.all_reduce(own, name=1)
    return first * second


def test_calls_that_can_be_told_apart_are_allowed():
    with sk.Mesh(2):
        for function in (
            *(in_a_loop, with_every_kind, behind_a_helper, side_by_side),
            *(in_one_branch_or_the_other, with_other_options_each_turn),
        ):
            for _ in range(2):
                found = sk.local_map(function, placements=(sk.Shard(0),))
                assert found.to_numpy().tolist() == [6, 6], function


def swapped_in_a_loop(comm, name):
    parts = {"total": [100.0], "count": [1.0]}
    for key in sorted(parts, reverse=comm.rank == 1):
        parts[key] = comm.all_reduce(parts[key], name=name(key))
    return parts["total"] / parts["count"]


@pytest.mark.parametrize(
    ("name", "error"),
    [
        (lambda key: key, "(?s)disagree on the name.*name='count'.*name='total'"),
        (lambda key: None, "(?s)cannot be told from an earlier one.*name=step"),
        (lambda key: "part", "cannot be told from an earlier one"),
    ],
    ids=["named", "unnamed", "under one name"],
)
def test_a_loop_in_another_order_is_refused(name, error):
    with sk.Mesh(2), pytest.raises(sk.MeshError, match=error):
        sk.local_map(swapped_in_a_loop, name, placements=(sk.Shard(0),))


def by_recursion(comm):
    def add(parts):
        return {parts[0]: comm.all_reduce([parts[0]]), **add(parts[1:])} if parts else {}

    return add([1.0, 100.0][:: 1 - 2 * comm.rank])[100.0]


def in_the_test_of_a_loop(comm):
    parts = [1.0, 100.0][:: 1 - 2 * comm.rank]
    while (total := comm.all_reduce([parts.pop()])) and parts:
        pass
    return total


def under_one_name_in_branches(comm):
    if comm.rank:
        count, total = comm.all_reduce([1.0], name=0), comm.all_reduce([100.0], name=0)
    else:
        total, count = comm.all_reduce([100.0], name=0), comm.all_reduce([1.0], name=0)
    return total / count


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


@pytest.mark.parametrize(
    "function",
    [
        one_sum_is_zero,
        kept_in_one_place,
        by_recursion,
        in_the_test_of_a_loop,
        under_one_name_in_branches,
    ],
)
def test_a_swap_is_refused_however_it_is_written(function):
    with sk.Mesh(2), pytest.raises(sk.MeshError, match="the order of their collectives"):
        sk.local_map(function, placements=(sk.Shard(0),)).to_numpy()
