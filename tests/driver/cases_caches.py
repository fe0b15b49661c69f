"""A cache changes no outcome, and work keeps to its memory."""

import gc
import pathlib

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, case, main


@case("promise")
def damaged_chunk_that_is_never_asked_for_fails_sound_rows():
    """P58, P75. An ordinary fault: one chunk of a Zarr array is damaged, and a loop reads rows of
    another.

    After eight rows the whole file is loaded as a cache. That value carries the fault, and all
    later slices are served from it (`driver/data/sources.py`). A cache must change no outcome,
    errors included.
    """
    import zarr

    data = np.random.default_rng(0).random((200, 100, 100))
    zarr.create_array("a.zarr", data=data, chunks=(50, 100, 100))
    if TRIGGER:
        pathlib.Path("a.zarr/c/3/0/0").write_bytes(b"junk" * 100)
    with sk.Mesh(2):
        x = sk.open_zarr("a.zarr")
        for row in range(20):
            assert np.array_equal(x[row].to_numpy(), data[row])


@case("promise")
def kept_sparse_matrices_crowd_out_work_that_fitted():
    """P17, P102. Plain use, with a limit and no spill.

    The tables of sparse matrices that have been used count as live arrays, and do not give way
    (`driver/data/matrices.py`). With no array alive, work that fitted before is refused.
    """
    import scipy.sparse

    size = 400_000
    matrix = scipy.sparse.diags([1.0] * 9, range(9), shape=(size, size), format="csr", dtype="f4")

    def fill():
        sk.random.default_rng(0).random(80 * 2**17).persist()

    with sk.Mesh(2, memory_limit="80 MiB", spill=False):
        fill()
        if TRIGGER:
            float((matrix @ sk.ones(size, "f4")).sum())
            float((sk.ones(size, "f4") @ matrix).sum())
            float((matrix @ sk.ones(size, "f8")).sum())
        gc.collect()
        fill()


@case("promise")
def plain_array_gets_the_enum_of_an_earlier_one():
    """P12. Plain use: a mask that h5py has read as an enum, and then a plain array of that shape.

    Dtypes are equal whatever their metadata, so cached layouts and plans hand on the first one's,
    even to a later mesh (`layout/layout.py`, `plan/engine.py`).
    """
    enum = np.dtype("u1", metadata={"enum": {"sea": 0, "land": 1}})
    with sk.Mesh(2):
        sk.asarray(np.zeros((6, 4), enum if TRIGGER else "u1"))
        assert sk.asarray(np.full((6, 4), 200, "u1")).to_numpy().dtype.metadata is None


@case("promise")
def transform_along_the_split_axis_holds_two_shards():
    """P9. Plain use: the FFT's transposition keeps its source, though nothing else needs that."""
    with sk.Mesh(2, dry_run=True, sandbox=False) as mesh:
        x = sk.random.default_rng(0).random((8000, 8000), placements=(sk.Shard(0),))
        shard = mesh.stats().held_bytes
        x = np.fft.rfft(x, axis=0) if TRIGGER else x.redistribute((sk.Shard(1),))
        shards = mesh.stats().peak_bytes / shard
    assert shards < 2, f"{shards:.3f} shards"


@case("promise")
def transforms_along_a_split_axis_keep_to_their_plans():
    """P9, P42. The siblings of the last, on real workers."""
    data = np.random.default_rng(0).random((1024, 96, 128))
    for function in np.fft.rfft, np.fft.ihfft:
        peaks = []
        for dry_run in True, False:
            with sk.Mesh(2, dry_run=dry_run, sandbox=False) as mesh:
                x = sk.asarray(data, placements=(sk.Shard(0),))
                mesh.wait()
                x = function(x, axis=0)
                mesh.wait()
                peaks.append(mesh.stats().peak_bytes)
                assert dry_run or np.allclose(x[:, ::19], function(data[:, ::19], axis=0))
        assert peaks[1] - 2**20 <= peaks[0] < data.nbytes, peaks


if __name__ == "__main__":
    main()
