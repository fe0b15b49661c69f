"""A halo that is taken from a file in several rounds."""

import numpy as np
import pytest
import zarr

import skerry as sk
from skerry.units import MiB

SHAPE = 128, 256, 256


@pytest.fixture(scope="module")
def archive(tmp_path_factory):
    data, path = np.arange(2.0**23).reshape(SHAPE), tmp_path_factory.mktemp("decoding") / "maps"
    zarr.create_array(path, data=data, chunks=(16, 256, 32), compressors=None)
    return data, path


def passes(archive, dim, work, dry_run):
    data, path = archive
    with sk.Mesh(
        2, dry_run=dry_run, sandbox=False, past_writes=dry_run, memory_limit=30 * MiB
    ) as mesh:
        work(sk.open_zarr(path, placements=(sk.Shard(dim),)))
        return mesh.stats().bytes_read / data.nbytes


def test_the_rounds_of_a_halo_go_the_way_that_its_file_is_read(archive, tmp_path):
    def work(x):
        rolled = sk.roll(x.transpose(1, 0, 2), 48, 2)
        sk.to_zarr(rolled, tmp_path / "out", chunks=(256, 16, 128), compressors=None)

    predicted, real = (passes(archive, 2, work, dry_run) for dry_run in (True, False))
    assert real <= predicted < 2
    wanted = np.roll(archive[0].transpose(1, 0, 2), 48, 2)
    assert np.array_equal(zarr.open_array(tmp_path / "out")[...], wanted)


def test_a_dry_run_counts_the_chunks_that_each_round_decodes_again(archive):
    def work(x):
        (sk.roll(x, 7, 0) + sk.roll(x, -7, 0)).max().persist()

    assert passes(archive, 0, work, dry_run=True) == passes(archive, 0, work, dry_run=False)
