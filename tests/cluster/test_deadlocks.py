import pytest

from skerry.cluster.deadlocks import Deadlocks
from skerry.cluster.messages import Reading
from skerry.worker.context import State

STATES = {"works": State.WORKING, "done": State.IDLE, "behind": State.IDLE}


def reading(rank, doing, busy):
    state, peer = (STATES[doing], 0) if doing in STATES else (State.WAITING, doing)
    return Reading(rank, state, False, 1, peer, 0.5, int(doing != "behind"), 0, 0, busy, *[0] * 6)


@pytest.mark.parametrize(
    ("ranks", "cycle"),
    [
        (["works", 2, 3, 2], [2, 3]),
        (["done", "works", 1, 2], []),
        (["done", "works", 1, 0], [3]),
        (["behind", 0], []),
    ],
)
def test_only_a_wait_that_nobody_is_working_to_end(ranks, cycle):
    deadlocks = Deadlocks(3.0)

    def poll(busy):
        readings = [reading(rank, doing, busy) for rank, doing in enumerate(ranks)]
        return [own.rank for own in deadlocks.find(readings, 1.0)]

    assert not any(map(poll, range(9)))  # they get on between looks
    assert [poll(9) for _ in range(4)] == [[], [], [], cycle]


def test_a_call_is_overdue_only_by_the_time_in_which_both_ends_took_turns():
    deadlocks = Deadlocks(3.0)

    def is_overdue(call, own_turns, their_turns):
        caller = reading(0, 1, 0)._replace(turns=own_turns, callee=1, call=call)
        callee = reading(1, "works", 0)._replace(turns=their_turns)
        return deadlocks.find_unanswered([caller, callee], 1.0) == caller

    assert not any(is_overdue(0, k, k) for k in range(9))  # there is no call
    assert not any(is_overdue(k, k, k) for k in range(9, 19))  # each is answered
    assert not any(is_overdue(20, k, 18) for k in range(19, 29))  # the callee holds the GIL
    assert not any(is_overdue(20, 28, k) for k in range(19, 29))  # the caller is paused
    assert [is_overdue(20, k, k) for k in range(29, 32)] == [False, False, True]


@pytest.mark.parametrize("turns", [[0, 0, 2, 2, 4], [0, 50, 100, 150, 200]])
def test_a_call_is_overdue_on_time_however_the_turns_fall_between_looks(turns):
    deadlocks, overdue = Deadlocks(4.0), []
    for poll, count in enumerate(turns):
        caller = reading(0, 1, 0)._replace(turns=10 * poll, callee=1, call=1)
        callee = reading(1, "works", 0)._replace(turns=count)
        overdue.append(deadlocks.find_unanswered([caller, callee], 1.0) == caller)
    assert overdue == [False, False, False, False, True]


def test_a_wait_cycle_is_named_before_the_calls_that_it_leaves_unanswered():
    """Rank 1's host reports a look later than rank 0's, which calls after its first."""
    deadlocks = Deadlocks(3.0)
    for k in range(9):
        caller = reading(0, 1, 0)._replace(turns=k, callee=1, call=min(k, 1))
        readings = [caller, reading(1, 0 if k else "works", 0)._replace(turns=k)]
        if deadlocks.find(readings, 1.0):
            return
        assert not deadlocks.find_unanswered(readings, 1.0)
    pytest.fail("no cycle was found")
