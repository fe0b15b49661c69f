"""Where two features cross: explaining, dry runs, printing, imports and the working folder.

Each case asserts what is right. One that may honestly be mended by a refusal accepts that too.
"""

import collections
import contextlib
import ctypes
import functools
import io
import mmap
import os
import shutil
import sqlite3
import subprocess
import sys
import tarfile
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import h5py
import numpy as np
import pytest
import xarray as xr
from netCDF4 import Dataset
from xarray.core import indexing

import skerry as sk
from tests.support.cases import case, main
from tests.support.stores import begun, kept_by

SKERRY = {"chunked_array_type": "skerry"}
REFUSALS = sk.MeshError, sk.StoreError, sk.PlanError, ValueError, TypeError


def store(name="saves"):
    return begun(f"file://{os.path.abspath(name)}")


def python(*words, seconds=80):
    return subprocess.run([sys.executable, *words], capture_output=True, text=True, timeout=seconds)


# Explanations and dry runs must change nothing


@case("lost", seconds=60)
def a_job_that_was_explained_first_really_saves():
    """A stand-in that the job has kept in a cache does not turn the real job into a dry run."""
    xr.Dataset({"sst": (("time", "x"), np.ones((40, 50)))}).to_zarr("in.zarr")

    @functools.cache
    def archive():
        return xr.open_zarr("in.zarr", **SKERRY)

    def job():
        sk.save(archive().sst.data + 1, "result")

    with sk.Mesh(2, store=store()):
        sk.save(sk.zeros((40, 50)), "result")  # last week's
        sk.explain(job, show=False)
        try:
            job()
        except REFUSALS:
            return
        assert (sk.load("result").to_numpy() == 2).all(), "save returned, and nothing was saved"


@case("lost", seconds=60)
def explain_saves_nothing_from_any_kind_of_dict():
    """`sk.explain` saves nothing, though the arrays are in a subclass of `dict`."""

    def step(state):
        state["t"] += 1
        sk.save(state, "state")

    with sk.Mesh(2, store=store()):
        sk.save({"t": sk.full(8, 7.0)}, "state")  # the end of a long run
        with contextlib.suppress(*REFUSALS):
            sk.explain(step, collections.OrderedDict(t=sk.zeros(8)), show=False)
        found = sk.load("state")["t"].to_numpy()
    assert (found == 7).all(), f"the saved state is now {found}"


@case("wrong", seconds=60)
def explain_leaves_no_zeros_in_the_users_dataset():
    """The zeros that `past_reads=True` gives to `load()` do not stay in the real dataset."""
    with sk.Mesh(2):
        ds = xr.Dataset({"sst": (("time", "x"), sk.full((40, 50), 15.0))})
        with contextlib.suppress(*REFUSALS):
            sk.explain(lambda ds: ds.load().mean(), ds, past_reads=True, show=False)
        mean = float(ds.sst.mean())
    assert mean == 15, f"the mean of the user's dataset is now {mean}"


@case("promise", seconds=60)
def explain_does_not_close_the_real_store():
    """After explaining a job that says `with mesh:`, the real mesh can still save and load."""

    def job(mesh):
        with mesh:
            sk.save(sk.ones(8) + 1, "result")

    with sk.Mesh(2, machines=2, store=begun("saves")) as mesh:
        x = sk.ones(8)
        sk.explain(job, mesh, show=False)
        sk.save(x, "x")
        assert (sk.load("x").to_numpy() == 1).all()


@case("lost", seconds=60)
def a_dry_run_does_not_swallow_another_threads_save():
    """A real job's save is made or refused, while another thread is in a dry run's block."""
    sizing, returned = threading.Event(), threading.Event()

    def job():
        sizing.wait()
        with contextlib.suppress(*REFUSALS):
            sk.save(sk.ones(8), "result")
            returned.set()

    mesh = sk.Mesh(2, store=store())
    sk.save(sk.zeros(8), "result")
    (thread := threading.Thread(target=job)).start()
    with sk.Mesh((16, 32), dry_run=True, sandbox=False):
        sizing.set()
        thread.join()
    found = sk.load("result").to_numpy()
    mesh.close()
    assert not returned.is_set() or (found == 1).all(), "save returned, and nothing was saved"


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


@case("promise", seconds=60)
def a_dry_runs_block_does_not_run_the_job_for_real():
    """A dry run's block saves nothing, though the job's input was opened before it."""
    with sk.Mesh(2, store=store()):
        sst = sk.ones((40, 50))
        sk.save(sst, "result")
        with contextlib.suppress(*REFUSALS), sk.Mesh((16, 32), dry_run=True, sandbox=False):
            sk.save(sst + 1, "result")
        assert (sk.load("result").to_numpy() == 1).all(), "the dry run saved over the result"


# Workers import the user's modules


@case("crash", seconds=90)
def a_module_that_uses_the_mesh_as_it_is_imported_starts_no_more_meshes():
    """A module that applies one of its own functions as it is imported starts only its own mesh."""
    Path("common.py").write_text(
        "import skerry as sk\n"
        "def double(block):\n"
        "    return 2 * block\n"
        "with open('meshes', 'a+') as log:\n"
        "    log.seek(0)\n"
        "    if len(log.read()) < 5:\n"
        "        with sk.Mesh(1):\n"
        "            print('m', end='', file=log, flush=True)\n"
        "            MASK = sk.apply_gufunc(double, '()->()', sk.ones(4)).to_numpy()\n"
    )
    python("-c", "import common")
    depth = len(Path("meshes").read_text())
    assert depth == 1, f"workers started meshes of their own, {depth} deep"


# Printing, folders and copies


@case("wrong", seconds=90)
def a_script_that_formats_its_results_fails_when_a_worker_dies():
    """`str` and `format` are reads, so a script whose worker dies does not end with status 0."""
    Path("job.py").write_text(
        "import os, skerry as sk\n"
        "with sk.Mesh(2) as mesh, open('totals.csv', 'w') as table:\n"
        "    totals = [sk.full(10**6, float(year)).sum() for year in range(3)]\n"
        "    os.kill(mesh.workers[1].pid, 9)\n"
        "    for year, total in enumerate(totals):\n"
        "        print(f'{year},{total:.1f}', file=table)\n"
    )
    status, table = python("job.py").returncode, Path("totals.csv").read_text()
    assert status or table == "0,0.0\n1,1000000.0\n2,2000000.0\n", f"status 0, with {table!r}"


class Raw(xr.backends.BackendArray):
    """As in xarray's guide to backends, it keeps its file's name as it was given."""

    shape, dtype = (40, 50), np.dtype(float)

    def __init__(self, path):
        self.path = path

    def __getitem__(self, key):
        basic = indexing.IndexingSupport.BASIC
        return indexing.explicit_indexing_adapter(key, self.shape, basic, self.read)

    def read(self, key):
        return np.fromfile(self.path).reshape(self.shape)[key]


class RawBackend(xr.backends.BackendEntrypoint):
    def open_dataset(self, filename_or_obj, *, drop_variables=None):
        return xr.Dataset({"sst": (("y", "x"), indexing.LazilyIndexedArray(Raw(filename_or_obj)))})


@case("wrong", seconds=60)
def each_folder_gives_its_own_file_whatever_the_backend():
    """A loop that changes into each run's folder, and opens a bare name, gets that run's data."""
    top, means = Path.cwd(), []
    for run in range(3):
        (top / f"run-{run}").mkdir()
        np.full(Raw.shape, float(run)).tofile(top / f"run-{run}/sst.raw")
    os.chdir(top / "run-0")  # where the first array would start a mesh
    with sk.Mesh(2):
        for run in range(3):
            os.chdir(top / f"run-{run}")
            ds = xr.open_dataset("sst.raw", engine=RawBackend, chunks={}, **SKERRY)
            means.append(float(ds.sst.mean()))
    assert means == [0, 1, 2], f"the runs' means are {means}"


@case("wrong", seconds=60)
def a_copied_store_does_not_show_its_old_version_for_ever():
    """In a store whose links a copy has made folders, `<store>/<name>` follows the next save."""
    with sk.Mesh(2, store=store("scratch")):
        sk.save({"t": sk.zeros(8)}, "state")
    shutil.copytree("scratch", "project")
    with sk.Mesh(2, store=store("project")):
        try:
            sk.save({"t": sk.ones(8)}, "state")
        except REFUSALS:
            return
    found = xr.open_zarr("project/state", consolidated=False, chunks=None).t.values
    assert (found == 1).all(), f"xarray finds {found}"


@case("promise", seconds=60)
def explaining_leaves_no_new_template_behind():
    """The real job does not find a template of NumPy's data where its output is to go."""

    def job():
        xr.Dataset(coords={"x": np.arange(4)}).to_zarr("out.zarr")
        xr.Dataset({"sst": ("x", sk.ones(4))}).to_zarr("out.zarr", mode="a")

    with sk.Mesh(1):
        sk.explain(job, show=False)
    assert not os.path.exists("out.zarr"), "sk.explain has made the job's output"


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
def a_table_that_was_open_before_a_look_gets_no_zeros():
    """The look has not seen it opened."""
    with open("totals.csv", "w") as table, sk.Mesh(1), contextlib.suppress(*REFUSALS):
        sk.explain(lambda: print(float(sk.ones(4).sum()), file=table), past_reads=True, show=False)
    assert not Path("totals.csv").read_text(), "it has a total that was made up"


@case("lost", seconds=60)
def a_file_that_was_open_before_a_look_gets_no_zeros():
    """Here that is a mapping, whose writes make no call that could be judged."""
    np.save("totals.npy", np.ones(4))
    totals = np.load("totals.npy", mmap_mode="r+")
    with sk.Mesh(1), contextlib.suppress(*REFUSALS):
        sk.explain(lambda: np.copyto(totals, sk.ones(4).to_numpy()), past_reads=True, show=False)
    assert np.load("totals.npy").all(), "the last output has gone"


@case("lost", seconds=60)
def a_block_leaves_no_new_note_that_planned_work_is_finished():
    """The write raises, so the note is never reached."""
    with sk.Mesh(1, dry_run=True, sandbox=False), pytest.raises(sk.PlanError, match="past_writes"):
        sk.to_zarr(sk.ones(4), "1998.zarr")
        Path("progress.json").write_text("[1998]")
    assert not os.path.exists("progress.json"), "the real job will skip that year"


@case("lost", seconds=60)
def a_block_leaves_no_note_in_bytes_that_planned_work_is_finished():
    """The write raises, so the note is never reached."""
    with sk.Mesh(1, dry_run=True, sandbox=False), pytest.raises(sk.PlanError, match="past_writes"):
        sk.to_zarr(sk.ones(4), "1998.zarr")
        np.save("progress.npy", [1998])
    assert not os.path.exists("progress.npy"), "the real job will skip that year"


@case("lost", seconds=60)
def a_block_adds_no_planned_year_to_a_list_that_was_open_before_it():
    """The write raises, so the note is never reached."""
    with (
        open("done.txt", "a") as done,
        sk.Mesh(1, dry_run=True, sandbox=False),
        pytest.raises(sk.PlanError, match="past_writes"),
    ):
        sk.to_zarr(sk.ones(4), "1998.zarr")
        print(1998, file=done)
    assert not Path("done.txt").read_text(), "the real job will skip that year"


@case("lost", seconds=60)
def a_block_adds_no_planned_year_to_the_list_of_finished_ones():
    """The write raises, so the note is never reached."""
    Path("done.txt").write_text("1997\n")
    with sk.Mesh(1, dry_run=True, sandbox=False), pytest.raises(sk.PlanError, match="past_writes"):
        sk.to_zarr(sk.ones(4), "1998.zarr")
        with open("done.txt", "a") as done:
            print(1998, file=done)
    assert Path("done.txt").read_text() == "1997\n", "the real job will skip that year"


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
def a_mapping_that_a_look_has_made_swallows_no_later_write():
    """It is a mapping of the real file, or is refused."""
    Path("old.raw").write_bytes(b"old")
    with contextlib.suppress(*REFUSALS):
        with sk.Mesh(1, dry_run=True, sandbox=False), open("old.raw", "r+b") as file:
            mapping = mmap.mmap(file.fileno(), 0)
        mapping[:] = b"new"
        assert Path("old.raw").read_bytes() == b"new", "the write returned, but is not there"


@case("lost", seconds=60)
def a_part_of_a_file_that_a_look_has_opened_swallows_no_later_write():
    """A bare block is refused before it can open it, and a write after the block is made."""
    with h5py.File("old.h5", "w") as file:
        file["sst"] = np.zeros(4)
    with pytest.raises(sk.PlanError, match=r"sk\.explain"), sk.Mesh(1, dry_run=True):
        h5py.File("old.h5", "a")
    with h5py.File("old.h5", "a") as file:
        file["sst"][:] = 7
    assert h5py.File("old.h5")["sst"][0] == 7, "the write returned, but is not there"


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
def rows_outlast_an_explained_job_that_closes_their_connection():
    """Cause: its row is refused, so it closes without its commit."""

    def job():
        with contextlib.closing(runs), runs:
            runs.execute("INSERT INTO years VALUES (?)", [float(sk.ones(4).sum())])

    runs = sqlite3.connect("runs.db")
    runs.executescript("CREATE TABLE years (year); BEGIN; INSERT INTO years VALUES (1998)")
    with sk.Mesh(1), contextlib.suppress(sqlite3.OperationalError):
        sk.explain(job, show=False, past_reads=True)
    with contextlib.suppress(sqlite3.ProgrammingError):  # Only its owner may commit the row.
        runs.commit()
    rows = list(sqlite3.connect("runs.db").execute("SELECT * FROM years"))
    assert rows == [(1998,)], f"the table holds {rows}"


@case("lost", seconds=60)
def a_database_that_the_job_attaches_gets_no_zeros_from_an_explanation():
    """SQLite opens it in C."""

    def job():
        total = float(sk.ones(4).sum())
        with sqlite3.connect(":memory:") as own:
            own.execute("ATTACH 'runs.db' AS old")
            own.execute("UPDATE totals SET total = ?", [total])

    runs = sqlite3.connect("runs.db")
    runs.execute("CREATE TABLE totals AS SELECT 4 AS total")
    with sk.Mesh(1), contextlib.suppress(sqlite3.OperationalError):
        sk.explain(job, show=False, past_reads=True)
    assert (rows := list(runs.execute("SELECT * FROM totals"))) == [(4,)], f"it holds {rows}"


@case("lost", seconds=60)
def a_database_that_is_only_attached_gets_no_zeros_from_an_explanation():
    """Cause: a connection was guarded only if its main database was an old file."""

    def job():
        with runs:
            runs.execute("UPDATE totals SET total = ?", [float(sk.ones(4).sum())])

    runs = sqlite3.connect(":memory:")
    runs.executescript("ATTACH 'runs.db' AS old; CREATE TABLE old.totals AS SELECT 4 AS total")
    with sk.Mesh(1), contextlib.suppress(sqlite3.OperationalError):
        sk.explain(job, show=False, past_reads=True)
    assert (rows := list(runs.execute("SELECT * FROM totals"))) == [(4,)], f"it holds {rows}"


def database_with_a_waiting_row():
    runs = sqlite3.connect("runs.db", timeout=0)
    runs.executescript("CREATE TABLE years (year); BEGIN; INSERT INTO years VALUES (1998)")
    return runs


@case("lost", seconds=60)
def rows_outlast_an_explained_job_that_begins_again_after_its_commit_has_failed():
    """Cause: a `BEGIN` after a `COMMIT` is taken to end the transaction, though both may fail."""

    def job():
        with contextlib.suppress(sqlite3.OperationalError):
            runs.commit()
        runs.execute("BEGIN")

    runs, reader = database_with_a_waiting_row(), sqlite3.connect("runs.db")
    reader.executescript("BEGIN; SELECT * FROM years")
    with sk.Mesh(1), contextlib.suppress(sqlite3.OperationalError):
        sk.explain(job, show=False)
    assert list(runs.execute("SELECT * FROM years")), "the row has gone"


@case("wrong", seconds=60)
def a_real_rollback_works_after_an_explained_job_has_turned_query_only_off():
    """Cause: the connection is taken for another, so it keeps the look's authoriser."""

    def job():
        runs.execute("PRAGMA query_only = 1")
        runs.execute("SELECT * FROM years").fetchall()
        runs.execute("PRAGMA query_only = 0")

    runs = database_with_a_waiting_row()
    with sk.Mesh(1):
        sk.explain(job, show=False)
    runs.rollback()
    assert not list(runs.execute("SELECT * FROM years")), "the rollback was ignored"


@case("lost", seconds=60)
def the_users_own_authoriser_outlasts_an_explanation():
    """Cause: a connection has one authoriser, and the look's cannot ask for the one before it."""

    def forbid_deleting(action, *_):
        return sqlite3.SQLITE_DENY if action == sqlite3.SQLITE_DELETE else sqlite3.SQLITE_OK

    runs = database_with_a_waiting_row()
    runs.set_authorizer(forbid_deleting)
    with sk.Mesh(1), contextlib.suppress(sk.PlanError):
        sk.explain(lambda: sk.ones(4).sum(), show=False)
    with contextlib.suppress(sqlite3.DatabaseError):
        runs.execute("DELETE FROM years")
    assert list(runs.execute("SELECT * FROM years")), "the row could be deleted"


@case("lost", seconds=60)
def a_streamed_tar_archive_that_was_open_before_an_explanation_gets_no_zeros():
    """Cause: its compressor keeps what it is given, and writes it after the look has ended."""

    def job():
        values = np.asarray(sk.ones(4)).tobytes()
        member = tarfile.TarInfo("sst")
        member.size = len(values)
        archive.addfile(member, io.BytesIO(values))

    with sk.Mesh(1), tarfile.open("runs.tgz", "w|gz") as archive:
        with contextlib.suppress(sk.PlanError, OSError):
            sk.explain(job, show=False, past_reads=True)
    with tarfile.open("runs.tgz") as archive:
        assert not (names := archive.getnames()), f"it has {archive.extractfile(names[0]).read()}"


@case("lost", seconds=90)
def the_later_of_two_waiting_saves_wins_though_the_name_was_removed_between():
    """The earlier one used to take a new stamp."""
    folder = Path.cwd()

    def save(value):
        def slow(block):
            while block.size and block.flat[0] == value and not (folder / f"{value}.go").exists():
                (folder / f"{value}.reached").touch()
            return block

        with sk.Mesh(2, store=store()) as mesh:
            x = sk.full((1000, 1000), value, device=mesh)
            x = sk.apply_gufunc(slow, "(i)->(i)", x, output_dtypes=float)
            diagnostic = x.max(axis=1)  # noqa: F841
            sk.save(x, "result")

    with sk.Mesh(1, store=store()) as mesh, ThreadPoolExecutor() as threads:
        sk.save(sk.zeros((2, 2)), "result")
        saves = {}
        for value in 1.5, 2.5:
            saves[value] = threads.submit(save, value)
            while not (os.path.exists(f"{value}.reached") or saves[value].done()):
                time.sleep(0.05)
            time.sleep(3)
            if value == 1.5:
                command = [Path(sys.executable).with_name("skerry"), "store", "rm", store()]
                subprocess.run([*command, "result"], input=b"y\n", check=False)
        for value, saving in saves.items():
            Path(f"{value}.go").touch()
            refusal = saving.exception()
        assert not saves[1.5].exception()
        name = kept_by(refusal) if refusal else "result"  # Its mesh has not seen the other.
        assert float(sk.load(name, device=mesh)[0, 0]) == 2.5, "the earlier save has won"


@case("crash", seconds=60)
def a_query_that_is_being_read_goes_on_after_an_explanation():
    """Cause: setting `query_only` expires SQLite's statements."""
    with contextlib.closing(sqlite3.connect("runs.db")) as runs, sk.Mesh(1):
        runs.executescript("CREATE TABLE years AS VALUES (1), (2), (3)")
        with contextlib.suppress(sqlite3.OperationalError):
            for _ in runs.execute("SELECT * FROM years UNION ALL SELECT * FROM years"):
                sk.explain(lambda: sk.ones(4).sum(), show=False)
            return
    raise AssertionError("the query was aborted")


@case("crash", seconds=60)
def a_new_text_file_that_a_blocks_program_reads_is_there_for_the_real_run():
    """A block moves none of its files aside."""
    make = functools.cache(lambda: Path("grid.txt").write_text("grid"))
    with sk.Mesh(1, dry_run=True, sandbox=False, past_writes=True):
        sk.to_zarr(sk.ones(4), "planned.zarr")
        make()
        assert Path("grid.txt").read_text() == "grid"
    subprocess.run(["cat", "grid.txt"], capture_output=True, check=True)
    make()
    assert os.path.exists("grid.txt"), "the real run's program has no grid"


@case("promise", seconds=60)
def a_folder_that_an_explained_job_remembers_is_there_for_the_real_run():
    """What the job remembers ends with its process, as the folder does."""
    make = functools.cache(lambda: os.mkdir("results"))
    with sk.Mesh(1):
        sk.explain(make, show=False)
    make()
    assert os.path.isdir("results"), "the real run has no folder to write to"


@case("promise", seconds=60)
def a_block_that_has_planned_to_replace_a_store_finds_the_new_one():
    """A block stops at the write, and `sk.explain`, which it advises, finds the new store."""

    def job():
        xr.Dataset({"salt": ("x", sk.ones(4))}).to_zarr("stage.zarr", mode="w")
        assert "salt" in xr.open_zarr("stage.zarr", **SKERRY), "it has found the old one"

    xr.Dataset({"sst": ("x", np.ones(4))}).to_zarr("stage.zarr")
    with sk.Mesh(1, dry_run=True, sandbox=False):
        with pytest.raises(sk.PlanError, match=r"sk\.explain"):
            job()
        assert not sk.explain(job, show=False).stopped


@case("promise", seconds=60)
def a_report_that_a_block_writes_replaces_the_last_one():
    """Nothing tells it from the job's output, so it is refused until the block has ended."""
    (report := Path("report.txt")).write_text("old")
    with (
        sk.Mesh(1, dry_run=True, sandbox=False),
        pytest.raises(sk.PlanError, match="after the block"),
    ):
        report.write_text("new")
    assert report.read_text() == "old"
    report.write_text("new")
    assert report.read_text() == "new", "the report is the last one"


@case("promise", seconds=60)
def an_open_netcdf_file_has_its_own_class_in_a_look():
    """xarray asks whether `type(x) is Dataset`."""
    xr.Dataset({"sst": ("x", np.ones(4))}).to_netcdf("a.nc", group="ocean")
    with sk.Mesh(1, dry_run=True, sandbox=False), Dataset("a.nc") as file:
        assert type(file) is Dataset, "its type is another"
        xr.open_dataset(xr.backends.NetCDF4DataStore(file, group="ocean"))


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


@case("promise", seconds=60)
def a_dry_run_counts_a_delayed_netcdf_write_or_stops_there():
    xr.Dataset({"sst": (("time", "x"), np.ones((400, 500)))}).to_zarr("in.zarr")
    with sk.Mesh(2, dry_run=True, sandbox=False) as mesh, contextlib.suppress(sk.PlanError):
        (xr.open_zarr("in.zarr", **SKERRY) + 1).to_netcdf("out.nc", compute=False).compute()
        assert mesh.stats().peak_bytes, "the write is said to take no memory"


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


if __name__ == "__main__":
    main()
