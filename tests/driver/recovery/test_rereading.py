"""An array from a file is dropped to make room only while it can be read again."""

import os
import signal

import numpy as np
import pytest
import zarr

import skerry as sk
from skerry.driver.data import transfers
from skerry.driver.program.graph import Value
from tests.support.stores import begun


@pytest.mark.parametrize("kills", [False, True])
def test_a_file_whose_chunks_a_save_checkpointed_is_not_lost(tmp_path, kills):
    """The chunks are stored as they were decoded, while their redistribution is still pending."""
    data = np.random.default_rng(0).random((128, 128, 1, 37))
    zarr.create_array(tmp_path / "source", data=data, chunks=(128, 128, 1, 13))
    options = {"store": begun(f"file://{tmp_path}/store"), "on_failure": "recover"}
    with sk.Mesh(2, memory_limit="4 MiB", **options) as mesh:
        x = sk.open_zarr(tmp_path / "source")
        y = (sk.broadcast_to(x[-1:], x.shape) - (x - 1)).copy()
        sk.to_zarr(y[0][-1:, :, 11:12], tmp_path / "corner", chunks=(1, 1, 1))
        sk.save(y[67][47:], "plane")
        sk.load("plane").to_numpy()
        assert (x.to_numpy() == data).all()
        if kills:
            os.kill(mesh.workers[0].pid, signal.SIGKILL)
        assert ((y + 1).to_numpy() == data[-1:] - (data - 1) + 1).all()
        assert (x.to_numpy() == data).all()


def test_an_array_is_not_dropped_once_the_chunks_that_it_came_from_are_checkpointed(tmp_path):
    """A checkpoint holds the decoded chunks, so they may outlast their redistribution."""
    data = np.random.default_rng(0).random((64, 64))
    with sk.Mesh(2, store=begun(f"file://{tmp_path}"), on_failure="recover", shard_above=0) as mesh:
        zarr.create_array(tmp_path / "source", data=data, chunks=(64, 16))
        program = mesh._program
        with program.lock:
            x = sk.open_zarr(tmp_path / "source", placements=(sk.Shard(0),))
            outer = x._value.deferred.base
            inner = Value(program, outer.node.operands[0])
            program.compute([inner, outer])
            assert (
                outer.node.rereadable and program.checkpoints.secure() and inner.node.is_truncated
            )
            del inner
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        mesh.recover()
        assert (transfers.download(outer) == data).all()
