"""The sum by which damage to a spilled array is noticed."""

import numpy as np
import pytest

from skerry.worker.loops import bit_sums


@pytest.mark.parametrize("dtype", ["f4", "f8", "c16"])
def test_it_is_the_same_in_any_order_and_compiled_or_not(both_ways, dtype):
    def total(view):
        return int(both_ways(lambda: np.array([bit_sums.total(view)], np.uint64))[0])

    data = np.random.default_rng(0).bytes(5 * 7 * 43 * np.dtype(dtype).itemsize)
    x = np.frombuffer(data, dtype).reshape(5, 7, 43).copy()
    whole = total(x)
    assert total(x.T) == total(x[::-1, :, ::-1]) == whole
    assert total(x[..., ::2]) + total(x[..., 1::2]) == total(x[:, :3]) + total(x[:, 3:]) == whole
    assert total(np.broadcast_to(x[0, 0, 0, ...], (3, 2))) == 6 * total(x[0, 0, 0, ...])
    assert total(x[:, :0]) == 0
    x.view(np.uint8)[-1, -1, -1] ^= 128
    assert total(x) != whole
