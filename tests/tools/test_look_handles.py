"""What is open as a look begins, what it leaves open, and what it leaves if it is killed."""

import bz2
import contextlib
import csv
import gc
import gzip
import io
import logging
import lzma
import mmap
import multiprocessing
import os
import sqlite3
import subprocess
import sys
import tarfile
import textwrap
import threading
import time
import weakref
import zipfile
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from mmap import mmap as imported_by_name
from pathlib import Path
from sqlite3 import connect as connect_by_name

import h5py
import numpy as np
import pandas as pd
import pyarrow.csv
import pyarrow.dataset
import pyarrow.feather
import pyarrow.fs
import pyarrow.orc
import pyarrow.parquet
import pytest
from fsspec.implementations.arrow import ArrowFSWrapper
from fsspec.implementations.dirfs import DirFileSystem
from fsspec.implementations.local import LocalFileSystem
from fsspec.implementations.memory import MemoryFileSystem
from joblib.externals import loky
from matplotlib.backends.backend_pdf import PdfPages
from matplotlib.figure import Figure

import skerry as sk

pytestmark = pytest.mark.filterwarnings("ignore:.*fork")
OLD = Path("old.txt")


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    (work := tmp_path / "work").mkdir()
    monkeypatch.chdir(work)
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    OLD.write_text("old")


def total():
    return float(sk.ones(4).sum())


def planned():
    sk.to_zarr(sk.ones(4), "planned.zarr")


def explained(job):
    return sk.explain(job, past_reads=True, show=False)


def in_a_block(job):
    with sk.Mesh(2, dry_run=True):
        job()


# Files that were open before an explanation


@pytest.mark.parametrize("pretence", [total, planned])
def test_lines_for_a_table_that_was_open_are_left_out(mesh, caplog, pretence):
    def job():
        table.write(f" {pretence()}")
        rows.writerow([1998])

    with open(OLD, "a") as table:
        table.write(" before")
        rows = csv.writer(table)
        assert not explained(job).stopped
        table.write(" after")
        assert not table.write_through and "write" not in vars(table)
    assert OLD.read_text() == "old before after" and "old.txt was left as it is" in caplog.text


OTHER_WRITERS = {
    "bytes": ("ab", lambda file: lambda: file.write(b"%f" % total())),
    "in place": ("r+", lambda file: lambda: file.write(str(total()))),
    "truncate": ("a", lambda file: lambda: file.truncate(int(total()))),
    "save": ("r+b", lambda file: lambda: np.save(file, total())),
    "tofile": ("r+b", lambda file: lambda: np.array([total()]).tofile(file)),
    "added by tofile": ("ab", lambda file: lambda: np.array([total()]).tofile(file)),
}


@pytest.mark.parametrize("writer", OTHER_WRITERS)
def test_other_writes_to_it_are_refused(mesh, writer):
    mode, job_for = OTHER_WRITERS[writer]
    with open(OLD, mode) as file:
        assert "would really change" in str(explained(job_for(file)))
    assert OLD.read_text() == "old"


def test_the_search_for_open_files_keeps_no_other_object_alive(mesh):
    """What one search kept, the next would search too, and so each took longer than the last."""
    reference = weakref.ref(dropped := threading.Event())
    with open(OLD, "a"), contextlib.ExitStack() as stack:
        stack.callback(gc.enable if gc.isenabled() else bool)
        gc.disable()
        explained(total)
        del dropped
        assert reference() is None


def test_a_compressor_keeps_no_zeros_for_later(mesh):
    with gzip.open("totals.gz", "wt") as table:
        explained(lambda: print(total(), file=table))
        table.write("real")
    assert gzip.decompress(Path("totals.gz").read_bytes()) == b"real"


@pytest.mark.parametrize("method", ["flush", "close"])
@pytest.mark.parametrize("compressor", [gzip, bz2, lzma])
def test_nor_does_it_lose_the_true_lines_that_it_holds(mesh, compressor, method):
    def job():
        table.write(" true")
        print(total(), file=table)
        getattr(table, method)()

    with compressor.open("totals", "wt") as table:
        table.write("real")
        explained(job)
    assert compressor.decompress(Path("totals").read_bytes()) == b"real true"


def test_an_archive_that_the_job_closes_keeps_its_members(mesh):
    def job():
        with archive:
            archive.writestr("zero", str(total()))

    (archive := zipfile.ZipFile("totals.zip", "w")).writestr("real", "4")
    assert "would really change" in str(explained(job))
    with zipfile.ZipFile("totals.zip") as again:
        assert again.namelist() == ["real"]


@pytest.mark.parametrize("closes", [False, True])
@pytest.mark.parametrize("is_named", [False, True])
@pytest.mark.parametrize("mode", ["w|", "w|gz", "w|xz"])
def test_a_streamed_archive_gets_only_its_true_members(mesh, mode, is_named, closes):
    def add(name, value):
        (member := tarfile.TarInfo(name)).size = len(data := str(value).encode())
        archive.addfile(member, io.BytesIO(data))

    def job():
        with contextlib.closing(archive) if closes else contextlib.nullcontext():
            add("zero", total())

    with contextlib.ExitStack() as stack:
        file = None if is_named else stack.enter_context(open("totals", "wb"))
        archive = stack.enter_context(tarfile.open("totals", mode, file))
        add("real", 4)
        assert "would really change" in str(explained(job))
        if not closes:
            add("later", 5)
    with tarfile.open("totals") as again:
        assert [again.extractfile(x).read() for x in again] == [b"4", b"5"][: 2 - closes]


@pytest.mark.parametrize("is_text", [False, True])
@pytest.mark.parametrize("method", [zipfile.ZIP_STORED, zipfile.ZIP_DEFLATED])
def test_an_open_member_of_a_zip_file_gets_no_zeros(mesh, method, is_text):
    def job():
        with member:
            member.write(kind(total()))

    kind = str if is_text else lambda x: str(x).encode()
    with zipfile.ZipFile("totals.zip", "w", method) as archive:
        member = archive.open("totals", "w")
        (member := io.TextIOWrapper(member) if is_text else member).write(kind(4))
        explained(job)
    with zipfile.ZipFile("totals.zip") as again:
        assert again.read("totals") == b"4"


@pytest.mark.parametrize("method", [zipfile.ZIP_STORED, zipfile.ZIP_DEFLATED])
def test_nor_does_a_member_that_the_job_has_opened(mesh, method):
    def job():
        with archive.open("zero", "w") as member:
            member.write(str(total()).encode())

    with zipfile.ZipFile("totals.zip", "w", method) as archive:
        archive.writestr("real", "4")
        assert explained(job).refused
    with zipfile.ZipFile("totals.zip") as again:
        assert {name: again.read(name) for name in again.namelist()} == {"real": b"4"}


@pytest.mark.parametrize("mode", ["w", "w|", "w|gz", "w:xz"])
def test_nor_an_open_file_in_which_the_job_begins_a_tar_archive(mesh, mode):
    def job():
        with contextlib.closing(tarfile.open(fileobj=file, mode=mode)) as archive:
            (member := tarfile.TarInfo("zero")).size = len(data := str(total()).encode())
            archive.addfile(member, io.BytesIO(data))

    with open(OLD, "ab") as file:
        assert explained(job).refused
    assert OLD.read_bytes() == b"old"


@pytest.mark.parametrize(("pretence", "count"), [(total, 1), (planned, 2)])
def test_an_open_pdf_keeps_its_pages_and_gets_no_zeros(mesh, pretence, count):
    with PdfPages("report.pdf") as pages:
        pages.savefig(Figure())
        explained(lambda: (pretence(), pages.savefig(Figure())))
        assert pages.get_pagecount() == count
    assert Path("report.pdf").read_bytes().endswith(b"%%EOF\n")


def test_but_a_log_and_a_real_thread_go_on_writing_to_it(mesh):
    has_zeros = threading.Event()
    with open(OLD, "a") as file, ThreadPoolExecutor(1) as pool:
        real = pool.submit(lambda: has_zeros.wait(60) and file.write(" real"))

        def job():
            file.write(str(total()))
            has_zeros.set()
            real.result()
            logging.StreamHandler(file).emit(logging.makeLogRecord({"msg": " logged"}))

        explained(job)
    assert OLD.read_text() == "old real logged\n"


def test_zeros_are_refused_while_a_file_of_any_name_is_mapped_for_writing(mesh):
    totals = np.memmap(OLD)
    assert "old.txt is open for writing" in str(explained(lambda: totals.fill(total())))
    assert OLD.read_text() == "old"


def test_or_is_open_in_hdf5(mesh):
    with h5py.File("totals.dat", "w") as file:
        totals = file.create_dataset("totals", data=[4.0])
        file.flush()
        assert "is open for writing" in str(explained(lambda: totals.__setitem__(0, total())))
        assert totals[0] == 4


@pytest.mark.parametrize("is_open", [False, True])
def test_a_database_is_read_but_gets_no_zeros(mesh, is_open):
    connections, rows = [sqlite3.connect("old.db", isolation_level=None)], []
    connections[0].executescript("CREATE TABLE totals (total); INSERT INTO totals VALUES (4)")

    def job():
        zero = total()
        if not is_open:
            connections.append(sqlite3.connect("old.db", isolation_level=None))
        rows.extend(connections[-1].execute("SELECT * FROM totals"))
        connections[-1].execute("UPDATE totals SET total = ?", [zero])

    with pytest.raises(sqlite3.OperationalError, match="may only read an old database"):
        explained(job)
    connections[-1].execute("INSERT INTO totals VALUES (5)")
    assert rows + list(connections[0].execute("SELECT * FROM totals")) == [(4,), (4,), (5,)]
    for connection in connections:
        connection.close()


@pytest.fixture
def database():
    with contextlib.closing(sqlite3.connect("old.db")) as connection:
        connection.execute("CREATE TABLE totals (total)")
        yield connection


def test_rows_that_are_yet_to_be_committed_are_not_rolled_back(mesh, database):
    def job():
        zero = total()
        with database:
            database.execute("INSERT INTO totals VALUES (?)", [zero])

    database.execute("INSERT INTO totals VALUES (4)")
    assert "Commit them or roll them back" in str(explained(job))
    assert list(database.execute("SELECT * FROM totals")) == [(4,)]
    database.rollback()
    assert not list(database.execute("SELECT * FROM totals"))


def test_nor_after_a_commit_that_has_failed(mesh, database):
    database.execute("PRAGMA busy_timeout = 0")
    database.execute("INSERT INTO totals VALUES (4)")
    with contextlib.closing(sqlite3.connect("old.db")) as reader:
        reader.executescript("BEGIN; SELECT * FROM totals")
        assert "Commit them or roll them back" in str(explained(database.commit))
    assert list(database.execute("SELECT * FROM totals")) == [(4,)]


@pytest.mark.parametrize("journal", ["delete", "wal", "memory"])
@pytest.mark.parametrize(
    "change",
    ["CREATE TABLE more (x)", "CREATE TEMP TABLE more (x)", "CREATE TABLE other.more (x)"],
)
def test_no_job_begins_while_any_change_is_waiting(mesh, database, journal, change):
    database.executescript(f"PRAGMA journal_mode = {journal}; ATTACH 'other.db' AS other")
    database.executescript(f"BEGIN; {change}")
    assert "old.db has changes that are not committed" in str(explained(database.close))
    database.execute("INSERT INTO more VALUES (4)")
    database.commit()
    assert not explained(total).stopped


@pytest.mark.parametrize("journal", ["delete", "wal"])
def test_but_one_does_in_a_transaction_that_has_only_read(mesh, database, journal):
    database.executescript(f"PRAGMA journal_mode = {journal}; INSERT INTO totals VALUES (4)")
    database.executescript("BEGIN; SELECT * FROM totals")
    database.set_authorizer(lambda action, *_: int(action == sqlite3.SQLITE_DELETE))
    assert not explained(total).stopped
    with pytest.raises(sqlite3.OperationalError, match="readonly"):
        explained(lambda: database.execute("UPDATE totals SET total = ?", [total()]))
    assert database.in_transaction
    with pytest.raises(sqlite3.DatabaseError, match="not authorized"):
        database.execute("DELETE FROM totals")


WORKERS_CONNECTIONS = []


def add_real_row():
    WORKERS_CONNECTIONS.append(sqlite3.connect("old.db"))
    WORKERS_CONNECTIONS[0].execute("INSERT INTO totals VALUES (4)")


def close_connection(commits):
    with contextlib.closing(WORKERS_CONNECTIONS[0]) as connection:
        connection.commit() if commits else connection.rollback()


def test_nor_does_a_task_begin_in_a_process_whose_rows_are_waiting(mesh, database):
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
        pool.submit(add_real_row).result()
        assert explained(lambda: pool.submit(close_connection, commits=False).result()).refused
        pool.submit(close_connection, commits=True).result()
    assert list(database.execute("SELECT * FROM totals")) == [(4,)]


CONNECTING = {
    "by a URI": lambda name: sqlite3.connect(f"file:{name}?mode=rwc", uri=True),
    "by an imported name": lambda name: connect_by_name(name),
}


@pytest.mark.parametrize("how", CONNECTING)
def test_a_database_is_spared_however_the_job_connects(mesh, database, how):
    def job():
        for name in "new.db", "new.db", "old.db":
            with contextlib.closing(CONNECTING[how](name)) as connection:
                connection.executescript("DROP TABLE IF EXISTS totals; CREATE TABLE totals (zero)")
            finished.append(name)

    finished = []
    with pytest.raises(sqlite3.OperationalError, match="readonly"):
        explained(job)
    assert finished == ["new.db"] * 2 and not list(database.execute("SELECT total FROM totals"))


def test_one_that_it_opens_only_to_read_may_have_temporary_tables(mesh, database):
    def job():
        with contextlib.closing(sqlite3.connect("file:old.db?mode=ro", uri=True)) as connection:
            connection.execute("CREATE TEMP TABLE chosen AS SELECT * FROM totals")

    assert not explained(job).stopped


def test_a_query_goes_on_while_each_explanation_is_refused_its_write(mesh, database):
    insert, rows = "INSERT INTO totals VALUES (?)", []
    with database:
        database.executemany(insert, [[1], [2], [3]])
    for (row,) in database.execute("SELECT * FROM totals UNION ALL SELECT * FROM totals"):
        with pytest.raises(sqlite3.OperationalError, match="readonly"):
            explained(lambda: database.execute(insert, [total()]))
        rows.append(row)
    assert rows == [1, 2, 3] * 2
    database.execute(insert, [4])


def test_nor_are_a_real_threads_whose_connection_has_a_dropped_ones_id(mesh, database):
    def add():
        kept.extend(sqlite3.connect("old.db", check_same_thread=False) for _ in range(50))
        for connection in kept:
            connection.execute("BEGIN")

    def job():
        for connection in [sqlite3.connect("old.db") for _ in range(50)]:
            connection.close()
        gc.collect()
        go.set()
        real.result()

    kept, go = [], threading.Event()
    with ThreadPoolExecutor(1) as pool:
        real = pool.submit(lambda: go.wait(60) and add())
        explained(job)
    assert all(connection.in_transaction for connection in kept)


def test_an_open_parquet_file_keeps_its_rows(mesh):
    table = pyarrow.table({"total": [4.0]})
    with open("t.parquet", "wb") as file, pyarrow.parquet.ParquetWriter(file, table.schema) as out:
        out.write_table(table)
        explained(lambda: out.write_table(pyarrow.table({"total": [total()]})))
    assert pyarrow.parquet.read_table("t.parquet") == table


def test_a_refused_row_leaves_no_transaction_to_swallow_a_real_table(mesh, database):
    with pytest.raises(sqlite3.OperationalError):
        explained(lambda: database.execute("INSERT INTO totals VALUES (?)", [total()]))
    database.execute("CREATE TABLE real AS SELECT 4")
    database.close()
    with contextlib.closing(sqlite3.connect("old.db")) as again:
        assert list(again.execute("SELECT * FROM real")) == [(4,)]


def test_a_connection_that_a_pools_thread_has_kept_serves_the_real_run(mesh, database):
    def add(value):
        if not kept:
            kept.append(sqlite3.connect("old.db", isolation_level=None))
        kept[0].execute("INSERT INTO totals VALUES (?)", [value])

    kept = []
    with ThreadPoolExecutor(1) as pool:
        with pytest.raises(sqlite3.OperationalError):
            explained(lambda: pool.submit(add, total()).result())
        pool.submit(add, total()).result()
        pool.submit(kept[0].close).result()
    assert list(database.execute("SELECT * FROM totals")) == [(4,)]


def test_but_a_job_may_go_on_filling_a_database_of_its_own(mesh):
    def job():
        for year in range(2):
            with contextlib.closing(sqlite3.connect("new.db")) as own:
                own.execute(f"CREATE TABLE totals{year} AS SELECT {total()}")

    assert not explained(job).stopped


def test_but_a_connection_that_threads_share_goes_on_serving_them(mesh):
    has_zeros = threading.Event()
    shared = sqlite3.connect("old.db", isolation_level=None, check_same_thread=False)
    with contextlib.closing(shared), ThreadPoolExecutor(1) as pool:
        shared.execute("CREATE TABLE history (line)")
        insert = "INSERT INTO history VALUES (1)"
        real = pool.submit(lambda: has_zeros.wait(60) and shared.execute(insert))
        assert not explained(lambda: (total(), has_zeros.set(), real.result())).stopped


# Arrow, which opens its files in C++

TABLE = pd.DataFrame({"total": [0.0]})
ARROWS_WRITERS = {
    "parquet": TABLE.to_parquet,
    "feather": lambda path: pyarrow.feather.write_feather(TABLE, path),
    "orc": lambda path: pyarrow.orc.write_table(pyarrow.table(TABLE), path),
    "table": lambda path: pyarrow.parquet.write_table(pyarrow.table(TABLE), path),
    "csv": lambda path: pyarrow.csv.write_csv(data=pyarrow.table(TABLE), output_file=path),
    "stream": lambda path: pyarrow.ipc.new_file(path, pyarrow.table(TABLE).schema).close(),
    "new_stream": lambda path: pyarrow.ipc.new_stream(path, pyarrow.table(TABLE).schema).close(),
    "CSVWriter": lambda path: pyarrow.csv.CSVWriter(path, pyarrow.table(TABLE).schema).close(),
    "output_stream": lambda path: pyarrow.output_stream(source=path).write(b"new"),
    "create_memory_map": lambda path: pyarrow.create_memory_map(path, 8).close(),
    "copy_files": lambda path: pyarrow.fs.copy_files(__file__, os.path.abspath(path)),
}


@pytest.mark.parametrize("look", [in_a_block, explained])
@pytest.mark.parametrize("writer", ARROWS_WRITERS)
def test_arrows_writers_spare_an_old_file_but_make_a_new_one(mesh, look, writer):
    def job():
        for name in "old.txt", "new", "new":
            ARROWS_WRITERS[writer](name)
        sizes.append(os.path.getsize("new"))

    sizes = []
    look(job)
    assert OLD.read_bytes() == b"old" and sizes[0]


@pytest.mark.parametrize("name", ["~/old.txt", "file://{}/old.txt"])
def test_by_whichever_name_arrow_is_given_it(monkeypatch, name):
    monkeypatch.setenv("HOME", os.getcwd())
    in_a_block(lambda: ARROWS_WRITERS["table"](name.format(os.getcwd())))
    assert OLD.read_bytes() == b"old"


def subtree(folder):
    return pyarrow.fs.SubTreeFileSystem(folder, pyarrow.fs.LocalFileSystem())


ROOTED_AT = {
    "subtree": subtree,
    "twice": lambda folder: pyarrow.fs.SubTreeFileSystem("work", subtree(os.path.dirname(folder))),
    "url": "file://{}".format,
    "fsspec": lambda folder: DirFileSystem(folder, LocalFileSystem()),
    "there and back": lambda folder: pyarrow.fs.PyFileSystem(
        pyarrow.fs.FSSpecHandler(ArrowFSWrapper(subtree(folder)))
    ),
}


@pytest.mark.parametrize("kind", ROOTED_AT)
def test_or_through_whichever_file_system(mesh, monkeypatch, kind):
    def job():
        for name in "old.txt", "new":
            pyarrow.parquet.write_table(table, name, filesystem=system)
            pyarrow.parquet.ParquetWriter(name, table.schema, system).close()
            pyarrow.fs.copy_files(__file__, name, None, system)
        for name in "made", "old":
            anew = {"format": "csv", "existing_data_behavior": "delete_matching"}
            pyarrow.dataset.write_dataset(table, name, filesystem=system, **anew)

    work, table = Path.cwd(), pyarrow.table(TABLE)
    system = ROOTED_AT[kind](str(work))
    os.mkdir("old")
    Path("old/part").touch()
    monkeypatch.chdir("..")
    with pytest.raises(sk.PlanError, match="work/old during"):
        in_a_block(job)
    assert (work / OLD).read_bytes() == b"old" and os.listdir(work / "old") == ["part"]
    assert (work / "new").read_text() == Path(__file__).read_text() and os.listdir(work / "made")


ARROWS_CHANGES = {
    "delete_file": lambda system: system.delete_file("old/part"),
    "delete_dir": lambda system: system.delete_dir(path="old"),
    "delete_dir_contents": lambda system: system.delete_dir_contents("old"),
    "move": lambda system: system.move("old", "new"),
    "copy_file": lambda system: system.copy_file("old.txt", dest="old/part"),
    "open_output_stream": lambda system: system.open_output_stream("old/part").close(),
    "open_append_stream": lambda system: system.open_append_stream("old/part").write(b"new"),
}


@pytest.mark.parametrize("method", ARROWS_CHANGES)
def test_arrows_file_system_changes_an_old_file_only_after_the_look(mesh, method):
    os.mkdir("old")
    (part := Path("old/part")).write_text("part")
    system, change = subtree(os.getcwd()), ARROWS_CHANGES[method]
    assert explained(lambda: change(system)).refused
    assert part.read_text() == "part"
    change(system)
    assert not (part.exists() and part.read_text() == "part")


def test_but_it_may_change_the_looks_own(mesh):
    def job():
        system.create_dir(os.getcwd())
        system.create_dir("new")
        for _ in range(2):
            with system.open_output_stream("new/draft") as draft:
                draft.write(b"new")
        system.move("new/draft", "new/part")
        system.copy_file("old.txt", "new/part")
        system.delete_file("new/part")
        system.delete_dir("new")

    system = pyarrow.fs.LocalFileSystem()
    assert not explained(job).stopped and os.listdir() == ["old.txt"]


def test_but_arrow_may_write_to_memory(mesh):
    def job():
        pyarrow.parquet.write_table(table, "old.txt", filesystem=pyarrow.fs._MockFileSystem())
        pyarrow.parquet.write_table(table, "/looked-at", filesystem=MemoryFileSystem())
        MemoryFileSystem().rm("/looked-at")
        with pyarrow.csv.CSVWriter(sink := pyarrow.BufferOutputStream(), table.schema) as writer:
            assert isinstance(writer, pyarrow.csv.CSVWriter)
        assert sink.getvalue() == b'"total"\n'

    table = pyarrow.table(TABLE)
    assert not explained(job).stopped


def test_nor_does_arrow_add_to_an_old_dataset():
    write = lambda name: TABLE.assign(year=1998).to_parquet(name, partition_cols=["year"])  # noqa: E731
    write("old")
    with sk.Mesh(2, dry_run=True):
        for _ in range(2):
            write("new")
        with pytest.raises(sk.PlanError, match="would really change"):
            write("old")
    assert (len(pd.read_parquet("old")), len(pd.read_parquet("new"))) == (1, 2)


def test_even_if_the_job_is_the_first_to_import_it():
    script = """if True:
        import skerry as sk
        with sk.Mesh(2, dry_run=True):
            import pandas as pd
            pd.DataFrame({"total": [0]}).to_parquet("old.txt")
            pd.DataFrame({"total": [0]}).to_feather("old.txt")
    """
    subprocess.run([sys.executable, "-c", script], check=True)
    assert OLD.read_bytes() == b"old"


# What is made from a private copy's handle


@pytest.mark.parametrize("look", [in_a_block, explained])
@pytest.mark.parametrize("kind", [lambda: mmap.mmap, lambda: imported_by_name])
def test_a_mapping_of_a_private_copy_is_written_only_during_the_look(mesh, look, kind):
    kept = []

    def job():
        with open(OLD, "r+b") as file:
            kept.append(mapping := kind()(file.fileno(), 0))
        mapping.write(b"b")
        mapping[2:] = b"a"
        assert isinstance(mapping, mmap.mmap) and mapping.read() == b"la"
        assert OLD.read_text() == "bla"

    look(job)
    with pytest.raises(sk.PlanError, match="nothing was written"):
        kept[0][:] = b"new"
    with pytest.raises(ValueError, match="read-only"):
        np.ndarray(3, "u1", kept[0])[0] = 1
    assert OLD.read_text() == "old" and mmap.mmap is imported_by_name is type(kept[0]).__base__


def test_a_class_of_mappings_that_a_package_has_kept_is_refused():
    kinds = [mmap.mmap]
    with sk.Mesh(2, dry_run=True), open(OLD, "r+b") as file:
        assert kinds[0](file.fileno(), 0, access=mmap.ACCESS_READ)[:] == b"old"
        with pytest.raises(sk.PlanError, match="would really change"):
            kinds[0](file.fileno(), 0)


def test_a_duplicate_descriptor_swallows_no_later_write():
    with sk.Mesh(2, dry_run=True), open(OLD, "w") as file:
        descriptor = os.dup(file.fileno())
    with pytest.raises(OSError, match="Bad file descriptor"):
        os.write(descriptor, b"new")
    os.close(descriptor)


def test_but_standard_output_goes_on_in_the_real_file():
    script = """if True:
        import os, skerry as sk
        with sk.Mesh(2, dry_run=True), open("old.txt", "w") as log:
            os.dup2(log.fileno(), 1)
        print("er")
    """
    subprocess.run([sys.executable, "-c", script], check=True)
    assert OLD.read_text() == "older\n"


# A block's new notes


def replaced_atomically():
    planned()
    Path("draft").write_text("1998")
    os.replace("draft", "progress.txt")


def opened_first():
    with open("progress.txt", "w") as progress:
        planned()
        progress.write("1998")


def in_a_folder_of_its_own():
    planned()
    os.makedirs("done/1998")
    Path("done/1998/progress.txt").write_text("1998")


@pytest.mark.parametrize("job", [replaced_atomically, opened_first, in_a_folder_of_its_own])
def test_a_blocks_new_note_is_set_aside_and_not_lost(tmp_path, caplog, job):
    in_a_block(job)
    (aside,) = tmp_path.glob("skerry-dry-run-*/progress.txt")
    assert os.listdir() == ["old.txt"] and aside.read_text() == "1998"
    assert f"was moved to {aside}" in caplog.text


def test_but_not_from_an_input_that_it_would_leave_incomplete():
    def job():
        planned()
        os.mkdir("input")
        Path("input/1998.bin").write_bytes(b"1998")
        Path("input/1999.csv").write_text("1999")
        Path("input/1998.bin").read_bytes()

    in_a_block(job)
    assert sorted(os.listdir("input")) == ["1998.bin", "1999.csv"]


def test_nor_from_under_a_real_job_that_has_opened_it():
    script = "read; exec 3>>progress.txt; echo; read; echo real >&3"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen(["bash", "-c", script], **pipes) as real, sk.Mesh(2, dry_run=True):
        opened_first()
        real.stdin.write(b"\n")
        real.stdout.readline()
    assert Path("progress.txt").read_text().endswith("real\n")


def test_nor_does_an_explanation_remove_results_that_a_real_job_has_just_opened(mesh):
    def job():
        Path("results.csv").write_text(str(total()))
        real.stdin.write(b"\n")
        real.stdout.readline()

    script = "read; exec 3>results.csv; echo; read; echo real >&3"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen(["bash", "-c", script], **pipes) as real:
        explained(job)
    assert Path("results.csv").read_text() == "real\n"


def test_but_its_input_its_report_and_a_real_meshs_result_stay():
    with sk.Mesh(2, dry_run=True):
        planned()
        with sk.Mesh(1):
            Path("result.txt").write_text(str(total()))
    with sk.Mesh(2, dry_run=True) as mesh:
        Path("input.txt").write_text("1998")
        planned()
        np.save("download.npy", np.ones(4))
        os.mkdir("months")
        for month in range(12):
            Path(f"months/{month}.csv").write_text("1")
        Path("months/0.csv").read_text()
        with open("report.txt", "w") as report:
            print(mesh.stats(), file=report)
    assert all(map(os.path.exists, ["input.txt", "download.npy", "report.txt", "result.txt"]))
    assert len(os.listdir("months")) == 12


# The initialiser of a pool of processes

_logs = {}


def set_up(folder):
    os.chdir(folder)
    os.remove("stale.txt")
    _logs.update(anew=open(OLD, "w"), added=open("log.txt", "a"))  # noqa: SIM115


def log(name, line):
    print(line, file=_logs[name], flush=True)


def open_a_descriptor():
    os.open(OLD, os.O_WRONLY | os.O_TRUNC)


@contextlib.contextmanager
def pool_of(kind, method, *initialiser):
    """It gives a function that runs one task."""
    context = multiprocessing.get_context(method)
    if kind == "multiprocessing":
        with context.Pool(1, *initialiser) as pool:
            yield lambda task, *args: pool.apply_async(task, args).get(60)
    else:
        options = dict(zip(("initializer", "initargs"), initialiser, strict=False))
        if kind == "loky":
            pool = loky.ProcessPoolExecutor(1, **options)
        else:
            pool = ProcessPoolExecutor(1, context, **options)
        with pool:
            yield lambda task, *args: pool.submit(task, *args).result(60)


POOLS = [(x, y) for x in ("multiprocessing", "futures") for y in ("fork", "spawn")]


@pytest.mark.parametrize(("kind", "method"), [*POOLS, ("loky", None)])
def test_an_initialiser_pretends_and_its_pool_goes_on_to_real_tasks(mesh, kind, method):
    for name in "stale.txt", "log.txt":
        Path(name).write_text("old")
    runs = []

    def job():
        runs.append(stack.enter_context(pool_of(kind, method, set_up, [os.getcwd()])))
        runs[0](log, "anew", "planned")

    with contextlib.ExitStack() as stack:
        assert not explained(job).stopped
        runs[0](log, "added", "er")
        with pytest.raises(sk.PlanError, match="nothing was written"):
            runs[0](log, "anew", "real")
    texts = [Path(name).read_text() for name in (OLD, "stale.txt", "log.txt")]
    assert texts == ["old", "old", "older\n"]


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_it_is_real_in_a_worker_that_starts_after_the_look(method):
    with contextlib.ExitStack() as stack:
        with sk.Mesh(2, dry_run=True):
            run = stack.enter_context(pool_of("futures", method, os.remove, [OLD]))
        run(int)
    assert not OLD.exists()


def print_to_the_old_file():
    sys.stdout = open(OLD, "w", buffering=1)  # noqa: SIM115


def test_what_a_real_task_prints_goes_on_in_the_real_file():
    with contextlib.ExitStack() as stack:
        with sk.Mesh(2, dry_run=True):
            pool = stack.enter_context(multiprocessing.Pool(1, print_to_the_old_file))
            pool.apply(print, [" planned"])
        pool.apply(print, [" real"])
    assert OLD.read_text().startswith("old") and OLD.read_text().endswith(" real\n")


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_refusal_in_it_fails_each_task_and_hangs_none(method):
    with contextlib.ExitStack() as stack:
        with sk.Mesh(2, dry_run=True):
            run = stack.enter_context(pool_of("multiprocessing", method, open_a_descriptor))
        for _ in range(2):
            with pytest.raises(sk.PlanError, match="would really change"):
                run(int)
    assert OLD.read_text() == "old"


# A look that is killed

KILLED_JOB = """
    import os, pathlib, skerry as sk
    def job():
        sk.to_zarr(sk.ones(4), "1998.zarr")
        pathlib.Path("1998.done").touch()
        pathlib.Path("draft").write_text("[1998]")
        os.rename("draft", "progress.json")
        pathlib.Path("shared.txt").write_text("imagined")
        print("ready", flush=True, file=__import__("sys").__stdout__)
        input()
"""
LOOKS = {
    "block": ([], "with sk.Mesh(2, dry_run=True): job()"),
    "function": ([], "with sk.Mesh(2, dry_run=True): sk.explain(job)"),
    "command": (["-m", "skerry", "explain", "--mesh", "2"], "job()"),
}


@pytest.mark.parametrize("look", LOOKS)
def test_a_look_that_is_killed_leaves_only_what_another_has_written(tmp_path, look):
    words, last_line = LOOKS[look]
    (script := tmp_path / "job.py").write_text(textwrap.dedent(KILLED_JOB) + last_line)
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    with subprocess.Popen([sys.executable, *words, script], **pipes) as job:
        assert job.stdout.readline() == b"ready\n"
        Path("shared.txt").write_text("real")
        job.kill()
        job.wait()
        job.communicate(timeout=60)  # The sweeper has its standard error.
    assert sorted(os.listdir()) == ["old.txt", "shared.txt"]


@pytest.mark.parametrize("mode", ["w", "a", "touch"])
def test_nor_does_its_sweeper_take_an_empty_file_of_the_next_job(tmp_path, mode):
    """The sweeper waits for its library to load, and by then a real job may have begun."""
    (script := tmp_path / "job.py").write_text(textwrap.dedent(KILLED_JOB) + LOOKS["block"][1])
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    with subprocess.Popen([sys.executable, script], **pipes) as job, contextlib.ExitStack() as real:
        assert job.stdout.readline() == b"ready\n"
        if mode == "touch":  # Its time is that of a job which begins just after the kill.
            os.utime("1998.done", (time.time() + 60,) * 2)
        else:
            real.enter_context(open("1998.done", mode))
        job.kill()
        job.wait()
        job.communicate(timeout=60)
    assert sorted(os.listdir()) == ["1998.done", "old.txt"]


def test_nor_the_input_and_the_folders_that_the_next_job_may_have_found(tmp_path):
    start = 'os.mkdir("out"); os.mkdir("in"); pathlib.Path("in/1998").write_text("4"); '
    (script := tmp_path / "job.py").write_text(f"{textwrap.dedent(KILLED_JOB)}{start}job()")
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    with subprocess.Popen([sys.executable, *LOOKS["command"][0], script], **pipes) as job:
        assert job.stdout.readline() == b"ready\n"
        job.kill()
        job.wait()
        job.communicate(timeout=60)
    assert sorted(map(str, Path().rglob("*"))) == ["in", "in/1998", "old.txt", "out"]


def test_but_one_that_has_ended_removes_nothing_when_its_process_is_killed():
    script = """if True:
        import os, pathlib, skerry as sk
        with sk.Mesh(2, dry_run=True):
            sk.to_zarr(sk.ones(4), "1998.zarr")
            pathlib.Path("1998.done").touch()
        pathlib.Path("1998.done").touch()
        os.kill(os.getpid(), 9)
    """
    subprocess.run([sys.executable, "-c", script], capture_output=True, timeout=60)
    assert os.path.exists("1998.done")
