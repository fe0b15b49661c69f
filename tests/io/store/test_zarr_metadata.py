"""The metadata that a save writes is what zarr-python would, and needs no import of it."""

import json
import subprocess
import sys

import numpy as np
import pytest
import zarr
from zarr.codecs import BloscCodec, BytesCodec, Crc32cCodec
from zarr.storage import MemoryStore

from skerry.io.store.format import zarr3
from skerry.io.store.format.manifest import Saved

NUMBERS = ["bool", "int8", "uint16", "int64", "float16", "float32", "float64", "complex128"]


@pytest.mark.parametrize("dtype", [*NUMBERS, "datetime64[2ns]", "timedelta64[s]", "datetime64"])
@pytest.mark.parametrize("shape", [(), (6, 0), (6, 4)])
@pytest.mark.parametrize("codec", [None, ("lz4", 1, 1), ("zstd", 3, 2)])
@pytest.mark.parametrize("is_sharded", [False, True])
def test_an_arrays_metadata_is_zarr_pythons(dtype, shape, codec, is_sharded):
    itemsize, times = np.dtype(dtype).itemsize, None if dtype in NUMBERS else dtype
    chunk, inner = (4, 4)[: len(shape)], (2, 1)[: len(shape)] if is_sharded and shape else None
    saved = Saved("v/sst", shape, "int64" if times else dtype, itemsize, chunk, chunk, ())
    saved = saved._replace(inner=inner, codec=codec, times=times)
    compressors = [Crc32cCodec()]
    if codec:
        shuffle = ("noshuffle", "shuffle", "bitshuffle")[codec[2]]
        blosc = BloscCodec(cname=codec[0], clevel=codec[1], shuffle=shuffle, typesize=itemsize)
        compressors.insert(0, blosc)
    written = {}
    group = zarr.create_group(MemoryStore(written), attributes={"skerry_name": "é"}, zarr_format=3)
    group.create_array(
        "sst",
        shape=shape,
        dtype=dtype,
        chunks=inner or chunk,
        shards=chunk if inner else None,
        chunk_key_encoding={"name": "default", "separator": "."},
        filters=(),
        serializer=BytesCodec(endian="little"),
        compressors=compressors,
        dimension_names=["sst_0", "sst_1"][: len(shape)],
    )
    ours = {key: json.loads(x) for key, x in zarr3.metadata_files("é", "v", [saved]).items()}
    theirs = {f"v/{key}": json.loads(x.to_bytes()) for key, x in written.items()}
    theirs["v/zarr.json"].pop("consolidated_metadata", None)
    assert ours == theirs


def test_a_save_does_not_import_zarr(tmp_path):
    script = (
        "import sys, skerry as sk; sk.init_store(sys.argv[1])\n"
        "with sk.Mesh(2, store=sys.argv[1]): sk.save(sk.ones(4), 'x'); print(sk.load('x').sum())\n"
        "assert 'zarr' not in sys.modules"
    )
    subprocess.run([sys.executable, "-c", script, tmp_path], check=True, timeout=120)
