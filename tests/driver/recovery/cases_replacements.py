"""Replacements beside spill, errors in the data, and functions that write files."""

import contextlib
import os
import shutil
import signal
import threading
import time
from pathlib import Path

import numpy as np
import psutil

import skerry as sk
from skerry.system.watchdog import comes_true
from tests.support.cases import TRIGGER, case, main
from tests.support.processes import assert_all_end
from tests.support.scenes.jobs import busy_for, by_the_table, store
from tests.support.scenes.mishaps import noise
from tests.support.stores import begun


@case("promise")
def successor_begins_from_a_saved_array_that_is_spilled():
    """A job saves an array that is spilled, and then loses a worker. The replacement always fails,
    the log says that a sound disk is damaged and should be checked, and all the workers restart.

    P130: "All restart only for the five listed reasons". P60. It takes an ordinary fault.

    Cause: driver/recovery/baselines.py `_begin_epoch` has the prologue put such an array on disk,
    but io/store/chunks.py `read_alone` fills it with neither a shield nor a seal. So `spill.accept`
    finds that "its block 0 fails its checksum".
    """
    options = {"on_failure": "recover", "memory_limit": "12 MiB" if TRIGGER else None}
    with sk.Mesh(2, machines=2, store=store(), **options) as mesh:
        x = sk.cumsum(sk.random.default_rng(0).random((4000, 1000)), axis=0).persist()
        total = float(x.sum())
        while not mesh.recovery_counts["baselines"]:  # A busy machine may put it off.
            sk.save(x, f"x-{time.monotonic_ns()}")
            mesh.wait()
            time.sleep(1)
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        assert float(x.sum()) == total
        assert not mesh.recovery_counts["restarts"], mesh.recovery_counts


@case("promise")
def successor_repeats_a_function_whose_operand_had_an_error_elsewhere():
    """A function is applied to an array that has an error on one rank. If any other rank is lost
    before that batch has ended, its replacement fails, and all the workers restart.

    P130: "All restart only for the five listed reasons". It takes an ordinary fault.

    Cause: worker/fault_votes.py `_vote` gives the other ranks a `StoreError`, whatever the error
    was. worker/repeating.py `check_error` takes any `OSError` in an unfinished batch for new.
    """
    powers = np.ones((400, 100), int)
    powers[0, 0] = -1 if TRIGGER else 1
    with sk.Mesh(2, machines=2, on_failure="recover", shard_above=0) as mesh:
        x = sk.asarray(powers).redistribute([sk.Shard(0)])
        mesh.wait()
        os.kill(pid := mesh.workers[1].pid, signal.SIGSTOP)  # It dies with the batch unfinished.
        y = sk.map_blocks(lambda block: block + 1, np.roll(2**x, 1, 0), dtype=int)
        threading.Timer(2, os.kill, (pid, signal.SIGKILL)).start()
        with contextlib.suppress(ValueError):
            y.to_numpy()
        assert int(x.sum()) == powers.sum()
        assert not mesh.recovery_counts["restarts"], mesh.recovery_counts


@case("lost")
def successor_that_fails_halfway_leaves_a_functions_files_at_their_last_turn():
    """Each turn downloads a file, has a function write a restart file for each chunk, and reads a
    total. Later a worker is lost. The mesh recovers, and one restart file is back at turn 1.

    P130: "Files are not written twice". P14. It is a sibling of
    `trial_of_a_slow_machine_rolls_back_a_functions_files`, and takes an ordinary fault. No live
    array needs any of those calls, or the download that was deleted, and nothing raises.

    Cause: cluster/successions.py `_feed` has a promoted replacement run every function of the epoch
    again, even if its result has long been dropped. If it then stops, as here at a source that has
    gone, the restart replays only what live arrays need, so the later turns are never run again.
    """
    os.mkdir("restart")

    def record(block, block_id=None):
        np.save(f"restart/{block_id[0]}.npy", block[:10])
        return block

    with sk.Mesh(2, machines=2, on_failure="recover", pure=False) as mesh:
        state = sk.cumsum(sk.ones((8000, 1000)), axis=1).persist()  # It holds the epoch open.
        for turn in range(1, 4):
            sk.to_zarr(sk.full((2000, 1000), float(turn)), f"{turn}.zarr", chunks=(1000, 1000))
            forcing = sk.open_zarr(f"{turn}.zarr").rechunk((1000, 1000))
            assert float(sk.map_blocks(record, forcing, dtype=float).mean()) == turn
        del forcing
        if TRIGGER:
            shutil.rmtree("2.zarr")
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        assert float(state.max()) == 1000
    turns = [int(np.load(f"restart/{k}.npy").max()) for k in range(2)]
    assert turns == [3, 3], f"the files hold the turns {turns}"


@case("lost")
def successor_spares_the_files_of_a_function_whose_result_was_dropped():
    """A sweep edits a table, has a function write one output file for each chunk, and drops the
    result. Later a worker is lost. The first experiment's file then has the last one's values.

    P130: "Files are not written twice". P14. It takes an ordinary fault, and nothing raises. With
    a restart in place of a replacement, no function is run again and every file stays right.

    Cause: as above, the replacement runs a function that no live array needs. It is found to have
    read another table only as its batch ends (worker/repeating.py `end`), after it has written.
    """

    def experiment(block, run, block_id=None):
        np.save(f"{run}-{block_id[0]}.npy", (result := by_the_table(block))[:10])
        return result

    with sk.Mesh(2, machines=2 if TRIGGER else 1, on_failure="recover", pure=False) as mesh:
        state = sk.cumsum(sk.ones((8000, 1000)), axis=1).rechunk((4000, 1000)).persist()
        for k in range(1, 4):
            Path("table.txt").write_text(str(k))
            assert float(sk.map_blocks(experiment, state, run=k, dtype=float).min()) == k
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        assert float(state.max()) == 1000
    found = [[int(np.load(f"{k}-{part}.npy").min()) for part in range(2)] for k in range(1, 4)]
    assert found == [[1, 1], [2, 2], [3, 3]], found


@case("lost")
def close_during_a_succession_leaves_a_functions_files_at_their_last_turn():
    """A worker is lost after the job's last read, while the script draws its plots. The script ends
    with no error, and one restart file is back at an early turn.

    P130: "Files are not written twice". P14. It takes an ordinary fault. No input has changed.

    Cause: as above. The replacement repeats the functions unasked, and closing ends it halfway.
    """
    os.mkdir("restart")

    def advance(block, block_id=None):
        Path(f"restart/{block_id[0]}").write_text(str(int(block.max()) + 1))
        return busy_for(0.5)(block) + 1

    with sk.Mesh(2, machines=2, on_failure="recover", audit=0, pure=False) as mesh:
        x = sk.zeros((8000, 1000)).rechunk((4000, 1000))
        for _ in range(8):
            x = sk.map_blocks(advance, x, dtype=float).persist()
        assert float(x.min()) == 8
        if TRIGGER:
            os.kill(mesh.workers[0].pid, signal.SIGKILL)
            give_up = time.monotonic() + 10
            while Path("restart/0").read_text() in ("8", "") and time.monotonic() < give_up:
                time.sleep(0.05)
    turns = [Path(f"restart/{k}").read_text() for k in range(2)]
    assert turns == ["8", "8"], f"the files hold the turns {turns}"


@case("lost")
def successor_repeats_a_needed_function_only_once_the_script_waits():
    """P130. Until then the script may end at any moment, and leave the files at an early turn."""

    def advance(block, block_id=None):
        with open(f"turns-{block_id[0]}", "a") as file:
            file.write(str(int(block.max())))
        return block + 1

    with sk.Mesh(2, machines=2, on_failure="recover", audit=0, pure=False) as mesh:
        x = sk.zeros((10_000, 1000)).rechunk((5000, 1000))
        for _ in range(3):
            x = sk.map_blocks(advance, x, dtype=float).persist(copy=False)
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        time.sleep(8)
        assert Path("turns-0").read_text() == "012"
        assert float(x.min()) == 3
        assert [Path(f"turns-{k}").read_text() for k in range(2)] == ["012012", "012"]


@case("lost")
def successor_spares_the_files_of_a_function_whose_result_was_persisted():
    """P114, P130. After `persist()`, what the function read may be changed."""

    def experiment(block, block_id=None):
        np.save(f"{block_id[0]}.npy", (result := by_the_table(block))[:10])
        return result

    with sk.Mesh(2, machines=2, on_failure="recover", pure=False) as mesh:
        Path("table.txt").write_text("2")
        x = sk.ones((10_000, 1000)).rechunk((5000, 1000))
        x = sk.map_blocks(experiment, x, dtype=float).persist()
        Path("table.txt").write_text("3")
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        assert float(x.max()) == 2
    assert [int(np.load(f"{k}.npy").max()) for k in range(2)] == [2, 2]


@case("promise")
def successor_reads_a_checkpoint_of_long_doubles():
    """recovery.md: a lost machine costs only its own share. The checkpoint holds 64-bit words, but
    `chunks.read_alone` takes them for the elements. So the replacement crashes, and all restart."""
    data = noise(700, 500).astype(np.longdouble if TRIGGER else complex)
    with sk.Mesh(2, machines=2, store=begun("saves"), resume="job", on_failure="recover") as mesh:
        x = (sk.asarray(data) / 4).persist()
        assert mesh.release()
        x.to_numpy()
        sk.save(sk.ones(3), "unrelated")
        mesh.wait()
        assert comes_true(lambda: x.sum().item() and mesh.recovery_counts["baselines"], 60)
        (worker := psutil.Process(mesh.workers[0].pid)).kill()
        assert_all_end([worker])
        assert np.array_equal((x + 0).to_numpy(), data / 4)
        assert not mesh.recovery_counts["failed successors"], mesh.recovery_counts


if __name__ == "__main__":
    main()
