"""A mesh that has raised its failure returns no array."""

import contextlib
import time

import numpy as np
import psutil

import skerry as sk
from tests.support.cases import case, main


@case("promise", seconds=120)
def mesh_that_has_said_it_failed_returns_no_array():
    """guarantees.md: "The failed mesh returns no array until it has recovered."

    A worker dies just after Ctrl-C. The mesh may replace its workers and carry on, or it may fail.
    It must not raise the worker's death as its failure, and then carry on all the same.
    """
    mesh = sk.Mesh(2)
    with contextlib.closing(mesh):
        with mesh.as_default():
            x = sk.asarray(np.arange(100.0))
            mesh.wait()
        worker, program = psutil.Process(mesh.workers[0].pid), mesh._program
        with program.lock:  # This keeps the background thread from settling the cancellation first.
            worker.suspend()
            program.cancel()  # This is what Ctrl-C does.
            worker.kill()
            while program.session.failure is None:
                time.sleep(0.01)
            try:
                with mesh.as_default():
                    has_failed = False
            except sk.MeshError:
                has_failed = True
        try:
            values = np.asarray(x)
        except sk.MeshError:
            return
        assert not has_failed, "the mesh raised its failure, and then returned an array"
        assert (values == np.arange(100.0)).all()


if __name__ == "__main__":
    main()
