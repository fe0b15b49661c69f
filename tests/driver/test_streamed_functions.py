"""A user's function of chunks, whose result can be neither kept nor spilled."""

import numpy as np
import pytest
import zarr

import skerry as sk
from skerry.units import MiB
from tests.support.probes import probes_in

SHAPE, CHUNKS = (256, 200, 200), (30, 50, 40)


@pytest.fixture(scope="module")
def cube(tmp_path_factory):
    path, data = tmp_path_factory.mktemp("cube") / "x", np.random.default_rng(0).random(SHAPE)
    return path, zarr.create_array(path, data=data, chunks=CHUNKS, compressors=None).nchunks


def doubled(cube, log):
    most, log = 4 * cube[1], probes_in(log.parent) / log.name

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


@pytest.fixture(scope="module")
def maps(tmp_path_factory):
    path, rng = tmp_path_factory.mktemp("maps") / "x", np.random.default_rng(0)
    data = rng.random((45, 600, 400))
    zarr.create_array(path, data=data, chunks=(1, 600, 400), compressors=None)
    return path, data


@pytest.mark.parametrize("factor", [None, 2])
def test_a_gufunc_of_an_archive_without_chunks_streams_to_a_file(maps, tmp_path, factor):
    path, data = maps
    with sk.Mesh(2, memory_limit=30 * MiB, spill=False):
        x = sk.open_zarr(path) * factor if factor else sk.open_zarr(path)
        y = sk.apply_gufunc(lambda a: a.cumsum(-1), "(i)->(i)", x, output_dtypes=float)
        assert y.placements == x.placements and y.chunks == x.chunks
        sk.to_zarr(y, tmp_path / "y", chunks=(1, 600, 400), compressors=None)
    assert np.array_equal(zarr.open_array(tmp_path / "y")[...], (data * (factor or 1)).cumsum(-1))


def test_its_blocks_are_the_same_under_any_limit_and_once_persisted(maps):
    def with_its_block(a):
        return a.sum(-1) + a.size + a.flat[0]

    found = []
    for limit, persists in ((30 * MiB, False), (None, False), (None, True)):
        with sk.Mesh(2, memory_limit=limit, spill=False):
            x = sk.open_zarr(maps[0]).persist() if persists else sk.open_zarr(maps[0])
            found.append(sk.apply_gufunc(with_its_block, "(i)->()", x).to_numpy())
    assert np.array_equal(found[0], found[1]) and np.array_equal(found[0], found[2])


def test_its_other_operands_broadcast_and_keep_their_dimensions(maps):
    def weighted(a, rows, days, table):
        assert (a.ndim, rows.ndim, days.ndim, table.ndim) == (3, 1, 2, 1)
        return a @ table * rows + days, a[..., :2]

    (path, data), rng = maps, np.random.default_rng(1)
    others = rng.random(600), rng.random((45, 1)), rng.random(400)
    with sk.Mesh(2):
        found = sk.apply_gufunc(weighted, "(i),(),(),(i)->(),(k)", sk.open_zarr(path), *others)
        for x, expected in zip(found, weighted(data, *others), strict=True):
            assert np.allclose(x.to_numpy(), expected, rtol=1e-13)


def test_a_scalar_does_not_pass_for_its_block(maps):
    with sk.Mesh(2), pytest.raises(ValueError, match=r"returned shape \(\)"):
        sk.apply_gufunc(np.mean, "(i)->()", sk.open_zarr(maps[0]), output_dtypes=float).to_numpy()
