"""What NumPy's arrays can carry beside their values: any byte for True, and a dtype's metadata."""

import numpy as np
import pytest
import zarr

import skerry as sk
from tests.support.loops import compiled_loops

BYTES = np.random.default_rng(0).choice(np.uint8([0, 0, 0, 1, 2, 128, 255]), (40, 60))
MASK = BYTES.view(bool)
USES = {
    "sum": lambda m: m.sum(0),
    "count": lambda m: np.count_nonzero(m, 1),
    "cumsum": lambda m: np.cumsum(m, 0),
    "mean where": lambda m: np.mean(m + 2.0, 0, where=m),
    "all": lambda m: m[:2].all(0),
    "min": lambda m: m[:2].min(0),
    "argmax": lambda m: m.argmax(0),
    "and": lambda m: m & m[::-1],
    "xor": lambda m: m ^ m[::-1],
    "equal": lambda m: m == m[::-1],
    "not": lambda m: ~m,
    "times": lambda m: (m * 2.5 + 1).sum(1),
    "where": lambda m: np.where(m, 1.0, 2.0) * 3,
    "nonzero": np.flatnonzero,
    "select": lambda m: np.cumsum(m, 1)[m],
    "product": lambda m: m[:, :2] @ m[:2],
    "bincount": lambda m: np.bincount(m.ravel()),
    "count of maps": lambda m: np.count_nonzero(m.reshape(40, 6, 10), (1, 2)),
    "unique counts": lambda m: np.unique_counts(m).counts,
    "unique firsts": lambda m: np.unique_all(m).indices,
    "unique inverse": lambda m: np.unique_inverse(m).inverse_indices,
    "unique rows": lambda m: np.unique(m[:, :3], axis=0, return_counts=True)[1],
    "common": lambda m: np.intersect1d(m, m[m], return_indices=True)[1],
    "members": lambda m: np.isin(m, m[m][:1]),
    "members of NumPy's": lambda m: np.isin(m, MASK[MASK][:1]),
    "sort": lambda m: np.sort(m, None),
}


@pytest.mark.parametrize("compiled", [False, True])
@pytest.mark.parametrize("use", USES)
def test_any_byte_but_zero_is_true(mesh, use, compiled):
    with compiled_loops(mesh, compiled):
        assert np.array_equal(USES[use](sk.asarray(MASK)).to_numpy(), USES[use](BYTES != 0))


def test_so_it_is_from_a_file_or_a_function(mesh, tmp_path):
    zarr.create_array(tmp_path / "mask", data=MASK, chunks=(20, 60))
    made = sk.map_blocks(lambda block: block.view(bool), sk.asarray(BYTES), dtype=bool)
    for mask in sk.open_zarr(tmp_path / "mask"), made, sk.asarray(BYTES).view(bool):
        for name, use in USES.items():
            assert np.array_equal(use(mask).to_numpy(), use(BYTES != 0)), name


def test_metadata_stays_with_the_array_that_was_given_it(mesh):
    kinds = [np.dtype("u1", metadata={"enum": {name: 1}}) for name in ("land", "cloud")]
    for kind in *kinds, np.dtype("u1"):
        for x in sk.asarray(np.ones((7, 5), kind)), sk.ones((7, 5)).astype(kind):
            assert x.dtype.metadata == kind.metadata
            assert (x + x).dtype.metadata in (None, kind.metadata)


MOVES = """x[1:] x[[0,1]] x[x>0] x.copy() x.T x.reshape(-1) x.flatten() np.asarray(x) np.roll(x,1)
np.take(x,[0],0) np.broadcast_to(x,(2,4,4)) np.zeros_like(x) np.sort(x) np.repeat(x,2) np.pad(x,1)
np.tile(x,2) np.flip(x) np.split(x,2)[1] np.squeeze(x[None]) np.moveaxis(x,0,1) np.array(x)
x.astype("i8") x==1 np.argsort(x) x.astype("i8")[x]"""


@pytest.mark.parametrize("expression", MOVES.split())
def test_metadata_follows_the_elements_as_in_numpy(mesh, expression):
    for name in "land", "cloud":
        data = np.ones((4, 4), np.dtype("i8", metadata={"enum": {name: 1}}))
        expected = eval(expression, {"np": np, "x": data}).dtype.metadata
        for x in sk.asarray(data).rechunk(2), sk.ones((4, 4), data.dtype):
            assert eval(expression, {"np": np, "x": x}).dtype.metadata == expected
