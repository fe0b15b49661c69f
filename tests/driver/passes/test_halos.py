"""Chained shifts and their halos."""

import numpy as np
import pytest

import skerry as sk
from skerry.plan.stages import Halo, Stage
from tests.driver.passes.support import SHAPE, SHARD, planned, steps, stored


def test_chained_shifts_fetch_one_halo(dry):
    x = stored(dry)
    for _ in range(4):
        x = sk.roll(x, 1, 0) * 0.5 - sk.roll(x, -1, 0)
    found = planned(dry, x)
    (halo,), (_,) = steps(found, Halo), steps(found, Stage)
    assert halo.moved == 4 * 2 * 4 * SHAPE[1] * 8  # four rows from each side, for four workers


def test_steps_that_lie_shifted_add_no_row_to_the_halo(dry):
    x = stored(dry)
    for _ in range(3):
        x[1:-1] = x[2:] + x[:-2]
    (halo,) = steps(planned(dry, x), Halo)
    assert halo.moved == 3 * 2 * 3 * SHAPE[1] * 8  # three rows each way, across three cuts


def test_a_value_that_a_later_collective_needs_is_not_widened(dry):
    """It would be stored wider than its operand, and so could not be written over that."""
    x = stored(dry)
    for _ in range(3):
        x = x + 0.1 * (sk.roll(x, 1, 0) - x)
        x = x * 2 - x.sum()
    assert planned(dry, x).peak < SHARD / 4


def around(t):
    return t[2:, 1:-1] + t[:-2, 1:-1] + t[1:-1, 2:] + t[1:-1, :-2]


def assigned(t):
    t[1:-1, 1:-1] = t[1:-1, 1:-1] + 0.2 * (around(t) - 4 * t[1:-1, 1:-1])
    return t


def added(t):
    t[1:-1, 1:-1] += 0.2 * around(t)
    return t


def with_walls(t):
    t = 0.5 * (sk.roll(t, 1, 0) + sk.roll(t, -1, 1))
    t[0], t[-1] = 0, t[-2]
    return t


@pytest.mark.parametrize("step", [assigned, added, with_walls])
@pytest.mark.parametrize("turns", [1, 5, 8, 12, 17, 30])
def test_a_long_chain_of_stencils_works_in_place(step, turns):
    with sk.Mesh((4, 8), dry_run=True, sandbox=False) as mesh:
        t = sk.random.default_rng(0).random((40_000, 40_000))
        mesh.wait()
        for _ in range(turns):
            t = step(t)
        mesh.wait()
        assert mesh.stats().peak_bytes < 1.1 * t.nbytes / 32


@pytest.mark.parametrize("step", [assigned, added])
def test_a_chain_that_is_cut_in_several_places_has_numpys_bits(meshes, step):
    want = np.random.default_rng(0).random((1301, 1207))
    t = sk.asarray(want, placements=(sk.Shard(0), sk.Shard(1)), device=meshes((2, 3)))
    for _ in range(17):
        t, want = step(t), step(want)
    np.testing.assert_array_equal(t.to_numpy(), want)


def with_a_store(x, kept):
    """`kept` is never shifted, so nothing but the cuts of `x` can end its chain."""
    flow = 0.1 * x * x - 0.2 * kept
    return 0.5 * (np.roll(x, 1, 0) + np.roll(x, -1, 0)) - flow, kept + flow


@pytest.mark.parametrize("turns", [9, 20, 40])
def test_a_field_that_is_never_shifted_is_not_computed_again_from_the_start(dry, turns):
    fields = stored(dry), stored(dry)
    with dry._program.lock:
        for _ in range(turns):
            fields = with_a_store(*fields)
        schedule = planned(dry, *fields)
    assert sum(len(x.members) for x in steps(schedule, Stage)) < 16 * turns
    assert schedule.peak < 5 * SHARD  # however many turns there are


def test_coupled_fields_have_numpys_bits_across_the_cuts(mesh):
    want = tuple(np.random.default_rng(0).random((2, 2301, 307)))
    fields = [sk.asarray(x, placements=(sk.Shard(0), sk.Shard(0))) for x in want]
    for _ in range(25):
        fields, want = with_a_store(*fields), with_a_store(*want)
    np.testing.assert_array_equal([x.to_numpy() for x in fields], want)


def laplacian(x):
    return sum(np.roll(x, shift, axis) for shift in (1, -1) for axis in (0, 1)) - 4 * x


def leapfrog(a, b, c):
    return b, 2 * b - a + 0.1 * laplacian(b), np.maximum(c, b)


def shallow_water(a, b, c):
    b, c = b - 0.1 * (np.roll(a, -1, 0) - a), c - 0.1 * (np.roll(a, -1, 1) - a)
    return a - 0.1 * (b - np.roll(b, 1, 0) + c - np.roll(c, 1, 1)), b, c


def two_buffers(a, b, c):
    b[2:-2] = 0.5 * (a[4:] + a[:-4])
    return b, a, c


def through_slices(a, b, c):
    a[1:-1] += 0.1 * (b[2:] - b[:-2])
    b[1:-1] += 0.1 * (a[2:] - a[:-2]) * c[1:-1]
    c += 0.01 * a
    return a, b, c


SCHEMES = [leapfrog, shallow_water, two_buffers, through_slices]


@pytest.mark.parametrize("step", SCHEMES)
@pytest.mark.parametrize("turns", [3, 12, 30])
def test_a_loop_over_several_fields_works_in_place(step, turns):
    with sk.Mesh((4, 8), dry_run=True, sandbox=False) as mesh:
        fields = [sk.random.default_rng(k).random((32768, 16384)) for k in range(3)]
        mesh.wait()
        for _ in range(turns):
            fields = step(*fields)
        mesh.wait()
        assert mesh.stats().peak_bytes < 3.5 * fields[0].nbytes / 32


@pytest.mark.parametrize("step", SCHEMES)
def test_a_loop_that_is_cut_into_blocks_has_numpys_bits(meshes, step):
    want = list(np.random.default_rng(0).random((3, 701, 607)))
    how = {"placements": (sk.Shard(0), sk.Shard(1)), "device": meshes((2, 3))}
    got = [sk.asarray(x, **how) for x in want]
    for _ in range(23):
        got, want = step(*got), step(*want)
    np.testing.assert_array_equal([x.to_numpy() for x in got], want)
