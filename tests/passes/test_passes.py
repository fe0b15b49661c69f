"""What each pass makes of a small program. A dry run plans the same graph, so no worker starts."""

import math
from collections.abc import Iterator

import numpy as np
import pytest

import skerry as sk
from skerry.driver import graph
from skerry.driver.passes import fitting, schedule, terms
from skerry.driver.passes.memory import Schedule
from skerry.plan.stages import Halo, Stage

SHAPE = 4096, 2048
SHARD = math.prod(SHAPE) * 8 // 4


@pytest.fixture
def dry() -> Iterator[sk.Mesh]:
    with sk.Mesh(4, dry_run=True) as mesh:
        yield mesh


def stored(mesh: sk.Mesh) -> sk.Array:
    x = sk.random.default_rng(0).random(SHAPE).redistribute((sk.Shard(0),))
    mesh.wait()
    return x


def batch_of(mesh: sk.Mesh, *required: sk.Array) -> terms.Batch:
    """All that is pending, as it would leave for a read of `required`."""
    program, wanted = mesh._program, [x._value.node for x in required]
    program.graph.collect()
    nodes, calls = graph.extract([*program.graph.pending], program.policy.tile, math.inf)
    return terms.Batch(calls, frozenset(map(nodes.index, wanted)), program.policy, True, False)


def planned(mesh: sk.Mesh, *required: sk.Array) -> Schedule:
    return schedule.schedule(batch_of(mesh, *required))


def steps(found: Schedule, kind: type) -> list:
    return [order.step for order in found.orders if type(order.step) is kind]


@pytest.mark.parametrize(
    ("a", "b", "merged"),
    [
        (2.0, 2.0, True),
        (np.float64(2), np.float64(2), True),
        (2.0, 3.0, False),
        (0.0, -0.0, False),
        (math.nan, -math.nan, False),
        (np.float64("nan"), -np.float64("nan"), False),
    ],
)
def test_repeated_work_is_merged_only_if_its_arguments_have_the_same_bits(dry, a, b, merged):
    x = stored(dry)
    y = sk.copysign(x, a) - sk.copysign(x, b)
    first, second = terms.build(batch_of(dry, y))[-1].operands
    assert (first is second) == merged


def test_two_live_results_never_share_memory(dry):
    x = stored(dry)
    y, z = sk.exp(x), sk.exp(x)
    assert len({slot for _, slot in planned(dry, y, z).kept}) == 2


def test_a_view_of_views_has_a_bounded_number_of_patches(dry):
    x = stored(dry)
    for _ in range(40):
        x = sk.concat([x[:, 1::2], x[:, ::2]], axis=1)
    assert 1 < max(term.patches for term in terms.build(batch_of(dry, x))) <= 1024


def test_goals_leave_out_views_and_what_has_been_dropped(dry):
    x = stored(dry)
    views = [x.T, x[1:], sk.broadcast_to(x, (2, *SHAPE)), sk.ones(SHAPE)]
    sk.exp(x)
    assert not planned(dry).orders
    views.append(sk.exp(x))
    assert len(planned(dry).kept) == 1


def test_chained_shifts_fetch_one_halo(dry):
    x = stored(dry)
    for _ in range(4):
        x = sk.roll(x, 1, 0) * 0.5 - sk.roll(x, -1, 0)
    found = planned(dry, x)
    (halo,), (_,) = steps(found, Halo), steps(found, Stage)
    assert halo.moved == 4 * 2 * 4 * SHAPE[1] * 8  # four rows from each side, for four workers


def test_a_selection_reaches_its_source(dry):
    x = stored(dry)
    corner = sk.exp(x * 2 + sk.sin(x))[:8, :8].copy()
    assert planned(dry, corner).peak < SHARD / 8


def test_readers_of_one_array_share_a_stage(dry):
    x = stored(dry)
    wanted = [x.max(axis=1), (x * x).sum(axis=1), x - 1]
    (stage,) = steps(planned(dry, *wanted), Stage)
    assert len(stage.results) == 3


def test_a_result_is_written_over_an_operand_only_once_nothing_needs_that(dry):
    x = stored(dry)
    y, view = sk.exp(x), x[::-1]
    assert planned(dry, y).peak >= SHARD
    del x
    found = planned(dry, y)
    assert not found.spent and not any(order.donated for order in found.orders)
    del view
    found = planned(dry, y)
    assert found.spent and found.orders[0].donated and found.peak < SHARD / 8


def test_fitting_gives_up_what_is_only_live_and_never_what_is_required(dry):
    x = stored(dry)
    arrays = [sk.exp(x + k) for k in range(4)]
    wished = batch_of(dry, arrays[1])
    assert schedule.schedule(wished).peak >= 4 * SHARD
    for room, kept in [(2.5, 2), (1.5, 1), (0.5, 1)]:
        _, found = fitting.fit(wished, int(room * SHARD), ())
        assert len(found.kept) == kept and wished.required <= {k for k, _ in found.kept}
        assert (found.peak <= room * SHARD) == (room > 1)


def test_a_reduction_is_stored_though_its_readers_are_asked_to_compute_it(dry):
    """A reader took the first tile's part of each sum for the whole."""
    y = stored(dry).sum(axis=1) + 1
    batch = batch_of(dry, y)
    found = schedule.schedule(batch._replace(recomputed=frozenset(range(len(batch.calls)))))
    lazy = [stage.members[-1].step.name for stage in steps(found, Stage) if stage.lazy]
    assert "reduce" not in lazy


def test_a_loop_is_planned_once_and_few_schedules_are_remembered(dry, monkeypatch):
    monkeypatch.setattr(schedule, "MOST_CALLS", 100)
    monkeypatch.setattr(schedule, "known", {})
    x, found = stored(dry), []
    for k in range(3):
        x = x * (k + 0.5) - 7
        found.append(planned(dry, x))
        dry.wait()
    assert found[0] is found[1] is found[2]
    for count in range(1, 30):
        for _ in range(count):
            x = x + 1
        dry.wait()
        assert sum(len(batch.calls) for batch in schedule.known) <= 100
