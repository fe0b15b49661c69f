"""The copies and logs on which a recovery relies."""

import contextlib
import os
import shutil
import signal
import subprocess
import threading
import time
import warnings
from concurrent.futures import CancelledError
from pathlib import Path

import numpy as np
import zarr

import skerry as sk
from tests.support.cases import TRIGGER, case, main
from tests.support.scenes.mishaps import (
    mounted,
    noise,
    save_over_from_another_script,
    script,
    until,
)
from tests.support.stores import begun

warnings.simplefilter("ignore")


def run_a_job_whose_logs_give_way(machines, turns, last_line):
    """Each worker logs 28 MiB, and then spills 112 MiB of its 132. One is then killed."""
    code = f"""if True:
        import os, signal, numpy as np, skerry as sk
        n, limits = {machines}, {{"spill": "spill", "memory_limit": "64 MiB"}}
        with sk.Mesh(n, machines=n, on_failure="recover", **limits) as mesh:
            rng, members = sk.random.default_rng(0), []
            x = rng.random((n * 1024, 1024), placements=[sk.Shard(0)])
            for turn in range({turns}):
                x = (x + 1).redistribute([sk.Shard(1 - turn % 2)])
                mesh.wait()
            while mesh.stats().bytes_spilled < n * 110 * 2**20:
                members.append(np.sort(rng.random(x.shape, placements=[sk.Shard(0)])).persist())
            os.kill(mesh.workers[0].pid, signal.SIGKILL)
            open("killed", "w").close()
            {last_line}
        """
    size = f"size={machines * (132 if TRIGGER else 400)}m"
    with mounted("spill", "-t", "tmpfs", "-o", size, "tmpfs"), script(code) as job:
        until(lambda: os.path.exists("killed"))
        with contextlib.suppress(subprocess.TimeoutExpired):
            job.wait(60)
        assert job.returncode == 0, f"a minute after the kill, its status is {job.returncode}"


@case("lost")
def persist_in_a_rerun_trusts_a_checkpoint_that_it_has_not_read():
    """In a second run `persist()` returns, the script deletes its input, and the array is gone.

    P57, P114. It takes an ordinary fault: a damaged chunk in the `resume=` checkpoint. The input
    was sound and at hand when `persist()` was called.

    Expected: the values, or an error from `persist()` itself. Got: `StoreError` at the next read,
    when no copy is left anywhere.

    Cause: `Job.note` in driver/recovery/resuming/job.py gives the node the last run's checkpoint as
    its source, unread. So `keep` in driver/data/sources.py finds that it reads no files, and
    neither fetches nor copies it. Its check for errors is answered from the last run's record. Look
    at whatever else takes such a source to mean that a value is safe.
    """
    code = """if True:
        import os, shutil, signal, sys, numpy as np, skerry as sk
        sk.init_store("saves")
        with sk.Mesh(2, store="saves", resume="job") as mesh:
            x = (sk.open_zarr("sst") * 2).persist()
            if sys.argv[1] == "first":
                mesh.release()
                os.kill(os.getpid(), signal.SIGKILL)
            shutil.rmtree("sst")
            np.save("result.npy", x.to_numpy())
        """
    zarr.create_array("sst", data=noise(2000, 1000), chunks=(500, 1000))
    with script(code, "first") as job:
        job.wait()
    if TRIGGER:
        chunk = max(Path("saves/.skerry").glob("versions/*/*/c.0"), key=os.path.getsize)
        with chunk.open("r+b") as file:
            os.pwrite(file.fileno(), b"damaged", 5000)
    with script(code, "second") as job:
        status = job.wait()
    if not (TRIGGER and os.path.exists("sst")):
        assert not status, "persist() returned, and the array could not be read"
        assert np.array_equal(np.load("result.npy"), 2 * noise(2000, 1000))


@case("lost")
def release_relies_on_a_save_that_has_no_pin():
    """A job loads a name, and saves over it. `release()` gives True, another script saves over the
    name, and the job's array is gone, along with its mesh.

    P31: it carries on "even if its saves were replaced". It is rare: the store must take the commit
    and refuse the pin just after, as a bucket may that says "Slow Down". Here `pins` is read-only
    for that moment. The name must then be saved over before the next renewal.

    Expected: False, or the same values. Got: True, and then `MeshError`.

    Cause: `Holder.pin` in io/store/pins.py returns an ordinary `Pin` though no disk took it. So
    `pin_if_current` in driver/data/saving.py has the lineage cut, and `secure` makes no
    checkpoint. All else that asks whether a value has a pin is misled too.
    """
    pins = "saves/.skerry/pins"
    with sk.Mesh(2, store=begun("saves")) as mesh:
        sk.save(sk.asarray(start := noise(2000, 500)), "state")
        state = sk.load("state") + 1
        mesh.wait()
        with mounted(pins, "--bind", "-o", "ro" if TRIGGER else "rw", pins):
            sk.save(state, "state")
        mesh.release()
        save_over_from_another_script()
        assert np.array_equal(state.to_numpy(), start + 1)


@case("lost")
def damaged_source_has_a_function_overwrite_its_files_with_wrong_values():
    """A function exports each block of an anomaly. One chunk of the source is cut short, and the
    job is run again. It raises, but by then every good file has been replaced, with plausible
    numbers.

    P8, P73: "nothing is written from an error". It takes an ordinary fault, and no recovery.

    Expected: the function is not called, as with Dask, or when it is applied to the source itself.
    Got: it is given anomalies from a mean in which blanks stood for the unread values.

    Cause: in worker/executor.py, a rank whose operand has a fault plays its part in a collective
    with blanks. The others learn of that only at the read, and run users' functions meanwhile. Any
    fault before any exchange should do the same. Unlike in a recovery, the ranks that call the
    function see no fault of their own.
    """

    def export(block, block_id=None):
        np.save(f"anomaly-{block_id[0]}.npy", block[:5])
        return block

    def run():
        with sk.Mesh(2, pure=False):
            sst = sk.open_zarr("sst")
            anomaly = (sst - sst.mean(axis=0)).rechunk((500, 1000))
            float(sk.map_blocks(export, anomaly, dtype=float).sum())

    zarr.create_array("sst", data=noise(4000, 1000) + 1, chunks=(500, 1000))
    run()
    files = {path: path.read_bytes() for path in Path().glob("*.npy")}
    if TRIGGER:
        os.truncate("sst/c/5/0", 1000)
    with contextlib.suppress(*[sk.StoreError] * TRIGGER):
        run()
    spoilt = sum(path.read_bytes() != files[path] for path in files)
    assert files and not spoilt, f"{spoilt} of {len(files)} files have other values"


@case("hang", seconds=150)
def recovery_never_ends_once_a_log_has_given_way_to_spill():
    """A job under "recover" spills enough for its logs to give way. A worker is then killed, and
    the script waits for ever.

    P7, P14, and P135: "a log that cannot be kept costs the replacement, never the job". It takes an
    ordinary fault, at any time from the log's giving way to that worker's next message.

    Expected: all restart, which takes 5 s. Got: no end and no error, in ten minutes.

    Cause: `give_way` in system/log_file.py empties the file, but only the next `append` drops the
    log. Until then `serve` in net/feeds.py swallows the failed read and hangs up, with no refusal.
    `Feed.receive` calls again without limit, and that passes for progress. Any other failed read of
    a log should do the same.
    """
    run_a_job_whose_logs_give_way(machines=2, turns=7, last_line="mesh.wait()")


@case("promise", seconds=150)
def cancel_as_a_slow_machine_is_replaced_loses_a_finished_array():
    """P86: "workers are never replaced at the cost of a live array", and P26. It is rare: the
    cancel must come during the takeover, and the array's file must have gone since the replacement
    read it.

    Expected: the array, which sound workers held. Got: all restart, and it raises `StoreError`.

    Cause: `Session.cancel` in cluster/session.py fails the session if any succession is pending, so
    `settle` in driver/recovery/supervisor.py never comes to `_check_replaceable`.
    """

    def throttle(pid):
        with contextlib.suppress(ProcessLookupError):
            while not mesh.recovery_counts["slow machines"]:
                for order, seconds in (signal.SIGSTOP, 0.09), (signal.SIGCONT, 0.01):
                    os.kill(pid, order)
                    time.sleep(seconds)
        shutil.rmtree("sst")
        if TRIGGER:
            mesh.cancel()

    zarr.create_array("sst", data=(sst := noise(2000, 1000)), chunks=(500, 1000))
    with sk.Mesh(2, machines=2, on_failure="recover") as mesh:
        kept, x = np.sort(sk.open_zarr("sst")), sk.random.default_rng(0).random((2000, 1000))
        mesh.wait()
        other = threading.Thread(target=throttle, args=[mesh.workers[1].pid], daemon=True)
        other.start()
        with contextlib.suppress(CancelledError):
            while other.is_alive():
                for _ in range(30):
                    x = np.sort(np.sin(100 * x))
                mesh.wait()
        other.join()
        assert np.array_equal(kept.to_numpy(), np.sort(sst))


if __name__ == "__main__":
    main()
