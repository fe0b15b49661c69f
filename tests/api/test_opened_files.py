"""The ways in which a function may read a file that changes between two reads of its result."""

import contextlib
import ctypes
import os
import socket
import socketserver
import sqlite3
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow
import pytest

import skerry as sk
from skerry.shipping.checks.opened_files import Opener, in_two_versions


def ways():
    """Local functions, so that they are sent by value. Each has a writer and a reader."""

    def write(path, number):
        path.write_text(str(number))

    def query(path, *statements):
        with contextlib.closing(sqlite3.connect(path)) as database, database:
            return [database.execute(x).fetchone() for x in statements]

    def write_table(path, number):
        query(path, "drop table if exists t", f"create table t as select {number}")

    def in_c(path):
        return int(pyarrow.OSFile(str(path)).read())

    def on_a_thread(read):
        def call(path):
            with ThreadPoolExecutor(1) as pool:
                return int(pool.submit(read, path).result())

        return call

    def optional(path):
        with contextlib.suppress(FileNotFoundError):
            return int(path.read_text() or 0)
        return 0

    def write_above_a_link(path, number):
        if not path.exists():
            (target := path.parent / "a/b").mkdir(parents=True)
            path.symlink_to(target)
        write(path.parent / "a/file", number)

    def add_entry(path, number):
        path.mkdir(exist_ok=True)
        write(path / str(number), number)

    return {
        "mapped in C": (write, lambda path: int(pyarrow.memory_map(str(path)).read())),
        "listed": (add_entry, lambda path: len(list(path.iterdir()))),
        "sqlite": (write_table, lambda path: query(path, "select * from t")[0][0]),
        "memmap": (write, lambda path: int(np.memmap(path)[0])),
        "thread": (write, on_a_thread(Path.read_text)),
        "thread in C": (write, on_a_thread(in_c)),
        "comes": (lambda path, n: n == 2 and write(path, n), optional),
        "goes": (lambda path, n: write(path, n) if n == 1 else path.unlink(), optional),
        "was empty": (lambda path, n: write(path, n if n == 2 else ""), optional),
        "above a link": (write_above_a_link, lambda path: optional(path / "../file")),
    }


@pytest.fixture(scope="module")
def archive(tmp_path_factory):
    path = tmp_path_factory.mktemp("rows") / "x"
    with sk.Mesh(2, audit=0):
        sk.to_zarr(sk.arange(2000.0)[:, None] + sk.zeros((2000, 1000)), path, chunks=(100, 1000))
        yield path


@pytest.fixture
def rows(archive):
    """Opened afresh, as an array that is read often comes to be kept."""
    return sk.open_zarr(archive)


def applied(function, rows):
    return sk.apply_gufunc(
        lambda line: line + (function() if line[0] % 1000 == 777 else 0),
        *("(n)->(n)", rows),
        output_dtypes=float,
        vectorize=True,
    )


@pytest.mark.parametrize("way", list(ways()))
def test_a_change_is_noticed(rows, tmp_path, way):
    (write, read), path = ways()[way], tmp_path / "offset"
    write(path, 1)
    warm = applied(lambda: pyarrow.OSFile and ThreadPoolExecutor and 0, rows)
    assert warm[777, 0] == 777  # An import reads files, which would have any block traced.
    y = applied(lambda: read(path), rows)
    assert y[777, 0] == y[777, 1]
    write(path, 2)
    with pytest.raises(RuntimeError, match="which has changed"):
        y[1777].to_numpy()


def test_a_database_that_the_function_writes_to_may_be_shared_by_reads_of_the_same_rows(
    rows, tmp_path
):
    def log():
        with contextlib.closing(sqlite3.connect(tmp_path / "log")) as database, database:
            database.execute("create table if not exists t(pid)")
            database.execute("insert into t values (?)", [os.getpid()])
        return 1

    y = applied(log, rows)
    for _ in range(2):
        assert y[777, 0] == 777 + log()
    with pytest.raises(RuntimeError, match="while it changes files"):
        y[1777].to_numpy()
    y = applied(log, rows).persist()
    for row in 777, 1777, 777:
        assert y[row, 0] == row + log()


@pytest.fixture(params=["program", "server", "worker's own"])
def unversioned(request, tmp_path):
    """A function that gives 1, from where the script can find no version."""
    (path := tmp_path / "one").write_text("1")

    def own():
        os.dup2(descriptor := os.open(path, os.O_RDONLY), 999)
        os.close(descriptor)
        return int(Path("/dev/fd/999").read_text())

    def ask():
        with socket.create_connection(address) as link:
            return int(link.recv(1))

    with socketserver.TCPServer(("127.0.0.1", 0), lambda link, *_: link.send(b"1")) as server:
        address = server.server_address
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        ways = {"server": ask, "worker's own": own}
        yield ways.get(request.param, lambda: int(subprocess.check_output(["cat", path])))
        server.shutdown()


def test_what_has_no_version_serves_only_reads_that_one_of_them_covers(rows, unversioned):
    y = applied(unversioned, rows)
    assert y[777, 0] == y[777, 1] == 778
    with pytest.raises(RuntimeError, match=r"cannot know.*persist\(\)"):
        y[1777].to_numpy()
    assert (y - rows).sum() == 2000
    assert y[1777, 0] == 1778


def test_persist_lets_it_serve_any(rows, unversioned):
    y = applied(unversioned, rows).persist()
    assert (y[777, 0], y[1777, 0]) == (778, 1778)


def test_a_function_that_reads_a_file_may_keep_a_log(rows, tmp_path):
    def logged():
        with open(tmp_path / "log", "a") as log:
            log.write("called")
        return int(pyarrow.OSFile(str(tmp_path / "one")).read())

    (tmp_path / "one").write_text("1")
    y = applied(logged, rows)
    assert (y[777, 0].item(), y[1777, 0].item()) == (778, 1778)


def test_a_function_with_threads_of_its_own_is_not_taken_for_unversioned(rows):
    doubled = pytest.importorskip("numba").njit(lambda x: 2 * x, parallel=True)
    y = applied(lambda: doubled(np.ones(9))[0], rows)
    assert (y[777, 0].item(), y[1777, 0].item()) == (779, 1779)


def test_other_entries_may_come_into_a_folder_that_a_function_searches(rows, tmp_path):
    (tmp_path / "one.txt").write_text("1")
    y = applied(lambda: int(max(tmp_path.glob("*.txt")).read_text()), rows)
    for row in 777, 1777:
        assert y[row, 0] == row + 1
        (tmp_path / f"{row}.out").touch()


def test_a_stored_result_may_read_what_another_program_writes_for_each_block(rows, tmp_path):
    def through_a_file(block):
        path = tmp_path / str(os.getpid())
        subprocess.run(f"echo {block[0]} >{path}", shell=True, check=True)
        return np.full(1, float(path.read_text()))

    y = sk.map_blocks(through_a_file, sk.rechunk(sk.arange(6.0), 1), dtype=float)
    assert y.to_numpy().tolist() == [0, 1, 2, 3, 4, 5]


@pytest.mark.parametrize("workers", [(0, 0), (0, 1)])
@pytest.mark.parametrize(("new", "is_mixed"), [("1.txt", True), ("2.txt", True), ("out", False)])
def test_two_blocks_of_one_computation_must_open_one_version(tmp_path, workers, new, is_mixed):
    def read():
        return [np.array(int(max(tmp_path.glob("*.txt")).read_text()))]

    openers = Opener(), Opener()
    (tmp_path / "1.txt").write_text("1")
    openers[workers[0]].call(read, [], may_trace=False)
    (tmp_path / new).write_text("2")
    assert in_two_versions([x.inputs() for x in openers]) is None
    openers[workers[1]].call(read, [], may_trace=False)
    found = in_two_versions([x.inputs() for x in openers])
    assert found == (str(tmp_path / new) if is_mixed else None)


def block_during_which(opener, path, is_replaced, read=Path.read_text):
    """Another thread of ours stands for whoever replaces the file, as its calls are not noted."""

    def replace():
        path.with_name("new").write_text(str(time.time_ns()))
        path.with_name("new").replace(path)

    def function():
        with open(os.devnull, "w") as log:
            log.write("one more block")
        if is_replaced:
            (thread := threading.Thread(target=replace, name="skerry-other")).start()
            thread.join()
        return [np.array(len(read(path)))]

    time.sleep(0.03)  # The files' clock is coarse.
    opener.call(function, [], may_trace=False)


@pytest.mark.parametrize("read", [Path.read_text, np.memmap])
@pytest.mark.parametrize(
    "blocks", [[(0, False), (0, True)], [(0, False), (1, True)], [(0, True), (1, True)]]
)
def test_a_log_does_not_make_an_input_the_functions_own(tmp_path, blocks, read):
    (path := tmp_path / "table").write_text("1")
    openers = Opener(), Opener()
    for worker, is_replaced in blocks:
        block_during_which(openers[worker], path, is_replaced, read)
    assert in_two_versions([x.inputs() for x in openers]) == str(path)


def test_a_worker_may_use_its_scratch_file_for_several_blocks(tmp_path):
    opener, path, libc = Opener(), tmp_path / "scratch", ctypes.CDLL(None)

    def function(text):
        if text:
            file = libc.creat(bytes(tmp_path / "new"), 0o600)
            libc.write(file, text, len(text)), libc.close(file)
            libc.rename(bytes(tmp_path / "new"), bytes(path))
        return [np.array(len(path.read_text()))]

    for text in b"first", b"", b"the last":
        time.sleep(0.03)  # The files' clock is coarse.
        opener.call(function, [text], may_trace=False)
    assert in_two_versions([opener.inputs()]) is None
