"""An explained job changes nothing outside its sandbox, and ordinary jobs work inside it."""

import contextlib
import functools
import gzip
import logging
import os
import select
import signal
import socket
import sqlite3
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.pool import ThreadPool
from pathlib import Path

import dask.array
import numpy as np
import psutil
import pytest
import xarray as xr

import skerry as sk
from skerry.system.watchdog import comes_true
from skerry.tools.explaining.sandbox import Unavailable, kernel, process
from tests.support.stores import begun
from tests.tools.harmful_jobs import DATASET, JOBS, WRITE, contents, namespace, ours, total

pytestmark = pytest.mark.filterwarnings("ignore")
explain = functools.partial(sk.explain, show=False)
COMMAND = sys.executable, "-m", "skerry", "explain", "--mesh", "2"
each_job = pytest.mark.parametrize(("before", "job"), JOBS, ids=[job for _, job in JOBS])


@pytest.fixture(params=list(kernel.MEANS))
def means(request, monkeypatch, mesh):
    monkeypatch.setattr(kernel, "MEANS", {request.param: kernel.MEANS[request.param]})
    try:
        explain(int)
    except Unavailable as why:
        pytest.skip(str(why))
    return request.param


@each_job
def test_a_job_leaves_the_folder_as_it_was(means, unchanged, before, job):
    with contextlib.ExitStack() as stack:
        exec(before, names := namespace(stack))

        def run():  # Under Landlock the job's own writes fail. With an overlay it gets to its end.
            with contextlib.suppress(*[Exception] * (means == "Landlock")):
                exec(job, names)

        assert not (found := explain(run, past_reads=True)).stopped, found.notes


@each_job
def test_the_same_job_does_change_it_when_it_is_run(mesh, folder, before, job):
    old = contents()
    with contextlib.ExitStack() as stack:
        exec(f"{before}\n{job}", namespace(stack))
    assert contents() != old


def test_the_command_leaves_the_folder_as_it_was(unchanged, tmp_path):
    (script := tmp_path / "job.py").write_text(
        "import atexit, ctypes, shutil, icechunk, obstore.store, zarr, skerry as sk\n"
        "atexit.register(shutil.rmtree, 'out')\n"
        "ctypes.CDLL(None).unlink(b'old.txt')\n"
        "print('has begun', float(sk.ones(4).sum()))\n"
        "obstore.store.LocalStore('.').delete('old.npy')\n"
        "repository = icechunk.Repository.open(icechunk.local_filesystem_storage('repository'))\n"
        "with repository.transaction('main', message='new') as store:\n"
        "    zarr.create_array(store, shape=4, dtype=float)\n"
    )
    ended = subprocess.run([*COMMAND, "--past-reads", script], capture_output=True, text=True)
    assert "has begun 0.0" in ended.stderr


def test_what_the_caller_has_open_goes_on_as_before(means, folder):
    def job():
        assert source.read() == b"ld"
        with table:
            print(total(), file=table)
        with contextlib.suppress(sqlite3.Error), contextlib.closing(runs):
            runs.rollback()

    with open("old.txt", "rb", 0) as source, gzip.open("totals.gz", "wt") as table:
        runs = sqlite3.connect("old.db")
        runs.execute("INSERT INTO totals VALUES (2)")
        table.write("real"), source.read(1)
        explain(job, past_reads=True)
        assert source.read() == b"ld"
    runs.commit()
    assert list(runs.execute("SELECT * FROM totals")) == [(1,), (2,)]
    assert gzip.decompress(Path("totals.gz").read_bytes()) == b"real"


def test_the_callers_objects_and_mesh_are_unharmed(means, mesh):
    dataset, x, cached = ours(), sk.ones(4), functools.cache(lambda: sk.ones(4))

    def job():
        with mesh:
            dataset["sst"] -= cached().sum()
            dataset.load()
            with ThreadPoolExecutor(1) as pool:
                pool.submit(x.fill, 0).result()
            assert mesh.stats().peak_bytes

    assert not explain(job, past_reads=True).stopped
    assert float(dataset.sst.sum()) == float(x.sum()) == float(cached().sum()) == 4


@pytest.mark.parametrize("kind", ["tcp", "udp", "unix", "abstract", "connected"])
def test_no_running_server_is_reached(means, folder, kind):
    family = socket.AF_UNIX if kind in ("unix", "abstract") else socket.AF_INET
    form = family, socket.SOCK_DGRAM if kind == "udp" else socket.SOCK_STREAM
    with socket.socket(*form) as server, socket.socket(*form) as early:
        server.bind({"unix": "socket", "abstract": ""}.get(kind, ("127.0.0.1", 0)))
        if kind != "udp":
            server.listen()
        address, listening = server.getsockname(), server
        if kind == "connected":
            early.connect(address)
            listening = server.accept()[0]

        def job():
            with contextlib.suppress(OSError):
                if (client := early if kind == "connected" else socket.socket(*form)) is not early:
                    client.connect(address)
                client.send(b"delete")

        explain(job)
        assert not select.select([listening], [], [], 0)[0]
        explain(job, network=True)
        assert bool(select.select([listening], [], [], 0)[0]) == (kind in ("tcp", "udp"))


def test_with_the_network_a_job_stops_at_its_first_write(means, unchanged, capsys):
    def job():
        with contextlib.suppress(Exception):
            os.remove("old.txt")
        with contextlib.suppress(Exception):
            sk.to_zarr(sk.arange(10**6).cumsum(), "new.zarr")
        print("went on")

    found = explain(job, network=True)
    assert found.stopped and not found.refused and found.peak_bytes
    assert "an array is written" in str(found) and not capsys.readouterr().out


@pytest.mark.parametrize("option", [{"network": True}, {"sandbox": False}])
def test_zeros_are_made_up_only_where_they_can_reach_nothing(mesh, option):
    with pytest.raises(ValueError, match="past_reads needs the sandbox"):
        explain(total, past_reads=True, **option)


def test_a_sandbox_that_cannot_forbid_connections_tells_no_falsehood(means, monkeypatch, unchanged):
    monkeypatch.setattr(kernel, "_CALLS", None)
    assert explain(total, past_reads=True).stopped
    assert explain(lambda: sk.to_zarr(sk.ones(4), "new.zarr")).stopped


def test_with_no_sandbox_it_is_refused_and_the_advice_works(mesh, monkeypatch, folder):
    def forbidden(scratch, network):
        raise PermissionError("not here")

    def job():
        Path("begun").touch()
        sk.to_zarr(sk.ones(4), "new.zarr")
        Path("done").touch()

    monkeypatch.setattr(kernel, "MEANS", dict.fromkeys(kernel.MEANS, forbidden))
    old = contents()
    with pytest.raises(sk.PlanError, match=r"Landlock: not here.*sandbox=False"):
        explain(job)
    assert contents() == old and explain(sk.matmul, sk.eye(4), sk.eye(4)).operations
    assert explain(job, sandbox=False).stopped and contents().keys() - old.keys() == {"begun"}


@pytest.mark.parametrize("flag", ["--no-sandbox", "--network"])
def test_the_command_has_the_same_options(folder, flag):
    Path("job.py").write_text(
        "import os, sys, skerry as sk; flag = sys.argv[1]\n"
        "os.system('touch begun') if flag == 'network' else open('begun', 'w').close()\n"
        "sk.to_zarr(sk.ones(4), 'new.zarr'); os.system('touch done')"
    )
    old = contents()
    assert "an array is written" in subprocess.check_output(
        [*COMMAND, flag, "job.py", flag[2:]], text=True
    )
    assert list(contents().keys() - old.keys()) == ["begun"] * (flag == "--no-sandbox")


def test_landlock_takes_over_where_namespaces_are_forbidden(unchanged, tmp_path):
    """The limit that is set here is that of the test's own user namespace."""
    if subprocess.run(["unshare", "-Ur", "true"]).returncode:
        pytest.skip("this machine forbids them already")
    (script := tmp_path / "job.py").write_text("import os; os.remove('old.txt')")
    line = 'echo 0 > /proc/sys/user/max_user_namespaces && exec "$@"'
    words = "unshare", "-Ur", "sh", "-c", line, "sh", *COMMAND, script
    said = subprocess.run(words, capture_output=True, text=True).stderr
    if "Landlock:" in said:
        pytest.skip(said)
    assert "PermissionError" in said and "can write only within" in said and "job.py" in said


def sleepers(mark):
    return [x for x in psutil.process_iter(["cmdline"]) if x.info["cmdline"] == ["sleep", mark]]


def test_nothing_that_the_job_has_started_outlives_it(means, unchanged):
    mark = f"30.{time.time_ns()}"

    def job():
        threading.Timer(30, os.remove, ["old.txt"]).start()
        os.system(f"setsid sleep {mark} &")
        assert comes_true(lambda: sleepers(mark), 30)

    explain(job)
    assert not sleepers(mark)


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGINT])
def test_nor_does_anything_outlive_a_caller_that_is_ended(unchanged, tmp_path, how):
    mark = f"60.{time.time_ns()}"
    (script := tmp_path / "job.py").write_text(f"import os; os.system('touch done; sleep {mark}')")
    (temporary := tmp_path / "temporary").mkdir()
    environment = os.environ | {"TMPDIR": str(temporary)}
    hears = functools.partial(signal.signal, signal.SIGINT, signal.SIG_DFL)
    with subprocess.Popen([*COMMAND, script], env=environment, preexec_fn=hears) as caller:
        assert comes_true(lambda: sleepers(mark), 60, 0.1)
        caller.send_signal(how)
    assert comes_true(lambda: not (sleepers(mark) or os.listdir(temporary)), 30)


def test_a_job_that_hangs_is_given_up_and_the_advice_works(means, monkeypatch):
    monkeypatch.setattr(process, "TIMEOUT", 1.0)
    with ThreadPool(1) as pool:
        with pytest.raises(sk.PlanError, match=r"no progress.*sandbox=False"):
            explain(lambda: pool.apply(int))
        assert not explain(lambda: pool.apply(int), sandbox=False).stopped


@pytest.mark.parametrize("pause", [0, 4])
def test_but_not_one_that_computes_or_sleeps(mesh, monkeypatch, pause):
    def job():
        end = time.monotonic() + 4
        while time.monotonic() < end:
            time.sleep(pause) if pause else None

    monkeypatch.setattr(process, "TIMEOUT", 2.5)
    assert not explain(job).stopped


@pytest.mark.parametrize(
    ("job", "words"),
    [(lambda: os._exit(3), "exit code 3"), (lambda: os.kill(os.getpid(), 9), "Killed")],
)
def test_a_job_that_dies_says_how(means, job, words):
    with pytest.raises(sk.PlanError, match=words):
        explain(job)


def test_errors_and_output_come_back(means, capsys):
    class Local(KeyError):
        pass

    def job():
        print("é" * 100_000)
        handler.emit(logging.makeLogRecord({"msg": "logged"}))
        raise Local("sst")

    handler = logging.StreamHandler()
    with pytest.raises(KeyError, match=r"(?s)Local.*sst.*raise Local"):
        explain(job)
    assert capsys.readouterr() == ("é" * 100_000 + "\n", "logged\n")


def test_ordinary_jobs_work_after_the_fork(means, unchanged):
    ways = {"chunks": {}, "chunked_array_type": "skerry"}

    def job():
        assert dask.array.ones(8, chunks=2).sum().compute() == 8
        DATASET.to_zarr(own := f"{tempfile.mkdtemp()}/in.zarr")
        DATASET.to_netcdf(f"{own}.nc")
        fresh = [xr.open_dataset(x, **ways) for x in (own, f"{own}.nc", "old.zarr", "old.nc")]
        sum(fresh + opened).to_zarr("new.zarr")

    opened = [xr.open_dataset(x, **ways) for x in ("old.zarr", "old.nc")]
    dask.array.ones(8, chunks=2).sum().compute()
    found = explain(job)
    assert not found.stopped and found.bytes_read
    assert float(sum(opened).sst.sum()) == 20


@pytest.mark.parametrize("machines", [1, 2])
def test_a_job_loads_from_the_store_and_saves_nothing(means, tmp_path, machines):
    with sk.Mesh(2, machines=machines, store=begun(tmp_path / "saves")):
        sk.save(sk.ones(8), "state")
        assert not explain(lambda: sk.save(sk.load("state") + 1, "state")).stopped
        np.testing.assert_array_equal(sk.load("state"), np.ones(8))


def test_it_works_beside_a_thread_that_keeps_the_mesh_busy(means, unchanged):
    x, is_over = sk.ones(1000), threading.Event()

    def work():
        while not is_over.is_set():
            assert float((x + 1).sum()) == 2000 and xr.open_zarr("old.zarr", chunks=None).sst.sum()

    with ThreadPoolExecutor(1) as pool:
        busy = pool.submit(work)
        try:
            for _ in range(10):
                assert explain(lambda: x[:4] + sk.open_zarr("old.zarr", "sst")).bytes_read
        finally:
            is_over.set()
        busy.result()


def test_it_says_that_another_processs_work_is_left_out(means, unchanged, capsys):
    explain(lambda: subprocess.run([sys.executable, "-c", WRITE], check=True))
    assert "leaves out the work of a process" in capsys.readouterr().err


def test_a_write_beyond_the_overlays_is_refused_by_name(means, folder, monkeypatch, tmp_path):
    (tmp_path / "other").mkdir()
    monkeypatch.chdir(tmp_path / "other")
    monkeypatch.setattr(tempfile, "tempdir", os.getcwd())
    monkeypatch.setenv("HOME", os.getcwd())
    with pytest.raises(PermissionError if means == "Landlock" else sk.PlanError, match="sandbox=F"):
        explain(os.remove, folder / "old.txt")
    assert (folder / "old.txt").exists()
