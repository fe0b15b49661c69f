"""Common subexpressions, and the terms that calls become."""

import math

import numpy as np
import pytest

import skerry as sk
from skerry.driver.passes import building
from tests.driver.passes.support import SHARD, batch_of, planned, stored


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
    first, second = building.build(batch_of(dry, y))[-1].operands
    assert (first is second) == merged


def test_two_live_results_never_share_memory(dry):
    x = stored(dry)
    y, z = sk.exp(x), sk.exp(x)
    assert len({slot for _, slot in planned(dry, y, z).kept}) == 2


def test_a_view_of_views_has_a_bounded_number_of_patches(dry):
    x = stored(dry)
    for _ in range(40):
        x = sk.concat([x[:, 1::2], x[:, ::2]], axis=1)
    assert 1 < max(term.patches for term in building.build(batch_of(dry, x))) <= 1024


@pytest.mark.parametrize(("second", "merged"), [(0.0, True), (-0.0, False), (1.0, False)])
def test_small_constant_arrays_are_compared_by_their_bits(dry, second, merged):
    x = stored(dry)
    y = sk.where(x > 1, x, np.array(0.0)) - sk.where(x > 1, x, np.array(second))
    first, other = building.build(batch_of(dry, y))[-1].operands
    assert (first is other) == merged


def test_a_result_that_nothing_reads_is_not_made(dry):
    x = stored(dry)
    low, _ = sk.apply_gufunc(
        lambda a: (a.min(), a * 2), "(n)->(),(n)", x, output_dtypes=[float] * 2, vectorize=True
    )
    del _
    assert planned(dry, low).peak < SHARD / 8


def test_both_sides_of_a_gram_matrix_share_their_panels():
    def moved(second):
        with sk.Mesh(4, dry_run=True, sandbox=False) as mesh:
            x = sk.random.default_rng(0).random((365, 86400)).redistribute((sk.Shard(0),)).persist()
            y, before = (x + 1).persist(), mesh.stats().bytes_moved
            (x @ second(x, y).T).persist()
            return (mesh.stats().bytes_moved - before) / x.nbytes

    assert moved(lambda x, y: x) < 0.8 and moved(lambda x, y: y) > 1.4
