"""Users' functions, their files and their imports, and Arrow after a dry run."""

import contextlib
import os
import sys
import threading
import time
from pathlib import Path

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main


def let_the_clock_of_files_move_on():
    now = time.time_ns()
    while time.clock_gettime_ns(5) <= now:
        time.sleep(0.001)


@case("wrong")
def input_that_the_function_only_touches_has_one_version():
    """P145. The function touches its input, to keep it from a purge of old files."""

    def add(block, block_id=None):
        if TRIGGER:
            Path("table").touch()
        number = np.fromfile("table")
        if block_id[0] == 1:
            os.write(os.open("asks", os.O_WRONLY), b".")
            os.read(os.open("answers", os.O_RDONLY), 1)
        return block + number

    def answer():
        os.read(asks, 1)
        let_the_clock_of_files_move_on()
        np.ones(1).tofile("table")
        os.write(answers, b".")

    np.zeros(1).tofile("table")
    asks, answers = (os.mkfifo(x) or os.open(x, os.O_RDWR) for x in ("asks", "answers"))
    threading.Thread(target=answer, daemon=True).start()
    with sk.Mesh(1, audit=0), contextlib.suppress(RuntimeError):
        x = sk.map_blocks(add, sk.zeros((400, 1000)).rechunk((100, 1000)), dtype=float)
        assert len(found := np.unique(x.persist().to_numpy())) == 1, found


@known_bug
@case("promise")
def first_import_may_read_a_dataset_that_another_module_has_opened():
    """P40. The import only reads `.values`. xarray keeps them, which `_ButForAdditions` takes for a
    change. So it does `Delaunay.find_simplex`, and a getter that fills a global which was None."""
    import xarray as xr

    xr.Dataset({"depth": ("x", [1.0, 2.0])}).to_netcdf("grid.nc")
    how = "open" if TRIGGER else "load"
    Path("grid.py").write_text(f"import xarray\nGRID = xarray.{how}_dataset('grid.nc')")
    Path("physics.py").write_text("import grid\nDEEPEST = grid.GRID.depth.values.max()")
    sys.path.insert(0, os.getcwd())
    import grid

    def scale(block):
        import physics

        return block * physics.DEEPEST * grid.GRID.sizes["x"]

    with sk.Mesh(1):
        assert sk.map_blocks(scale, sk.ones(2)).to_numpy().tolist() == [4, 4]


@case("promise")
def method_of_arrows_file_system_can_be_sent_after_a_dry_run():
    """P40. The compiled class stays patched, so a method that was bound before is no longer found
    under its name."""
    from pyarrow import fs

    make = fs.LocalFileSystem().create_dir
    if TRIGGER:
        with sk.Mesh(1, dry_run=True, sandbox=False):
            pass
    with sk.Mesh(1, pure=False):
        assert sk.map_blocks(lambda x: make("out") or x, sk.ones(2), dtype=float).sum() == 2


def read_while_rewritten(read):
    """The script rewrites a table as each block begins, as it would one that is always changing."""

    def add(block):
        os.write(os.open("asks", os.O_WRONLY), b".")
        os.read(os.open("answers", os.O_RDONLY), 1)
        return block + read()

    def answer():
        for number in range(99):
            os.read(asks, 1)
            let_the_clock_of_files_move_on()
            np.full(1000, float(number)).tofile("table")
            os.write(answers, b".")

    asks, answers = (os.mkfifo(x) or os.open(x, os.O_RDWR) for x in ("asks", "answers"))
    threading.Thread(target=answer, daemon=True).start()
    with sk.Mesh(1, audit=0), contextlib.suppress(RuntimeError):
        x = sk.map_blocks(add, sk.zeros((400, 1000)).rechunk((100, 1000)), dtype=float)
        assert len(found := np.unique(x.persist().to_numpy())) == 1, found


@case("wrong")
def changing_file_with_the_name_of_an_output_has_one_version():
    """P145. The two are in different folders."""

    def read():
        np.zeros(1).tofile("out/table" if TRIGGER else "out/other")
        return np.memmap("out/zero", float)[0] + np.fromfile("table")[0]

    os.mkdir("out")
    np.zeros(1).tofile("out/zero")
    read_while_rewritten(read)


@case("promise")
def function_may_touch_the_cache_that_it_has_made():
    def add(block):
        if not os.path.exists("cache"):
            np.ones(2**18).tofile("cache")
        let_the_clock_of_files_move_on()
        os.utime("cache")
        return block + np.fromfile("cache")[0]

    with sk.Mesh(1, audit=0, pure=False):
        x = sk.map_blocks(add, sk.zeros((400, 1000)).rechunk((100, 1000)), dtype=float)
        assert x.persist().min() == 1


@case("promise")
def function_may_link_the_cache_that_it_has_made():
    """A link moves the file's time of change, and the kernel tells its folder only the new name."""

    def add(block, block_id=None):
        if not os.path.exists("cache"):
            np.ones(2**18).tofile("cache")
        let_the_clock_of_files_move_on()
        (os.link if TRIGGER else os.symlink)("cache", f"link-{block_id[0]}")
        return block + np.fromfile("cache")[0]

    with sk.Mesh(1, audit=0, pure=False):
        x = sk.map_blocks(add, sk.zeros((400, 1000)).rechunk((100, 1000)), dtype=float)
        assert x.persist().min() == 1


if __name__ == "__main__":
    main()
