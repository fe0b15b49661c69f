"""A function that uses a file is refused by default. With `pure=False` it gives what it would have
given on its own line, whatever becomes of its files after the call."""

import contextlib
import ctypes
import ctypes.util
import importlib.metadata
import importlib.util
import os
import platform
import runpy
import shutil
import socket
import sqlite3
import subprocess
import time
import traceback
import warnings
import zoneinfo
from concurrent.futures import ThreadPoolExecutor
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
from tests.support.processes import runs

REFUSED = r"uses .*pure=False"


@pytest.fixture(scope="module")
def archive(tmp_path_factory):
    path, rows = tmp_path_factory.mktemp("rows") / "x", np.arange(6000.0)[:, None] + np.zeros(1000)
    zarr.create_array(path, data=rows, chunks=(100, 1000))
    return path


@pytest.fixture(scope="module")
def unaudited():
    """Two meshes, by their `pure`."""
    with sk.Mesh(2, audit=0) as lazy, sk.Mesh(2, audit=0, pure=False) as eager:
        yield {None: lazy, False: eager}


@pytest.fixture
def applied(archive, unaudited, tmp_path, monkeypatch):
    """Adds `read()` to a few far blocks of a streamed array. No other block calls it."""
    monkeypatch.chdir(tmp_path)

    def apply(read, pure=False):
        def add(block):
            return block + (read() if block[0, 0] % 1000 == 700 else 0)

        with unaudited[pure].as_default():
            return sk.map_blocks(add, sk.open_zarr(archive).rechunk((100, -1)), dtype=float)

    return apply


def assert_refused(y):
    """Neither a second read nor `persist()` excuses it."""
    for read in lambda: y[700, 0].item(), lambda: y[700, 0].item(), y.persist:
        with pytest.raises(RuntimeError, match=REFUSED):
            read()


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
def test_each_call_has_the_table_of_its_line(applied, way):
    (write, read), results = formats()[way], []
    for number in 1, 2, 3:
        write("table", number)
        results.append(applied(lambda: read("table")))
    assert [y[1700, 0].item() for y in results] == [1701, 1702, 1703]
    assert_refused(applied(lambda: read("table"), pure=None))
    assert applied(lambda: 1, pure=None)[700, 0] == 701


@pytest.mark.parametrize("way", list(formats()))
def test_a_table_that_nobody_changes_serves_a_result_that_is_larger_than_memory(
    archive, tmp_path, monkeypatch, way
):
    monkeypatch.chdir(tmp_path)
    write, read = formats()[way]
    write("table", 1)
    with sk.Mesh(2, memory_limit="16 MiB", pure=False):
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


@pytest.mark.parametrize("way", CHANGES)
def test_no_change_of_a_name_reaches_an_earlier_call(applied, monkeypatch, way):
    ask, change = CHANGES[way]
    for name, text in {"a/one": "1", "b/one": "2", "here": "3", "a/c/x": "4"}.items():
        Path(name).parent.mkdir(exist_ok=True)
        Path(name).write_text(text)
    os.symlink(".", "a/link")
    monkeypatch.syspath_prepend(os.getcwd())  # as the script's own folder is
    assert_refused(applied(ask, pure=None))
    y, wanted = applied(ask), ask()
    change()
    assert y[1700, 0] == 1700 + wanted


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


def test_a_refused_function_destroys_nothing(applied):
    for use in os.remove, lambda x: open(x, "w").close(), lambda x: os.system(f"rm {x}"):
        Path("table").write_text("1")
        assert_refused(applied(lambda use=use: use("table") or 0, pure=None))
        assert Path("table").read_text() == "1"


def test_a_function_that_keeps_trying_is_refused_and_ends(tmp_path):
    def add(block):
        while True:
            with contextlib.suppress(OSError):
                return block + int(path.read_text())

    (path := tmp_path / "table").write_text("1")
    with sk.Mesh(1), pytest.raises(RuntimeError, match=REFUSED):
        sk.map_blocks(add, sk.ones(4), dtype=float).to_numpy()


def on_a_thread():
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(os.path.exists, "table").result()


@pytest.mark.parametrize(
    "read",
    [
        on_a_thread,
        lambda: os.path.exists("/proc/self/cwd/table"),
        lambda: os.path.exists(f"{np.__path__[0]}{'/..' * 20}{os.getcwd()}/table"),
        lambda: os.path.exists("/dev/shm/table"),
        lambda: socket.socket().connect_ex(("127.0.0.1", 0)),
    ],
    ids=["thread", "/proc", "..", "/dev/shm", "server"],
)
def test_no_roundabout_way_is_missed(applied, read):
    assert_refused(applied(read, pure=None))


def warning():
    warnings.warn_explicit("It is out of date.", UserWarning, __file__, 1)
    return len(traceback.format_stack()) > 0


@pytest.mark.parametrize(
    "read",
    [
        warning,
        lambda: bool(importlib.metadata.version("numpy") and importlib.metadata.entry_points()),
        lambda: importlib.util.find_spec("absent") is None,
        lambda: bool(ctypes.util.find_library("m") or platform.processor() or 1),
        lambda: bool(zoneinfo.ZoneInfo("Europe/Oslo") and Path.cwd().resolve() and os.cpu_count()),
        lambda: bool(xr.backends.list_engines()),
        lambda: zarr.create_array({}, data=np.ones(3))[0],
    ],
    ids=["source", "metadata", "search", "machine", "system", "plug-ins", "memory"],
)
@pytest.mark.filterwarnings("default:It is out of date")
def test_what_is_pythons_or_the_systems_own_is_no_touch(applied, monkeypatch, read):
    monkeypatch.syspath_prepend(os.getcwd())
    assert applied(read, pure=None)[700, 0] == 701


def test_a_function_that_touches_nothing_reads_one_chunk_for_one_point(applied, unaudited):
    before = unaudited[None].stats().bytes_read
    assert applied(lambda: 1, pure=None)[700, 0] == 701
    assert unaudited[None].stats().bytes_read - before == 100 * 1000 * 8


def test_a_worker_and_its_watcher_end_together():
    def watchers():
        agent = psutil.Process(mesh.workers[0].pid).parent()
        return [x for x in agent.children() if "files.serving" in " ".join(x.cmdline())]

    with sk.Mesh(1, on_failure="recover") as mesh:
        assert sk.ones(4).sum() == 4 and not watchers()
        y = sk.map_blocks(lambda a: a * 2, sk.ones(4), dtype=float)
        assert y.sum() == 8
        (watcher,), worker = watchers(), psutil.Process(mesh.workers[0].pid)
        watcher.kill()
        while runs(worker):
            time.sleep(0.01)
        assert y.sum() == 8 and mesh.recoveries == 1
        (watcher,) = watchers()
    assert not watcher.is_running()


def test_a_name_that_only_resembles_numbas_cache_is_an_input(applied):
    assert_refused(applied(optional("run.nbins.txt"), pure=None))


def test_a_script_of_settings_is_an_input_though_a_warning_has_quoted_it(applied):
    text = "import warnings; warnings.warn('It is out of date.'); gain = {}"
    Path("settings.py").write_text(text.format(1))
    assert_refused(applied(lambda: runpy.run_path("settings.py")["gain"], pure=None))


def test_a_second_write_through_the_scripts_map_does_not_reach_the_first_call(applied):
    table, results = np.memmap("table", float, "w+", shape=4), []
    for number in 1, 2:
        table[:] = number
        results.append(applied(lambda: np.fromfile("table")[0]))
    assert [y[700, 0].item() for y in results] == [701, 702]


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
        assert y[700, 0] == 702
