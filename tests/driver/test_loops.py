"""A loop's turns share their plans, schedules and round trips, and still give NumPy's answers."""

import itertools
from types import SimpleNamespace

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import skerry as sk
from skerry.driver import operations
from skerry.driver.passes import schedule
from skerry.driver.recovery.resuming.keys import digest
from skerry.layout import Layout, Spec
from skerry.ops import views
from skerry.plan.engine import plan_for
from skerry.plan.exchange import Offset
from skerry.plan.policy import Policy
from skerry.plan.shifting import plan_for_window
from skerry.worker.footprints import parts_read

PLACEMENTS = list(itertools.product([sk.Shard(0), sk.Shard(1), sk.Replicate()], repeat=2))
DATA = np.arange(61.0 * 47).reshape(61, 47)


def random_slice(rng, size):
    start, step = int(rng.integers(size)), int(rng.choice([1, 1, 2, -1, -3]))
    stop = start + step * int(rng.integers(5))
    return slice(start, stop if stop >= 0 else None, step)


def random_key(rng, shape):
    return tuple(
        int(rng.integers(n)) if rng.random() < 0.3 else random_slice(rng, n) for n in shape
    )


@pytest.mark.parametrize("placements", PLACEMENTS, ids=str)
def test_a_shifted_plan_is_the_one_that_its_rule_makes(placements):
    rng, policy, shifted = np.random.default_rng(0), Policy(), 0
    whole = Spec(Layout.of((2, 3), DATA.shape, placements), DATA.dtype)
    for _ in range(40):
        key = tuple(range(n)[random_slice(rng, n)] for n in DATA.shape)
        part = Spec(Layout.of((2, 3), [len(key[0]), 1], placements[::-1]), DATA.dtype)
        for rule, operands in (views.slicing, (whole,)), (views.assignment, (part, whole)):
            ours, direct = (f(rule, operands, policy, key) for f in (plan_for_window, plan_for))
            assert digest(ours.calls).bits == digest(direct.calls).bits
            assert (ours.specs, ours.results) == (direct.specs, direct.results)
            shifted += ours is not direct
    assert shifted > 40


@pytest.mark.parametrize("placements", PLACEMENTS, ids=str)
def test_windows_are_read_and_written_where_they_lie(mesh, placements):
    rng, expected = np.random.default_rng(1), DATA.copy()
    x = sk.asarray(DATA, placements=placements).persist()
    for turn in range(40):
        key = random_key(rng, DATA.shape)
        for array in x, expected:
            array[key] = 2 * array[key] + turn
        if turn % 4 == 0:
            assert_array_equal(x[key].to_numpy(), expected[key])
    assert_array_equal(x.to_numpy(), expected)


@pytest.mark.parametrize("view", ["x[1:-1, 2:].T", "x.T[::-2, None, 3:]", "x[::-1][5:50:3].T"])
def test_a_write_through_views_touches_only_its_window(mesh, view):
    rng, expected, x = np.random.default_rng(2), DATA.copy(), sk.asarray(DATA).persist()
    ours, theirs = (eval(view, {"x": array}) for array in (x, expected))
    for turn in range(30):
        key = random_key(rng, theirs.shape)
        ours[key] = theirs[key] = rng.random(theirs[key].shape[turn % 2 :])
        if theirs[key].size:
            written, _ = x._get().node.operands
            assert written.spec.layout.size == theirs[key].size
    assert_array_equal(x.to_numpy(), expected)
    assert_array_equal(ours.to_numpy(), theirs)


@pytest.mark.parametrize("shape", [-1, (12, 1, 30), (3, 4, 5, 6), (60, 6, 1), (8, 45)], ids=str)
def test_a_write_through_a_reshape_finds_its_place(mesh, shape):
    rng, expected = np.random.default_rng(3), np.zeros((12, 5, 1, 6))
    x = sk.asarray(expected)
    ours, theirs = x.reshape(shape).T, expected.reshape(shape).T
    for turn in range(40):
        key = (..., *random_key(rng, theirs.shape[turn % theirs.ndim :]))
        ours[key] = theirs[key] = rng.random(theirs[key].shape[turn % 3 :])
    ours[(-1,) * theirs.ndim] = expected[-1, -1, -1, -1] = 7
    assert [x.spec.layout.size for x in x._get().node.operands] == [1, x.size]
    assert_array_equal(x.to_numpy(), expected)


def recur(x, t):
    x[t] = x[t - 1] + 1
    return float(x[t].max())


@pytest.mark.parametrize("turn", [lambda x, t: float(x[1:].T[5, t]), recur])
def test_later_turns_need_no_new_step_or_schedule(meshes, monkeypatch, turn):
    mesh, expected, planned = meshes((1, 2)), DATA.copy(), []
    x = sk.asarray(DATA, placements=(sk.Shard(0), sk.Shard(1)), device=mesh).persist()
    with mesh._program.not_idle():
        mesh._program.step_keys = {}
        for t in range(1, 50):
            if t == 10:
                steps = len(mesh._program.step_keys)
                monkeypatch.setattr(schedule, "observers", [lambda *made: planned.append(made[0])])
            assert turn(x, t) == turn(expected, t)
    # The mesh's own deferred tasks may add a few.
    assert len(mesh._program.step_keys) - steps < 20
    assert planned.count("liveness") < 20


def schedule_of(loop, shape):
    with sk.Mesh((1, 2), dry_run=True, sandbox=False):
        x = sk.random.default_rng(0).random(shape).persist()
        return sk.explain(loop, x, show=False).schedule


def test_assignments_of_wide_rows_do_not_pile_up():
    def scale(x):
        for i in range(30):
            x[i] = x[i] / x[i].sum()
        return x

    assert len(schedule_of(lambda x: scale(x.copy().persist()), (32, 400_000)).splitlines()) < 400


def test_each_of_hundreds_of_wide_rows_is_read_alike():
    assert "placeholder" in schedule_of(lambda x: x[100].max(), (300, 100_000))


def test_spill_checks_the_part_that_a_shifted_window_reads():
    whole = Spec(Layout.replicated((1,), DATA.shape), DATA.dtype)
    ((step, _),) = plan_for_window(views.slicing, (whole,), Policy(), (range(9, 11),) * 2).calls
    (part,) = parts_read(SimpleNamespace(rank=0), step.template, Offset(step.offset), 0, DATA)
    assert_array_equal(part, DATA[9:11, 9:11])


def test_a_list_of_scalars_is_read_in_one_round_trip():
    with sk.Mesh((1, 2)) as mesh:
        x = sk.asarray(DATA)
        scalars = [x[k, 3] for k in range(len(DATA))]
        mesh.wait()
        assert float(scalars[7]) == DATA[7, 3]
        batches = mesh._supervisor.current.sent
        scalars[0].to_numpy()[...] = -1
        assert list(map(float, scalars)) == DATA[:, 3].tolist()
        assert (
            mesh._supervisor.current.sent - batches < 20
        )  # which are the mesh's own deferred tasks


def test_an_error_in_one_scalar_is_raised_by_its_read_alone(mesh):
    exponents = sk.asarray([1, 2, 3, 4, 5, -1])
    whole = [sk.Replicate()] * 2
    good, bad, last = (
        x.sum().redistribute(whole) for x in (exponents, 2**exponents, exponents * 2)
    )
    mesh.wait()
    assert int(good) == 14
    with pytest.raises(ValueError, match="negative"):
        int(bad)
    assert int(last) == 28


@pytest.mark.parametrize("dtype", ["i1", "u1", "i4", "i8", "u8"])
def test_an_integer_is_refused_just_where_numpy_refuses_it(mesh, dtype):
    x, limits = sk.zeros(3, dtype=dtype), np.iinfo(dtype)
    for number in limits.min, limits.max:
        assert (x + number).tolist() == [number] * 3
    for number in limits.min - 1, limits.max + 1, limits.max + 7:
        with pytest.raises(OverflowError) as theirs:
            np.zeros(3, dtype) + number
        with pytest.raises(OverflowError, match=str(theirs.value)):
            x + number


def test_changing_numbers_are_typed_once(mesh):
    x, before = sk.zeros(3), operations._typed.cache_info().misses
    totals = [x * np.float64(k / 7) + k for k in range(70_000, 70_050)]
    assert operations._typed.cache_info().misses - before <= 2
    assert totals[-1].tolist() == [70_049] * 3
