"""The saves that `tests.release.upgrading` has an earlier release write, and this one load.

    python old_saves.py write|check OPTIONS

OPTIONS are `sk.Mesh`'s, as JSON. It runs on every release, so it imports nothing of the tests.
"""

import itertools
import json
import sys
import warnings

import numpy as np
import xarray as xr

import skerry as sk

DTYPES = *"?bBhHiIlLefdFD", ">i4", ">f8", "M8[ns]", "M8[D]", "m8[s]"
SHAPES = (), (0,), (3, 0, 2), (1,), (7,), (13, 11), (5, 1, 7, 3), (3, 700, 1001)
SPLITS = sk.Replicate(), sk.Shard(0), sk.Shard(1)


def values(shape, dtype="f8"):
    """Random bits, so that floats include subnormals and NaNs with payloads."""
    dtype, rng = np.dtype(dtype), np.random.default_rng(len(shape))
    bits = rng.integers(0, 2 if dtype.kind == "b" else 256, (*shape, dtype.itemsize), np.uint8)
    return bits.view(dtype).reshape(shape)


def saves():
    """Each name, how to make what is saved, what it must load as, and options for `save`."""
    grid, counts = values((13, 11)), np.arange(143.0).reshape(13, 11)
    for k, dtype in enumerate(DTYPES):
        x = values((13, 11), dtype)
        yield f"dtypes/{k} {x.dtype.name.partition('[')[0]}", lambda x=x: sk.asarray(x), x, {}
    for k, x in enumerate(map(values, SHAPES)):
        yield f"shapes/{k}", lambda x=x: sk.asarray(x), x, {}
    for k, split in enumerate(itertools.product(SPLITS, repeat=2)):
        yield f"placements/{k}", lambda split=split: sk.asarray(grid, placements=split), grid, {}
    yield "partial", lambda: sk.asarray(counts, placements=SPLITS[1:]).sum(0), counts.sum(0), {}
    yield "view", lambda: sk.asarray(grid)[4:, ::-2].T, grid[4:, ::-2].T, {}
    yield "zeros", lambda: sk.zeros((900, 1000)), np.zeros((900, 1000)), {}
    yield "three copies", lambda: sk.asarray(grid), grid, {"copies": 3}
    parts = {"t": grid, "T": values((7,), "i2"), "a b": values((), "?")}
    yield "dict", lambda: {k: sk.asarray(x) for k, x in parts.items()}, parts, {}
    yield "DataArray", lambda: xr.DataArray(sk.asarray(grid), dims=("y", "x")), grid, {}

    def dataset():
        return xr.Dataset({"t": (("y", "x"), sk.asarray(grid)), "n": ("y", sk.arange(13))})

    yield "Dataset", dataset, {"t": grid, "n": np.arange(13)}, {}


def dtype_of(x):
    return "a dict" if isinstance(x, dict) else x.dtype.str


def write(options):
    """Leaves in `saved.json` what this release could save, and the dtype that it loads each as."""
    saved, refused = {}, []
    with sk.Mesh((2, 3), shard_above=0, **options):
        sk.save(sk.ones(3), "dict")  # to be saved over
        for name, make, _, more in saves():
            try:
                sk.save(make(), name, **more)
            except (TypeError, ValueError) as error:
                refused.append(f"{name} ({type(error).__name__})")
            else:
                saved[name] = dtype_of(sk.load(name))
    with open("saved.json", "w") as file:
        json.dump(saved, file)
    print(f"{sk.__file__} saved {len(saved)}, and refused: {'; '.join(refused) or 'none'}")


def assert_same(got, expected, name):
    if isinstance(expected, dict):
        assert type(got) is dict and list(got) == list(expected), name
        for key, x in expected.items():
            assert_same(got[key], x, f"{name}[{key}]")
        return
    got = got.to_numpy()  # Some releases turned a big-endian array around as they took it.
    got, expected = (x.astype(x.dtype.newbyteorder("=")) for x in (got, expected))
    assert (got.shape, got.dtype) == (expected.shape, expected.dtype), name
    assert got.tobytes() == expected.tobytes(), name


def check(options):
    """Every save has its bits, on the writer's shape and on another, and can be saved over."""
    with open("saved.json") as file:
        saved = json.load(file)
    expected = {name: x for name, _, x, _ in saves() if name in saved}
    assert len(expected) == len(saved) >= 39
    for shape in (2, 3), 4:
        with sk.Mesh(shape, shard_above=0, **options):
            for name, x in expected.items():
                assert_same(loaded := sk.load(name), x, name)
                assert dtype_of(loaded) == saved[name], name
            part = np.s_[1:, 300:450, ::7]
            assert_same(sk.load("shapes/7")[part], expected["shapes/7"][part], "a selection")
            sk.save(sk.load("dict"), "dict")
    print(f"{sk.__file__} loaded {len(expected)}")


if __name__ == "__main__":
    warnings.filterwarnings("ignore", "this store is one folder")
    {"write": write, "check": check}[sys.argv[1]](json.loads(sys.argv[2]))
