"""Chunks about as large as a shard, which reach their writers and their files a strip at a time."""

import contextlib
import os
import resource
import threading
from concurrent.futures import CancelledError

import numcodecs
import numpy as np
import pytest
import xarray as xr
import zarr
import zstandard
from zarr.codecs import BloscCodec, BytesCodec, Crc32cCodec, GzipCodec, ZstdCodec

import skerry as sk
from skerry.io.formats.writing.strips import write_in_strips
from skerry.io.formats.writing.writers import Write
from skerry.plan.policy import Policy
from skerry.units import KiB, MiB
from tests.driver.passes.support import steps, watching

S0, S1, S2 = map(sk.Shard, range(3))
DATA = np.random.default_rng(0).random((3, 50, 70))
ENCODINGS = {
    "usual": {},
    "plain": {"compressors": None},
    "big-endian": {"serializer": BytesCodec(endian="big"), "compressors": GzipCodec(level=1)},
    "checked": {"compressors": [Crc32cCodec(), ZstdCodec(level=-1, checksum=True), Crc32cCodec()]},
    "version 2": {"zarr_format": 2, "compressors": numcodecs.Zlib()},
    "shards": {"shards": (2, 48, 40), "chunks": (1, 6, 8), "compressors": BloscCodec()},
}


@pytest.fixture
def small_buffers(meshes, monkeypatch):
    """Every write within the test must go in strips."""
    mesh = meshes((2, 2))
    monkeypatch.setattr(mesh._program, "policy", Policy(shard_above=0, floor=2 * KiB))
    with mesh.as_default(), watching(mesh) as seen:
        yield
    assert {x.function for found in seen for x in steps(found, Write)} == {write_in_strips}


@pytest.mark.parametrize("name", ENCODINGS)
def test_zarr_reads_what_was_written_in_strips(small_buffers, tmp_path, name):
    for k, placements in enumerate([(S1, S1), (S0, S2), (sk.Replicate(), S2)]):
        x = sk.asarray(DATA, placements=placements)
        sk.to_zarr(x, tmp_path / str(k), **{"chunks": (2, 48, 40)} | ENCODINGS[name])
        assert np.array_equal(zarr.open_array(tmp_path / str(k))[...], DATA)
        assert np.array_equal(sk.open_zarr(tmp_path / str(k)).to_numpy(), x.to_numpy())


@pytest.mark.parametrize("change", [np.ravel, np.transpose, np.flip, np.negative])
def test_one_chunk_of_a_whole_array_is_one_frame(small_buffers, tmp_path, change):
    x = change(sk.asarray(DATA, placements=(S1, S2)))
    sk.to_zarr(x, tmp_path / "x", chunks=x.shape)
    stored = tmp_path.joinpath("x", "c", *"0" * x.ndim).read_bytes()
    decoded = zstandard.ZstdDecompressor().decompress(stored, allow_extra_data=False)
    assert decoded == change(DATA).tobytes()


@pytest.mark.parametrize("name", ["usual", "shards"])
@pytest.mark.parametrize("wrap", [lambda store: store, zarr.storage.WrapperStore])
def test_a_chunk_of_only_the_fill_value_is_left_out(small_buffers, tmp_path, name, wrap):
    data = np.zeros(DATA.shape)
    data[1, 47, 69] = 1
    options = {"chunks": (2, 48, 40), "config": {"write_empty_chunks": False}} | ENCODINGS[name]
    store = wrap(zarr.storage.LocalStore(tmp_path / "x"))
    sk.to_zarr(sk.asarray(data, placements=(S1, S1)), store, **options)
    assert [*tmp_path.glob("x/c/*/*/*")] == [tmp_path / "x/c/0/0/1"]
    assert np.array_equal(zarr.open_array(tmp_path / "x")[...], data)


def test_a_region_of_whole_chunks_is_written_in_its_place(small_buffers, tmp_path):
    expected, path = np.ones((3, 50, 110)), tmp_path / "x"
    encoding = {"x": {"chunks": (3, 50, 40)}}
    xr.Dataset({"x": ([*"abc"], expected)}).to_zarr(path, encoding=encoding, consolidated=False)
    part = xr.Dataset({"x": ([*"abc"], sk.asarray(DATA, placements=(S1, S1)))})
    part.to_zarr(path, region={"c": slice(40, 110)}, safe_chunks=False, consolidated=False)
    expected[..., 40:] = DATA
    assert np.array_equal(zarr.open_array(path / "x")[...], expected)


def test_a_writer_that_fails_halfway_leaves_no_other_waiting(tmp_path):
    with sk.Mesh(2) as mesh:
        x = sk.random.default_rng(0).random((1600, 1600), placements=[S0]).persist()
        resource.prlimit(mesh.workers[1].pid, resource.RLIMIT_FSIZE, (2 * MiB,) * 2)
        with pytest.raises(sk.StoreError, match="cannot be written"):
            sk.to_zarr(x, tmp_path / "x", chunks=(1600, 800))
        assert not [*tmp_path.glob("x/*")] and float(x.max()) < 1


def test_a_cancelled_write_can_be_made_again(tmp_path):
    with sk.Mesh(2) as mesh:
        x = sk.random.default_rng(0).random((1600, 1600), placements=[S0]).persist()
        is_over = threading.Event()

        def cancel_once_it_has_begun():
            while not (is_over.is_set() or any(".partial" in str(x) for x in os.walk(tmp_path))):
                pass
            mesh.cancel()

        (canceller := threading.Thread(target=cancel_once_it_has_begun)).start()
        try:
            with contextlib.suppress(CancelledError):
                sk.to_zarr(x, tmp_path / "x", chunks=(1600, 800), compressors=GzipCodec())
        finally:
            is_over.set()
            canceller.join()
        sk.to_zarr(x, tmp_path / "x", chunks=(1600, 800), overwrite=True)
        assert np.array_equal(zarr.open_array(tmp_path / "x")[...], x.to_numpy())


def test_a_dry_run_counts_what_the_strips_move_and_hold(tmp_path):
    def stats(dry_run):
        with sk.Mesh(2, dry_run=dry_run, sandbox=False, past_writes=dry_run) as mesh:
            x = sk.random.default_rng(0).random((1600, 1600), placements=[S0]).persist()
            sk.to_zarr(x, tmp_path / "x", chunks=(1600, 800))
            return mesh.stats()

    planned, real = stats(True), stats(False)
    assert planned.bytes_moved == real.bytes_moved
    assert real.peak_bytes <= planned.peak_bytes < 1.2 * 8 * 1600 * 800 + 4 * MiB
