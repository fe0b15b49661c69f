"""Products thick enough to go straight to BLAS, whatever their operands' strides."""

from typing import Any

import numpy as np
import pytest

import skerry as sk
from tests.support.arrays import assert_matches, sample

VIEWS = [
    lambda x: x[:300, :300],
    lambda x: x[:300, :300].T,
    lambda x: x[::2, ::2],
    lambda x: x[299::-1, :300],
    lambda x: x[:300, :300] + 1,
    lambda x: x[:300, :300].astype(np.int8),
]


@pytest.mark.parametrize("dtype", ["f4", "f8"])
def test_strides_change_no_bit(meshes: Any, dtype: str) -> None:
    rng = np.random.default_rng(0)
    with meshes((2, 3)).as_default():
        whole = (sk.Replicate(), sk.Replicate())
        exact, rough = sample(rng, (600, 600), dtype, edges=False), rng.random((600, 600), dtype)
        x, y = (sk.asarray(data, placements=whole) for data in (exact, rough))
        for left, right in zip(VIEWS, VIEWS[1:] + VIEWS[:1]):
            assert_matches(left(x) @ right(x), left(exact) @ right(exact))
            dense = [sk.asarray(view(rough).copy(), placements=whole) for view in (left, right)]
            assert_matches(left(y) @ right(y), (dense[0] @ dense[1]).to_numpy(), exact=True)


def test_batches_and_transposed_results(mesh: sk.Mesh) -> None:
    rng = np.random.default_rng(1)
    a, b = (sample(rng, shape, float, edges=False) for shape in [(6, 130, 700), (6, 700, 140)])
    x, y = (sk.asarray(data, placements=(sk.Shard(0), sk.Shard(0))) for data in (a, b))
    assert_matches(x @ y, a @ b)
    assert_matches(y.mT @ x.mT, b.mT @ a.mT)
