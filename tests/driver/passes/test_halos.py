"""Chained shifts and their halos."""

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


def test_a_value_that_a_later_collective_needs_is_not_widened(dry):
    """It would be stored wider than its operand, and so could not be written over that."""
    x = stored(dry)
    for _ in range(3):
        x = x + 0.1 * (sk.roll(x, 1, 0) - x)
        x = x * 2 - x.sum()
    assert planned(dry, x).peak < SHARD / 4
