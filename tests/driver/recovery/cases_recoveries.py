"""Failures, replacements and `release()`. A case that a refusal would mend accepts that too."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import numpy as np
import pytest
import zarr

import skerry as sk
from tests.support.cases import TRIGGER, Skipped, case, main
from tests.support.probes import go_among_probes
from tests.support.scenes.jobs import busy_for, by_the_table, store


def kill_a_worker(mesh):
    os.kill(mesh.workers[0].pid, signal.SIGKILL)
    time.sleep(1)


def damage_the_drivers_copy(mapped_before, nbytes):
    """It is a file with no name, which the driver has mapped."""
    if os.geteuid():
        raise Skipped("it needs root, to reach a file that is only mapped")
    for path in set(Path("/proc/self/map_files").iterdir()) - mapped_before:
        if os.readlink(path).endswith("(deleted)") and 0 <= path.stat().st_size - nbytes < 4096:
            with path.open("r+b") as file:
                file.write(b"damaged!")


@case("lost")
def trial_of_a_slow_machine_rolls_back_a_functions_files():
    """A function writes a restart file for its chunk in each of 12 turns. Nothing fails, and yet at
    the end one file holds an early turn's state.

    P130: "Files are not written twice". P134. docs/architecture.md says of a replacement on trial
    that "nothing that it does is used".
    It takes plain use, and no fault: "recover" on two machines, a function that writes files, and
    uneven work, as when one shard is all land. `mesh.recoveries` stays 0, and nothing is logged
    above level INFO.

    Expected: both files hold the last turn. Got: the busier machine's is several turns old. By
    reading, a file can also be left cut short, as the replacement is killed wherever it is.

    Cause: cluster/successions.py `tick` starts a replacement beside a worker that is alive, and
    `_feed` has it repeat the whole epoch. It holds back only for `local_map`. Other functions of
    the user's are no steps that `act`, so their effects happen again, later than the live worker's.
    Any replacement that is not promoted does the same.
    """
    os.mkdir("restart")

    def advance(block, block_id=None):
        np.save(f"restart/{block_id[0]}.npy", block[:10] + 1)
        return busy_for(0 if block_id[0] else 1)(block) + 1

    with sk.Mesh(
        2, machines=2, on_failure="recover" if TRIGGER else "raise", audit=0, pure=False
    ) as mesh:
        x = sk.zeros((8000, 1000)).rechunk((4000, 1000))
        for _ in range(12):
            x = sk.map_blocks(advance, x, dtype=float).persist()
        time.sleep(1.5)  # The script draws a plot.
        assert float(x.min()) == 12 and not mesh.recoveries
    turns = [int(np.load(f"restart/{k}.npy").max()) for k in range(2)]
    assert turns == [12, 12], f"the files hold the turns {turns}"


@case("lost")
def persist_keeps_no_copy_of_what_a_function_read_from_files():
    """A function reads a file for each chunk, as one does for a format that Skerry lacks. The
    result is persisted, and the files are removed. One lost worker then costs the array for good,
    and fails a mesh that has "recover" and a store with room.

    P114: "`persist()` keeps a copy or raises". P57. `Array.persist`: it keeps "a copy of any that
    come from files", which "may be removed afterwards". docs/own-functions.md gives `persist()`
    as the remedy for a function that reads files, and does not say that it is weaker there.
    It takes an ordinary fault.

    Expected: the same values, or a refusal from `persist()`. Got: `MeshError`, after the files have
    gone.

    Cause: driver/program/lineage.py `reads_files` counts only Skerry's own reads, so
    driver/data/sources.py `keep` makes no copy. Whatever else computes it again loses it too.
    """
    data = np.random.default_rng(0).random((1000, 1000))
    os.mkdir("download")
    for k, part in enumerate(np.split(data, 4)):
        np.save(f"download/{k}.npy", part)

    def read(block, block_id=None):
        return np.load(f"download/{block_id[0]}.npy")

    with sk.Mesh(2, store=store(), on_failure="recover", pure=False) as mesh:
        x = sk.map_blocks(read, sk.zeros((1000, 1000)).rechunk((250, 1000)), dtype=float)
        try:
            x = x.persist(copy=True)
        except sk.PlanError:
            return
        if TRIGGER:
            shutil.rmtree("download")
        kill_a_worker(mesh)
        assert (x.to_numpy() == data).all()


@case("lost")
def release_ends_the_workers_though_a_checkpoint_had_no_memory():
    """`release()` gives True and ends the workers, though it could not checkpoint a persisted
    array. The array is then gone, and the whole mesh is failed with it.

    P31: "If an array could not be kept, it keeps its workers and `release()` gives False."
    It takes plain use, and no fault: `spill=False`, workers within a few MiB of their limit, and a
    function's result that cannot be made again, as here since its table was edited after
    `persist()`. A lease and a Slurm time limit call the same code unasked. The only sign is a line
    at level INFO.

    Expected: False, or the same values afterwards. Got: True, and then `MeshError`, "a function
    gave another result when it was run again".

    Cause: driver/recovery/policy.py `_is_faulty` takes any error of a checkpoint that is no
    `OSError` for an error that the value itself carries, so `secure` leaves it to be "worked out
    again". Here it is the `PlanError` of a save that has no room for its buffers. Only values that
    are cut, or that come from a source's files, are excepted. Any other way in which a checkpoint
    can raise passes for the same.
    """
    limit = (129 if TRIGGER else 200) * 2**20
    with sk.Mesh(2, store=store(), spill=False, memory_limit=limit, pure=False) as mesh:
        Path("table.txt").write_text("2")
        kept = sk.map_blocks(by_the_table, sk.ones((2048, 1024)), dtype=float).persist()
        Path("table.txt").write_text("3")
        state = sk.random.default_rng(0).random((15 * 2048, 1024)).persist()
        mesh.release()
        assert float(kept.max()) == 2
        del state


@case("lost")
def recovery_runs_a_function_on_zeros_and_so_overwrites_its_files():
    """A function has exported each chunk to a file. After a lost worker it is called again with
    zeros in place of its chunks, and overwrites those files. The script ends with no error.

    P79: "A function gets copies of exactly the chunks asked for". P57: "After `persist()` the file
    may be deleted or replaced". P73: "Nothing is written from an error". Also P14 and P130.
    It takes an ordinary fault: a killed worker under "recover", a function that writes files, and a
    source that was deleted after `persist()`. To run the function again is documented, and would be
    harmless with its real blocks.

    Expected: the files still hold the data. Got: those of the lost worker hold zeros.

    Cause: worker/executor.py `_stage` and `_whole` give a step blanks for an operand that could not
    be read, and still run it, even if it is a user's. A replacement repeats its whole epoch, so it
    reads the source though the array has a copy, and worker/repeating.py `Repeater.end` notices
    only once the batch is over. The arrays are then restored rightly by a restart. Any other way
    of running users' code again may do the same.
    """
    data = np.random.default_rng(0).random((1000, 1000)) + 1
    zarr.create_array("download.zarr", data=data, chunks=(250, 1000))
    os.mkdir("tiles")

    def export(block, block_id=None):
        np.save(f"tiles/{block_id[0]}.npy", block)
        return block

    with sk.Mesh(2, machines=2, on_failure="recover", pure=False) as mesh:
        x = sk.open_zarr("download.zarr").rechunk((250, 1000))
        x = sk.map_blocks(export, x, dtype=float).persist()
        if TRIGGER:
            shutil.rmtree("download.zarr")
        kill_a_worker(mesh)
        assert (x.to_numpy() == data).all()
    tiles = np.concatenate([np.load(f"tiles/{k}.npy") for k in range(4)])
    assert (tiles == data).all(), f"{(tiles == 0).mean():.0%} of what was exported is now zero"


@case("lost")
def release_relies_on_a_damaged_copy_on_the_drivers_disk():
    """The workers hold a persisted array, and its copy on the driver's disk has been damaged.
    `release()` gives True, and the array is gone.

    P31: "If an array could not be kept, it keeps its workers". It is rare: a failing disk, on a
    mesh with no store.

    Expected: False, or a new copy. Got: True, and then `MeshError`.

    Cause: driver/recovery/policy.py `_forget_unreadable` reads back only the sources that have a
    pin. Those of driver/recovery/copies.py have checksums, but are checked only when needed.
    """
    data = np.random.default_rng(0).random((2000, 1000))
    zarr.create_array("in.zarr", data=data, chunks=(250, 1000))
    with sk.Mesh(2) as mesh:
        before = set(Path("/proc/self/map_files").iterdir())
        x = sk.open_zarr("in.zarr").persist()
        shutil.rmtree("in.zarr")
        if TRIGGER:
            damage_the_drivers_copy(before, data.nbytes)
        mesh.release()
        assert (x.to_numpy() == data).all()


@case("wrong")
def recovery_on_a_local_mesh_changes_the_bits_of_an_array_that_was_read():
    """An array is read, a worker is lost, and the same array is read again with other bits.

    P14 and P28: "bit for bit". P35: machines "are held to one level, which a recovery keeps, or are
    refused by name. So is another NumPy".
    It is rare: the script sets a variable that chooses BLAS's loops after the mesh has opened, say
    for a program that it starts, and a worker is then lost.

    Expected: the same bits, or a refusal. Got: other roundings, with no warning.

    Cause: cluster/local.py `AgentProcess` takes `os.environ` as it is at each start, and a local
    launcher never compares `numerics.sample()` or the versions with those of its first workers. By
    reading, a NumPy or SciPy that is upgraded under an open notebook goes unnoticed too.
    """
    with sk.Mesh(2, on_failure="recover") as mesh:
        x = sk.random.default_rng(0).random((1000, 1000))
        before = (product := x @ x).to_numpy()
        if TRIGGER:
            os.environ["OPENBLAS_CORETYPE"] = "Nehalem"
        kill_a_worker(mesh)
        with contextlib.suppress(sk.MeshError):
            changed = (product.to_numpy() != before).mean()
            assert not changed, f"{changed:.0%} of its elements have changed"


@case("crash", seconds=180)
def ctrl_c_in_a_traced_function_fails_the_mesh_later():
    """Ctrl-C stops a function that reads a file in C. The mesh seems ready, but a later write
    through fsspec sticks, and the mesh fails 16 s after. So does a read over HTTP, or a function
    that logs from a pool of threads.

    P15: "Ctrl-C stops the work ... and the mesh is ready for the next line". P26.
    It takes plain use: about one Ctrl-C in ten, while such a function runs for a result that is not
    stored. The `local_map` here only tells when to stop trying.

    Expected: the write returns. Got: `MeshError`, "has neither computed nor done I/O for 15 s".

    Cause: worker/interrupts.py counts system/opens.py among the kernels, so `Cancelled` may be
    raised within its `os.fork()`. That lands in the hook by which `logging` frees its lock after a
    fork. Python ignores the exception, and the worker's other threads never get that lock again.
    """
    import logging
    import sqlite3

    go_among_probes()
    with contextlib.closing(sqlite3.connect("factors.db")) as database, database:
        database.execute("create table factors as select 2 as factor")

    def scaled(block):
        return block * sqlite3.connect("factors.db").execute("select * from factors").fetchone()[0]

    def cannot_log(comm):
        thread = threading.Thread(target=logging.getLogger, args=["model"], daemon=True)
        thread.start()
        thread.join(2)
        return np.array([thread.is_alive()])

    signal.signal(signal.SIGINT, signal.default_int_handler)
    zarr.create_array("in.zarr", data=np.ones((40_000, 100)), chunks=(500, 100))
    with sk.Mesh(2, memory_limit="12 MiB", spill=False) as mesh:
        x = sk.open_zarr("in.zarr").rechunk((10, 100))
        for _ in range(100):
            y = sk.map_blocks(scaled if TRIGGER else busy_for(0.01), x, dtype=float)
            try:
                threading.Timer(0.3, os.kill, [os.getpid(), signal.SIGINT]).start()
                float(y.sum())
                time.sleep(5)
            except KeyboardInterrupt:
                mesh.cancel()
            del y
            if sk.local_map(cannot_log, placements=[sk.Shard(0)]).any():
                break
        target = zarr.storage.FsspecStore.from_url(f"local://{os.path.abspath('out.zarr')}")
        sk.to_zarr(sk.ones(1000, placements=[sk.Shard(0)]), target, chunks=(500,))


@case("promise")
def to_device_does_not_notice_that_its_mesh_has_failed():
    """A worker of the mesh that is being copied to is killed. `to_device` goes on waiting for as
    long as the first mesh computes.

    P6: "Within 30 s of a crash ... every operation in flight has failed". P218: "at once".
    It takes an ordinary fault, with two meshes.

    Expected: `MeshError` within 30 s. Got: it comes after 43 s, and would after hours.

    Cause: driver/program/program.py `visit` looks at the outer program only while it waits for the
    lock. `Session.wait` of the visited mesh looks only at its own workers. The outer lock is held
    meanwhile, so by reading, other threads and `cancel()` on that mesh wait too.
    """
    with sk.Mesh(1, audit=0) as first, sk.Mesh(2) as second:
        x = sk.ones(10, device=first)
        x = sk.map_blocks(busy_for(45 if TRIGGER else 5), x, dtype=float)
        threading.Timer(2, kill_a_worker, [second]).start()
        began = time.monotonic()
        with contextlib.suppress(sk.MeshError):
            x.to_device(second).to_numpy()
        assert (late := time.monotonic() - began - 2) < 30, f"it raised after {late:.0f} s"


@case("promise")
def changed_file_behind_a_function_costs_a_recovery_all_other_arrays():
    """One live array is a function of a source that has since changed. A worker is lost, and the
    mesh fails for good, with every other array. The error blames the function.

    P14 and P221. docs/recovery.md: "With `on_failure="recover"` the other arrays come back, and
    those from that file raise `StoreError`".
    It takes an ordinary fault, and one rewritten chunk whose elements moved to other workers on
    their way to the function.

    Expected: the other array is read. Got: `MeshError`, "a function gave another result when it was
    run again ... Make it deterministic".

    Cause: worker/executor.py `_check` excuses a digest only on the rank that has the `StoreError`.
    The others were sent blanks, know of no fault, and raise a lasting failure. worker/spmd/tasks.py
    `adopt` excuses none. By reading, a store's disk that is away for a moment, or a full spill
    disk, ends a replay in the same way, where it should be tried again.
    """
    data = np.random.default_rng(0).random((1000, 1000))
    zarr.create_array("in.zarr", data=data, chunks=(250, 1000))

    def anomaly(series):
        return series - series.mean(-1, keepdims=True)

    with sk.Mesh(2, on_failure="recover") as mesh:
        other, x = (sk.arange(10**6) * 2.0).persist(), sk.open_zarr("in.zarr")
        if TRIGGER:
            y = sk.apply_gufunc(anomaly, "(t)->(t)", x, axis=0, output_dtypes=float)
        else:
            y = sk.sort(x, axis=0)
        y.to_numpy()
        zarr.open_array("in.zarr")[0] = 1
        kill_a_worker(mesh)
        assert float(other.max()) == 2 * (10**6 - 1)


@case("promise")
def two_threads_cannot_copy_between_meshes_in_opposite_directions():
    """Two threads call `to_device`, each towards the other's mesh. About half of the calls raise
    "these arrays belong to two different meshes; bring one over with x.to_device(mesh)".

    P158. It takes plain use: two meshes and two threads, as a coupled model has.

    Expected: every copy is made. Got: `ValueError`, which advises the call that raised it.

    Cause: api/carrying.py `carried` holds the lock of its own mesh while it takes the other's, and
    driver/program/program.py `visit` ends the deadlock by raising.
    """
    errors = []

    def copy(x, mesh):
        for _ in range(10):
            try:
                assert float(x.to_device(mesh).sum()) == x.size
            except Exception as error:
                errors.append(error)

    with sk.Mesh(1) as ocean, sk.Mesh(1) as air:
        ways = [(ocean, air), (air, ocean) if TRIGGER else (ocean, air)]
        jobs = [(sk.ones(2_000_000, device=source), target) for source, target in ways]
        threads = [threading.Thread(target=copy, args=job) for job in jobs]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
    assert not errors, f"{len(errors)} of 20 raised {errors[0]!r}"


@case("promise")
def cancel_stops_only_one_of_the_threads_that_wait():
    """Three threads wait for reads. `mesh.cancel()` ends one. The next then starts its cancelled
    work again, and `cancel()` itself waits for that.

    P86: "After a cancel, a waiting thread gets `CancelledError`". P15: "queued work included".
    `Mesh.cancel`: "return when the workers have stopped".
    It takes plain use: a pool of threads that read.

    Expected: three `CancelledError`s, at once. Got: one, and the other two reads run to their ends.

    Cause: api/calls.py `operation` waits for the mesh's lock without noting that a cancellation has
    come meanwhile. `Program.begin` settles it, and goes on.
    """
    from concurrent.futures import CancelledError, ThreadPoolExecutor

    def read(x):
        with contextlib.suppress(CancelledError):
            return x.to_numpy()

    with sk.Mesh(1, audit=0) as mesh, ThreadPoolExecutor(3) as pool:
        slow = [sk.map_blocks(busy_for(12), sk.full(4, k), dtype=int) for k in range(3)]
        reads = [pool.submit(read, x) for x in slow[: 3 if TRIGGER else 1]]
        time.sleep(3)
        began = time.monotonic()
        mesh.cancel()
        took = time.monotonic() - began
        went_on = sum(x.result() is not None for x in reads)
        assert not went_on, f"{went_on} reads went on, and cancel() took {took:.0f} s"


@case("promise", seconds=180)
def lineage_keeps_an_audited_block_of_every_function():
    """A sweep applies a function with one parameter after another, and keeps one number from one
    row of each result. The script's own memory grows by a chunk and its result in every turn.

    P102: "The lineage stays under 200,000 calls and 512 MiB."
    It takes plain use. A few hundred turns over chunks of 15 MiB take several GiB.

    Expected: under 512 MiB. Got: about 1 GiB after 32 turns.

    Cause: driver/verdicts.py `Application.keep` holds `first_block`, of up to 64 MiB, for as long
    as its node is in the lineage. driver/program/lineage.py `measure` counts an application by its
    pickle, which leaves that out, and its checksums too.
    """
    import psutil

    data = np.random.default_rng(0).random((4000, 2000))
    zarr.create_array("in.zarr", data=data, chunks=(1000, 2000), compressors=None)
    with sk.Mesh(2, audit="auto" if TRIGGER else 0):
        x = sk.open_zarr("in.zarr").rechunk((1000, 2000))
        scores, before = [], psutil.Process().memory_info().rss
        for k in range(32):
            scores.append(sk.map_blocks(lambda block, k=k: block * k + 1, x, dtype=float)[5].mean())
            float(scores[-1])
        grown = (psutil.Process().memory_info().rss - before) / 2**20
        assert grown < 512, f"the script has grown by {grown:.0f} MiB"


@case("promise", seconds=240)
def recovery_restarts_the_workers_for_each_array_of_a_removed_save():
    """A dict of 20 arrays is saved, and its name is then removed, or saved over by another job.
    After one lost worker, all the workers are started 21 times. It is logged and counted as one.

    P221: each recovery "is logged and counted", and "five attempts that get nowhere" raise. P7: a
    state of some hundreds of arrays would keep a cluster restarting for an hour, with no warning.
    It takes an ordinary fault.

    Expected: at most five starts. Got: 21. The values are right.

    Cause: driver/recovery/supervisor.py `_revive` learns of one `SourceGone` from each attempt, and
    gives up that attempt's workers, though all these sources are of one version.
    """
    import logging

    starts = []

    def note(record):
        starts.append("the workers are ready" in record.getMessage())

    with sk.Mesh(2, store=store(), on_failure="recover") as mesh:
        state = {f"field-{k}": (sk.ones(1000) * k).persist() for k in range(20)}
        sk.save(state, "state")
        if TRIGGER:
            remove = ["store", "rm", store(), "state"]
            subprocess.run([sys.executable, "-m", "skerry", *remove], check=True)
        logging.getLogger("skerry").setLevel(logging.INFO)
        logging.getLogger("skerry").addFilter(note)
        kill_a_worker(mesh)
        assert float(state["field-7"].sum()) == 7000
        assert sum(starts) <= 5, f"the workers were started {sum(starts)} times"


@case("crash", seconds=180)
def damage_to_spill_during_a_sort_fails_the_whole_mesh():
    """K43. Pages of the spill files are overwritten while an array is being sorted. A worker dies,
    and takes the mesh's other arrays with it.

    P60: spill "raises `StoreError` only for the array that is damaged". It is rare: a failing disk.

    Expected: `StoreError` or the right answer, and a sound mesh. Got: `MeshError`.

    Cause: ops/sorting.py computes sizes and places from what it reads back, as in `_grouped`, and
    raises `ValueError` or the like before ops/conservation.py `checked` has looked. Such a step may
    not fault, so worker/executor.py `_whole` ends the worker. Other tasks with spilled scratch that
    steers them may do the same.
    """
    data = np.random.default_rng(0).random(12_000_000)
    noise, is_over = np.random.default_rng(1), threading.Event()

    def damage(workers):
        folder = os.path.abspath("spill")
        while not is_over.wait(0.02):
            for link in (x for pid in workers for x in Path(f"/proc/{pid}/fd").glob("*")):
                with contextlib.suppress(OSError):
                    if os.readlink(link).startswith(folder):
                        with open(link, "r+b", buffering=0) as file:
                            if pages := os.fstat(file.fileno()).st_size // 4096:
                                file.seek(int(noise.integers(pages)) * 4096)
                                file.write(noise.bytes(4096))

    for sort in (sk.argsort, sk.sort) * 2:
        with sk.Mesh(2, memory_limit="32 MiB", spill=os.path.abspath("spill")) as mesh:
            other, x = sk.arange(10).persist(), sk.asarray(data)
            damaging = threading.Thread(target=damage, args=[[w.pid for w in mesh.workers]])
            is_over.clear() if TRIGGER else is_over.set()
            threading.Timer(0.3, damaging.start).start()
            try:
                with contextlib.suppress(sk.StoreError):
                    found = sort(x).persist().to_numpy()
                    assert (found == getattr(np, sort.__name__)(data, stable=True)).all()
            finally:
                is_over.set()
            assert int(other.sum()) == 45


@case("promise", seconds=240)
def successor_fails_once_its_save_has_been_replaced():
    """K59. A loop saves its state over one name, and a worker is killed. All the workers start
    again, where only the lost one should have.

    P130. It takes an ordinary fault. docs/recovery.md admits it as one of five reasons.

    Expected: one replacement. Got: a failed replacement, and a restart. The values are right.

    Cause: driver/recovery/baselines.py begins an epoch from a saved version and does not pin it.
    The next save removes that version, and the next epoch is put off to keep within 1% of the time.
    """
    with sk.Mesh(2, machines=2, store=store(), on_failure="recover") as mesh:
        x = sk.random.default_rng(0).random((4000, 1000))
        for turn in range(40):
            x = x + 0.1 * (sk.roll(x, 1, axis=0) - x)
            total = float(x.sum())
            sk.save(x, "state" if TRIGGER else f"state-{turn}")
            if mesh.recovery_counts[
                "baselines"
            ]:  # A replacement would begin from the last but one.
                break
            time.sleep(turn / 20)
        time.sleep(5)  # The old version goes in the background.
        kill_a_worker(mesh)
        assert float((x * 1).sum()) == total
        assert not mesh.recovery_counts["restarts"], dict(mesh.recovery_counts)


@case("wrong")
def successor_on_a_local_mesh_keeps_the_loops_of_the_first_workers():
    """P14. A variable that is removed counts as much as one that is set."""
    os.environ["OPENBLAS_CORETYPE"] = "Nehalem"
    with sk.Mesh(2, machines=2, on_failure="recover") as mesh:
        x = sk.random.default_rng(0).random((1000, 1000))
        before = (product := x @ x).to_numpy()
        del os.environ["OPENBLAS_CORETYPE"]
        kill_a_worker(mesh)
        assert (product.to_numpy() == before).all()


@case("wrong")
def recovery_on_a_local_mesh_waits_for_an_upgrade_to_be_undone():
    """P35."""
    (listed := Path("site/scipy-99.dist-info")).mkdir(parents=True)
    (listed / "METADATA").write_text("Name: scipy\nVersion: 99\n")
    with sk.Mesh(2) as mesh:
        x = sk.arange(10).persist()
        sys.path.insert(0, "site")
        kill_a_worker(mesh)
        with pytest.raises(sk.MeshError, match="began with scipy"):
            mesh.recover()
        sys.path.remove("site")
        mesh.recover()
        assert int(x.sum()) == 45


@case("promise")
def to_device_recovers_only_the_mesh_that_failed_as_it_waited():
    """P221. The array is large enough to go in several tiles."""
    options = {"on_failure": "recover", "audit": 0}
    with sk.Mesh(2, **options) as target, sk.Mesh(1, **options) as source:
        x = sk.map_blocks(busy_for(5), sk.ones(4_000_000).rechunk(-1), dtype=float)
        threading.Timer(1, kill_a_worker, [target]).start()
        assert float(x.to_device(target).sum()) == x.size
        assert (source.recoveries, target.recoveries) == (0, 1)


@case("promise")
def cancel_ends_a_copy_that_waits_for_another_mesh():
    """P86. So it does a `wait()` that is queued behind that."""
    from concurrent.futures import CancelledError, ThreadPoolExecutor

    go_among_probes()

    def until_told(block):
        Path("begun").touch()
        while not os.path.exists("enough"):
            pass
        return block

    with sk.Mesh(1, audit=0) as source, sk.Mesh(1) as target, ThreadPoolExecutor() as pool:
        x = sk.map_blocks(until_told, sk.ones(10, device=source), dtype=float)
        calls = [pool.submit(x.to_device, target)]
        while not os.path.exists("begun"):
            time.sleep(0.1)
        calls.append(pool.submit(target.wait))
        time.sleep(3)
        target.cancel()
        assert [type(call.exception()) for call in calls] == [CancelledError] * 2
        Path("enough").touch()
        assert float(x.to_device(target).sum()) == 10


if __name__ == "__main__":
    main()
