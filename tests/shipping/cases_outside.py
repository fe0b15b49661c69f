"""A function that uses a file, a server or a program gives NumPy's answer, or a clear refusal.

Each case runs with `pure=False`, and again without it.
"""

import contextlib
import ctypes
import functools
import http.server
import os
import runpy
import shutil
import signal
import sqlite3
import subprocess
import sys
import textwrap
import threading
import time
from concurrent.futures import CancelledError
from pathlib import Path

import fsspec
import joblib
import numpy as np
import psutil
import xarray as xr
import zarr

import skerry as sk
from tests.cluster.cases_dask_waits import ending_all_that_is_started, local_client
from tests.cluster.cases_sites import show_python_to_other_accounts
from tests.support.cases import TRIGGER, Skipped, case, main, own_network

NEW_MOUNTS, NOBODY = 0x20000, 62345


def both_ways(function):
    """Give it each `pure` in a folder of its own. Only the default may end in a refusal."""

    @functools.wraps(function)
    def run():
        for pure in False, None:
            os.mkdir(str(pure))
            with contextlib.chdir(str(pure)):
                try:
                    function(pure)
                except RuntimeError as error:
                    if pure is False or "pure=False" not in str(error):
                        raise

    return run


def python(code):
    return [sys.executable, "-c", textwrap.dedent(code)]


def assert_each_call_keeps_its_gain(change, function):
    """Change the gain to 1, 2 and 3, and apply the function after each change."""
    wanted, results = [], []
    for gain in 1, 2, 3:
        change(gain)
        wanted.append(float(function(np.ones(4)).max()))
        results.append(sk.map_blocks(function, sk.ones(4), dtype=float))
    assert wanted == [1, 2, 3], f"the case is at fault, as NumPy gave {wanted}"
    for gain, result in zip(wanted, results):
        assert (found := float(result.max())) == gain, f"got {found} for {gain}, with no error"


def write_gain(gain):
    os.makedirs("tables", exist_ok=True)
    Path("tables/gain.txt").write_text(str(gain))


def read_gain(path="tables/gain.txt"):
    return float(Path(path).read_text())


def show_python_to_all():
    if os.geteuid() or ctypes.CDLL(None).unshare(NEW_MOUNTS):
        raise Skipped("it needs root, for another account")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    show_python_to_other_accounts()


@case("lost", seconds=90)
@both_ways
def committed_rows_stay_in_a_database_that_a_function_reads(pure):
    """Nothing may open the script's database again, as closing it would drop SQLite's locks."""
    with contextlib.closing(sqlite3.connect("lab.db")) as database:
        database.executescript(
            "pragma journal_mode=wal; create table gain(v); insert into gain values (2);"
            "create table results(year, v)"
        )
    zarr.create_array("sst", data=np.arange(6.0)[:, None] + np.zeros(2 * 10**6), chunks=(1, 10**6))
    job = f"""
        import contextlib, os, sqlite3, skerry as sk
        database = sqlite3.connect("lab.db")
        database.execute("select * from results").fetchall()
        def calibrate(block):
            with contextlib.closing(sqlite3.connect("lab.db")) as own:
                return block * own.execute("select v from gain").fetchone()[0]
        with sk.Mesh(1, pure={pure}):
            y = sk.map_blocks(calibrate, sk.open_zarr("sst").rechunk((1, 10**6)), dtype=float)
            if {TRIGGER}:
                means = [float(y[year].mean()) for year in range(3)]
            else:
                means = y[:3].mean(axis=1).to_numpy().tolist()
        database.executemany("insert into results values (?, ?)", enumerate(means))
        database.commit()
        os.kill(os.getpid(), 9)
    """
    done = subprocess.run(python(job), stderr=subprocess.PIPE, text=True, check=False)
    if done.returncode != -signal.SIGKILL:
        raise RuntimeError(done.stderr)
    with contextlib.closing(sqlite3.connect("lab.db")) as database:
        rows = database.execute("select * from results").fetchall()
    assert rows == [(0, 0.0), (1, 2.0), (2, 4.0)], f"the committed rows are now {rows}"


@case("wrong", seconds=120)
@both_ways
def shell_script_of_a_function_sees_every_file(pure):
    """The shell gets a signal as each child ends, which must not fail a test for a file."""
    if not shutil.which("dash"):
        raise Skipped("it needs dash, which is /bin/sh on Debian and Ubuntu")
    counts = [200 if day == 1 else 3 for day in range(64)]
    for day, count in enumerate(counts):
        os.mkdir(f"day{day}")
        for k in range(count):
            Path(f"day{day}/{k}.txt").write_text("1\n")

    def total(block):
        end = "&" if TRIGGER else ";"
        loop = f'for f in day{block[0, 0]}/*; do [ -f "$f" ] || continue; cat "$f" {end} done; wait'
        said = subprocess.check_output(["dash", "-c", loop])
        return np.full_like(block, sum(map(int, said.split())))

    days = np.arange(64, dtype=np.int16)[:, None] + np.zeros(2**18, np.int16)
    assert total(days[1:2]).max() == 200, "the case is at fault"
    with sk.Mesh(1, pure=pure):
        found = sk.map_blocks(total, sk.asarray(days).rechunk((1, -1)), dtype=days.dtype)
        found = found.max(axis=1).to_numpy().tolist()
        assert found == counts, f"got {found[:3]} for {counts[:3]}, with no error"


@case("wrong", seconds=60)
@both_ways
def program_that_is_run_in_a_linked_folder_gets_the_link_of_its_call(pure):
    for gain in 1, 2, 3:
        os.mkdir(f"run{gain}")
        Path(f"run{gain}/gain.txt").write_text(str(gain))

    def relink(gain):
        subprocess.run(["ln", "-sfn", f"run{gain}", "latest"], check=True)

    def scaled(block):
        folder, name = ("latest", "gain.txt") if TRIGGER else (None, "latest/gain.txt")
        return block * float(subprocess.check_output(["cat", name], cwd=folder))

    with sk.Mesh(1, pure=pure):
        assert_each_call_keeps_its_gain(relink, scaled)


@case("wrong", seconds=60)
@both_ways
def table_that_a_declared_module_keeps_mapped_is_that_of_each_call(pure):
    os.mkdir("tables")
    np.save("tables/gain.npy", np.zeros(4))
    load = f"np.load({os.path.abspath('tables/gain.npy')!r}, mmap_mode='r')"
    Path("calibration.py").write_text(
        f"import numpy as np\nTABLE = {load}\n"
        f"def scaled(block): return block * {'TABLE' if TRIGGER else load}[0]\n"
    )
    sys.path.insert(0, os.getcwd())
    sys.modules.pop("calibration", None)
    import calibration

    with sk.Mesh(1, imports=["calibration"], pure=pure):
        assert float(sk.map_blocks(calibration.scaled, sk.ones(4), dtype=float).max()) == 0
        assert_each_call_keeps_its_gain(
            lambda gain: np.save("tables/gain.npy", np.full(4, float(gain))), calibration.scaled
        )


@case("wrong", seconds=60)
@both_ways
def second_function_that_asks_a_server_has_one_version(pure):
    """fsspec has kept its connection from the first."""
    own_network()
    offset = [1]

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            self.send_response(200)
            self.send_header("Content-Length", "1")
            self.end_headers()
            self.wfile.write(b"%d" % offset[0])

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    url = f"http://127.0.0.1:{server.server_port}/offset"
    zarr.create_array("rows", data=np.arange(6000.0)[:, None] + np.zeros(1000), chunks=(100, 1000))

    def add(block):
        asks = block[0, 0] % 1000 == 700
        return block + (float(fsspec.filesystem("http").cat_file(url)) if asks else 0)

    def applied():
        return sk.map_blocks(add, sk.open_zarr("rows").rechunk((100, -1)), dtype=float)

    with sk.Mesh(1, pure=pure):
        if TRIGGER:
            assert float(applied()[700].max()) == 701
        y = applied()
        first = y[:3000].max(axis=1).to_numpy()[700] - 700
        offset[0] = 2
        with contextlib.suppress(RuntimeError):
            second = y[3000:].max(axis=1).to_numpy()[700] - 3700
            assert first == second, f"one array has offsets of {first} and {second}"


@case("wrong", seconds=60)
@both_ways
def removal_that_fails_hides_no_file_of_its_folder(pure):
    def scaled(block):
        os.makedirs(scratch := f"tables/scratch{os.getpid()}")
        (os.removedirs if TRIGGER else os.rmdir)(scratch)
        return block * read_gain()

    with sk.Mesh(1, pure=pure):
        assert_each_call_keeps_its_gain(write_gain, scaled)


@case("wrong", seconds=90)
@both_ways
def pool_that_began_in_local_map_reads_the_files_of_each_call(pure):
    write_gain(0)
    path = os.path.abspath("tables/gain.txt")

    def scaled(block):
        return block * joblib.Parallel(2)(joblib.delayed(read_gain)(path) for _ in range(2))[0]

    with sk.Mesh(1, pure=pure):
        if TRIGGER:
            x = sk.ones(4)
            sk.local_map(lambda comm, block: scaled(block), x, placements=x.placements)
        assert_each_call_keeps_its_gain(write_gain, scaled)


@case("wrong", seconds=60)
@both_ways
def made_up_data_of_the_trial_stays_out_of_a_cache_on_disk(pure):
    data = np.ones((6, 5))
    data[:, 0] = -999
    os.mkdir("cache")

    def without_land(block):
        if not os.path.exists("cache/land.npy"):
            np.save("cache/land.npy", np.flatnonzero(block[0] == -999))
        return np.where(np.isin(np.arange(block.shape[1]), np.load("cache/land.npy")), 0, block)

    def total(field):
        return xr.apply_ufunc(without_land, field, dask="parallelized").sum().item()

    wanted = total(xr.DataArray(data, dims=("time", "x")))
    if TRIGGER:
        os.remove("cache/land.npy")
    with sk.Mesh(1, pure=pure), contextlib.suppress(RuntimeError, sk.PlanError):
        found = total(xr.DataArray(sk.asarray(data), dims=("time", "x")).chunk(time=2))
        assert found == wanted, f"got {found} for {wanted}, with no error"
    assert not os.path.exists("cache/land.npy") or np.load("cache/land.npy").tolist() == [0]


@case("wrong", seconds=60)
@both_ways
def flag_that_is_set_after_a_cancellation_does_not_change_the_result(pure):
    def scaled(block):
        gain, end = 2 if os.path.exists("use_new_gain") else 1, time.monotonic() + 0.4
        Path("scratch/began").touch()
        while time.monotonic() < end:
            pass
        return block * gain

    def cancel_once_begun():
        while not os.path.exists("scratch/began"):
            time.sleep(0.01)
        mesh.cancel()

    os.mkdir("scratch")
    with sk.Mesh(1, pure=pure) as mesh:
        y = sk.map_blocks(scaled, sk.ones(8).rechunk(1), dtype=float)
        if TRIGGER:
            (thread := threading.Thread(target=cancel_once_begun)).start()
            with contextlib.suppress(CancelledError):
                y.to_numpy()
            thread.join()
        Path("use_new_gain").touch()
        with contextlib.suppress(RuntimeError):
            assert (found := y.to_numpy()).max() == 1, f"got {found} for ones, with no error"


@case("wrong", seconds=60)
@both_ways
def late_persist_excuses_no_change_that_the_script_made_before_it(pure):
    os.mkdir("inputs")

    def scaled(block):
        time.sleep(0.3)
        return block * sum(name.endswith(".nc") for name in os.listdir("inputs"))

    with ending_all_that_is_started(), sk.Mesh(1, pure=pure):
        results = []
        for count in 1, 2, 3:
            Path(f"inputs/{count}.nc").touch()
            results.append(sk.map_blocks(scaled, sk.ones(4), dtype=float))
        if TRIGGER:
            loop = "while :; do : > inputs/next.part; rm inputs/next.part; sleep 0.05; done"
            subprocess.Popen(["sh", "-c", loop])
        for count, result in enumerate(results, 1):
            with contextlib.suppress(RuntimeError):
                found = float(result.persist().max())
                assert found == count, f"got {found} for {count}, with no error"


@case("wrong", seconds=60)
@both_ways
def program_in_a_container_reads_its_bound_folder_as_at_the_call(pure):
    if subprocess.run(["unshare", "-rm", "true"]).returncode:
        raise Skipped("it needs a mount namespace")

    def scaled(block):
        line = f"mount -n --bind tables /mnt; cat {'/mnt' if TRIGGER else 'tables'}/gain.txt"
        return block * float(subprocess.check_output(["unshare", "-rm", "sh", "-c", line]))

    with sk.Mesh(1, pure=pure):
        assert_each_call_keeps_its_gain(write_gain, scaled)


@case("wrong", seconds=60)
@both_ways
def settings_in_a_packages_first_file_are_those_of_each_call(pure):
    os.mkdir("settings")
    path = Path("settings", "__init__.py" if TRIGGER else "current.py")
    with sk.Mesh(1, pure=pure):
        assert_each_call_keeps_its_gain(
            lambda gain: path.write_text(f"GAIN = {gain}\n"),
            lambda block: block * runpy.run_path(str(path))["GAIN"],
        )


@case("wrong", seconds=60)
@both_ways
def listing_of_the_scripts_folder_is_not_taken_for_an_import(pure):
    os.mkdir("job")
    sys.path.insert(0, os.path.abspath("job"))
    with sk.Mesh(1, pure=pure):
        assert_each_call_keeps_its_gain(
            lambda gain: Path(f"job/{gain}.nc").touch(),
            lambda block: block * len(os.listdir(sys.path[0] if TRIGGER else sys.path[0] + "/")),
        )


@case("wrong", seconds=90)
@both_ways
def program_that_the_kernel_hides_reads_the_files_of_each_call(pure):
    """It may be executed but not read, and joblib runs it for an ordinary account."""
    show_python_to_all()
    os.chmod(shutil.copy(shutil.which("cat"), "model"), 0o711)
    os.chown(".", NOBODY, NOBODY)
    job = f"""
        import os, subprocess, joblib, skerry as sk
        from pathlib import Path
        os.mkdir("tables")
        words = [os.path.abspath("model"), os.path.abspath("tables/gain.txt")]
        def scaled(block):
            calls = [joblib.delayed(subprocess.check_output)(words)] * 2
            return block * float(joblib.Parallel({2 if TRIGGER else 1})(calls)[0])
        with sk.Mesh(1, pure={pure}):
            results = []
            for gain in 1, 2, 3:
                Path("tables/gain.txt").write_text(str(gain))
                results.append(sk.map_blocks(scaled, sk.ones(4), dtype=float))
            for gain, result in enumerate(results, 1):
                try:
                    print(int(result.max()))
                except RuntimeError:
                    print(gain * {pure is None})
    """
    homes = dict.fromkeys(("HOME", "TMPDIR", "XDG_CACHE_HOME"), os.getcwd())
    account = {"user": NOBODY, "group": NOBODY, "extra_groups": []}
    found = subprocess.check_output(python(job), env=os.environ | homes, text=True, **account)
    assert found.split() == ["1", "2", "3"], f"got {found.split()} for 1, 2 and 3, with no error"


@case("wrong", seconds=120)
@both_ways
def function_does_not_go_without_a_file_that_only_the_scripts_machine_has(pure):
    own_network()
    os.makedirs("laptop/job")
    Path("laptop/job/correction1.txt").write_text("7")

    def corrected(block):
        file = Path(f"correction{block[0, 0]}.txt")
        return block + (int(file.read_text()) if file.exists() else 0)

    days = np.arange(64, dtype=np.int16)[:, None] + np.zeros(2**18, np.int16)
    with ending_all_that_is_started():
        client = local_client(0)
        line = "mount -n -t tmpfs none laptop; " * TRIGGER + 'exec "$@"'
        worker = "-m", "dask", "worker", client.scheduler.address, "--nthreads=1", "--no-dashboard"
        subprocess.Popen(["unshare", "-m", "sh", "-ec", line, "sh", sys.executable, *worker])
        with (
            sk.Mesh(1, cluster=client, queue_timeout=60, pure=pure),
            contextlib.chdir("laptop/job"),
        ):
            with contextlib.suppress(RuntimeError, sk.PlanError):
                y = sk.map_blocks(corrected, sk.asarray(days).rechunk((1, -1)), dtype=days.dtype)
                found = y.max(axis=1).to_numpy()[:3].tolist()
                assert found == [0, 8, 2], f"got {found} for [0, 8, 2], with no error"


@case("hang", seconds=240)
@both_ways
def many_files_of_a_function_hide_no_lost_worker(pure):
    days = 10000
    for day in range(days):
        Path(f"{day}.txt").write_text("1")

    def read_day(day):
        return float(file.read_text()) if (file := Path(f"{day}.txt")).exists() else np.nan

    class TooLate(BaseException):
        pass

    def give_up(*_):
        raise TooLate

    with sk.Mesh(2, pure=pure) as mesh:
        x = sk.arange(days)
        y = sk.apply_gufunc(read_day, "()->()", x, output_dtypes=float, vectorize=True)
        if TRIGGER:
            Path("job.log").touch()
        (killer := threading.Timer(8, psutil.Process(mesh.workers[1].pid).kill)).start()
        signal.signal(signal.SIGALRM, give_up)
        signal.alarm(40)
        try:
            assert float(y.sum()) == days
        except sk.MeshError:
            pass
        except TooLate:
            raise AssertionError("there was no answer or error 32 s after the kill") from None
        finally:
            signal.alarm(0)
            killer.cancel()


if __name__ == "__main__":
    main()
