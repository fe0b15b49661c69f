"""A function gives what it would have given on its own line, or raises, whatever becomes of its
files after the call."""

import contextlib
import ctypes
import os
import runpy
import shutil
import signal
import sqlite3
import subprocess
import threading
import time
from pathlib import Path

import h5py
import netCDF4
import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import xarray as xr
import zarr

import skerry as sk
from skerry.shipping.checks.files.history import History
from skerry.shipping.checks.files.log import CONTENTS, Block, Log
from skerry.shipping.checks.files.moment import SECOND, Moment
from skerry.system.file_calls import Use
from skerry.system.linux import is_in_memory

REFUSED = r"which has changed since.*persist\(\)"


@pytest.fixture(scope="module")
def archive(tmp_path_factory):
    path, rows = tmp_path_factory.mktemp("rows") / "x", np.arange(6000.0)[:, None] + np.zeros(1000)
    zarr.create_array(path, data=rows, chunks=(100, 1000))
    return path


@pytest.fixture(scope="module")
def unaudited():
    with sk.Mesh(2, audit=0) as mesh:
        yield mesh


@pytest.fixture
def applied(archive, unaudited, tmp_path, monkeypatch):
    """Adds `read()` to a few far blocks of a streamed array. No other block calls it."""
    monkeypatch.chdir(tmp_path)

    def apply(read):
        def add(block):
            return block + (read() if block[0, 0] % 1000 == 700 else 0)

        return sk.map_blocks(add, sk.open_zarr(archive).rechunk((100, -1)), dtype=float)

    return apply


def formats():
    """Local functions, so that they are sent by value. Each has a writer and a reader."""

    def text(path, number):
        Path(path).write_text(str(number))

    def raw(path, number):
        np.full(2**20, float(number)).tofile(path)  # It is too large to be known by its contents.

    def netcdf(path, number):
        xr.Dataset({"v": number}).to_netcdf(path)

    def with_opener(opener):
        def read(path):
            with opener(path, "r") as file:
                return file["v"][()]

        return read

    def mapped_parquet(path):
        with pq.ParquetFile(path, memory_map=True, pre_buffer=False) as file:
            return file.read(use_threads=False)["v"][0].as_py()

    def in_c(path):
        libc, found = ctypes.PyDLL(None), ctypes.create_string_buffer(8)
        libc.read(file := libc.open(path.encode(), 0), found, 8), libc.close(file)
        return int(found.value)

    def chunked(path, number):
        zarr.create_array(path, data=np.full(1, number), overwrite=True)

    return {
        "text": (text, lambda path: int(Path(path).read_text())),
        "fromfile": (raw, lambda path: np.fromfile(path, count=1)[0]),
        "memmap": (raw, lambda path: float(np.memmap(path, float)[0])),
        "netCDF4": (netcdf, with_opener(netCDF4.Dataset)),
        "h5py": (netcdf, with_opener(h5py.File)),
        "xarray": (netcdf, lambda path: xr.load_dataset(path).v.item()),
        "parquet": (lambda path, n: pq.write_table(pa.table({"v": [n]}), path), mapped_parquet),
        "C": (text, in_c),
        "zarr": (chunked, lambda path: zarr.open_array(path, mode="r")[0]),
        "program": (text, lambda path: int(subprocess.check_output(f"cat {path}", shell=True))),
    }


@pytest.mark.parametrize("way", list(formats()))
def test_only_the_call_after_the_last_change_passes(applied, way):
    (write, read), results = formats()[way], []
    for number in 1, 2, 3:
        write("table", number)
        results.append(applied(lambda: read("table")))
    for y in results[:2]:
        with pytest.raises(RuntimeError, match=REFUSED):
            y[1700, 0].item()
    assert (results[2][700, 0], results[2][1700, 0]) == (703, 1703)


def test_persist_at_once_gives_numpys_values(applied):
    results = []
    for number in 1, 2, 3:
        Path("gain").write_text(str(number))
        results.append(applied(lambda: int(Path("gain").read_text())).persist())
    assert [y[700, 0].item() for y in results] == [701, 702, 703]


@pytest.mark.parametrize("way", list(formats()))
def test_a_table_that_nobody_changes_is_streamed_into_its_own_folder(
    archive, tmp_path, monkeypatch, way
):
    monkeypatch.chdir(tmp_path)
    write, read = formats()[way]
    write("table", 1)
    with sk.Mesh(2, memory_limit="16 MiB", spill=False):
        y = sk.apply_gufunc(
            lambda line: line + (read("table") if line[0] % 1000 == 700 else 0),
            *("(n)->(n)", sk.open_zarr(archive)),
            output_dtypes=float,
            vectorize=True,
        )
        Path("notes").write_text("The script goes on.")
        sk.to_zarr(y, "out.zarr", chunks=(100, 1000))
    assert zarr.open_array("out.zarr")[700:2000:1000, 0].tolist() == [701, 1701]


def optional(path):
    return lambda: int(Path(path).read_text()) if os.path.exists(path) else 0


def relink(target):
    os.symlink(target, "a/new")
    os.replace("a/new", "a/link")


def swap_folders(then=bool):
    os.rename("a", "old"), os.rename("b", "a")
    then()


CHANGES = {
    "deleted": (optional("a/one"), lambda: os.remove("a/one")),
    "deleted, and needed": (lambda: len(Path("a/one").read_text()), lambda: os.remove("a/one")),
    "deleted here": (optional("here"), lambda: os.remove("here")),
    "created": (optional("a/new"), lambda: Path("a/new").write_text("5")),
    "folder deleted": (optional("a/c/x"), lambda: shutil.rmtree("a/c")),
    "renamed over": (optional("a/one"), lambda: os.replace("b/one", "a/one")),
    "folder renamed over": (optional("a/one"), swap_folders),
    "and then used": (optional("a/one"), lambda: swap_folders(Path("a/done").touch)),
    "link": (optional("a/link/one"), lambda: relink("../b")),
    "behind a link": (optional("a/link/one"), lambda: Path("a/one").write_text("5")),
    "flag comes": (lambda: os.path.exists("a/flag"), lambda: Path("a/flag").touch()),
    "flag goes": (lambda: os.access("a/one", os.F_OK), lambda: os.remove("a/one")),
    "folder comes": (lambda: os.path.isdir("a/new"), lambda: os.mkdir("a/new")),
    "size": (lambda: os.path.getsize("a/one"), lambda: Path("a/one").write_text("55")),
    "listed": (lambda: len(os.listdir("a")), lambda: os.remove("a/one")),
    "listed here": (lambda: len(os.listdir(os.getcwd())), lambda: os.remove("here")),
}


@pytest.mark.parametrize("is_read_first", [False, True])
@pytest.mark.parametrize("way", CHANGES)
def test_any_change_of_a_name_is_refused(applied, monkeypatch, way, is_read_first):
    ask, change = CHANGES[way]
    for name, text in {"a/one": "1", "b/one": "2", "here": "3", "a/c/x": "4"}.items():
        Path(name).parent.mkdir(exist_ok=True)
        Path(name).write_text(text)
    os.symlink(".", "a/link")
    monkeypatch.syspath_prepend(os.getcwd())  # as the script's own folder is
    assert applied(ask)[700, 0] == 700 + ask()
    y = applied(ask)
    if is_read_first:
        y[700, 0].item()
    change()
    with pytest.raises(RuntimeError, match=REFUSED):
        y[1700, 0].item()


def test_a_write_just_before_the_call_passes_and_one_just_after_does_not(tmp_path):
    def outcome(moment):
        (block := Block()).note(Use.READ, str(path), True, os.getpid())
        return History(moment).changed([(block.end(), 0)], None)

    with open(path := tmp_path / "table", "wb", buffering=0) as file:
        for _ in range(50):
            file.write(b"before")
            assert outcome(Moment([])) is None
            moment = Moment([])
            file.write(b"after")
            assert outcome(moment) == str(path)


def found_since(ctime):
    state = "/elsewhere/table", CONTENTS, 5
    return Log({state: ctime}, {state})


@pytest.mark.parametrize("skew", [-60 * SECOND, 60 * SECOND])
def test_a_machines_clock_may_be_wrong(skew):
    mark = (moment := Moment([])).mark | 1
    assert not History(moment).changed([(found_since(mark + skew - 1000), skew)], None)
    assert History(moment).changed([(found_since(mark + skew + 1000), skew)], None)


def test_a_time_in_whole_seconds_is_doubted_unless_the_script_is_persisting():
    second = (moment := Moment([])).mark // SECOND * SECOND
    assert not History(moment).changed([(found_since(second - SECOND), 0)], None)
    assert History(moment).changed([(found_since(second), 0)], None)
    assert not History(moment).changed([(found_since(second), 0)], moment.mark)
    assert History(moment).changed([(found_since(second + SECOND), 0)], moment.mark)


def test_a_folder_in_which_a_file_is_missed_may_be_busy_from_the_next_call_on(applied):
    os.mkdir("shared")
    y = applied(optional("shared/settings"))
    Path("shared/first").touch()
    with pytest.raises(RuntimeError, match=REFUSED):
        y[700, 0].item()
    y = applied(optional("shared/settings"))
    Path("shared/second").touch()
    assert y[700, 0] == 700


def test_several_calls_may_make_one_folder_for_their_outputs_and_scratch(applied):
    def through_scratch():
        os.makedirs("work/scratch", exist_ok=True)
        xr.Dataset({"v": 1}).to_netcdf(name := f"work/scratch/{os.getpid()}.nc")
        return xr.load_dataset(name).v.item()

    first, second = applied(through_scratch), applied(through_scratch)
    for row in 700, 1700:
        assert first[row, 0] == second[row, 0] == row + 1


def test_a_block_may_keep_a_cache_in_new_folders(applied):
    def cached():
        if not os.path.exists(name := f"cache/{os.getpid()}/table"):
            os.makedirs(os.path.dirname(name), exist_ok=True)
            Path(name).write_text("1")
        return int(Path(name).read_text())

    y = applied(cached)
    assert [y[row, 0].item() for row in (700, 1700, 701)] == [701, 1701, 702]


def test_a_call_may_wait_for_a_file(applied):
    def wait():
        while not os.path.exists("ready"):
            Path("waiting").touch()
        return 1

    def answer():
        while not os.path.exists("waiting"):
            time.sleep(0.01)
        Path("ready").touch()

    threading.Thread(target=answer, daemon=True).start()
    y = applied(wait)
    assert (y[700, 0], y[1700, 0]) == (701, 1701)


def test_the_lines_of_one_block_must_agree_on_whether_a_file_exists(applied):
    def flagged(line):
        if line[0] == 1:
            os.close(os.open("asks", os.O_WRONLY)), os.close(os.open("answers", os.O_RDONLY))
        return line + os.path.exists("flag")

    def answer():
        os.close(os.open("asks", os.O_RDONLY))
        Path("flag").touch()
        os.close(os.open("answers", os.O_WRONLY))

    os.mkfifo("asks"), os.mkfifo("answers")
    threading.Thread(target=answer, daemon=True).start()
    with sk.Mesh(1, audit=0), pytest.raises(RuntimeError, match=REFUSED):
        lines = sk.arange(3.0)[:, None]
        sk.apply_gufunc(flagged, "(n)->(n)", lines, output_dtypes=float, vectorize=True).persist()


def test_a_replay_is_held_to_the_files_of_the_call(archive, tmp_path):
    (path := tmp_path / "gain").write_text("1")
    with sk.Mesh(2, audit=0, on_failure="recover") as mesh:
        rows = sk.open_zarr(archive).rechunk((100, -1))
        y = sk.map_blocks(lambda a: a + int(path.read_text()), rows, dtype=float)
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        assert y[5, 0] == 6 and mesh.recoveries == 1
        y = sk.map_blocks(lambda a: a + int(path.read_text()), rows, dtype=float)
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        path.write_text("2")
        with pytest.raises(RuntimeError, match=REFUSED):
            y[5, 0].item()


def test_a_worker_and_its_watcher_end_together(tmp_path):
    def watchers():
        agent = psutil.Process(mesh.workers[0].pid).parent()
        return [x for x in agent.children() if "files.serving" in " ".join(x.cmdline())]

    (path := tmp_path / "gain").write_text("2")
    with sk.Mesh(1, on_failure="recover") as mesh:
        assert sk.ones(4).sum() == 4 and not watchers()
        y = sk.map_blocks(lambda a: a * optional(path)(), sk.ones(4), dtype=float)
        assert y.sum() == 8
        (watcher,), worker = watchers(), psutil.Process(mesh.workers[0].pid)
        watcher.kill()
        while worker.is_running() and worker.status() != psutil.STATUS_ZOMBIE:
            time.sleep(0.01)
        assert y.sum() == 8 and mesh.recoveries == 1
        (watcher,) = watchers()
    assert not watcher.is_running()


def test_a_name_that_only_resembles_numbas_cache_is_an_input(applied):
    Path("run.nbins.txt").write_text("1")
    y = applied(optional("run.nbins.txt"))
    Path("run.nbins.txt").write_text("2")
    with pytest.raises(RuntimeError, match=REFUSED):
        y[700, 0].item()


def test_a_script_of_settings_is_an_input_though_a_warning_has_quoted_it(applied):
    text = "import warnings; warnings.warn('It is out of date.'); gain = {}"
    Path("settings.py").write_text(text.format(1))
    y = applied(lambda: runpy.run_path("settings.py")["gain"])
    Path("settings.py").write_text(text.format(2))
    with pytest.raises(RuntimeError, match=REFUSED):
        y[700, 0].item()


def test_a_second_write_through_the_scripts_map_is_a_change(applied):
    if is_in_memory("."):
        pytest.skip("such a file system dates no write through a map")
    table, results = np.memmap("table", float, "w+", shape=4), []
    for number in 1, 2:
        table[:] = number
        results.append(applied(lambda: np.fromfile("table")[0]))
    with pytest.raises(RuntimeError, match=REFUSED):
        results[0][700, 0].item()
    assert results[1][700, 0] == 702


def test_a_database_with_a_write_ahead_log_may_be_read(applied):
    def read():
        with contextlib.closing(sqlite3.connect("db")) as own:
            return own.execute("select max(v) from t").fetchone()[0]

    with contextlib.closing(sqlite3.connect("db", isolation_level=None)) as database:
        database.executescript("pragma journal_mode=wal; create table t(v)")
        for number in 1, 2:
            database.execute("insert into t values(?)", [number])
            assert applied(read).persist()[1700, 0] == 1700 + number
        y = applied(read)
        database.execute("insert into t values(3)")
        with pytest.raises(RuntimeError, match=REFUSED):
            y[700, 0].item()
