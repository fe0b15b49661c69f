"""Workers encode and decode the usual kinds of Zarr themselves. zarr is the reference."""

import contextlib
import secrets

import numcodecs
import numpy as np
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal
from zarr.codecs import BloscCodec, BytesCodec, Crc32cCodec, GzipCodec, TransposeCodec, ZstdCodec

import skerry as sk
from skerry.io.formats.reading.archives import Watched
from skerry.io.formats.zarr import plain, stores
from skerry.io.formats.zarr.arrays import ZarrFile
from skerry.io.formats.zarr.publish import disk_tree

DATA = np.random.default_rng(0).integers(1, 99, (11, 14)).astype("f4")
DATA[:4, :8] = DATA[4:6, :4] = np.nan
ALL, PART = (slice(0, 11, 1), slice(0, 14, 1)), (slice(3, 11, 1), slice(1, 9, 1))
STEPPED = (slice(1, 11, 5), slice(2, 13, 3)), (slice(0, 11, 1), slice(3, 14, 10))
SHARDS = {"shards": (4, 8)}
USUAL = [
    {},
    SHARDS,
    {"compressors": None},
    {"compressors": [ZstdCodec(level=-2, checksum=True), Crc32cCodec()], **SHARDS},
    {"compressors": [Crc32cCodec(), GzipCodec(level=0)]},
    {"compressors": BloscCodec(shuffle="bitshuffle"), **SHARDS},
    {"serializer": BytesCodec(endian="big")},
    {"zarr_format": 2, "compressors": numcodecs.Blosc()},
    {"zarr_format": 2, "compressors": numcodecs.Zlib(9)},
    {"zarr_format": 2, "compressors": numcodecs.GZip()},
]
UNUSUAL = [
    {"shards": {"shape": (4, 8), "index_location": "start"}},
    {"filters": [TransposeCodec(order=(1, 0))], **SHARDS},
    {"compressors": [GzipCodec(), ZstdCodec()]},
    {"zarr_format": 2, "order": "F"},
    {"zarr_format": 2, "compressors": numcodecs.Shuffle(2)},
]


def made(store, data=DATA, **options):
    return zarr.create_array(store, data=data, chunks=(2, 4), fill_value=np.nan, **options)


def chunk_files(folder):
    return sorted(str(x.relative_to(folder)) for x in folder.rglob("[0-9]*") if x.is_file())


@pytest.fixture
def bucket(s3, monkeypatch):
    for name, value in s3.items():
        monkeypatch.setenv(name, value)
    return stores.store_at(f"s3://ocean/{secrets.token_hex(4)}", None, read_only=False)


@pytest.mark.parametrize("options", USUAL + UNUSUAL)
def test_what_zarr_wrote_is_read(tmp_path, bucket, monkeypatch, options):
    monkeypatch.setattr(plain.fetching, "BLOCK", 0)
    if options in USUAL:
        monkeypatch.setattr(ZarrFile, "read", None)
    for store in tmp_path, bucket:
        with contextlib.closing(Watched(plain.file_of(made(store, **options)))) as file:
            file.read_ahead(PART)
            assert_array_equal(file.read(ALL), DATA)
            for key in PART, *STEPPED:
                assert_array_equal(file.read(key), DATA[key])


@pytest.mark.parametrize("options", USUAL + UNUSUAL)
def test_zarr_reads_what_is_written(mesh, tmp_path, options):
    ours = {"chunks": (2, 4), "fill_value": np.nan, "config": {"write_empty_chunks": False}}
    sk.to_zarr(sk.asarray(DATA), tmp_path / "ours", **ours, **options)
    made(tmp_path / "zarrs", **options)
    assert_array_equal(zarr.open_array(tmp_path / "ours")[...], DATA)
    assert chunk_files(tmp_path / "ours") == chunk_files(tmp_path / "zarrs")


def test_a_zero_keeps_its_sign(mesh, tmp_path):
    sk.to_zarr(-sk.zeros(8), tmp_path, chunks=(2,), config={"write_empty_chunks": False})
    assert np.signbit(zarr.open_array(tmp_path)[...]).all()


def test_any_damage_to_a_shard_with_checksums_raises(tmp_path):
    array, path = made(tmp_path, **USUAL[3]), tmp_path / "c/2/1"
    sound = path.read_bytes()
    for k in range(0, len(sound), 3):
        for damaged in sound[:k], sound[:k] + bytes([sound[k] ^ 16]) + sound[k + 1 :]:
            path.write_bytes(damaged)
            with pytest.raises(sk.StoreError):
                Watched(plain.file_of(array)).read(ALL)


@pytest.mark.parametrize("options", [{}, SHARDS])
@pytest.mark.parametrize("new", [-1, np.nan])
def test_a_chunk_that_changes_in_a_bucket_is_refused(bucket, monkeypatch, options, new):
    """A shard's index has been read by then. To write the fill value deletes a file."""
    monkeypatch.setattr(plain.fetching, "BLOCK", 0)
    file = Watched(plain.file_of(array := made(bucket, compressors=None, **options)))
    file.read((slice(4, 6, 1), slice(4, 8, 1)))
    array[4:8, :8] = new
    with pytest.raises(sk.StoreError, match="open it again"):
        file.read((slice(6, 8, 1), slice(4, 8, 1)))


@pytest.mark.filterwarnings("ignore:Consolidated metadata")
@pytest.mark.parametrize("recovers", [False, True])
def test_a_folder_is_published_only_if_no_writer_was_given_up(
    mesh, tmp_path, monkeypatch, recovers
):
    """One that was may wake, and write in a folder of the staged write that it has open."""
    moved, move, counts = [], disk_tree._move, iter(range(10**6))
    monkeypatch.setattr(
        disk_tree, "_move", lambda name, *rest: (moved.append(name), move(name, *rest))
    )
    monkeypatch.setattr(sk.Mesh, "_turnover", property(lambda _: next(counts) * recovers))
    options = {"encoding": {"v": {"chunks": (4, 14)}}}
    xr.Dataset({"v": (("t", "x"), sk.asarray(DATA))}).to_zarr(tmp_path / "a", **options)
    assert moved.count("0") == 3 * recovers
    assert ("c" in moved) != recovers
    assert_array_equal(zarr.open_array(tmp_path / "a/v")[...], DATA)
