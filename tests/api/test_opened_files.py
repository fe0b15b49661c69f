"""The ways in which a function may, with `pure=False`, read a file that changes between two
reads of its result."""

import contextlib
import fcntl
import os
import socket
import socketserver
import sqlite3
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow
import pytest

import skerry as sk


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
    with sk.Mesh(2, audit=0, pure=False):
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
def test_a_later_change_reaches_no_element(rows, tmp_path, way):
    (write, read), path = ways()[way], tmp_path / "offset"
    write(path, 1)
    y = applied(lambda: read(path), rows)
    wanted = read(path)
    assert y[777, 0] == 777 + wanted
    write(path, 2)
    assert y[1777, 0] == 1777 + wanted


def test_a_function_may_write_to_a_database(rows, tmp_path):
    def log():
        """Both workers run it at once, and SQLite would wait only 5 s for the other's disk."""
        with open(tmp_path / "turn", "a") as turn:
            fcntl.flock(turn, fcntl.LOCK_EX)
            with contextlib.closing(sqlite3.connect(tmp_path / "log")) as database, database:
                database.execute("create table if not exists t(pid)")
                database.execute("insert into t values (?)", [os.getpid()])
        return 1

    y = applied(log, rows)
    for row in 777, 1777, 777:
        assert y[row, 0] == row + 1
    y = applied(log, rows).persist()
    for row in 777, 1777, 777:
        assert y[row, 0] == row + log()


@pytest.fixture
def unversioned():
    """A function that gives 1, from where the script can find no version."""

    def ask():
        with socket.create_connection(address) as link:
            return int(link.recv(1))

    with socketserver.TCPServer(("127.0.0.1", 0), lambda link, *_: link.send(b"1")) as server:
        address = server.server_address
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield ask
        server.shutdown()


def test_what_has_no_version_serves_any_read(rows, unversioned):
    y = applied(unversioned, rows)
    assert y[777, 0] == y[777, 1] == 778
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


def test_a_function_with_threads_of_its_own_stays_lazy(archive):
    doubled = pytest.importorskip("numba").njit(lambda x: 2 * x, parallel=True)
    with sk.Mesh(2, audit=0):
        y = applied(lambda: doubled(np.ones(9))[0], sk.open_zarr(archive))
        assert (y[777, 0].item(), y[1777, 0].item()) == (779, 1779)


def test_an_entry_may_come_into_a_folder_that_a_function_has_searched(rows, tmp_path):
    (tmp_path / "one.txt").write_text("1")
    y = applied(lambda: int(max(tmp_path.glob("*.txt")).read_text()), rows)
    (tmp_path / "two.txt").write_text("2")
    assert y[1777, 0] == 1778


def test_a_stored_result_may_read_what_another_program_writes_for_each_block(rows, tmp_path):
    def through_a_file(block):
        path = tmp_path / str(os.getpid())
        subprocess.run(f"echo {block[0]} >{path}", shell=True, check=True)
        return np.full(1, float(path.read_text()))

    y = sk.map_blocks(through_a_file, sk.rechunk(sk.arange(6.0), 1), dtype=float)
    assert y.to_numpy().tolist() == [0, 1, 2, 3, 4, 5]
