"""After a cancellation, an array is fetched from the store when it is next needed."""

import os
import shutil
import signal
import threading
import time
from pathlib import Path

import numpy as np
import pytest
import zarr

import skerry as sk
from tests.support.cases import case, known_bug, main
from tests.support.stores import begun


def slowly(block):
    time.sleep(3)
    return block + 1


@known_bug
@case("promise", seconds=240)
def disks_that_are_only_away_give_a_store_error_after_a_cancellation():
    """P20. The read works again once they are back, so it is no fault of the plan."""
    data = np.random.default_rng(0).random((3000, 1000))
    zarr.create_array("a", data=data, chunks=(500, 1000))
    with sk.Mesh(3, machines=3, store=begun("saves"), on_failure="recover") as mesh:
        x, worker = sk.open_zarr("a").persist(), mesh.workers[0].pid
        shutil.rmtree("a")
        threading.Timer(1.5, os.kill, (os.getpid(), signal.SIGINT)).start()
        with pytest.raises(KeyboardInterrupt):
            x.map_blocks(slowly, dtype=float).sum().to_numpy()
        os.kill(worker, signal.SIGKILL)
        mesh.cancel()
        for folder in list(Path("saves").glob("machine-*/versions")):
            folder.rename(folder.with_name("away"))
        with pytest.raises(sk.StoreError):
            x.to_numpy()


if __name__ == "__main__":
    main()
