"""What a look does about files that are open as it begins or ends.

`look_files` judges a file as it is opened. That misses one that was opened before the look, and
whatever the job makes from a private copy's handle and keeps for later.
"""

import contextlib
import functools
import gc
import io
import itertools
import mmap
import operator
import os
import stat
import sys
import tarfile
import threading
import traceback
from collections.abc import Callable, Iterator
from typing import Any, Self

from skerry.linux import has_writers

# By module, each with what it calls its file.
_COMPRESSORS = {"gzip": "fileobj", "bz2": "_fp", "lzma": "_fp", "tarfile": "fileobj"}
_statement_numbers = itertools.count()


def being_written() -> dict[int, str]:
    """The files that this process has open for writing, by descriptor, however it opened them."""
    descriptors = map(int, os.listdir("/proc/self/fd"))
    return {x: path for x in descriptors if (path := written_through(x))}


def written_through(descriptor: int) -> str | None:
    with contextlib.suppress(OSError):
        if os.lstat(link := f"/proc/self/fd/{descriptor}").st_mode & stat.S_IWUSR:
            return os.readlink(link)
    return None


def has_any_writer(path: str) -> bool:
    """In any process, as far as the kernel will say."""
    with contextlib.suppress(OSError):
        if stat.S_ISREG(os.lstat(path).st_mode):
            with io.FileIO(path) as file:
                return bool(has_writers(file.fileno()))
    return False


def mapped_for_writing() -> set[str]:
    with io.FileIO("/proc/self/maps") as maps:
        rows = [line.split(maxsplit=5) for line in maps.readall().splitlines()]
    return {os.fsdecode(row[5]) for row in rows if len(row) > 5 and row[1][1::2] == b"ws"}


def begins_with(descriptor: int, *signatures: bytes) -> bool:
    """It reads through the descriptor itself, as opening a file again would drop SQLite's locks."""
    with contextlib.suppress(OSError):
        return os.pread(descriptor, 8, 0).startswith(signatures)
    return False


def make_read_only(descriptor: int) -> None:
    """A later write raises. Closing it would hand its number to the next file to be opened."""
    with contextlib.suppress(OSError), io.FileIO(f"/proc/self/fd/{descriptor}") as reader:
        reader.seek(os.lseek(descriptor, 0, os.SEEK_CUR))
        os.dup2(reader.fileno(), descriptor, os.get_inheritable(descriptor))


def _instances_of(kind: type) -> list[Any]:
    """It runs no Python while it holds all objects. Another thread could then run, and would fail
    if it was building a tuple. So one call takes them all, picks some out and lets go again."""
    objects: list[Any] = []
    is_wanted = functools.partial(type.__subclasscheck__, kind)
    take = map(objects.extend, map(operator.call, [gc.get_objects]))
    pick = itertools.compress(objects, map(is_wanted, map(type, objects)))
    let_go = map(operator.call, [objects.clear])
    return list(itertools.chain(take, pick, let_go))[1:-1]


def file_objects(paths: dict[int, str]) -> dict[Any, int]:
    """Python's files on these descriptors, but for those beneath a buffer or a compressor.
    What reaches those has been judged already, and would be lost if it were refused there."""
    descriptors = {}
    for file in (files := _instances_of(io.IOBase.__base__)):  # type: ignore[arg-type]
        with contextlib.suppress(Exception):
            # A spooled file would go to disk if it were asked for its descriptor.
            if type(file).__module__ != "tempfile" and file.fileno() in paths:
                descriptors[file] = file.fileno()
    # These write to an archive, and do not say through which descriptor.
    for file in filter(lambda x: type(x).__name__ == "_ZipWriteFile", files):
        with contextlib.suppress(Exception):
            descriptors[file] = descriptors[file._fileobj]
    for stream in _instances_of(tarfile._Stream):  # type: ignore[attr-defined]
        with contextlib.suppress(Exception):
            beneath = descriptors.get(stream.fileobj) or stream.fileobj.fd
            if beneath in paths and not stream.closed:
                descriptors[stream] = beneath
    for text in filter(lambda x: type(x) is io.TextIOWrapper, files):
        with contextlib.suppress(Exception):
            descriptors[text] = descriptors[text.buffer]
    for file in list(descriptors):
        if type(file) in (io.BufferedWriter, io.BufferedRandom):
            descriptors.pop(file.raw, None)
        elif name := _COMPRESSORS.get(type(file).__module__):
            descriptors.pop(getattr(file, name, None), None)
    return descriptors


def is_ending_an_archive() -> bool:
    """A zip file's list of members comes last, and without it none of them can be read. A member or
    a stream may end only if it has been `asking_first`. One that the job began may hold zeros."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        name = frame.f_code.co_qualname
        if name == "ZipFile._write_end_record":
            return True
        if name == "_ZipWriteFile.close":
            return "write" in vars(frame.f_locals["self"])
        if name == "TarFile.close":
            stream = frame.f_locals["self"].fileobj
            return type(stream).__name__ == "_Stream" and "write" in vars(stream)
    return False


@contextlib.contextmanager
def asking_first(file: Any, method: str, may_call: Callable[[], bool]) -> Iterator[None]:
    """For the time, a call that is not allowed only seems to be made, unless `may_call` raises."""
    original, previous = getattr(file, method), vars(file).get(method)

    def ask(*args: Any, **kwargs: Any) -> Any:
        return original(*args, **kwargs) if may_call() else len(args[0])

    vars(file)[method] = ask
    try:
        yield
    finally:
        if vars(file).get(method) is ask:
            del vars(file)[method]
            vars(file).update({method: previous} if previous else {})


@contextlib.contextmanager
def writing_through(text: io.TextIOWrapper) -> Iterator[None]:
    """A writer such as `csv`'s has kept the file's own method, and so is met at the buffer."""
    was_so = text.write_through
    text.reconfigure(write_through=True)
    try:
        yield
    finally:
        with contextlib.suppress(OSError, ValueError):  # It has been closed.
            text.reconfigure(write_through=was_so)


def databases(files: dict[int, str]) -> dict[Any, str]:
    """The SQLite connections to these open files that only this thread may use, with each path."""
    wanted = {path for descriptor, path in files.items() if begins_with(descriptor, b"SQLite")}
    connections, shared, paths = _connections() if wanted else [], set[int](), {}

    def find_shared() -> None:
        for connection in connections:
            with contextlib.suppress(sqlite.Error):
                sqlite.Connection.cursor(connection)
                shared.add(id(connection))

    if connections:
        sqlite = sys.modules["sqlite3"]
        (other := threading.Thread(target=find_shared, name="skerry-look", daemon=True)).start()
        other.join()
    for connection in (x for x in connections if id(x) not in shared):
        with contextlib.suppress(sqlite.Error):
            attached = (os.fsdecode(x[2]) for x in _execute(connection, "PRAGMA database_list"))
            if path := next((x for x in attached if x in wanted), None):
                paths[connection] = path
    return paths


def _connections() -> list[Any]:
    kind = getattr(sys.modules.get("sqlite3"), "Connection", None)
    return _instances_of(kind) if kind else []


def _execute(connection: Any, statement: str) -> list[Any]:
    """A cursor that is made in this way gives plain rows, whatever the connection's factory. The
    number keeps Python from reusing the statement, since a pragma acts as it is compiled."""
    cursor = sys.modules["sqlite3"].Cursor(connection)
    return list(cursor.execute(f"{statement} -- {next(_statement_numbers)}"))


def _set_query_only(connection: Any, is_on: bool) -> bool:
    """Returns whether that has changed it. To run the pragma would abort any query whose rows are
    still being read. `EXPLAIN` only compiles it, which is enough in each SQLite that was tried."""
    has_changed = False
    for prefix in "EXPLAIN ", "":
        if _execute(connection, "PRAGMA query_only")[0][0] != is_on:
            _execute(connection, f"{prefix}PRAGMA query_only = {is_on:d}")
            has_changed = True
    return has_changed


def forbid_changes(connection: Any) -> bool:
    """Whether it could make any until now."""
    with contextlib.suppress(sys.modules["sqlite3"].Error):
        return _set_query_only(connection, True)
    return False


def has_uncommitted_changes(connection: Any) -> bool:
    """A transaction may have only read, and with `autocommit=False` one is always open. Python
    cannot ask which it is, but SQLite will not begin a backup from a connection that is writing."""
    sqlite, statuses = sys.modules["sqlite3"], list[int]()

    def stop(status: int, *_: int) -> None:
        statuses.append(status)
        raise StopIteration

    for _, name, _ in _execute(connection, "PRAGMA database_list"):
        target = sqlite.Connection(":memory:")
        with contextlib.closing(target), contextlib.suppress(StopIteration):
            connection.backup(target, pages=1, progress=stop, name=os.fsdecode(name))
    return not {sqlite.SQLITE_OK, sqlite.SQLITE_DONE}.issuperset(statuses)


def allow_changes(had_transaction: dict[int, bool]) -> None:
    """They are known by `id`, since a reference would keep open each that the job has dropped."""
    for connection in (x for x in _connections() if id(x) in had_transaction):
        with contextlib.suppress(sys.modules["sqlite3"].Error):  # It has been closed.
            # One that can write already may only have a dropped one's `id`.
            if _set_query_only(connection, False) and not had_transaction[id(connection)]:
                connection.rollback()  # A refused statement leaves an empty transaction open.


class CopyMapping(mmap.mmap):
    """A mapping of a private copy. An array that is made from it could outlast the look, so it is
    read-only. Its own methods write through a second mapping, for as long as `check` lets them."""

    _writable: mmap.mmap
    _check: Callable[[], None]

    def __new__(
        cls, writable: mmap.mmap, descriptor: int, offset: int, check: Callable[[], None]
    ) -> Self:
        self = super().__new__(
            cls, descriptor, len(writable), access=mmap.ACCESS_READ, offset=offset
        )
        self._writable, self._check = writable, check
        return self

    def _change(self, method: str, /, *args: Any) -> Any:
        self._check()
        self._writable.seek(self.tell())
        outcome = getattr(self._writable, method)(*args)
        self.seek(self._writable.tell())
        return outcome

    __setitem__: Any = functools.partialmethod(_change, "__setitem__")
    move: Any = functools.partialmethod(_change, "move")
    write: Any = functools.partialmethod(_change, "write")
    write_byte: Any = functools.partialmethod(_change, "write_byte")
