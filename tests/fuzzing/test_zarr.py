"""Other people's Zarr, spoilt: an error of our own, or the values that zarr-python gives."""

import json
import os
import shutil
from pathlib import Path

import numcodecs
import numpy as np
import pytest
import zarr
from numpy.testing import assert_array_equal
from zarr.codecs import BloscCodec, Crc32cCodec, GzipCodec, TransposeCodec, ZstdCodec

import skerry as sk
from tests.fuzzing.harm import JSON, altered, damaged
from tests.fuzzing.reading import DATA, corner, replaced

pytestmark = pytest.mark.filterwarnings("ignore")

KINDS = [
    {"compressors": ZstdCodec()},
    {"compressors": BloscCodec()},
    {"compressors": BloscCodec(clevel=0), "chunks": (5, 7)},
    {"compressors": [GzipCodec(), Crc32cCodec()], "filters": TransposeCodec(order=(1, 0))},
    {"compressors": None},
    {"compressors": ZstdCodec(), "shards": (8, 20)},
    {"compressors": BloscCodec(clevel=0), "shards": (8, 20)},
    {"zarr_format": 2, "compressors": numcodecs.Blosc()},
    {"zarr_format": 2, "compressors": numcodecs.Blosc(clevel=0), "order": "F"},
    {"zarr_format": 2, "compressors": numcodecs.Zstd(), "filters": numcodecs.Delta("i4")},
    {"zarr_format": 2, "compressors": numcodecs.LZ4()},
    {"zarr_format": 2, "compressors": numcodecs.Zlib()},
]
WORDS = "zstd", "blosc", "bytes", "big", "F", ".", "v2", "group", "<f4", ">i4", "|O", "string"


@pytest.fixture
def stores(tmp_path):
    for k, options in enumerate(KINDS):
        group = zarr.open_group(tmp_path / str(k), zarr_format=options.get("zarr_format", 3))
        options = {"chunks": (4, 20)} | {a: b for a, b in options.items() if a != "zarr_format"}
        group.create_array("x", data=DATA, attributes={"units": "K"}, **options)
        if k % 3 == 1:
            zarr.consolidate_metadata(group.store)
    return [tmp_path / str(k) for k in range(len(KINDS))]


def files_of(store, metadata):
    found = sorted(path for path in store.rglob("*") if path.is_file())
    return [path for path in found if path.name.startswith((".z", "zarr")) == metadata]


def test_metadata(reader, stores, trials):
    @trials(100, 20_000)
    def check(rng):
        path = rng.choice(files_of(store := rng.choice(stores), metadata=True))
        text = json.dumps(altered(json.loads(path.read_text()), rng, JSON + WORDS)).encode()
        with replaced(path, text if rng.random() < 0.85 else damaged(path.read_bytes(), rng)):
            found = reader.read(sk.open_zarr, store, "x")
            if found is not None:
                assert_array_equal(found, corner(zarr.open(store, mode="r")["x"]))


def test_chunks(reader, stores, trials):
    for store in stores:
        assert_array_equal(reader.read(sk.open_zarr, store, "x"), DATA)

    @trials(60, 20_000)
    def check(rng):
        path = rng.choice(files_of(store := rng.choice(stores), metadata=False))
        sound = path.read_bytes()
        with replaced(path, content := damaged(sound, rng)):
            found = reader.read(sk.open_zarr, store, "x")
            if found is not None:
                is_cut = sound.startswith(content)  # every format can tell that
                assert_array_equal(found, DATA if is_cut else zarr.open(store, mode="r")["x"][...])


def test_strays_among_the_chunks(reader, stores, trials):
    @trials(10, 2_000)
    def check(rng):
        chunk = rng.choice(files_of(store := rng.choice(stores), metadata=False))
        name = damaged(chunk.name.encode(), rng).translate(None, b"/\0")[:99]
        strays = [chunk.parent / os.fsdecode(name + end) for end in (b"77", b"99")]
        kind = rng.choice(["file", "folder", ".", "..", "nowhere"])
        for stray in strays:
            if kind in ("file", "folder"):
                stray.touch() if kind == "file" else stray.mkdir()
            else:
                stray.symlink_to(kind)
        try:
            assert_array_equal(reader.read(sk.open_zarr, store, "x"), DATA)
        finally:
            for stray in strays:
                stray.rmdir() if kind == "folder" else stray.unlink()


def test_a_zip(reader, stores, trials):
    path = Path(shutil.make_archive(stores[0], "zip", stores[0]))
    at = (sound := path.read_bytes()).rindex(b"x/c/0/0") - 26  # its size, in the directory
    with replaced(path, sound[:at] + b"\xff\xff\xff\x7f" + sound[at + 4 :]):
        assert reader.read(sk.open_zarr, path, "x") is None

    @trials(20, 5_000)
    def check(rng):
        with replaced(path, damaged(path.read_bytes(), rng)):
            if (found := reader.read(sk.open_zarr, path, "x")) is not None:
                assert_array_equal(found, zarr.open(zarr.storage.ZipStore(path), mode="r")["x"])


def test_attributes_of_packing(reader, stores, trials):
    sound = {"scale_factor": 0.5, "add_offset": 270.0, "_FillValue": 3, "missing_value": [1, 2]}
    array = zarr.open_array(stores[0] / "x")

    @trials(40, 5_000)
    def check(rng):
        attributes = altered(sound | {"_Unsigned": "true"}, rng)
        array.attrs.put(attributes if isinstance(attributes, dict) else {})
        found = reader.read(sk.open_zarr, stores[0], "x")
        if found is not None:
            assert_array_equal(found, unpacked(array.attrs))


def unpacked(attributes):
    def numbers(name, default):
        return np.ravel(default if attributes.get(name) is None else attributes[name]).astype(float)

    values = DATA.view("u4") if str(attributes.get("_Unsigned")).lower() == "true" else DATA
    fills = [*numbers("_FillValue", []), *numbers("missing_value", [])]
    values = np.where(np.isin(DATA, fills) | np.isin(values, fills), np.nan, values)
    return values * numbers("scale_factor", 1).item() + numbers("add_offset", 0).item()
