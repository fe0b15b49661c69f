"""A read gives the array as it was, though a later step of its batch writes over that memory."""

import numpy as np
import pytest

import skerry as sk

DATA = np.random.default_rng(0).random((200, 200))
MAKERS = {
    "formula": lambda xp, x: x * 2,
    "scan": lambda xp, x: xp.cumsum(x, axis=1),
    "sort": lambda xp, x: xp.sort(x, axis=1),
}


@pytest.mark.parametrize("name", MAKERS)
def test_a_read_is_not_written_over(name: str) -> None:
    """There is room for one shard, so `x` is read and then given up to make `y`."""
    make = MAKERS[name]
    expected = make(np, DATA)
    # The lock keeps the idle thread from sending the first steps as a batch of their own.
    with sk.Mesh(2, memory_limit=0.75 * DATA.nbytes) as mesh, mesh._program.lock:
        x = make(sk, sk.asarray(DATA, placements=[sk.Shard(0)]))
        y = x - x.max()
        np.testing.assert_allclose(x.to_numpy(), expected)
        np.testing.assert_allclose(y.to_numpy(), expected - expected.max(), atol=1e-12)
        np.testing.assert_allclose(x.to_numpy(), expected)
