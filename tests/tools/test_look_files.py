"""A look spares what was there from Python's own writers, and the job runs on as if it had not."""

import bz2
import contextlib
import ctypes
import functools
import logging
import multiprocessing.pool
import os
import pickle
import select
import shutil
import socket
import sqlite3
import subprocess
import sys
import tempfile
import textwrap
import threading
import time
import venv
import weakref
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from os import remove, system
from pathlib import Path
from subprocess import PIPE

import fsspec
import h5py
import joblib
import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
from matplotlib.figure import Figure
from zarr.storage import MemoryStore

import skerry as sk

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated")
DATASET = xr.Dataset({"sst": ("x", np.arange(4.0))}, {"x": np.arange(4)})


def contents():
    return {x: x.is_file() and (x.read_bytes(), x.stat().st_mtime_ns) for x in Path().rglob("*")}


@pytest.fixture
def folder(tmp_path, monkeypatch):
    """It holds the last run's output."""
    monkeypatch.chdir(tmp_path)
    os.makedirs("out/deeper")
    for name in "old.txt", "old.npy", "old.png", "out/deeper/a.txt":
        Path(name).write_text("old")
    DATASET.to_zarr("out/old.zarr")
    DATASET.to_netcdf("old.nc")
    zarr.create_array("sparse.zarr", shape=(4,), chunks=(1,), dtype="f8")
    os.symlink("old.txt", "link")


@pytest.fixture
def unchanged(folder):
    before = contents()
    yield
    assert contents() == before


def in_a_block(job):
    with sk.Mesh(2, dry_run=True):
        job()


def explained(job):
    explanation = sk.explain(job, past_reads=True, show=False)
    assert not explanation.stopped, explanation


def replaced_atomically():
    Path("old.txt.tmp").write_text("new")
    os.replace("old.txt.tmp", "old.txt")
    assert Path("old.txt").read_text() == "new"


def cleared_and_made_again():
    shutil.rmtree("out")
    os.makedirs("out/deeper")
    with open("out/deeper/a.txt", "x") as file:
        file.write("new")
    DATASET.assign(more=("x", sk.ones(4))).to_zarr("out/old.zarr")


def own_input_made_again():
    shutil.rmtree("out/old.zarr", ignore_errors=True)
    os.remove("old.nc")
    DATASET.to_zarr("out/old.zarr")
    DATASET.to_netcdf("old.nc")
    assert xr.load_dataset("out/old.zarr", engine="zarr").equals(xr.load_dataset("old.nc"))


def made_again_by_zarr():
    shutil.rmtree("sparse.zarr")
    zarr.create_array("sparse.zarr", data=np.ones(6), chunks=(2,))
    assert zarr.open_array("sparse.zarr")[...].sum() == 6


def saved_and_loaded():
    np.save("old.npy", np.ones(3))
    assert np.load("old.npy").sum() == 3


def updated():
    with open("old.txt", "r+") as file:
        file.write("b")
    assert Path("old.txt").read_text() == "bld"


def changed_by_netcdf4():
    for mode in "a", "w":
        with netCDF4.Dataset("old.nc", mode) as file:
            file.title = mode
        with netCDF4.Dataset(filename="old.nc") as file:
            assert isinstance(file, netCDF4.Dataset | None) and file.title == mode
            assert ("sst" in file.variables) == (mode == "a")


def in_a_pool():
    with ThreadPoolExecutor(1) as pool:
        pool.submit(shutil.rmtree, "out").result()


def in_a_thread():
    (thread := threading.Thread(target=os.remove, args=["old.txt"])).start()
    thread.join()


def with_a_temporary_folder():
    with tempfile.TemporaryDirectory(dir=".") as name:
        DATASET.to_netcdf(f"{name}/a.nc")
        os.rename(f"{name}/a.nc", f"{name}/b.nc")
        assert xr.load_dataset(f"{name}/b.nc").equals(DATASET)
    with tempfile.NamedTemporaryFile(dir=".") as file:
        file.write(b"some")
        file.flush()
        Path(file.name).write_text("other")
        assert os.path.getsize(file.name) == 5


PRETENDED = {
    "text": lambda: Path("old.txt").write_text("new"),
    "link": lambda: Path("link").write_text("new"),
    "table": lambda: pd.DataFrame({"a": [1]}).to_csv("old.txt"),
    "plot": lambda: Figure().savefig("old.png"),
    "compressed": lambda: bz2.open("old.txt", "w").close(),
    "columns": lambda: np.savetxt("old.txt", [1]),
    "symlink": lambda: (os.remove("link"), os.symlink("old.npy", "link")),
    "hdf5": lambda: h5py.File("old.nc", mode="w").close(),
    "raw": lambda: np.ones(3).tofile("old.npy"),
    "copy": lambda: shutil.copy2("old.npy", "old.txt"),
    "move": lambda: shutil.move("out", "out.bak"),
    "unlink": lambda: Path("old.txt").unlink(),
    "empty folders": lambda: (
        os.remove("out/deeper/a.txt"),
        os.removedirs("out/deeper"),
        updated(),
    ),
    "touch": lambda: Path("old.txt").touch(),
    "fsspec": lambda: fsspec.filesystem("file").rm("out", recursive=True),
    "zarr anew": lambda: zarr.open_group("out/old.zarr", mode="w").create_array(
        "y", data=np.ones(2)
    ),
    "absent chunk": lambda: zarr.open_array("sparse.zarr").__setitem__(1, 5),
    "attributes": lambda: zarr.open_group("out/old.zarr").attrs.update(done=True),
    "device": lambda: Path(os.devnull).write_text("new"),
} | {
    job.__name__: job
    for job in (
        *(replaced_atomically, cleared_and_made_again, own_input_made_again, made_again_by_zarr),
        *(saved_and_loaded, updated, in_a_pool, in_a_thread, with_a_temporary_folder),
        changed_by_netcdf4,
    )
}
REFUSED = {
    "imported before": lambda: remove("old.txt"),
    "descriptor": lambda: os.open("old.txt", os.O_WRONLY | os.O_TRUNC),
    "truncate": lambda: os.truncate("old.txt", 0),
    "memmap": lambda: np.memmap("old.npy", mode="w+", shape=2),
}


@pytest.mark.parametrize("look", [in_a_block, explained])
@pytest.mark.parametrize("writer", PRETENDED)
def test_the_usual_writers_only_pretend(mesh, unchanged, look, writer):
    look(PRETENDED[writer])


@pytest.mark.parametrize("writer", REFUSED)
def test_any_other_is_refused(mesh, unchanged, writer):
    with pytest.raises(sk.PlanError, match="would really change"):
        in_a_block(REFUSED[writer])
    assert sk.explain(REFUSED[writer], show=False).refused


@pytest.mark.parametrize("writer", ["text", "netcdf", "zarr"])
def test_what_is_left_out_is_logged(mesh, unchanged, caplog, writer):
    more = {
        "netcdf": lambda: DATASET.to_netcdf("old.nc"),
        "zarr": lambda: DATASET.to_zarr("out/old.zarr", mode="w"),
    }
    explained((PRETENDED | more)[writer])
    assert "was left as it is" in caplog.text


def making_new_files():
    os.makedirs("new/deeper")
    np.save("new/deeper/total.npy", sk.ones(3).to_numpy())
    DATASET.to_netcdf("unmade.nc")
    Path("new/1998.done").touch()
    open("progress.txt", "a").write("1998")  # noqa: SIM115
    with open("old.txt", "a") as file:
        file.write("1998")
    os.rename("progress.txt", "out/progress.txt")
    assert subprocess.check_output(["cat", "out/progress.txt"]) == b"1998"


@pytest.mark.filterwarnings("ignore::ResourceWarning")
@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_an_explanation_leaves_nothing_new(mesh, unchanged):
    def job():
        DATASET.to_netcdf("input.nc")
        DATASET.to_zarr("input.zarr")
        making_new_files()

    explained(job)
    with sk.Mesh(2, dry_run=True):
        explained(job)


def test_nor_does_the_command(unchanged, tmp_path_factory):
    (script := tmp_path_factory.mktemp("job") / "job.py").write_text(
        "import joblib, numpy as np, os, shutil, skerry as sk\n"
        "from netCDF4 import Dataset\n"
        "class Mine(Dataset): pass\n"
        "Dataset('old.nc', 'w').close()\n"
        "joblib.Parallel(2)([joblib.delayed(np.save)('old.npy', 1)] * 2)\n"
        "shutil.rmtree('out')\n"
        "os.mkdir('new')\n"
        "with open('old.txt', 'w') as old, open('new/totals.csv', 'w') as new:\n"
        "    print('year,total', file=new)\n"
        "    print(float(sk.ones(4).sum()), file=old)\n"
    )
    subprocess.run([sys.executable, "-m", "skerry", "explain", "--mesh", "2", script], check=True)


def test_but_what_a_real_job_has_since_written_to_stays_whole(mesh, folder):
    with ThreadPoolExecutor(1) as pool:
        is_made = threading.Event()

        def real():
            is_made.wait(60)
            DATASET.to_zarr("new.zarr", mode="a")
            Path("new.txt").write_text("real")

        def job():
            DATASET.drop_vars("sst").to_zarr("new.zarr")
            Path("new.txt").write_text("imagined")
            is_made.set()
            running.result()

        running = pool.submit(real)
        explained(job)
    assert xr.load_dataset("new.zarr", engine="zarr").equals(DATASET)
    assert Path("new.txt").read_text() == "real"


def test_a_block_keeps_its_table_of_sizes_but_not_the_jobs_template(folder):
    for size in 2, 4:
        with sk.Mesh(size, dry_run=True) as mesh, open("sizes.txt", "a") as table:
            DATASET.drop_vars("sst").to_zarr("new.zarr")
            xr.Dataset({"sst": ("x", sk.ones(4))}).to_zarr("new.zarr", mode="a")
            mesh.stats()
            print(size, file=table)
    assert Path("sizes.txt").read_text() == "2\n4\n" and not os.path.exists("new.zarr")


@pytest.mark.parametrize("name", ["old.txt", "new.txt"])
def test_a_log_goes_on_after_a_look_and_any_other_file_raises(mesh, folder, name):
    kept = []
    explained(lambda: kept.append(open(name, "w")))  # noqa: SIM115
    with pytest.raises(ValueError, match="closed file"):
        kept.pop().write("lost")
    explained(lambda: kept.append(logging.FileHandler(name, "w")))
    kept[0].emit(logging.makeLogRecord({"msg": "real"}))
    kept[0].close()
    assert Path(name).read_text() == ("old" if name == "old.txt" else "") + "real\n"


def test_a_child_process_spares_them_too(mesh, unchanged):
    command = ["env", "-i", sys.executable, "-c", "import skerry; open('old.txt', 'w')"]
    ends = []
    explained(lambda: ends.append(subprocess.run(command, capture_output=True, text=True)))
    assert "would really change" in ends[0].stderr


@pytest.mark.parametrize("is_watched", [True, False])
def test_a_program_that_starts_after_a_look_is_not_marked(mesh, folder, monkeypatch, is_watched):
    """Where programs cannot be watched, the caller's own thread starts them, and has the mark."""
    if not is_watched:
        monkeypatch.setattr("skerry.driver.look_programs._IS_POSSIBLE", False)
    explained(lambda: os.system("true"))
    subprocess.run([sys.executable, "-c", "import skerry; open('old.txt', 'w')"], check=True)


def test_zarrs_own_thread_serves_a_real_job_though_a_look_started_it(tmp_path):
    script = """if True:
        import threading, numpy as np, skerry as sk, zarr
        def real():
            has_begun.wait()
            zarr.open_array("x")[...] = 7
        has_begun = threading.Event()
        (thread := threading.Thread(target=real)).start()
        with sk.Mesh(2, dry_run=True):
            zarr.open_array("x")
            has_begun.set()
            thread.join()
    """
    array = zarr.create_array(tmp_path / "x", data=np.ones(4))
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, check=True)
    assert (array[...] == 7).all()


def test_a_function_that_uses_them_is_sent_to_real_workers_during_a_look(folder):
    path = os.path.abspath("old.txt")

    def function(block, opener=open):
        with opener(path) as first, open(path) as second:
            return block * len(first.read() + second.read()) * callable(os.remove)

    with sk.Mesh(2, dry_run=True):
        sk.map_blocks(function, sk.ones(4))
        assert pickle.loads(pickle.dumps(os.remove)) is os.remove
        with sk.Mesh(1):
            assert sk.map_blocks(function, sk.ones(4)).sum() == 24
    assert os.remove is remove


class Custom(MemoryStore):
    def with_read_only(self, read_only=False):
        raise NotImplementedError


@pytest.mark.parametrize("look", [in_a_block, explained])
def test_a_store_that_has_no_read_only_copy_is_spared(mesh, look):
    DATASET.to_zarr(store := Custom(keys := {}))
    before = dict(keys)

    def job():
        DATASET.to_zarr(store, append_dim="x")
        DATASET.drop_vars("sst").to_zarr(store, mode="w")

    look(job)
    assert keys == before


MOVES = {
    "into a folder": "mv old.txt new/",
    "over a file": "mv old.txt new/own.txt",
    "into a file": "cat old.txt > new/own.txt && rm old.txt",
}


@pytest.mark.parametrize("is_open", [False, True])
@pytest.mark.parametrize("move", MOVES)
def test_what_another_program_has_moved_among_its_files_is_not_removed(mesh, folder, move, is_open):
    def job():
        os.mkdir("new")
        with open("new/own.txt", "w") as own:
            if not is_open:
                own.close()
            server.communicate(MOVES[move])
            assert not server.returncode
        for path in Path("new").iterdir():
            os.utime(path)
            with open(path, "a") as file:
                file.write("er")
        os.rename("new", "newer")

    with subprocess.Popen("sh", stdin=PIPE, text=True) as server:  # The look cannot stop it.
        explained(job)
    wanted = "old" if move == "into a folder" else "older"  # Only its own file may be added to.
    assert wanted in [path.read_text() for path in Path("newer").iterdir()]


def test_nor_is_what_a_module_has_made_as_it_was_imported(mesh, folder, monkeypatch):
    Path("downloads.py").write_text("with open('mask.txt', 'w') as file: file.write('land')")
    monkeypatch.syspath_prepend(".")
    explained(lambda: __import__("downloads"))
    assert sys.modules.pop("downloads") and Path("mask.txt").read_text() == "land"


@pytest.mark.parametrize("launcher", ["", "env -i"])
def test_a_daemon_that_outlives_the_command_never_pretends(folder, launcher):
    Path("job.py").write_text(f"import subprocess; subprocess.Popen('{launcher} sh'.split())")
    Path("real.py").write_text("import skerry as sk; sk.to_zarr(sk.ones(4), 'real.zarr')")
    command = [sys.executable, "-m", "skerry", "explain", "--mesh", "2", "job.py"]
    with subprocess.Popen(command, stdin=PIPE, stderr=PIPE, text=True) as explaining:
        explaining.wait()
        _, said = explaining.communicate(f"{sys.executable} real.py")
    assert "nothing was written" in said


COMMANDS = [
    *MOVES.values(),
    "rm -rf out old.*",
    "echo new > link",
    "sed -i s/old/new/ old.txt; rm -f sed*",
    "truncate -s 0 old.nc",
    "cd out && cp ../old.txt deeper/a.txt",
    "mkdir sparse.zarr/c",
    "ln -sf old.png link; find . -maxdepth 1 -type l ! -name link -delete",
    "env -i sh -c 'find out -delete'",
]


@pytest.mark.parametrize("look", [in_a_block, explained])
@pytest.mark.parametrize("run", [lambda x: os.system(x), lambda x: system(x), subprocess.getoutput])
def test_other_programs_spare_them_too(mesh, folder, look, run):
    os.mkdir("new")
    Path("new/own.txt").write_text("old")
    before = contents()
    for command in COMMANDS:
        look(functools.partial(run, command))
        assert contents() == before, command


@pytest.mark.parametrize("backup", [shutil.move, shutil.copy])
def test_a_program_does_not_overwrite_what_the_job_takes_to_be_backed_up(mesh, unchanged, backup):
    def job():
        backup("old.txt", "old.bak")
        subprocess.run(["cp", "old.npy", "old.txt"])

    explained(job)


def test_a_program_may_make_and_change_files_of_its_own(mesh, folder):
    script = """set -e
        mkdir -p work/a; echo 1 > work/a/x; echo 2 >> work/a/x; ln work/a/x work/y; mv work done
        sed -i s/1/3/ done/a/x; cat done/a/x done/y > out/input.txt 2> /dev/null; rm -r done
        mkfifo pipe; rm pipe; rm "$(mktemp)"
    """
    explained(lambda: subprocess.run(script, shell=True, check=True))
    assert Path("out/input.txt").read_text().split() == ["3", "2", "1", "2"]
    assert not any(map(os.path.lexists, ["work", "done", "pipe"]))


@pytest.mark.parametrize(
    "start", ["s.Popen('sh', start_new_session=True)", "os.fork() or os.execlp('sh', 'sh')"]
)
def test_a_daemon_that_outlives_the_command_is_told_why_it_may_change_no_old_file(folder, start):
    Path("job.py").write_text(f"import os, subprocess as s; {start}")
    command = [sys.executable, "-m", "skerry", "explain", "--mesh", "2", "job.py"]
    with subprocess.Popen(command, stdin=PIPE, stderr=PIPE, text=True) as explaining:
        explaining.wait()
        _, said = explaining.communicate("printf real > new.txt; printf real > old.txt")
    assert (Path("old.txt").read_text(), Path("new.txt").read_text()) == ("old", "real")
    assert "old.txt may not be changed" in said and "Start it again" in said


def test_a_look_that_started_programs_leaves_no_thread(mesh):
    explained(lambda: os.system("true"))
    deadline = time.monotonic() + 60
    while any(x.name.startswith("skerry-look") for x in threading.enumerate()):
        assert time.monotonic() < deadline
        time.sleep(0.01)


CLEARINGS = {
    "folder": lambda: (shutil.rmtree("new"), os.mkdir("new")),
    "shell": lambda: os.system("rm -rf new"),
    "file": lambda: Path("new/real.txt").write_text("imagined"),
    "replacement": lambda: os.replace("new/own.txt", "new/real.txt"),
}


@pytest.mark.parametrize("look", [in_a_block, explained])
@pytest.mark.parametrize("clear", CLEARINGS)
def test_what_a_real_job_has_put_in_the_looks_folder_is_spared(mesh, folder, look, clear):
    def job():
        os.makedirs("new", exist_ok=True)
        Path("new/own.txt").write_text("imagined")
        real.communicate("printf real > new/real.txt")
        CLEARINGS[clear]()

    with subprocess.Popen("sh", stdin=PIPE, text=True) as real:
        look(job)
    assert Path("new/real.txt").read_text() == "real"


@pytest.mark.parametrize("name", ["mask.npy", "mask.nc"])
def test_a_download_that_the_job_remembers_is_there_for_the_real_run(mesh, folder, name):
    @functools.cache
    def downloaded():
        os.mkdir("data")
        with open("data/part", "wb") as file:
            is_numpys = name.endswith("npy")
            np.save(file, np.arange(4.0)) if is_numpys else file.write(Path("old.nc").read_bytes())
        return shutil.move("data/part", f"data/{name}")

    def job():
        path = downloaded()
        mask = np.load(path) if name.endswith("npy") else xr.load_dataset(path).sst.values
        total = float(sk.asarray(mask).sum())
        Path("data/total.txt").write_text(str(total))
        return float(Path("data/total.txt").read_text())

    explained(job)
    assert os.listdir("data") == [name]
    assert job() == 6


def test_a_program_that_writes_over_its_last_output_seems_to_succeed(mesh, unchanged):
    script = """set -e
        echo 1 > old.txt; echo 2 >> old.txt; rm -r out; mkdir out; flock old.png true
        echo 3 > next; mv next old.npy
    """

    def job():
        subprocess.run(script, shell=True, check=True)
        assert (Path("old.txt").read_text(), Path("old.npy").read_text()) == ("1\n2\n", "3\n")

    explained(job)


def test_a_program_in_a_daemon_thread_does_not_keep_python_from_ending(folder):
    script = """if True:
        import os, threading, time, skerry as sk
        with sk.Mesh(2, dry_run=True):
            threading.Thread(target=os.system, args=["touch begun; cat"], daemon=True).start()
            while not os.path.exists("begun"):
                time.sleep(0.01)
    """
    with subprocess.Popen([sys.executable, "-c", script], stdin=PIPE) as process:
        assert process.wait(60) == 0


def test_a_job_may_rename_what_came_unseen_to_its_own_folder(mesh, folder):
    def job():
        os.mkdir("new")
        unseen.communicate("printf whole > new/part")
        os.rename("new/part", "new/whole")
        assert os.listdir("new") == ["whole"]
        shutil.rmtree("new")

    with subprocess.Popen("sh", stdin=PIPE, text=True) as unseen:
        explained(job)
    assert Path("new/whole").read_text() == "whole"


@pytest.mark.parametrize("look", [in_a_block, explained])
def test_a_program_that_outlasts_the_look_changes_only_its_own_files(mesh, folder, look):
    script = """mv old.txt old.bak; echo 1 > own; echo; read _
        echo new > old.txt; rm -r out; mv own old.npy; echo 2 > own; mv own done 2> /dev/null"""
    before, started = contents(), []

    def job():
        started.append(subprocess.Popen(script, shell=True, stdin=PIPE, stdout=PIPE))
        started[0].stdout.readline()

    look(job)
    started[0].communicate(b"\n")
    assert Path("done").read_text() == "2\n"
    os.remove("done")
    assert contents() == before


def test_a_program_does_not_write_over_a_file_by_a_new_name(mesh, folder):
    script = "set -e; ln old.txt a; cp -al out b; echo new | tee a b/deeper/a.txt; rm -r a b"
    before = contents()
    explained(lambda: subprocess.run(script, shell=True, check=True))
    assert contents() == before


def test_a_program_may_move_its_file_into_an_old_folder(mesh, folder):
    script = "set -e; echo 1 > next; mv next out; cat out/next"
    explained(lambda: subprocess.run(script, shell=True, check=True))


def removed_by_a_child(method):
    context = multiprocessing.get_context(method)
    script = "import os, skerry; os.system('rm old.txt')"
    (child := context.Process(target=exec, args=(script, {}))).start()
    child.join()
    assert child.exitcode == 0


STARTS = {
    "spawn": lambda: os.spawnlp(os.P_WAIT, "rm", "rm", "old.txt"),
    "posix_spawn": lambda: os.waitpid(os.posix_spawnp("rm", ["rm", "old.txt"], os.environ), 0),
    "a forked child": lambda: removed_by_a_child("fork"),
    "a spawned child": lambda: removed_by_a_child("spawn"),
}


@pytest.mark.filterwarnings("ignore:.*fork")
@pytest.mark.parametrize("start", STARTS)
def test_a_program_is_watched_however_it_is_started(unchanged, start):
    in_a_block(STARTS[start])


def test_what_an_explained_script_does_at_its_exit_is_pretended_too(folder):
    Path("job.py").write_text(
        "import atexit, os, shutil\n"
        "atexit.register(shutil.rmtree, 'out'); atexit.register(os.system, 'rm old.txt')"
    )
    before = contents()
    command = [sys.executable, "-m", "skerry", "explain", "--mesh", "2", "job.py"]
    assert "Traceback" not in subprocess.run(command, stderr=PIPE, text=True, check=True).stderr
    assert contents() == before


def test_a_program_that_ends_with_its_parent_does_not_end_with_the_look():
    end_with_parent = functools.partial(ctypes.CDLL(None).prctl, 1, 9)
    with sk.Mesh(2, dry_run=True):
        server = subprocess.Popen("cat", stdin=PIPE, stdout=PIPE, preexec_fn=end_with_parent)
    assert server.communicate(b"alive")[0] == b"alive"


@pytest.mark.filterwarnings("ignore:.*fork")
@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_pool_may_be_given_os_system_itself(unchanged, method):
    with multiprocessing.get_context(method).Pool(1) as pool, sk.Mesh(2, dry_run=True):
        assert pool.map(os.system, ["rm old.txt"]) == [0]
        assert pool.apply(functools.partial(os.system, "rm old.npy")) == 0


def planned():
    sk.to_zarr(sk.ones(4), "planned.zarr")


def test_a_block_that_only_asks_for_its_counts_does_not_empty_the_last_results(unchanged):
    with sk.Mesh(2, dry_run=True) as mesh, open("old.txt", "w") as results:
        print("year,total", file=results)
        total = sk.ones(4).sum()
        print(mesh.stats()) if mesh.dry_run else print(1998, float(total), file=results)


def test_nor_replace_its_list_of_finished_years(unchanged):
    with sk.Mesh(2, dry_run=True) as mesh, open("old.txt", "w") as finished:
        planned()
        print(1998, file=finished)
        mesh.stats()


def test_nor_a_blocks_note_of_work_that_was_only_planned(unchanged, caplog):
    with sk.Mesh(2, dry_run=True) as mesh:
        planned()
        Path("old.txt").write_text("1998 is done")
        mesh.stats()
    assert "old.txt was left as it is" in caplog.text


def test_nor_a_file_that_it_has_not_finished(unchanged):
    with sk.Mesh(2, dry_run=True), contextlib.suppress(sk.PlanError), open("old.txt", "w") as file:
        print(float(sk.ones(4).sum()), file=file)
    with pytest.raises(KeyboardInterrupt), sk.Mesh(2, dry_run=True), open("old.txt", "w"):
        raise KeyboardInterrupt
    with contextlib.ExitStack() as stack, sk.Mesh(2, dry_run=True):
        stack.enter_context(open("old.txt", "w")).write("half")
    with sk.Mesh(2, dry_run=True):
        np.save("old.npy", np.zeros(4))  # a template


def test_a_block_leaves_no_marker_of_work_that_was_only_planned(folder):
    with sk.Mesh(2, dry_run=True):
        Path("begun").touch()
        planned()
        Path("out/1998.done").touch()
    assert os.path.exists("begun") and not os.path.exists("out/1998.done")


def test_input_that_is_kept_for_the_real_run_is_kept_whole(mesh, folder):
    def job():
        if not os.path.exists("months"):
            os.mkdir("months")
            for month in range(12):
                np.save(f"months/{month}.npy", np.ones(4))
        return sum(float(sk.asarray(np.load(x)).sum()) for x in Path("months").iterdir())

    assert sk.explain(job, show=False).stopped
    assert job() == 48


def total():
    return float(sk.ones(4).sum())


@pytest.mark.parametrize("name", [".cache", "out"])
def test_no_cache_on_disk_keeps_zeros_for_the_real_run(mesh, folder, name):
    explained(lambda: joblib.Memory(name, verbose=0).cache(total)())
    assert joblib.Memory(name, verbose=0).cache(total)() == 4


def test_nor_does_a_draft_that_is_renamed_into_place(mesh, unchanged):
    def job():
        result = total()
        with tempfile.NamedTemporaryFile("w", dir=".", delete=False) as draft:
            print(result, file=draft)
        os.replace(draft.name, "total.txt")

    explained(job)


@pytest.mark.filterwarnings("ignore:.*fork")
@pytest.mark.parametrize("look", [in_a_block, explained])
@pytest.mark.parametrize("way", ["task", "thread", "fork"])
def test_work_that_a_look_leaves_unfinished_changes_no_old_file(mesh, unchanged, look, way):
    has_ended, waits = multiprocessing.Event(), []

    def write():
        has_ended.wait(60)
        with contextlib.suppress(sk.PlanError):
            np.save("old.npy", np.zeros(4))

    def job():
        if way == "task":
            return waits.append(pool.submit(write).result)
        kind = threading.Thread if way == "thread" else multiprocessing.get_context("fork").Process
        (worker := kind(target=write)).start()
        return waits.append(worker.join)

    with ThreadPoolExecutor(1) as pool:
        look(job)
        has_ended.set()
        waits[0]()


def test_but_a_daemon_thread_and_a_pool_go_on_to_real_work(folder):
    has_ended = threading.Event()
    with sk.Mesh(2, dry_run=True):
        (pool := ThreadPoolExecutor(1)).submit(int).result()
        write = lambda: has_ended.wait(60) and Path("old.txt").write_text("real")  # noqa: E731
        (thread := threading.Thread(target=write, daemon=True)).start()
    has_ended.set()
    thread.join()
    with pool:
        pool.submit(Path("old.npy").write_text, "real").result()
    assert Path("old.txt").read_text() == Path("old.npy").read_text() == "real"


def test_the_log_says_when_it_stops_naming_files(mesh, folder, caplog):
    for path in (paths := [Path(str(k)) for k in range(20)]):
        path.write_text("old")
    explained(lambda: [path.unlink() for path in paths])
    assert "Later ones will not be named" in caplog.messages[-1]


def test_ctrl_c_as_a_block_begins_leaves_no_look_open(monkeypatch):
    def interrupt(*_):
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr("skerry.driver.looks.import_module", interrupt)
        in_a_block(int)
    assert "SKERRY_LOOKING" not in os.environ and os.remove is remove


def test_a_class_that_an_installed_package_has_kept_only_pretends(mesh, unchanged):
    kept = {"netcdf": netCDF4.Dataset, "hdf5": h5py.File}
    explained(lambda: [kind("old.nc", "w").close() for kind in kept.values()])


def test_a_real_thread_copies_a_links_times_during_a_look(folder):
    os.utime("link", (1, 1), follow_symlinks=False)
    with ThreadPoolExecutor(1) as pool:
        has_begun = threading.Event()
        copy = lambda: has_begun.wait(60) and shutil.copy2("link", "copy", follow_symlinks=False)  # noqa: E731
        real = pool.submit(copy)
        with sk.Mesh(2, dry_run=True):
            has_begun.set()
            real.result()
    assert os.lstat("copy").st_mtime == 1


def explain_script(text, folder):
    (script := folder / "job.py").write_text(textwrap.dedent(text))
    command = [sys.executable, "-m", "skerry", "explain", "--mesh", "2", "--past-reads", script]
    ended = subprocess.run(command, capture_output=True, text=True)
    assert not ended.returncode, ended.stderr
    return ended.stderr


def test_the_command_spares_old_files_from_any_c_library(folder, tmp_path_factory):
    with contextlib.closing(sqlite3.connect("old.db")) as database:
        pd.DataFrame({"total": [4]}).to_sql("totals", database)
    before = contents()
    script = """
        import ctypes, multiprocessing, os, sqlite3, threading, pandas as pd, skerry as sk
        table = pd.DataFrame({"total": [float(sk.ones(4).sum())]})
        table.to_feather("old.png")
        (thread := threading.Thread(target=table.to_parquet, args=["old.npy"])).start()
        thread.join()
        table.to_sql("totals", sqlite3.connect("old.db"), if_exists="replace")
        assert not ctypes.PyDLL(None).unlink(b"old.txt")  # It keeps the interpreter's lock.
        assert not ctypes.CDLL(None).system(b"rm -r out")
        with multiprocessing.get_context("fork").Pool(1, os.remove, ["old.nc"]) as pool:
            pool.apply(int)
    """
    said = explain_script(script, tmp_path_factory.mktemp("job"))
    assert contents() == before and "old.db was left as it is" in said


def test_even_those_that_python_has_pretended_to_write(unchanged, tmp_path_factory):
    script = """
        import ctypes, shutil, tempfile, pyarrow, pyarrow.parquet
        open("old.txt", "w").close()
        assert not ctypes.CDLL(None).unlink(b"old.txt")
        tempfile.TemporaryFile(dir="out/deeper").close()
        ctypes.CDLL(None).rename(b"out/deeper", b"elsewhere")
        shutil.copy("old.nc", "old.npy")
        pyarrow.parquet.write_table(pyarrow.table({"total": [0]}), "old.npy")
    """
    explain_script(script, tmp_path_factory.mktemp("job"))


def test_but_lets_the_script_use_files_of_its_own(folder, tmp_path_factory):
    script = """
        import logging, os, shutil, sqlite3, subprocess, netCDF4, pandas as pd
        from pathlib import Path
        logging.FileHandler("old.txt").emit(logging.makeLogRecord({"msg": "er"}))
        pd.DataFrame({"a": [1]}).to_parquet("own.parquet")
        assert pd.read_parquet("own.parquet").a.sum() == 1
        subprocess.run("mkdir a; cp old.nc a; echo 1 > a/x; cp old.nc old.npy", shell=True)
        for name in "a/old.nc", "old.npy":
            with netCDF4.Dataset(name, "a") as file:
                file.title = "new"
            assert netCDF4.Dataset(name).title == "new"
        Path("a/x").write_text("2")
        os.rename("a", "b")
        assert subprocess.getoutput("cat b/x") == "2"
        shutil.rmtree("b")
    """
    before = contents()
    explain_script(script, tmp_path_factory.mktemp("job"))
    after = contents()
    changed = {str(path) for path in {*before, *after} if before.get(path) != after.get(path)}
    assert Path("old.txt").read_text() == "older\n"
    assert changed - {"own.parquet"} == {"old.txt", "link"}


@pytest.mark.parametrize("name", ["ssh", "sbatch", "aws", "curl"])
def test_a_look_stops_the_clients_that_hand_work_to_another_machine(mesh, folder, name):
    with socket.create_server(("127.0.0.1", 0)) as server:
        os.symlink(shutil.which("bash"), name)
        command = [f"./{name}", "-c", f"echo > /dev/tcp/127.0.0.1/{server.getsockname()[1]}"]
        ends = []
        explained(lambda: ends.append(subprocess.run(command, stderr=PIPE, text=True)))
        is_reached = bool(select.select([server], [], [], 0)[0]) or not ends[0].returncode
    assert is_reached == (name == "curl") == ("could change files elsewhere" not in ends[0].stderr)


def test_but_not_those_that_serve_a_real_mesh(folder):
    """Slurm's launcher says `subprocess.run`. So does this, in a module of ours."""
    os.symlink(shutil.which("bash"), "sbatch")
    with socket.create_server(("127.0.0.1", 0)) as server, sk.Mesh(2, dry_run=True):
        command = ["./sbatch", "-c", f"echo > /dev/tcp/127.0.0.1/{server.getsockname()[1]}"]
        names = {"__name__": "skerry.cluster.remote.slurm.job", "run": subprocess.run}
        exec(f"run({command}, check=True)", names)


def test_a_pool_may_be_given_popen_itself(unchanged):
    with ThreadPoolExecutor(1) as pool, sk.Mesh(2, dry_run=True):
        assert pool.submit(subprocess.Popen, ["rm", "old.txt"]).result().wait() == 0


def test_a_spawn_that_would_open_a_file_is_refused_and_does_not_hang(unchanged):
    script = """if True:
        import os, skerry as sk
        with sk.Mesh(2, dry_run=True):
            opening = os.POSIX_SPAWN_OPEN, 1, "old.txt", os.O_WRONLY | os.O_TRUNC, 0o600
            os.posix_spawnp("true", ["true"], os.environ, file_actions=[opening])
    """
    ended = subprocess.run([sys.executable, "-c", script], stderr=PIPE, text=True, timeout=60)
    assert "would really change" in ended.stderr


def ours():
    return DATASET.assign(sst=("x", sk.ones(4)))


def reopened(path):
    opened = xr.open_zarr(path, chunked_array_type="skerry")
    assert opened.x.equals(DATASET.x) and (opened.sst + 1).shape == (4,)
    assert sk.open_zarr(path, "sst").shape == (4,)


def annotated():
    ours().to_zarr("new/stage.zarr", consolidated=False)
    zarr.open_group("new/stage.zarr", mode="r+").attrs["is_done"] = True
    zarr.consolidate_metadata("new/stage.zarr")
    Path("new/stage.zarr/DONE").touch()
    reopened("new/stage.zarr")


def renamed_into_place():
    shutil.rmtree("out/old.zarr")
    for name in "out/old.zarr", "1998.zarr", "1999.zarr":
        ours().to_zarr("draft.zarr")
        os.rename("draft.zarr", name)
        reopened(name)


def used_and_removed():
    for clear in shutil.rmtree, lambda path: os.system(f"rm -r {path}"), shutil.rmtree:
        ours().to_zarr("stage.zarr")
        reopened("stage.zarr")
        clear("stage.zarr")
        assert not os.path.exists("stage.zarr")


def appended_if_it_exists():
    shutil.rmtree("out/old.zarr")
    for path in Path("out/old.zarr"), Path("new.zarr"):
        for year in range(3):
            assert path.exists() == os.path.isdir(path) == bool(year)
            ours().to_zarr(path, append_dim="x" if year else None)


def moved_by_a_program():
    ours().to_zarr("draft.zarr")
    subprocess.run(["mv", "draft.zarr", "new.zarr"], check=True)
    reopened("new.zarr")


@pytest.mark.parametrize("look", [in_a_block, explained])
@pytest.mark.parametrize(
    "job",
    [annotated, renamed_into_place, used_and_removed, appended_if_it_exists, moved_by_a_program],
)
def test_a_job_may_go_on_with_a_store_that_it_has_only_planned(mesh, unchanged, look, job):
    look(job)


@pytest.mark.parametrize("look", [in_a_block, explained])
def test_a_job_that_makes_its_own_input_again_finds_the_new_one(mesh, unchanged, look):
    def job():
        (larger := xr.Dataset({"salt": ("y", np.ones(9))})).to_netcdf("old.nc")
        assert xr.load_dataset("old.nc").equals(larger)
        with xr.open_dataset("old.nc", chunks={}, chunked_array_type="skerry") as opened:
            assert (opened.salt + 1).data.shape == (9,)

    look(job)


def test_and_the_real_run_may_go_on_reading_that(mesh, unchanged):
    @functools.cache
    def grid():
        DATASET.to_netcdf("old.nc")
        return xr.open_dataset("old.nc")

    explained(grid)
    with grid():
        assert grid().equals(DATASET)


def test_a_netcdf_file_that_a_look_has_closed_does_not_write_to_the_next_one(folder):
    DATASET.to_netcdf("other.nc")
    with sk.Mesh(2, dry_run=True):
        kept = netCDF4.Dataset("old.nc", "a")
    with netCDF4.Dataset("other.nc", "a"), pytest.raises((RuntimeError, AttributeError)):
        kept["sst"][:] = 7
    assert xr.load_dataset("other.nc").equals(DATASET)


def test_or_with_a_netcdf_file(mesh, unchanged):
    def job():
        for name in "old.nc", "new.nc":
            ours().to_netcdf("draft.nc")
            os.replace("draft.nc", name)

    explained(job)


def test_but_reads_no_values_from_it_then_or_later(mesh, unchanged):
    with sk.Mesh(2, dry_run=True):
        ours().to_zarr("stage.zarr")
        kept = zarr.open_group("stage.zarr")["sst"]
        with pytest.raises(sk.PlanError, match="no values"):
            kept[0]
    with pytest.raises(sk.PlanError, match="dry run that has ended"):
        kept[0]


def test_an_old_file_is_mapped_for_reading_whatever_the_default(unchanged):
    with sk.Mesh(2, dry_run=True):
        arrays = np.memmap("old.npy"), np.memmap("old.npy", "u1", "r+", 1)
    assert [x.tobytes() for x in arrays] == [b"old", b"ld"]
    with pytest.raises(ValueError, match="read-only"):
        arrays[0][0] = 1


def test_a_block_does_not_replace_what_a_real_job_has_written_since(folder):
    with subprocess.Popen("sh", stdin=PIPE) as real, sk.Mesh(2, dry_run=True):
        Path("old.txt").write_text("report")
        real.communicate(b"printf real > old.txt")
    assert Path("old.txt").read_text() == "real"


def test_what_is_printed_after_a_look_reaches_the_file_that_it_opened(mesh, folder, monkeypatch):
    explained(lambda: monkeypatch.setattr(sys, "stdout", open("old.txt", "w")))  # noqa: SIM115
    with sys.stdout:
        print("er")
    monkeypatch.setattr(sys, "stdout", sys.__stdout__)
    assert Path("old.txt").read_text() == "older\n"


@pytest.mark.parametrize("look", [in_a_block, explained])
def test_a_new_file_that_is_still_being_written_is_not_removed(mesh, folder, look):
    kept = []

    def job():
        planned()
        kept.extend(
            [os.open("raw", os.O_WRONLY | os.O_CREAT), np.memmap("map", mode="w+", shape=1)]
        )

    look(job)
    with open(kept[0], "w") as file:
        file.write("real")
    kept[1][0] = 7
    assert (Path("raw").read_text(), Path("map").read_bytes()) == ("real", b"\7")


def test_a_forked_child_that_leaves_the_block_does_not_end_it(unchanged):
    script = """if True:
        import os, sys, skerry as sk
        with sk.Mesh(2, dry_run=True):
            os.fork() or sys.exit()
            os.wait()
            os.remove("old.txt")
    """
    subprocess.run([sys.executable, "-c", script], check=True)


def test_a_block_that_is_never_left_leaves_no_marker(unchanged):
    script = """if True:
        import pathlib, skerry as sk
        sk.Mesh(2, dry_run=True).__enter__()
        sk.to_zarr(sk.ones(4), "planned.zarr")
        pathlib.Path("done").touch()
    """
    subprocess.run([sys.executable, "-c", script], check=True)


def begun_again_and_added_to():
    Path("old.txt").write_text("year\n")
    os.remove("old.npy")
    for name in "old.txt", "old.npy":
        with open(name, "a") as table:
            table.write("1998\n")
    assert Path("old.txt").read_text() == "year\n1998\n"


def by_a_shell():
    script = "echo year > old.txt; rm old.npy; echo 1998 | tee -a old.txt old.npy"
    subprocess.run(script, shell=True, check=True)


def rewritten_in_place():
    with open("old.txt", "a+") as state:
        state.truncate(0)
        state.write("new")
    subprocess.run([sys.executable, "-c", "open('old.npy', 'a+').truncate(0)"], check=True)


def emptied():
    with open("old.txt", "a") as file, pytest.raises(sk.PlanError, match="would really change"):
        file.truncate(0)


@pytest.mark.parametrize("job", [begun_again_and_added_to, by_a_shell, rewritten_in_place, emptied])
def test_a_block_that_may_add_to_a_file_does_no_more_to_it(unchanged, job):
    in_a_block(job)


def test_a_real_mesh_in_a_block_finds_no_folder_for_a_store_that_was_only_planned(unchanged):
    with sk.Mesh(2, dry_run=True):
        ours().to_zarr("new/stage.zarr")
        os.system("true")
        with sk.Mesh(1):
            assert not os.path.exists("new")


def test_a_daemon_thread_writes_no_zeros_over_an_old_file_after_a_look(mesh, unchanged):
    has_ended, threads = threading.Event(), []

    def write(values):
        has_ended.wait(60)
        with contextlib.suppress(sk.PlanError):
            np.save("old.npy", values)

    def job():
        threads.append(threading.Thread(target=write, args=[sk.ones(4).to_numpy()], daemon=True))
        threads[0].start()

    explained(job)
    has_ended.set()
    threads[0].join()


def test_an_explanation_is_not_printed_to_the_file_that_its_job_prints_to(mesh, unchanged, capsys):
    with contextlib.redirect_stdout(sys.stdout):
        sk.explain(lambda: setattr(sys, "stdout", open("old.txt", "w")))  # noqa: SIM115
        sys.stdout.close()
    assert "operations" in capsys.readouterr().out


def test_a_block_keeps_a_folder_that_it_asked_for_though_a_planned_store_had_made_it(folder):
    with sk.Mesh(2, dry_run=True):
        ours().to_zarr("new/stage.zarr")
        os.system("true")
        os.makedirs("new", exist_ok=True)
    assert os.listdir("new") == []


def test_a_look_does_not_close_the_file_that_has_got_a_closed_ones_number(folder):
    for name, factor in ("a.nc", 1), ("b.nc", 2):
        (DATASET * factor).to_netcdf(name)
    with sk.Mesh(2, dry_run=True):
        with netCDF4.Dataset("old.nc", "a") as closed:
            closed.title = "new"
        first = xr.open_dataset("a.nc")
    with first, xr.open_dataset("b.nc"):
        assert first.equals(DATASET)


def remove_slowly(path):
    """It is slow, so that the pool's own thread makes the callback."""
    time.sleep(0.02)
    os.remove(path)


def by_joblib(backend, paths):
    joblib.Parallel(2, backend=backend)(joblib.delayed(remove_slowly)(path) for path in paths)


def by_a_futures_callback(paths):
    is_added = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        pool.submit(is_added.wait, 60).add_done_callback(lambda _: remove_slowly(paths[0]))
        is_added.set()


def by_a_pools_callbacks_and_generators(paths):
    with multiprocessing.pool.ThreadPool(1) as pool:
        pool.apply_async(str, paths[:1], callback=remove_slowly).wait()
        pool.apply_async(int, ["x"], {}, None, lambda _: remove_slowly(paths[1])).wait()
        pool.map_async(str, paths[2:3], callback=lambda done: remove_slowly(*done)).wait()
        for method, path in zip((pool.map, pool.imap), paths[3:], strict=False):
            assert list(method(str, map(remove_slowly, [path]))) == ["None"]


LATER_TASKS = {x: functools.partial(by_joblib, x) for x in ("loky", "threading", "multiprocessing")}
LATER_TASKS |= {x.__name__: x for x in (by_a_futures_callback, by_a_pools_callbacks_and_generators)}


@pytest.mark.filterwarnings("ignore:.*fork")
@pytest.mark.parametrize("look", [in_a_block, explained])
@pytest.mark.parametrize("way", LATER_TASKS)
def test_what_a_pools_own_thread_does_for_a_look_is_within_it(mesh, tmp_path, look, way):
    """That thread hands out all but joblib's first few tasks."""
    for path in (paths := [tmp_path / str(k) for k in range(16)]):
        path.write_text("old")
    look(lambda: LATER_TASKS[way](paths))
    assert [path.name for path in paths if not path.exists()] == []


@pytest.mark.filterwarnings("ignore:.*fork")
def test_os_system_is_watched_however_deep_it_lies_in_a_pools_task(unchanged):
    with ProcessPoolExecutor(1) as pool:
        pool.submit(int).result()
        with sk.Mesh(2, dry_run=True):
            assert list(pool.map(os.system, [f"rm {os.path.abspath('old.txt')}"])) == [0]
            command = joblib.delayed(os.system)(f"rm {os.path.abspath('old.npy')}")
            assert joblib.Parallel(2)([command]) == [0]
    assert os.system is system


def note(year):
    with open("done.txt", "a") as done:
        print(year, file=done)


def noted_by_a_function(mesh):
    for year in 1998, 1999:
        planned()
        mesh.stats()
        note(year)
    assert Path("done.txt").read_text().endswith("1998\n1999\n")


def noted_in_a_file_that_was_opened_first(mesh):
    with open("done.txt", "a") as done:
        planned()
        done.writelines(["1998\n"])


def noted_by_pandas(mesh):
    planned()
    pd.DataFrame({"year": [1998]}).to_csv("done.txt", mode="a")


def noted_in_bytes(mesh):
    planned()
    with open("done.txt", "ab") as done:
        done.write(b"1998\n")


def noted_by_a_shell(mesh):
    planned()
    os.system("echo 1998 >> done.txt")


NOTES = [noted_by_a_function, noted_in_a_file_that_was_opened_first, noted_by_pandas]


@pytest.mark.parametrize(
    ("job", "old"),
    [
        *((x, "") for x in NOTES),
        *((x, "1997\n") for x in (*NOTES, noted_in_bytes, noted_by_a_shell)),
    ],
)
def test_a_block_notes_no_planned_work_as_finished(folder, caplog, job, old):
    if old:
        Path("done.txt").write_text(old)
    with sk.Mesh(2, dry_run=True) as mesh:
        job(mesh)
    assert (Path("done.txt").read_text() if os.path.exists("done.txt") else "") == old
    assert "done.txt was left as it is" in caplog.text


def noted_carelessly():
    planned()
    open("done.txt", "a").write("1998\n")  # noqa: SIM115
    open("1998.done", "a")  # noqa: SIM115


@pytest.mark.filterwarnings("ignore::ResourceWarning")
@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_nor_does_it_leave_a_list_that_it_has_not_closed(unchanged):
    in_a_block(noted_carelessly)


@pytest.mark.parametrize("look", [in_a_block, explained])
@pytest.mark.parametrize("job", [noted_by_pandas, noted_in_bytes, noted_by_a_shell])
def test_nor_does_a_look_add_to_a_list_that_is_still_empty(mesh, folder, look, job):
    Path("done.txt").touch()
    look(lambda: job(None))
    assert not Path("done.txt").read_text()


def test_a_block_really_adds_to_the_input_that_it_makes_in_a_temporary_folder():
    with sk.Mesh(2, dry_run=True), tempfile.TemporaryDirectory() as folder:
        sk.to_zarr(sk.ones(4), f"{folder}/planned.zarr")
        with open(name := f"{folder}/names.txt", "a") as names:
            names.write("a.nc")
        subprocess.run(f"printf ' b.nc' >> {name}", shell=True, check=True)
        assert subprocess.check_output(["cat", name]) == b"a.nc b.nc"


def test_but_its_table_and_its_log_are_added_to(folder):
    for size in 2, 4:
        with sk.Mesh(size, dry_run=True) as mesh:
            planned()
            with open("sizes.txt", "a") as table:
                print(size, mesh.stats().bytes_moved, file=table)
            planned()
            with open("sizes.txt", "a") as table:
                print("done", file=table)
            log = open("old.txt", "a")  # noqa: SIM115
            logging.StreamHandler(log).emit(logging.makeLogRecord({"msg": "er"}))
        with log:
            log.write("after")
    assert Path("sizes.txt").read_text() == "2 0\n4 0\n"
    assert Path("old.txt").read_text() == "older\nafterer\nafter"


def test_and_a_new_log_goes_on_after_it(folder):
    with sk.Mesh(2, dry_run=True):
        log = open("new.txt", "a", newline="\r\n", encoding="latin-1")  # noqa: SIM115
        log.write("é\n")
        planned()
        log.write("planned")
    with log:
        log.write("real")
    assert (log.name, log.mode, Path("new.txt").read_bytes()) == ("new.txt", "a", b"\xe9\r\nreal")


def test_and_so_is_the_result_of_a_real_mesh_within_it(folder):
    with sk.Mesh(2, dry_run=True), open("old.txt", "a") as results:
        planned()
        with sk.Mesh(1):
            print(sk.ones(4).sum(), file=results)
    assert Path("old.txt").read_text() == "old4.0\n"


def test_an_exit_function_of_a_look_writes_no_zeros_over_the_real_result(folder):
    Path("own.py").write_text("import atexit, os; atexit.register(os.remove, 'old.png')")
    script = """if True:
        import atexit, numpy as np, skerry as sk
        def job():
            import own
            atexit.register(np.save, "old.npy", sk.ones(4).to_numpy())
            atexit.unregister(atexit.register(lambda: print("It was not taken back")))
        with sk.Mesh(1):
            sk.explain(job, past_reads=True, show=False)
            job()
    """
    assert not subprocess.check_output([sys.executable, "-c", script])
    assert np.load("old.npy").all() and not os.path.exists("old.png")


@pytest.mark.parametrize("look", [in_a_block, explained])
def test_the_initialiser_of_a_pool_of_threads_is_within_the_look(mesh, unchanged, look):
    def job():
        with multiprocessing.pool.ThreadPool(1, remove_slowly, ["old.txt"]) as pool:
            pool.apply(int)

    look(job)


def test_but_not_for_a_thread_that_starts_after_it(folder):
    with sk.Mesh(2, dry_run=True):
        pool = ThreadPoolExecutor(1, initializer=remove_slowly, initargs=["old.txt"])
    with pool:
        pool.submit(int).result()
    assert not os.path.exists("old.txt")


def test_a_refusal_in_a_pools_callback_does_not_hang_it(unchanged, caplog):
    with sk.Mesh(2, dry_run=True), multiprocessing.pool.ThreadPool(1) as pool:
        task = pool.apply_async(str, ["old.txt"], callback=lambda path: os.truncate(path, 0))
        assert task.get(30) == "old.txt"
    assert "would really change" in caplog.text


def test_zeros_are_refused_while_an_old_array_is_open_for_writing_but_not_a_log(mesh, folder):
    with open("old.txt", "a"), netCDF4.Dataset("old.nc", "a") as file:
        job = lambda: file["sst"].__setitem__(..., sk.ones(4).to_numpy())  # noqa: E731
        assert "old.nc is open for writing" in str(sk.explain(job, past_reads=True, show=False))
    assert xr.load_dataset("old.nc").equals(DATASET)

    def with_its_own():
        with netCDF4.Dataset("old.nc", "a"), netCDF4.Dataset("new.nc", "w"):
            total()

    with open("old.txt", "a"):
        explained(with_its_own)


def test_a_look_closes_no_part_of_a_real_hdf5_file(folder):
    for name in "a.h5", "b.h5":
        with h5py.File(name, "w") as file:
            file["ocean/sst"] = np.zeros(4)
    real = h5py.File("a.h5", "a")["ocean/sst"]
    with sk.Mesh(2, dry_run=True):
        group = h5py.File("b.h5", "a")["ocean"]
    assert real and not group
    real.file.close()


def test_a_block_that_has_ended_keeps_no_array_alive_in_an_explanation(mesh):
    def sized():
        with sk.Mesh(2, dry_run=True):
            x = sk.ones(4)
            references.append(weakref.ref(x))

    def job():
        sized()
        assert references[0]() is None

    references = []
    explained(job)


def test_the_command_lets_a_script_that_hides_its_memory_change_nothing(
    unchanged, tmp_path_factory
):
    (script := tmp_path_factory.mktemp("job") / "job.py").write_text(
        "import ctypes\n"
        "(libc := ctypes.CDLL(None)).prctl(4, 0, 0, 0, 0)\n"  # PR_SET_DUMPABLE
        "libc.unlink(b'old.txt')\n"
    )
    # Root could read its memory all the same.
    prefix = [] if os.geteuid() else ["setpriv", "--bounding-set=-sys_ptrace"]
    command = [*prefix, sys.executable, "-m", "skerry", "explain", "--mesh", "2", script]
    subprocess.run(command, check=True)


def test_the_command_stops_c_libraries_though_numpy_is_only_on_the_path(
    unchanged, tmp_path_factory
):
    """As it is with Spack and environment modules."""
    venv.create(bare := tmp_path_factory.mktemp("bare"), symlinks=True)
    (script := bare / "job.py").write_text("import ctypes; ctypes.CDLL(None).unlink(b'old.txt')")
    command = [bare / "bin/python", "-m", "skerry", "explain", "--mesh", "2", script]
    path = os.pathsep.join([str(Path(sk.__file__).parents[1]), *filter(os.path.isabs, sys.path)])
    subprocess.run(command, env={**os.environ, "PYTHONPATH": path}, check=True)


LATE_WRITERS = {
    "shell": lambda: os.system("rm old.nc"),
    "program": lambda: subprocess.run(["rm", "old.nc"]),
    "netCDF4": lambda: netCDF4.Dataset("old.nc", "w").close(),
    "h5py": lambda: h5py.File("old.nc", "w").close(),
    "xarray": lambda: (2 * DATASET).to_netcdf("old.nc"),
}


@pytest.mark.parametrize("look", [in_a_block, explained])
@pytest.mark.parametrize("way", ["running task", "waiting task", "thread"])
def test_unfinished_work_changes_no_old_file_by_a_program_or_a_library(mesh, unchanged, look, way):
    has_ended, waits, tried = threading.Event(), [], []

    def write():
        has_ended.wait(60)
        for writer in LATE_WRITERS.values():
            with contextlib.suppress(sk.PlanError):
                writer()
        tried.append(subprocess.check_output(["echo", "harmless"]))

    def job():
        if way != "thread":
            return waits.append(pool.submit(write).result)
        (thread := threading.Thread(target=write)).start()
        return waits.append(thread.join)

    with ThreadPoolExecutor(1) as pool:
        if way == "waiting task":
            pool.submit(has_ended.wait, 60)
        look(job)
        has_ended.set()
        waits[0]()
    assert tried == [b"harmless\n"] and os.system is system


def test_a_daemons_real_tasks_stay_real_while_another_look_is_open(folder):
    has_ended = threading.Event()

    def serve():
        has_ended.wait(60)
        with ThreadPoolExecutor(1) as pool:
            pool.submit(Path("old.txt").write_text, "real")

    with sk.Mesh(2, dry_run=True):
        (thread := threading.Thread(target=serve, daemon=True)).start()
    with sk.Mesh(2, dry_run=True):
        has_ended.set()
        thread.join()
    assert Path("old.txt").read_text() == "real"
