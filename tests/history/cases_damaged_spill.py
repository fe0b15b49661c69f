"""Spill that is damaged while it is in use raises `StoreError`, and never becomes a value."""

import contextlib
import functools
import os
import sys
from pathlib import Path

import numpy as np

import skerry as sk
from tests.support.cases import case, main
from tests.support.workloads import stop_the_pager


@case("crash", seconds=120)
def index_that_is_damaged_in_spill_as_it_is_read_fails_no_mesh():
    """P60: spill "raises `StoreError` for that one array if it is damaged".

    A bit changes in every 64 KiB of a spilled index, once the workers have begun to fetch by it.
    """
    from skerry.plan.steps import Task
    from skerry.worker.spill import Spill

    def arm(*_):
        def damaging(self, *arguments, **options):
            if sys._getframe(1).f_code.co_name == "rounds":
                Spill.trim = trim
                links = [x for x in Path("/proc/self/fd").iterdir() if x.exists()]
                for file in (int(x.name) for x in links if x.readlink().is_relative_to(folder)):
                    for place in range(5, os.fstat(file).st_size, 2**16):
                        os.pwrite(file, bytes([os.pread(file, 1, place)[0] ^ 16]), place)
            trim(self, *arguments, **options)

        trim, Spill.trim = Spill.trim, damaging
        return []

    size, folder = 2**21, Path("spill").absolute()
    with sk.Mesh(2, memory_limit="4 MiB", spill=folder, shard_above=0) as mesh:
        stop_the_pager(mesh)
        x = sk.cumsum(sk.ones(size)).persist()
        index = np.arange(size) * 7919 % size
        mesh._program.ask(Task(arm, replies=True))
        try:
            x[index].to_numpy()
            raise AssertionError("the case was not set up")
        except sk.StoreError as error:
            assert "is damaged" in str(error)
        except sk.MeshError as error:
            raise AssertionError(f"the whole mesh failed: {error}") from None
        assert float(sk.ones(9).sum()) == 9


@case("wrong", seconds=120)
def totals_that_are_damaged_in_spill_as_they_are_taken_give_no_wrong_anomaly():
    """P60 and P1: damaged spill raises `StoreError`, and never becomes a value.

    The totals of the columns are taken in five strips. One bit of the first strip's changes on the
    first worker's disk, at a pause in a later strip.
    """
    from skerry.plan.steps import Task
    from skerry.worker.spill import Spill

    def arm(moment, worker, _):
        def damaging(self, *arguments, **options):
            links = [x for x in Path("/proc/self/fd").iterdir() if x.exists()]
            links = [x for x in links if x.readlink().is_relative_to(folder)]
            files = [int(x.name) for x in links if x.stat().st_size == 8 * columns]
            Spill.pauses += bool(files)
            for file in files if Spill.pauses == moment and not worker.rank else ():
                os.pwrite(file, bytes([os.pread(file, 1, 1577)[0] ^ 4]), 1577)
            Spill.sound_trim(self, *arguments, **options)

        Spill.sound_trim = getattr(Spill, "sound_trim", Spill.trim)
        Spill.trim, Spill.pauses = damaging, 0
        return []

    def anomaly(xp):
        x = xp.arange(rows * columns).reshape(rows, columns) * 7919 % 1_000_003
        x = xp.cumsum(x, axis=0) % 1_000_003
        y = x * 5 - xp.sum(x, axis=0)
        return y.to_numpy() if xp is sk else y

    rows, columns, folder = 2400, 1031, Path("spill").absolute()
    with sk.Mesh(2, memory_limit="4 MiB", spill=folder, shard_above=0) as mesh:
        stop_the_pager(mesh)
        want, wrong = anomaly(np), []
        for moment in 16, 24, 32:
            mesh._program.ask(Task(functools.partial(arm, moment), replies=True))
            with contextlib.suppress(sk.StoreError):
                wrong += [moment] * (not np.array_equal(anomaly(sk), want))
    assert not wrong, f"damage went unnoticed at the pauses {wrong}"


@case("wrong", seconds=120)
def tile_that_is_damaged_in_spill_before_its_checksum_gives_no_wrong_value():
    """P60 and P1. A bit of a spill file changes in a tile that has only just been written."""
    from skerry.plan.steps import Task
    from skerry.worker.spill import pages_of
    from skerry.worker.stages.guarding import Guard

    def arm(*_):
        def damaging(self, cell):
            Guard.after, file = after, pages_of(cell)
            place = cell.ctypes.data - file.address
            os.pwrite(file.descriptor, bytes([os.pread(file.descriptor, 1, place)[0] ^ 4]), place)
            after(self, cell)

        after, Guard.after = Guard.after, damaging
        return []

    with sk.Mesh(2, memory_limit="4 MiB", spill=Path("spill").absolute()) as mesh:
        x = sk.asarray(values := np.arange(2**21)).persist()
        mesh._program.ask(Task(arm, replies=True))
        with contextlib.suppress(sk.StoreError):
            assert np.array_equal((x + 1).persist().to_numpy(), values + 1), "it went unnoticed"


if __name__ == "__main__":
    main()
