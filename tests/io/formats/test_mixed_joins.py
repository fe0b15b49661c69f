"""Files of any dtypes, units and byte orders join as NumPy's arrays do, persisted or not."""

import pickle

import numpy as np
import pytest
import zarr
from numpy.testing import assert_array_equal

import skerry as sk

NUMBERS = ["?", "i1", "u1", ">i2", "u4", "i8", ">u8", "f2", "f4", ">f4", "f8", ">f8", "c8"]
TIMES = ["M8[D]", "M8[s]", ">M8[s]", "M8[ms]", ">M8[ns]"]
STEPS = [
    lambda x: x,
    lambda x: x[1:],
    lambda x: x[::-2],
    lambda x: x.T.T,
    lambda x: x[[0, 2]],
    lambda x: x.astype(x.dtype.newbyteorder()),
]
FORMULAS = [lambda x: x, lambda x: x + 1, lambda x: np.maximum(x, x), lambda x: x == x]


def stored(path, data, rows):
    endian = "big" if data.dtype.byteorder == ">" else "little"
    serializer = zarr.codecs.BytesCodec(endian=endian)
    zarr.create_array(path, data=data, chunks=(rows, data.shape[1]), serializer=serializer)
    return sk.open_zarr(path)


def test_integers_that_were_persisted_are_cast_to_join_floats(mesh, tmp_path):
    counts = np.arange(120_000).reshape(300, 400)
    means = counts[:130] + 0.5
    first, second = stored(tmp_path / "a", counts, 10), stored(tmp_path / "b", means, 10)
    found = np.concatenate([first.persist(), second]).to_numpy()
    assert_array_equal(found, np.concatenate([counts, means]), strict=True)


@pytest.mark.filterwarnings("ignore::zarr.errors.UnstableSpecificationWarning")
@pytest.mark.parametrize("seed", range(40))
def test_a_random_program_of_joins(mesh, tmp_path, seed):
    rng, pairs = np.random.default_rng(seed), []

    def pick(options):
        return options[rng.integers(len(options))]

    def varied(x, expected):
        step = pick(STEPS[: None if len(expected) > 3 else 1])
        x, expected = step(x), step(expected)
        pick([lambda: None, x.persist, x.to_numpy, lambda: x.persist(copy=False)])()
        return x, expected

    dtypes, formula = pick([NUMBERS, NUMBERS, TIMES]), pick(FORMULAS[:1] + FORMULAS)
    for k in range(4):
        values = rng.integers(400, size=(rng.integers(8, 30), 6)) / 4
        data = (values.astype("i8") if dtypes is TIMES else values).astype(pick(dtypes))
        x = stored(tmp_path / str(k), data, int(rng.integers(1, 9)))
        x, data = pickle.loads(pickle.dumps(x)), data.astype(x.dtype)
        pairs.append(tuple(map(formula, varied(x, data))))
    while len(pairs) > 1:
        count = rng.integers(2, len(pairs) + 1)
        joined = (np.concatenate(parts) for parts in zip(*pairs[:count]))
        pairs = [*pairs[count:], varied(*joined)]
        rng.shuffle(pairs)
    ((x, expected),) = pairs
    assert x.dtype == expected.dtype
    assert_array_equal(x.to_numpy(), expected)


def test_two_unpickled_selections_of_one_large_array_are_joined(mesh, tmp_path):
    data = np.arange(2200.0).reshape(1100, 2)
    x = stored(tmp_path, data, 1)
    parts = pickle.loads(pickle.dumps([x, x[:]]))
    assert_array_equal(np.concatenate(parts)[1098:1102], data[[1098, 1099, 0, 1]])


def test_single_times_that_are_unstacked_have_the_native_byte_order(mesh):
    for days in np.arange(4).astype(">M8[D]"), np.arange(4).reshape(2, 2).astype(">M8[D]"):
        found, expected = np.unstack(sk.asarray(days))[1], np.unstack(days)[1]
        assert found.dtype == expected.dtype and np.all(found == expected)
