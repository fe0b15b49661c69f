"""The programs, pools and servers that an explained job starts or calls change nothing."""

import contextlib
import ctypes
import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from datetime import timedelta
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from netCDF4 import Dataset

import skerry as sk
from tests.support.cases import case, main
from tests.support.stores import begun

REFUSALS = sk.MeshError, sk.StoreError, sk.PlanError, ValueError, TypeError


def store(name="saves"):
    return begun(f"file://{os.path.abspath(name)}")


def python(*words, seconds=80):
    return subprocess.run([sys.executable, *words], capture_output=True, text=True, timeout=seconds)


@case("lost", seconds=120)
def explaining_a_script_that_uses_joblib_saves_nothing():
    """`skerry explain job.py` saves nothing from the processes that the script starts."""
    with sk.Mesh(1, store=store()):
        sk.save(sk.full(8, 7.0), "member-0")
    Path("job.py").write_text(
        "import joblib, skerry as sk\n"
        "def member(k):\n"
        f"    with sk.Mesh(1, store={store()!r}):\n"
        "        sk.save(sk.zeros(8), f'member-{k}')\n"
        "joblib.Parallel(2)(map(joblib.delayed(member), range(2)))\n"
    )
    python("-m", "skerry", "explain", "job.py", "--mesh", "2x2")
    with sk.Mesh(1, store=store()):
        found = sk.load("member-0").to_numpy()
    assert (found == 7).all(), f"the saved result is now {found}"


_WRITE = "import skerry as sk; sk.to_zarr(sk.ones(4), 'out.zarr')"


@case("lost", seconds=60)
def a_c_library_that_is_not_wrapped_changes_nothing_in_a_look():
    """Such a library raises no audit event, so only the kernel can stop it."""
    Path("old.txt").write_text("old")
    with sk.Mesh(1), contextlib.suppress(*REFUSALS):
        sk.explain(lambda: ctypes.CDLL(None).unlink(b"old.txt"), show=False)
    assert os.path.exists("old.txt"), "the last output has gone"


@case("lost", seconds=60)
def a_c_library_and_a_shell_change_nothing_in_a_look():
    """The last output stays, though `Dataset` was imported by name before the look."""
    for name in "ab":
        xr.Dataset({"sst": ("x", np.ones(4))}).to_netcdf(f"{name}.nc")

    def job():
        Dataset("a.nc", "w").close()
        os.system("rm b.nc")

    with sk.Mesh(1), contextlib.suppress(*REFUSALS):
        sk.explain(job, show=False)
    assert os.path.exists("b.nc") and "sst" in xr.load_dataset("a.nc"), "the last output has gone"


@case("lost", seconds=60)
def a_job_that_a_look_hands_to_a_running_server_writes_nothing():
    """Here that is a shell, which was running before the explanation."""
    with subprocess.Popen("sh", stdin=subprocess.PIPE, text=True) as server, sk.Mesh(1):
        sk.explain(lambda: server.communicate(f'{sys.executable} -c "{_WRITE}"'), show=False)
    assert not os.path.exists("out.zarr"), "sk.explain has really written"


@case("lost", seconds=60)
def a_job_that_a_look_leaves_running_in_a_session_of_its_own_changes_nothing():
    """As by `setsid`."""
    Path("old.txt").write_text("old")
    with sk.Mesh(1):
        sk.explain(lambda: os.system("setsid sh -c 'sleep 1; rm old.txt' &"), show=False)
    time.sleep(2)
    assert os.path.exists("old.txt"), "the last output has gone"


@case("promise", seconds=60)
def a_server_that_a_look_has_started_may_write_for_a_real_job():
    """A block starts no program, and confines none that is started after it."""
    Path("old.txt").write_text("old")
    with (
        sk.Mesh(1, dry_run=True, sandbox=False),
        pytest.raises(sk.PlanError, match="would really run"),
    ):
        subprocess.Popen("sh", stdin=subprocess.PIPE)
    server = subprocess.Popen("sh", stdin=subprocess.PIPE)
    server.communicate(b"printf real > old.txt")
    assert Path("old.txt").read_text() == "real", "it was refused"


@case("lost", seconds=60)
def a_look_that_is_killed_leaves_nothing_that_seems_to_be_output():
    """A planned store has a real folder once a program has been started."""
    script = """if True:
        import os, skerry as sk, xarray as xr
        with sk.Mesh(1, dry_run=True, sandbox=False):
            xr.Dataset({"sst": ("x", sk.ones(4))}).to_zarr("out.zarr")
            os.system("true")
            os.kill(os.getpid(), 9)
    """
    python("-c", script)
    assert not os.path.exists("out.zarr"), "the real job will take it for its output"


@case("lost", seconds=60)
def a_daemon_thread_that_a_look_leaves_unfinished_changes_nothing():
    """It ends with the job's process."""

    def job():
        (timer := threading.Timer(1, os.remove, ["old.txt"])).daemon = True
        timer.start()

    Path("old.txt").write_text("old")
    with sk.Mesh(1):
        sk.explain(job, show=False)
    time.sleep(2)
    assert os.path.exists("old.txt"), "the last output has gone"


@case("lost", seconds=60)
def the_initialiser_of_a_pool_of_processes_changes_nothing_in_a_look():
    """It is the job's work, though it comes with no task."""

    def job():
        with ProcessPoolExecutor(1, None, os.unlink, ["old.txt"]) as pool:
            pool.submit(int).result()

    Path("old.txt").write_text("old")
    with sk.Mesh(1), contextlib.suppress(PermissionError):  # as under Landlock
        sk.explain(job, show=False)
    assert os.path.exists("old.txt"), "the last output has gone"


@case("lost", seconds=60)
def a_pools_initialiser_and_an_exit_function_change_nothing_for_a_look():
    """Both are the look's work, though neither is called by its thread."""
    script = """if True:
        import atexit, os, skerry as sk
        from concurrent.futures import ThreadPoolExecutor
        def job():
            atexit.register(os.remove, "a")
            ThreadPoolExecutor(initializer=os.remove, initargs=["b"]).submit(int).result()
        with sk.Mesh(1, dry_run=True, sandbox=False):
            sk.explain(job)
    """
    for name in "ab":
        Path(name).write_text("old")
    python("-c", script)
    assert all(map(os.path.exists, "ab")), "the last output has gone"


@case("lost", seconds=60)
def a_program_whose_launcher_drops_the_environment_writes_nothing_in_a_look():
    """Here that launcher is `env -i`."""
    with sk.Mesh(1):
        sk.explain(lambda: subprocess.run(["env", "-i", sys.executable, "-c", _WRITE]), show=False)
    assert not os.path.exists("out.zarr"), "sk.explain has really written"


@case("lost", seconds=60)
def a_program_that_a_look_starts_while_a_pool_grows_writes_nothing():
    """A pool's process must not be told of the look, but one that starts beside it must."""
    is_starting, has_run = threading.Event(), threading.Event()

    class Slow:
        def __reduce__(self):
            is_starting.set()
            has_run.wait(30)
            return int, ()

    def job():
        with ProcessPoolExecutor(1, get_context("spawn"), str, (Slow(),)) as pool:
            (thread := threading.Thread(target=pool.submit, args=(int,))).start()
            is_starting.wait()
            os.system(f'{sys.executable} -c "{_WRITE}"')
            has_run.set()
            thread.join()

    with sk.Mesh(1):
        sk.explain(job, show=False)
    assert not os.path.exists("out.zarr"), "sk.explain has really written"


@case("hang", seconds=120)
def a_script_that_has_used_s3_can_explain_a_job_that_opens_it():
    """The threads of S3's client do not survive a fork."""
    from tests.io.formats.cases_files import s3_server

    def job():
        sk.save(sk.open_zarr("s3://ocean/in") + sk.load("x") + opened, "x")

    with s3_server(), sk.Mesh(1, store="s3://ocean/saves"):
        sk.save(sk.ones(4), "x")
        sk.to_zarr(sk.ones(4), "s3://ocean/in")
        opened = sk.open_zarr("s3://ocean/in")
        assert "network=True" in str(sk.explain(job, show=False))
        assert "an array is written" in str(sk.explain(job, network=True, show=False))
        assert (sk.load("x").to_numpy() == 1).all()


@case("hang", seconds=120)
def a_job_that_opens_s3_with_no_network_is_not_left_to_retry():
    """The client's pauses are random, and now and then added up to the sandbox's patience."""
    from tests.io.formats.cases_files import s3_server

    pause = timedelta(minutes=1)
    slowly = {"retry_config": {"backoff": {"init_backoff": pause, "max_backoff": pause, "base": 2}}}

    def job():
        sk.open_zarr("s3://ocean/in", storage_options=slowly)

    with s3_server(), sk.Mesh(1):
        sk.to_zarr(sk.ones(4), "s3://ocean/in")
        assert "network=True" in str(sk.explain(job, show=False))


if __name__ == "__main__":
    main()
