"""Dask's tasks use the mesh that is waiting for them."""

import contextlib
import os
import sys
from pathlib import Path

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main


@known_bug
@case("promise")
def dask_array_that_holds_a_scalar_of_ours_can_be_moved():
    """data.md: a Dask array is read at once. `without_a_mesh` refuses its tasks the mesh, and no
    longer falls back on the caller's thread."""
    import dask.array as da

    with sk.Mesh(1):
        mean = sk.arange(6.0).mean()
        made = da.zeros(6, chunks=2).map_blocks(np.add, mean if TRIGGER else 2.5, dtype=float)
        assert sk.asarray(made).to_numpy().tolist() == [2.5] * 6


@known_bug
@case("hang", seconds=60, long=True)
def operand_whose_task_uses_the_mesh_ends_under_a_client_of_threads():
    """Nothing hangs. `computed_together` gives the graph to the client while it holds the mesh's
    lock, and that client's threads are in this process but are not refused the mesh."""
    import dask.array as da
    import distributed

    Path("model.py").write_text("def shift(block):\n    return block + float(X.sum())")
    sys.path.insert(0, os.getcwd())
    import model

    where = {"host": "127.0.0.1", "protocol": "tcp://", "dashboard_address": None}
    with sk.Mesh(1), distributed.Client(processes=False, threads_per_worker=2, **where):
        model.X = (sk if TRIGGER else np).ones(3)
        shifted = da.zeros(6, chunks=2).map_blocks(model.shift, meta=np.ones(0))
        with contextlib.suppress(RuntimeError):
            assert (sk.ones(6) + shifted).to_numpy().tolist() == [4] * 6


if __name__ == "__main__":
    main()
