"""Products that join stages: right, and with the same bits in any box of their result."""

import numpy as np
import pytest

import skerry as sk
from skerry.ops import thin_products

CASES = [
    ("mn,mzyx->nzyx", (7, 7), (7, 3, 41, 90), "ShortProduct"),
    ("zmyx,nm->xnzy", (3, 7, 41, 90), (9, 7), "ShortProduct"),
    ("bnm,bmx->bnx", (3, 5, 4), (3, 4, 2000), "ShortProduct"),
    ("nm,mx->nx", (100, 100), (100, 2500), "ShortProduct"),
    ("nm,mx->nx", (140, 140), (140, 2500), "PaddedProduct"),
    ("nm,myx->nyx", (70, 130), (130, 30, 77), "PaddedProduct"),
    ("xm,mn->xn", (9001, 3), (3, 3), "PaddedProduct"),
    ("yxm,m->yx", (50, 77, 9), (9,), "PaddedProduct"),
    ("tyx,yxr->tr", (150, 40, 51), (40, 51, 12), "WeightedSums"),
    ("kt,tyx->kyx", (2, 300), (300, 20, 31), "WeightedSums"),
    ("tx,tx->t", (200, 700), (200, 700), "WeightedSums"),
    ("xyt,ty->x", (90, 30, 40), (40, 30), "WeightedSums"),
]


@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize(("subscripts", "left", "right", "kernel"), CASES)
def test_any_box_has_the_bits_of_the_whole(meshes, dtype, subscripts, left, right, kernel):
    rng = np.random.default_rng(0)
    a, b = (rng.standard_normal(shape).astype(dtype) for shape in (left, right))
    first, second, result = map(tuple, subscripts.replace("->", ",").split(","))
    sizes = dict(zip(first + second, left + right))
    chosen = thin_products.kernel_for(first, second, result, sizes, a.dtype)
    assert type(chosen).__name__ == kernel
    with meshes((3,)).as_default():
        x, y = sk.asarray(a), sk.asarray(b)
        whole = sk.einsum(subscripts, x, y).to_numpy()
        bound = np.einsum(subscripts, abs(a), abs(b)) * 40 * np.finfo(dtype).eps
        assert (abs(whole - np.einsum(subscripts, a, b, dtype=float)) <= bound).all()
        for _ in range(4):
            starts = rng.integers(whole.shape)
            box = tuple(slice(k, k + rng.integers(1, n + 1)) for k, n in zip(starts, whole.shape))
            part = sk.einsum(subscripts, x * 1, y * 1)[box].copy()
            assert part.to_numpy().tobytes() == whole[box].tobytes()
