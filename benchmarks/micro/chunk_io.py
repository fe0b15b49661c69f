"""Reading and writing chunks on one core: ours, beside zarr-python, zarrs and TensorStore.

    python benchmarks/micro/chunk_io.py PATH_OF_A_ZARR_ARRAY

It prints processor seconds for each GiB. `archive.py --input FOLDER` leaves a suitable maps/sst.
"""

import os
import sys
import tempfile
import time

import numcodecs
import numpy as np
import tensorstore
import zarr

from skerry.io.formats.zarr.arrays import ZarrFile

_ZARRS = {"codec_pipeline.path": "zarrs.ZarrsCodecPipeline"}


def main(path, target):
    source = zarr.open_array(path)
    rows, out = source.chunks[0], np.empty(source.chunks, source.dtype)
    rest = tuple(slice(0, n, 1) for n in source.shape[1:])
    keys = [(slice(k * rows, (k + 1) * rows, 1), *rest) for k in range(100)]
    options = {"chunks": source.chunks, "dtype": source.dtype, "shape": source.shape}
    copy = zarr.create_array(target, config={"write_empty_chunks": True}, **options)
    with zarr.config.set(_ZARRS):
        rust = zarr.open_array(path), zarr.open_array(target)
    specs = ({"driver": "zarr3", "kvstore": f"file://{x}"} for x in (path, target))
    context = tensorstore.Context({"file_io_sync": False})
    stores = [tensorstore.open(x, context=context).result() for x in specs]
    ours, codec, block = ZarrFile(source), numcodecs.Zstd(), source[keys[0]]
    packed = codec.encode(block)
    ways = {
        "the bare codec": (lambda _: codec.decode(packed, out), lambda _: codec.encode(block)),
        "Skerry": (lambda k: ours.read_into(k, out), lambda k: copy.__setitem__(k, block)),
        "zarr-python": (source.__getitem__, lambda k: copy.__setitem__(k, block)),
        "zarrs": (rust[0].__getitem__, lambda k: rust[1].__setitem__(k, block)),
        "TensorStore": (
            lambda k: stores[0][k].read().result(),
            lambda k: stores[1][k].write(block).result(),
        ),
    }
    for name, functions in ways.items():
        costs = []
        for function in functions:
            function(keys[0])
            start = time.process_time()
            for key in keys:
                function(key)
            costs.append((time.process_time() - start) * 2**30 / (len(keys) * block.nbytes))
        print(f"{name}: read {costs[0]:.2f}, write {costs[1]:.2f}")


if __name__ == "__main__":
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    with tempfile.TemporaryDirectory() as folder:
        main(os.path.abspath(sys.argv[1]), folder)
