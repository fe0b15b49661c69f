"""A user's function of chunks, whose result can be neither kept nor spilled."""

import numpy as np
import pytest
import zarr

import skerry as sk
from skerry.units import MiB

SHAPE, CHUNKS = (256, 200, 200), (30, 50, 40)


@pytest.fixture(scope="module")
def cube(tmp_path_factory):
    path, data = tmp_path_factory.mktemp("cube") / "x", np.random.default_rng(0).random(SHAPE)
    return path, zarr.create_array(path, data=data, chunks=CHUNKS, compressors=None).nchunks


def doubled(cube, log):
    most = 4 * cube[1]

    def double(block):
        with open(log, "ab") as calls:
            calls.write(b".")
            assert calls.tell() <= most, "it was called again and again on each chunk"
        return 2 * block

    return sk.map_blocks(double, sk.open_zarr(cube[0]).rechunk(CHUNKS), dtype=float)


@pytest.mark.parametrize("axis", [0, 2])
def test_it_is_called_a_few_times_on_a_chunk_and_gives_the_same_bits(cube, tmp_path, axis):
    found = []
    for limit in (30 * MiB, None):
        with sk.Mesh(2, memory_limit=limit, spill=False):
            found.append(doubled(cube, tmp_path / str(limit)).sum(axis=axis).to_numpy())
    assert np.array_equal(*found)


def test_it_is_refused_if_only_tiles_far_smaller_than_a_chunk_would_fit(cube, tmp_path):
    with sk.Mesh(2, memory_limit=30 * MiB, spill=False, dry_run=True, sandbox=False):
        x = doubled(cube, tmp_path / "calls")
        with pytest.raises(sk.PlanError, match="memory_limit is 30"):
            x[7:, 3:, 5:].sum(axis=1).persist()
