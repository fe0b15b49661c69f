"""Reading ahead and writing behind, and the short way through plain chunks."""

import asyncio
import sys

import cloudpickle
import numpy as np
import pytest
import zarr
from numpy.testing import assert_array_equal
from zarr.storage import LocalStore

import skerry as sk
from tests.io.formats.test_replacing import files

cloudpickle.register_pickle_by_value(sys.modules[__name__])  # workers lack `tests`
MAPS = np.random.default_rng(0).random((6, 512, 512))  # each is a block


class Gated(LocalStore):
    """The first chunk passes only once the third has been asked for."""

    async def get(self, key, *args, **kwargs):
        await self._pass(key)
        return await super().get(key, *args, **kwargs)

    async def set(self, key, value):
        await self._pass(key)
        await super().set(key, value)

    async def _pass(self, key):
        gate = vars(self).setdefault("gate", asyncio.Event())
        if key == "c/2/0/0":
            gate.set()
        elif key == "c/0/0/0":
            await asyncio.wait_for(gate.wait(), 10)


def test_neither_a_read_nor_a_write_waits_for_the_one_before(tmp_path):
    zarr.create_array(tmp_path / "a", data=MAPS, chunks=(1, 512, 512))
    with sk.Mesh(1):
        x = sk.open_zarr(Gated(tmp_path / "a"))
        sk.to_zarr(x + 1, Gated(tmp_path / "b"), chunks=(1, 512, 512))
    assert_array_equal(zarr.open_array(tmp_path / "b")[...], MAPS + 1)


@pytest.mark.parametrize("empty_chunks", [False, True])
@pytest.mark.parametrize(
    "options",
    [
        {},
        {"compressors": zarr.codecs.ZstdCodec(level=7, checksum=True)},
        {"compressors": zarr.codecs.BloscCodec(cname="lz4")},
        {"zarr_format": 2, "compressors": {"id": "zstd", "level": 3}},
        {"zarr_format": 2, "compressors": {"id": "zstd", "level": 3}, "order": "F"},
    ],
)
def test_the_files_are_those_that_zarr_would_write(mesh, tmp_path, options, empty_chunks):
    data = np.random.default_rng(0).random((13, 10))
    data[:4], data[4:8, :5], data[8, 0] = np.nan, 3, np.nan
    more = {"chunks": (4, 5), "fill_value": np.nan, "config": {"write_empty_chunks": empty_chunks}}
    sk.to_zarr(sk.asarray(data), tmp_path / "ours", **options, **more)
    zarr.create_array(tmp_path / "theirs", data=data, **options, **more)
    assert files(tmp_path / "ours") == files(tmp_path / "theirs")
    assert_array_equal(sk.open_zarr(tmp_path / "ours")[2:, 1:].to_numpy(), data[2:, 1:])


def test_an_array_whose_dtype_is_not_its_stored_order(mesh, tmp_path):
    array = zarr.create_array(tmp_path, shape=(8,), chunks=(4,), dtype=">f8")
    array[...] = np.arange(8)
    assert_array_equal(sk.open_zarr(array).to_numpy(), np.arange(8))


@pytest.mark.parametrize("codec", [zarr.codecs.ZstdCodec(), zarr.codecs.BloscCodec()])
def test_a_chunk_that_is_one_element_short(mesh, tmp_path, codec):
    for length in (7, 8):
        data = np.full(length, 0xA5, "u1")
        zarr.create_array(tmp_path / str(length), data=data, chunks=(length,), compressors=codec)
    assert_array_equal(sk.open_zarr(tmp_path / "8").to_numpy(), data)
    (tmp_path / "7/c/0").replace(tmp_path / "8/c/0")
    with pytest.raises(sk.StoreError, match="cannot be read"):
        sk.open_zarr(tmp_path / "8").to_numpy()
