"""Functions that print, keep state or use scratch files, and scripts with threads."""

import contextlib
import ctypes.util
import os
import shutil
import subprocess
import sys
import tempfile
import textwrap
import threading
import time
from pathlib import Path

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, case, main
from tests.support.probes import probes_in


def blocks():
    return sk.zeros((800, 1000)).rechunk((100, 1000))


def replace_table_before(number, function, age=0):
    """The script replaces the table while that block waits, by one that is `age` seconds old."""

    def gated(block, block_id=None):
        if block_id[0] == number and not os.path.exists("go"):
            os.mkdir("waits")
            while not os.path.exists("go"):
                time.sleep(0.02)
        return function(block)

    def change():
        while not os.path.exists("waits"):
            time.sleep(0.02)
        np.save("new.npy", [2.0])
        os.utime("new.npy", (time.time() - age,) * 2)
        os.replace("new.npy", "table.npy")
        Path("go").touch()

    np.save("table.npy", [1.0])
    os.utime("table.npy", (1e9, 1e9))
    threading.Thread(target=change, daemon=True).start()
    # The default audit catches these, as the change touches a block that it samples.
    with sk.Mesh(1, audit=0), contextlib.suppress(RuntimeError):
        found = np.unique(sk.map_blocks(gated, blocks(), dtype=float).persist().to_numpy())
        assert len(found) == 1, f"one array has both versions: {found}"


@case("wrong", 60)
def function_that_prints_mixes_two_versions_of_a_file():
    """P8, P145. A function logs a line and reads a table, which another replaces during a block."""

    def add(block):
        if TRIGGER:
            print("one more block", flush=True)
        return block + np.load("table.npy")[0]

    replace_table_before(1, add)


@case("wrong", 60)
def function_with_a_temporary_folder_mixes_two_versions_of_a_file():
    """P8, P145. A function copies its input, under the same name, into a TemporaryDirectory."""

    def add(block):
        with tempfile.TemporaryDirectory() as folder:
            copy = shutil.copy("table.npy", folder if TRIGGER else f"{folder}/other.npy")
            return block + np.load(copy)[0]

    replace_table_before(1, add, age=3600)


@case("wrong", 60)
def trial_leaves_made_up_data_in_a_module_that_the_function_imports():
    """P1, P40. The function imports the user's module inside its body, and has no dtype=.

    Cause: on trial, `Snapshot._enter` returns before the stand-ins are put in `sys.modules`, so the
    copy gets the script's real module. What that remembers goes to the workers with the next call.
    """
    Path("mine.py").write_text("memo = {}\ndef norm(b): return b / memo.setdefault(0, b.max())\n")
    sys.path.insert(0, os.getcwd())
    __import__("mine")

    def norm(block):
        import mine

        return mine.norm(block)

    with sk.Mesh(2):
        given = {} if TRIGGER else {"dtype": float}
        results = [sk.map_blocks(norm, sk.full(100, 5.0), **given) for _ in range(2)]
        assert (got := float(results[1].max())) == 1, got


@case("promise", 60)
def function_that_unpacks_each_day_to_one_scratch_file_is_refused():
    """REGRESSION: right at 444eece. P40. Each block has a program (cp -p, tar, gunzip, rsync -a)
    fetch its day to the worker's scratch file. Nobody else touches it, and persist() is called.
    """
    for k in range(8):
        np.save(f"day{k}.npy", [k])
        os.utime(f"day{k}.npy", (1e9 + k, 1e9 + k))

    def add(block, block_id=None):
        scratch = f"scratch-{os.getpid()}.npy"
        subprocess.run(["cp", *["-p"] * TRIGGER, f"day{block_id[0]}.npy", scratch], check=True)
        return block + np.load(scratch)[0]

    with sk.Mesh(2, pure=False):
        assert float(sk.map_blocks(add, blocks(), dtype=float).persist().mean()) == 3.5


@case("promise", 60)
def run_closes_the_mesh_under_a_thread_if_the_script_ends_with_sys_exit():
    """P230. The script ends with `sys.exit(0)`, as in `sys.exit(main())`, while its thread has yet
    to write. Nothing is written, and the status is 0. A gap in the fix, not a regression.

    Cause: in tools/cli/run.py, SystemExit leaves the ExitStack before the look for threads."""
    Path("job.py").write_text(
        "import skerry as sk, sys, threading\nx = sk.ones(100)\n"
        "threading.Timer(2, lambda: sk.to_zarr(x, 'out.zarr')).start()\n" + "sys.exit(0)" * TRIGGER
    )
    status = subprocess.call([sys.executable, "-m", "skerry", "run", "job.py", "--mesh", "2"])
    assert os.path.exists("out.zarr"), f"no output, and status {status}"


@case("promise", 60)
def dry_run_hides_shared_libraries():
    """REGRESSION, mild: right at 444eece. P42. `find_library` silently gives None in the block.

    Cause: old_files.py refuses `ldconfig -p` with an OSError, which ctypes swallows."""
    with sk.Mesh(2, dry_run=TRIGGER, sandbox=False):
        assert ctypes.util.find_library("m")


def start_beside_an_idle_pool(code):
    first = "import concurrent.futures, os, signal, sys, time, skerry as sk\n"
    pool = "(pool := concurrent.futures.ThreadPoolExecutor()).submit(int).result()\n"
    Path("job.py").write_text(first + pool * TRIGGER + textwrap.dedent(code))
    return subprocess.Popen([Path(sys.executable).with_name("skerry"), "run", "job.py", "--mesh=2"])


def ends_on_sigterm_with(status):
    begun = probes_in() / "begun"
    job = start_beside_an_idle_pool(f"""
        signal.signal(signal.SIGTERM, lambda *_: sys.exit({status}))
        def model(block):
            open("{begun}", "w").close()
            while True:
                pass
        float(sk.map_blocks(model, sk.ones(100), dtype=float).sum())
    """)
    try:
        while job.poll() is None and not begun.exists():
            time.sleep(0.1)
        job.terminate()
        assert job.wait(20) == status
    finally:
        job.kill()


@case("hang")
def run_abandons_its_work_when_the_script_exits_with_a_failure():
    """A script's handler of SIGTERM calls `sys.exit(143)`. If any pool has an idle thread, as
    Dask's has after one `compute()`, the job first runs all its pending work to the end.

    Cause: tools/cli/run.py called `mesh.wait()` after any `SystemExit`.
    """
    ends_on_sigterm_with(143)


@case("promise")
def run_keeps_the_status_of_a_script_that_exits_after_a_lost_worker():
    """A script catches `MeshError`, and exits with 75 to be queued again. The status is 1.

    Cause: as above. That `wait()` raises the mesh's error again.
    """
    job = start_beside_an_idle_pool("""
        os.kill((x := sk.ones(100)).device.workers[0].pid, signal.SIGKILL)
        try:
            float(x.sum())
        except sk.MeshError:
            sys.exit(75)
    """)
    assert job.wait() == 75, job.returncode


@case("hang")
def run_abandons_its_work_when_the_script_exits_with_success():
    """The same for `sys.exit(0)`, after which the mesh stays open for the script's threads."""
    ends_on_sigterm_with(0)


def read_while_rewritten(aside, blocks=blocks):
    """The script rewrites a table whenever a block asks it to."""

    def add(block):
        aside()
        os.write(asking := os.open("asks", os.O_WRONLY), b".")
        os.read(answer := os.open("answers", os.O_RDONLY), 1)
        os.close(asking), os.close(answer)
        return block + np.load("table.npy")[0]

    def rewrite():
        while os.read(asks, 1):
            if TRIGGER:
                np.save("table.npy", np.load("table.npy") + 1)
            os.write(answers, b".")

    np.save("table.npy", [0.0])
    asks, answers = (os.mkfifo(x) or os.open(x, os.O_RDWR) for x in ("asks", "answers"))
    threading.Thread(target=rewrite, daemon=True).start()
    with sk.Mesh(1, audit=0), contextlib.suppress(*[RuntimeError] * TRIGGER):
        found = np.unique(sk.map_blocks(add, blocks(), dtype=float).persist().to_numpy())
        assert len(found) == 1, f"one array has several versions: {found}"


@case("wrong")
def file_that_is_rewritten_beside_a_long_log_has_one_version():
    """P145. The bytes of the log might have been the table's."""
    read_while_rewritten(lambda: Path("log").write_text("One more block. " * 1000))


@case("wrong")
def file_that_is_rewritten_between_small_chunks_has_one_version():
    read_while_rewritten(lambda: os.write(1, b" " * 200), lambda: sk.zeros(8).rechunk(1))


@case("wrong")
def file_that_is_rewritten_beside_a_program_has_one_version():
    """P145."""
    read_while_rewritten(lambda: subprocess.run(["true"], check=True))


@case("promise")
def function_may_rewrite_its_scratch_file_in_c():
    def through_scratch(block, renames, block_id=None):
        libc, name = ctypes.CDLL(None), f"scratch-{renames}".encode()
        flags = os.O_WRONLY | os.O_CREAT | os.O_TRUNC
        file = libc.open(name + b".new" * renames, flags, 0o600)
        libc.write(file, str(block_id[0]).encode(), 1), libc.close(file)
        libc.rename(name + b".new", name)
        return block + int(Path(name.decode()).read_text())

    with sk.Mesh(1, audit=0, pure=False):
        for renames in False, True:
            x = sk.map_blocks(through_scratch, blocks(), renames, dtype=float).persist()
            assert np.unique(x.to_numpy()).tolist() == list(range(8))


@case("wrong")
def file_that_is_rewritten_during_every_block_of_one_worker_has_one_version():
    """P145. By its times alone, that is just what the function's own scratch looks like."""
    read_while_rewritten(lambda: None)


if __name__ == "__main__":
    main()
