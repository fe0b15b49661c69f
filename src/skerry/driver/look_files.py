"""What a look does to local files, by whichever of Python's writers.

Nothing that was there before the look is changed or removed. Python's audit events enforce that,
but they can only refuse. So the usual functions are also wrapped, to pretend: `open` gives a
private copy, and a removal is only noted. New files are really made, as other programs and C
libraries may have to read them, and an explanation removes them as it ends, but for its input.
"""

import _io
import contextlib
import ctypes
import errno
import functools
import gc
import io
import itertools
import logging
import mmap
import os
import pkgutil
import shutil
import stat
import sys
import tempfile
import threading
import traceback
import urllib.parse
import weakref
from collections.abc import Callable, Iterator, Sequence
from contextvars import ContextVar
from types import FrameType
from typing import TYPE_CHECKING, Any, Literal

from skerry.driver import look_handles
from skerry.errors import PlanError
from skerry.units import MiB

if TYPE_CHECKING:
    from skerry.driver.look_programs import Sweeper

Function = Callable[..., Any]
_Caller = Literal["job", "log", "memmap", "exempt"]

_MOST_COPIED = 256 * MiB
_MOST_WARNINGS = 10  # for one look
EXPLAINED = "is only being explained"
_IN_A_BLOCK = "is a dry run's block. To really change it, do so after the block"
_KEPT = "nothing was written, since {} was opened during a dry run or sk.explain. Open it again"
_SET_ASIDE = (
    "skerry: %s was moved to %s, since it follows a write that a dry run only planned, and a real "
    "job could take it for finished work. To keep it in place, write it after the block"
)
WRITING = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC
_VOUCHING = os.O_PATH | os.O_WRONLY  # No program has a use for both.
_NO_REPLACE, _EXCHANGE = 1, 2  # flags of `renameat2`
_DESCRIPTORS = "/proc/", "/dev/fd/", "/dev/std"
_SETTINGS = "/__pycache__/", "/.config/", "/.ipython/"
_ZARR_METADATA = "zarr.json", ".zgroup", ".zarray"
_OF_ARRAYS = ".npy", ".nc", ".nc4", ".cdf", ".h5", ".hdf5"
_OF_PAGES = ".pdf", ".parquet", ".pq"  # A page that is refused halfway spoils all the others.
_CALLERS: dict[str, _Caller] = {"logging": "log", "tempfile": "exempt"}
# These call the job's own functions, which may be the standard library's.
_RUN_JOBS = "skerry.driver.looks", "skerry.tools.", "skerry.api.adapters."
_EXPLAINER = "skerry.tools.explaining.running"
# Each audit event that changes a file, with where its arguments have that file and its folder.
_EVENTS: dict[str, list[tuple[int, int | None]]] = {
    "open": [(0, None)],
    "os.chmod": [(0, 2)],
    "os.chown": [(0, 3)],
    "os.link": [(1, 3)],
    "os.mkdir": [(0, 2)],
    "os.remove": [(0, 1)],
    "os.rename": [(0, 2), (1, 3)],
    "os.rmdir": [(0, 1)],
    "os.symlink": [(1, 2)],
    "os.truncate": [(0, None)],
    "os.utime": [(0, 3)],
}
_LOSSES = "open", "os.remove", "os.rename", "os.rmdir", "os.truncate"
_log = logging.getLogger("skerry")
_is_ours: ContextVar[bool] = ContextVar("is_ours", default=False)  # Our own work is not guarded.
_heres: list["_Here"] = []  # what gives the record of the calling code's look
mapping_guards: list[Callable[[], None]] = []  # called before a private copy can be mapped
_vouchers: list[Function] = []  # libc's `open`, if another process is judging this one


class Files:
    """One look's record. A path here is absolute, and has no link among its folders."""

    def __init__(self, explains: bool) -> None:
        self.explains, self.pretends = explains, True  # If it may not pretend, it refuses.
        self.why = EXPLAINED if explains else _IN_A_BLOCK
        self.made: dict[str, object] = {}  # each with its stamp, as the look left it; None to keep
        self.unwanted: set[str] = set()  # of those, what even a block removes as it ends
        self.removed: set[str] = set()  # in pretence
        self.has_pretended = False  # to write or read an array. What came before that is true.
        self.is_measured = False  # A block has asked for `stats()` since it last planned a write.
        self._true: set[str] = set()  # files that it had finished by then
        self.has_input = False  # It has since read one of those.
        # By `id`, the SQLite connections that it made read-only, and if each had a transaction.
        self.databases: dict[int, bool] = {}
        self.blocks: list[FrameType] = []  # the code that has each dry run's `with`
        self.written: dict[str, Any] = {}  # imagined Zarr stores, by their `zarrs.location`
        self._late: set[str] = set()  # what it has made after it began to pretend
        self._drafts: set[str] = set()  # of those, what it stamps only if that is renamed
        self._notes: set[str] = set()  # new files of text that may say that planned work is done
        self._temporary: set[str] = set()  # folders that nobody else knows of
        self._emptied: set[str] = set()  # files that were there already, but had nothing to lose
        self._linked: set[object] = set()  # old files, by inode, that a program has given new names
        self._parents: set[str] = set()  # folders that were made only to hold an imagined store
        self._remade: set[str] = set()  # folders that were removed and made again in pretence
        self._copies: dict[str, str] = {}
        self._input_copies: set[str] = set()  # which a real job may go on reading, if they are open
        self._folder: str | None = None  # that has those
        self._remove_copies: Callable[[], object] = bool  # only once, as anybody may reuse its name
        self._numbers = itertools.count()
        self._handles: weakref.WeakKeyDictionary[Any, str] = weakref.WeakKeyDictionary()
        self._guards = contextlib.ExitStack()  # on the files that were open already
        self._searched: set[int] = set()  # the descriptors whose file objects have been looked for
        self._lent: set[int] = set()  # those of private copies that stay open for later looks
        self.sweeper: Sweeper | None = None
        self._warned: set[str] = set()
        self._pid, self._thread = os.getpid(), threading.get_ident()

    def _groups(self) -> tuple[set[str], ...]:
        """With `made`, these say what becomes of a file as the look ends."""
        return self.unwanted, self._parents, self._late, self._notes

    def _tell_sweeper(self, *paths: str) -> None:
        """It is started once there is something that the look would remove."""
        if not (self.sweeper and self.pretends):
            return
        own = (x for x in paths if self.made.get(x) is not None)
        if any(self.explains or any(x in group for group in self._groups()) for x in own):
            with _unguarded():
                paths = tuple(self.made) if self.sweeper.start() else paths
        for path in paths if self.sweeper.is_running else ():
            groups = [path in group for group in self._groups()]
            is_true = path in self._true
            self.sweeper.tell((self.explains, path, self.made.get(path), groups, is_true))

    def replay(self, change: tuple[bool, str, object, list[bool], bool]) -> None:
        """In the sweeper. What came before any pretence is kept as input, folders too, since the
        next job may have found it already."""
        self.explains, path, stamp, groups, is_true = change
        self.made[path], self.has_input = stamp, True
        if _is_folder(path):
            is_true = not (any(groups) or _is_in_zarr(f"{path}/key"))
        (self._true.add if is_true else self._true.discard)(path)
        for group, is_member in zip(self._groups(), groups, strict=True):
            (group.add if is_member and stamp is not None else group.discard)(path)

    def note_template(self, path: str) -> None:
        self.unwanted.add(path)
        self._tell_sweeper(path)

    def is_removed(self, path: str) -> bool:
        is_within = bool(self.removed) and not self.removed.isdisjoint(_upwards(path))
        return is_within and os.path.lexists(path) and not self._is_own(path)

    def restore(self, path: str) -> bool:
        """It has been written again in pretence, so what is there is the nearest thing to that.
        Returns whether it had been removed."""
        if was_removed := self.is_removed(path):
            beneath = [x for x in list(self.removed) if x.startswith(f"{path}/")]
            self.removed.difference_update(_upwards(path), beneath)
        return was_removed

    def imagined_at(self, path: Any) -> Any:
        """The store that the job is to find there. A block is left to find its last output."""
        if not (self.written and (place := _resolved(path, follow=True))):
            return None
        is_new = not os.path.lexists(place) or place in self.unwanted
        return self.written.get(f"{place}/") if self.explains or is_new else None

    def make_folders(self, within: str | None = None) -> None:
        """A job may rename or remove a new store that it has only pretended to write, or put a note
        in it. For that it gets an empty folder, until the look ends."""
        for root in [x for x in list(self.written) if x.startswith("/") and self.pretends]:
            if within is None or f"{within}/".startswith(root):
                for path in reversed(list(_upwards(root[:-1]))):
                    if not os.path.lexists(path) and not _is_in_zarr(path):
                        with _unguarded(), contextlib.suppress(OSError):
                            os.mkdir(path)
                            self.made[path] = _EMPTY
                            (self.unwanted if f"{path}/" == root else self._parents).add(path)
                            self._tell_sweeper(path)

    def imagine(self, path: str) -> None:
        """A file that was only planned is an empty private copy, to be renamed or removed."""
        if path and not self._exists(path):
            with _unguarded():
                os.close(os.open(self._new_copy(path), os.O_CREAT, 0o600))

    def copy_to_write(self, path: str, size: int, mode: str) -> str | None:
        """For true values. None if there would be too many."""
        if size <= _MOST_COPIED:
            with _unguarded(), contextlib.suppress(PlanError):
                copy = self._copy_for(path, path, "w" if mode == "w" else "a")
                self.made[copy] = None
                self._input_copies.add(copy)
                return copy
        return None

    def _move_imagined(self, old: str, new: str | None) -> None:
        for root in [x for x in list(self.written) if x.startswith(f"{old}/")]:
            if (store := self.written.pop(root, None)) and new:
                self.written[new + root[len(old) :]] = store

    def _is_own(self, path: str) -> bool:
        """A real job may have put files of its own in the look's folder."""
        if path in self._emptied or not self._temporary.isdisjoint(_upwards(path)):
            return True
        return next((x for x in _upwards(path) if os.path.lexists(x)), None) in self.made

    def is_spared(self, path: str) -> bool:
        """Whether nothing may really be done at this path. A new key would change a Zarr store."""
        if path in self._copies or self.is_removed(path):
            return True
        if self._is_own(path):
            return False
        return os.path.lexists(path) or _is_in_zarr(path)

    def begin_change(self, path: str) -> Callable[[], None]:
        """Returns what is to be called once the look has changed this file. It stays the look's to
        remove only if it is new, or if nobody else has changed or replaced it."""
        if not os.path.lexists(path):
            self.made[path] = None if is_importing() else _EMPTY
            if self.has_pretended:
                self._late.add(path)
        elif path in self.made and not self._is_as_left(path):
            self.made[path] = None
        self._tell_sweeper(path)

        def end_change() -> None:
            if self.made.get(path) is not None:
                self.made[path] = _stamp(path)
                if is_true and not self.has_pretended:
                    self._true.add(path)
                self._tell_sweeper(path)

        is_true = path in self._true or self.made.get(path) == _EMPTY
        self._true.discard(path)
        return end_change

    def warn(self, place: object) -> None:
        if str(place) not in self._warned and len(self._warned) <= _MOST_WARNINGS:
            self._warned.add(str(place))
            more = ". Later ones will not be named" * (len(self._warned) > _MOST_WARNINGS)
            _log.warning("skerry: %s was left as it is, since this %s%s", place, self.why, more)

    def begin_pretending(self) -> None:
        """It has planned a write or made up a value. From now on, an explanation is kept from the
        old files that are open already."""
        was_true, self.has_pretended = not self.has_pretended, True
        if was_true and self.explains:
            self.guard_open_files()

    def guard_open_files(self) -> None:
        """This comes before any pretence, since `file.write(total())` looks its method up first."""
        paths = {k: x for k, x in self._open_already().items() if k not in self._searched}
        self._searched.update(paths)
        paths = {k: x for k, x in paths.items() if not x.endswith(_OF_PAGES)}
        files = look_handles.file_objects(paths) if paths else {}
        texts = [x for x in files if isinstance(x, io.TextIOWrapper) and not x.readable()]
        tables = [*texts, *(x.buffer for x in texts if type(x.buffer) is io.BufferedWriter)]
        for file, descriptor in files.items():
            with _unguarded(), contextlib.suppress(OSError, ValueError):  # It has just been closed.
                self._guard(file, paths[descriptor], is_table=file in tables)
        for connection in look_handles.databases(paths):
            self._guard_database(connection)

    def _guard_database(self, connection: Any) -> None:
        if look_handles.forbid_changes(connection):
            self.databases[id(connection)] = connection.in_transaction

    def check_committed(self) -> None:
        """Before the job begins. If its write were refused, it would roll back or close."""
        for connection, path in look_handles.databases(self._open_already()).items():
            if connection.in_transaction and look_handles.has_uncommitted_changes(connection):
                raise PlanError(
                    f"a connection to {path} has changes that are not committed, which the job "
                    f"could lose. Commit them or roll them back before sk.explain"
                )

    def _open_already(self) -> dict[int, str]:
        """What is printed goes on reaching its file, as a log's lines do."""
        printed = {1, 2}
        for stream in sys.stdout, sys.stderr:
            with _unguarded(), contextlib.suppress(AttributeError, OSError, ValueError):
                printed.add(stream.fileno())
        return {
            descriptor: path
            for descriptor, path in look_handles.being_written().items()
            if descriptor not in printed and os.path.dirname(path) != self._folder
            if os.path.isfile(path) and self._resolved(path) and self.is_spared(path)
        }

    def _guard(self, file: Any, path: str, is_table: bool) -> None:
        """Lines of text are left out. Anything else is refused, as a gap could damage the file."""

        def may_call(is_left_out: bool) -> bool:
            is_jobs = not _is_ours.get() and self._is_callers() and _caller() in ("job", "memmap")
            if not (is_jobs and self.has_pretended) or look_handles.is_ending_an_archive():
                return True
            if not is_left_out:
                raise refusal(path)
            self.warn(path)
            return False

        if isinstance(file, io.TextIOWrapper):
            self._guards.enter_context(look_handles.writing_through(file))
        # NumPy's `tofile` writes to the descriptor.
        for method in ("write", "truncate") if is_table else ("write", "truncate", "fileno"):
            ask = functools.partial(may_call, is_table and method == "write")
            if hasattr(file, method):
                self._guards.enter_context(look_handles.asking_first(file, method, ask))

    def _is_callers(self) -> bool:
        return self.pretends and any(here() is self for here in _heres)

    def check_zeros(self) -> None:
        """Nothing can stop a write to a mapping, or by a C library, if it has its file already."""
        self.begin_pretending()
        if self._open_arrays():
            gc.collect()  # The user may have dropped them.
        if paths := self._open_arrays():
            raise PlanError(
                f"{min(paths)} is open for writing, so made-up zeros could really reach it. Open "
                f"it inside the job or only for reading, or leave out past_reads"
            )

    def _open_arrays(self) -> set[str]:
        """Packages map files of their own in hidden folders and in shared memory."""
        paths = self._open_already()
        maps = look_handles.mapped_for_writing() if paths else ()
        mapped = [x for x in maps if not (x.startswith("/dev/") or x.endswith("-shm") or "/." in x)]
        return {
            path
            for descriptor, path in paths.items()
            if path in mapped
            or path.endswith(_OF_ARRAYS + _OF_PAGES)
            or look_handles.begins_with(descriptor, b"\x89HDF", b"CDF")
        }

    def forget_own(self) -> None:
        """A real job may now put its output there, and must not take an empty folder for that."""
        for path in sorted((self.unwanted | self._parents) & self.made.keys(), reverse=True):
            if self.pretends:  # or else the look has ended, and this is another's folder
                with _unguarded(), contextlib.suppress(OSError):
                    os.rmdir(path)
        forgotten = list(self.made)
        self.made.clear()
        self._tell_sweeper(*forgotten)
        self.written.clear()
        self._emptied.clear()
        self._temporary.clear()

    def for_later(self) -> dict[str, Any]:
        """The attributes of a record for the programs that outlast the look."""
        made = {path: None for path, stamp in list(self.made.items()) if stamp is None}
        own = {name: vars(self)[name].copy() for name in ("_temporary", "_emptied", "_linked")}
        return {"explains": self.explains, "pretends": False, "made": made, **own}

    def end(self, keeps_all: bool) -> None:
        """A file that is about to go is closed, so that a later write to it raises."""
        if os.getpid() != self._pid:
            return
        roots = [x for x in list(self.made) if os.path.dirname(x) not in self.made]
        going = {x for x in roots if self.explains and not keeps_all} | self.unwanted
        going |= set() if keeps_all else self._untrue()
        self.blocks.clear()
        with _unguarded():
            self._guards.close()
            if self.databases:
                look_handles.allow_changes(self.databases)
            self._close_handles(going)
            if self._folder and "h5py" in sys.modules:
                _close_hdf5_parts(self._folder)
            self._revoke_duplicates()
            for path in _being_written() if going else ():
                going.difference_update(_upwards(path))
            for root in sorted(going):
                with contextlib.suppress(OSError):
                    if all(map(self._is_as_left, _downwards(root))):
                        self._remove_own(root)
            if self._notes and not (self.explains or keeps_all):
                self._set_notes_aside()
            for path in sorted(self._parents & self.made.keys(), reverse=True):
                with contextlib.suppress(OSError):
                    os.rmdir(path)
            self._remove_copies()

    def _close_handles(self, going: set[str]) -> None:
        """Those of private copies, and of files that are `going`, which it may yet spare."""
        for handle, path in list(self._handles.items()):
            if handle is sys.stdout or handle is sys.stderr:  # There is more to print.
                going.difference_update(_upwards(path))
                if path in self._copies:
                    with contextlib.suppress(OSError, ValueError):
                        handle.flush()
                        _go_on_in(path, handle.fileno())
            elif path in self._copies or not going.isdisjoint(_upwards(path)):
                with contextlib.suppress(Exception):
                    # netCDF4 would close whichever file has since been given a closed one's number.
                    if not hasattr(type(handle), "isopen") or handle.isopen():
                        handle.close()
                    _forget_numbers(handle)

    def _revoke_duplicates(self) -> None:
        """What still writes to a private copy would do so in vain, and in silence."""
        if not self._folder or _vouchers:  # All that follows `skerry explain` is pretended too.
            return
        for descriptor, copy in look_handles.being_written().items():
            if (path := self._spared_by(copy)) and descriptor not in self._lent:
                if descriptor in (1, 2) and path != copy:
                    _go_on_in(path, descriptor)
                else:
                    look_handles.make_read_only(descriptor)

    def _spared_by(self, copy: str) -> str | None:
        """The old file, if this is a private copy. One that has been removed stands for itself."""
        if os.path.dirname(copy) != self._folder:
            return None
        return next((path for path, x in list(self._copies.items()) if x == copy), copy)

    def _set_notes_aside(self) -> None:
        """They are moved and not removed, since one may be a report that the user wants."""
        notes = [x for x in self._notes - _being_written() if self._is_as_left(x)]
        notes = [x for x in notes if not look_handles.has_any_writer(x)]  # such as a real job
        for path in sorted(filter(os.path.isfile, notes)):
            with contextlib.suppress(OSError):
                aside = shutil.move(path, tempfile.mkdtemp(prefix="skerry-dry-run-"))
                _log.warning(_SET_ASIDE, path, aside)
                # A real job would take a folder that this has emptied for a finished one.
                for folder in _upwards(os.path.dirname(path)):
                    if folder not in self._late or not self._is_as_left(folder):
                        break
                    os.rmdir(folder)

    def _untrue(self) -> set[str]:
        """The files that followed a pretence, which must go even if their folder stays. Of a
        block's, that is only the empty ones, which tell the real job that its work is done."""
        files = {x for x in list(self._late) if os.path.isfile(x) and not _is_in_zarr(x)}
        if self.explains or not files:
            return files
        return {x for x in files - _being_written() if _stamp(x) == _EMPTY}

    def _remove_own(self, root: str) -> None:
        """One at a time, since a real job may be arriving. What is left keeps its folders.

        Input is kept whole, read or not, or the real job might take a part of it for all."""
        keeps_input = self.has_input and root not in self.unwanted
        for path in reversed(list(_downwards(root))):
            with contextlib.suppress(OSError):
                is_input = keeps_input and path in self._true and not _is_in_zarr(path)
                # A real job's results are empty until it has flushed them.
                is_taken = _stamp(path) == _EMPTY and look_handles.has_any_writer(path)
                if not (is_input or is_taken) and self._is_as_left(path):
                    os.rmdir(path) if _is_folder(path) else os.remove(path)
        if not os.path.lexists(root):
            _log.info("skerry: %s was removed, since a look had made it", root)

    def _note_read(self, path: str) -> None:
        """The job may remember where it has put a download, and need it in the real run."""
        if path in self._true and not _is_in_zarr(path):
            self.has_input = True
        if path in self._notes or (self._notes and path in self._late):
            # It is input, as is all that came with it to a new folder.
            self._notes.discard(path)
            is_new = (folder := os.path.dirname(path)) in self.made
            beside = [x for x in list(self._notes) if is_new and x.startswith(f"{folder}/")]
            self._notes.difference_update(beside)
            self._tell_sweeper(path, *beside)

    def _resolved(self, path: Any, folder: int | None = None, follow: bool = False) -> str | None:
        """None also for a cache, which its package must keep in order, until the look has begun to
        pretend. After that, the real job could be given the look's results."""
        name = _resolved(path, folder, follow)
        if name and self.written:
            self.make_folders(name)
        is_cache = name and "/.cache/" in f"{name}/" and name not in self._copies
        return None if is_cache and not self.has_pretended else name

    def for_program(self, act: str, names: list[str], flags: int) -> str | bool:
        """Whether another program may really do this. If not, it is done in pretence, and for
        `open` this gives the private copy. It raises if the call is to fail. New files stay."""
        if act == "link" and names:
            if (source := self._resolved(names[0])) and self.is_spared(source):
                self._linked.add(_inode(source))
            act, names = "create", names[1:]
        if act == "open" and flags & _VOUCHING == _VOUCHING:
            return self._accept(names)
        paths = [self._resolved(name, follow=act == "open") for name in names]
        if not (known := [path for path in paths if path]):
            return True
        path, exists = known[-1], os.path.lexists(known[-1])
        if act == "open":
            if copy := self._copy_for_program(path, flags):
                return copy
        elif act == "create":
            if self.is_spared(path) and not self._exists(path):
                self._check_pretends(path)
                return False
        elif act == "rename" and flags & _NO_REPLACE and paths[1] and self._exists(path):
            raise _error(errno.EEXIST, path)  # That is how `mv` learns of a folder.
        elif any(map(self._is_kept, known)):
            return self._spare_from_program(act, known, flags)
        if len(known) == 2:
            self._note_moved_by_program(*known)
        elif act == "remove":
            self._move_imagined(path, None)
        elif not exists:
            self.made[path] = None
        return True

    def _accept(self, paths: list[str]) -> bool:
        """The record within the process that has these files has vouched for them."""
        for path in paths:
            self.made[path] = None
            self.removed.difference_update(_upwards(path))
            self._copies.pop(path, None)
        return True

    def _note_moved_by_program(self, old: str, new: str) -> None:
        self._note_moved(old, new, stamps := self._moved(old, new))
        self.made.update(dict.fromkeys(stamps.keys() - self.unwanted))
        self._tell_sweeper(*stamps)

    def _copy_for_program(self, path: str, flags: int) -> str | None:
        """None if it may open the file itself."""
        writes = flags & (os.O_ACCMODE | os.O_TRUNC)
        appends = bool(flags & os.O_APPEND)
        adds = appends and writes == os.O_WRONLY and self._may_add_to(path)
        adds = adds and (self.is_measured or not self.has_pretended)
        if (os.path.lexists(path) and (adds or not writes)) or self._may_write(path, appends):
            return None
        self._check_pretends(path)
        mode = "w" if flags & os.O_TRUNC else "a" if flags & os.O_CREAT else "r"
        return self._copy_for(path, path, "x" if flags & os.O_EXCL else mode)

    def _may_add_to(self, path: str) -> bool:
        """A block makes up no values, and this may be its table of sizes. But what follows a
        pretended write or removal does not belong after the old lines."""
        return not (self.explains or path in self._copies or self.is_removed(path))

    def _follows_a_plan(self) -> bool:
        """Whether what is now added to a file may say that work is done which was only planned."""
        return self.has_pretended and not (self.is_measured and users_frame() in self.blocks)

    def _adding(self, handle: Any, path: str, args: Sequence[Any], kw: dict[str, Any]) -> Any:
        """`args` and `kw` are what `open` was given after the mode."""
        newline = args[3] if len(args) > 3 else kw.get("newline")
        is_temporary = not self._temporary.isdisjoint(_upwards(path))
        if type(handle) is not io.TextIOWrapper or is_temporary or not os.path.isfile(path):
            return handle
        return _Appender(handle, newline, functools.partial(self._copy_to_add_to, path))

    def _copy_to_add_to(self, path: str) -> str | None:
        """None if the calling code may really add to it."""
        is_jobs = self._is_callers() and _caller() == "job"
        if not (is_jobs and (path in self._copies or self._follows_a_plan())):
            return None
        with _unguarded():
            return self._copy_for(path, path, "a")

    def _check_pretends(self, path: str, why: str | None = None) -> None:
        if not self.pretends:
            raise PlanError(why.format(path)) if why else refusal(path)

    def _spare_from_program(self, act: str, paths: list[str], flags: int) -> bool:
        self._check_pretends(paths[0])
        if act == "remove" and self._exists(paths[0]):
            self._check_is_empty(paths[0], paths[0])
            self.warn(paths[0])
            self._note_removed(paths[0])
        elif len(paths) == 2 and not flags & _EXCHANGE:
            self._rename_in_pretence(paths[0], paths[1], True, *paths)
        elif act == "rename":  # or else it is to or from a cache
            raise refusal(paths[0])
        return False

    def _moved(self, old: str, new: str) -> dict[str, object]:
        """The new names of the look's own files, with their stamps."""
        own = [x for x in _downwards(old) if self._is_own(x)]
        stamps = {x: self.made.get(x) for x in own}
        if old in self._drafts and old in stamps:
            stamps[old] = _stamp(old)
        return {new + x[len(old) :]: stamp for x, stamp in stamps.items()}

    def _is_kept(self, path: str) -> bool:
        """As `is_spared`, for a removal. A folder's own files may have been removed in pretence."""
        if self.is_spared(path):
            return not (os.path.lexists(path) and _is_special(path))
        names = os.listdir(path) if self.removed and _is_folder(path) else ()
        return any(self.is_removed(os.path.join(path, name)) for name in names)

    def _is_as_left(self, path: str) -> bool:
        """If not, a real job may have come there since. Empty files and folders lose nothing."""
        stamp = _stamp(path)
        return self.made.get(path) is not None and stamp in (self.made[path], _EMPTY)

    def _may_write(self, path: str, appends: bool = False) -> bool:
        if not self.is_spared(path):
            if self._linked and os.path.isfile(path) and _inode(path) in self._linked:
                _separate(path)
            return True
        if path in self._copies or self.is_removed(path) or not os.path.exists(path):
            return False
        if not os.path.isfile(path):  # a device or a pipe
            return True
        if appends and self.pretends and (self.explains or self.has_pretended):
            return False  # A list of finished work begins empty.
        if is_empty := not os.path.getsize(path):  # as `tempfile` makes them
            self._emptied.add(path)
        return is_empty

    def _new_copy(self, path: str) -> str:
        if not self._folder:
            self._folder = tempfile.mkdtemp(prefix="skerry-look-")
            self._folder = os.path.realpath(self._folder)  # as the kernel will name it
            self._remove_copies = weakref.finalize(self, _remove_folder, self._folder, os.getpid())
        self._copies[path] = os.path.join(self._folder, str(next(self._numbers)))
        return self._copies[path]

    def has_gone(self, path: str) -> bool:
        return self.is_removed(path) and path not in self._copies and path not in self._remade

    def _exists(self, path: str) -> bool:
        return path in self._copies or (os.path.lexists(path) and not self.is_removed(path))

    def open(self, original: Function, file: Any, mode: str = "r", *args: Any, **kw: Any) -> Any:
        call = functools.partial(original, file, mode, *args, **kw)
        is_read = not isinstance(mode, str) or set(mode).isdisjoint("wax+")
        is_plain = not any((self._copies, self.removed, self._true, self._notes))
        if (is_read and is_plain) or kw.get("opener") or len(args) > 5:
            return call()
        if not (path := self._resolved(file, follow=True)) or (caller := _caller()) == "exempt":
            return call()
        if caller == "log":  # Its handler outlives the look, and so must write to the real file.
            with _unguarded():
                return original(file, mode.replace("w", "a"), *args, **kw)
        if is_read and path not in self._copies:
            if self.is_removed(path):
                raise _error(errno.ENOENT, file)
            self._note_read(path)
            return call()
        adds = "a" in mode and "+" not in mode and self._may_add_to(path)
        if adds and os.path.isfile(path) and not ("b" in mode and self._follows_a_plan()):
            with _unguarded():
                handle = call()
            handle = self._adding(handle, path, args, kw)
            if self.is_spared(path):
                handle.truncate = functools.partial(_refuse, path)
            return handle
        if not is_read and self._may_write(path, "a" in mode):
            end_change = self.begin_change(path)
            handle = self._adding(call(), path, args, kw) if adds else call()
            return self._watched(handle, path, end_change)
        if caller == "memmap":  # It could not be closed, and later writes would be lost in silence.
            raise refusal(path)
        return self._open_copy(call, path, file, mode)

    def _open_copy(self, call: Function, path: str, file: Any, mode: str) -> Any:
        for guard in mapping_guards if "+" in mode else ():
            guard()
        with _unguarded():
            _vouch(copy := self._copy_for(path, file, mode))
            opener = lambda _, flags: os.open(copy, flags, 0o600)  # noqa: E731
            self._handles[handle := call(opener=opener)] = path
        return handle

    def open_in_c(self, original: Function, *args: Any, **kwargs: Any) -> Any:
        """netCDF4, h5py and Arrow raise no audit event, and are given the copy's name."""
        names = [name for name in ("filename", "name", "path") if name in kwargs]
        file = args[0] if args else kwargs[names[0]] if names else None
        mode = str(args[1] if len(args) > 1 else kwargs.get("mode", "r"))
        path = self._resolved(file, follow=True) if _caller() == "job" else None
        is_read = mode in ("r", "rs", "rb")
        if not path or (path not in self._copies if is_read else self._may_write(path)):
            if path:
                (self._note_read if is_read else self.begin_change)(path)
            if not is_read:
                _vouch(file)
            return original(*args, **kwargs)
        self._check_pretends(path)
        with _unguarded():
            copy = self._copy_for(path, file, "w" if mode[:1] in "wx" else "a")
            _vouch(copy)
            kwargs |= dict.fromkeys(names, copy)
            handle = original(*[copy][: len(args)], *args[1:], **kwargs)
        if handle is not None and not (is_read and copy in self._input_copies):
            self._handles[handle] = path
        return handle

    def open_by_arrow(self, original: Function, *args: Any, **kwargs: Any) -> Any:
        """For what opens its first argument for writing, and takes no mode."""
        names = [name for name in ("sink", "source", "path") if name in kwargs]
        target, *rest = *map(kwargs.pop, names), *args
        local = _as_arrow_reads(target)

        def opened(file: Any, mode: str) -> Any:
            return original(target if file is local else file, *rest, **kwargs)

        return self.open_in_c(opened, local, "w")

    def check_arrows_change(self, method: str, file: Any) -> None:
        """For a method of Arrow's local file system. In `skerry explain` the kernel stops it."""
        opens = method.startswith(("open", "copy"))
        if _vouchers or _is_ours.get() or not (path := self._resolved(file, follow=opens)):
            return
        if method == "create_dir" and os.path.lexists(path):
            return
        if not self._may_write(path) if opens else self.is_spared(path):
            raise refusal(path)
        if not method.startswith("delete"):
            self.begin_change(path)

    def open_database(self, original: Function, database: Any, *args: Any, **kwargs: Any) -> Any:
        """SQLite notices if the kernel gives it a copy, and will not write. So it is told. Outside
        `skerry explain` a real job may keep the connection, which must then have the real file."""
        name = database
        if isinstance(name, str) and name.startswith("file:") and not _vouchers:
            uri = urllib.parse.urlsplit(name)
            if "mode=ro" not in uri.query.split("&"):  # The guard forbids temporary tables too.
                name = urllib.parse.unquote(uri.path)
        path = self._resolved(name, follow=True) if _vouchers or self.explains else None
        if not (path and os.path.isfile(path) and not self._may_write(path)):
            is_new = not _vouchers and path and not self.is_spared(path)
            connection = original(database, *args, **kwargs)
            if path and is_new and os.path.isfile(path):  # It is the look's own, and stays.
                self.made[path] = None
            return connection
        if _vouchers:
            with _unguarded(), contextlib.suppress(PlanError):  # A large one can only be read.
                _vouch(database := self._copy_for(path, database, "a"))
        elif threading.get_ident() != self._thread:  # which must make it writable again
            if len(args) > 3:
                args = *args[:3], False, *args[4:]
            else:
                kwargs["check_same_thread"] = False
        connection = original(database, *args, **kwargs)
        if not _vouchers:
            self._guard_database(connection)
        return connection

    def map(self, original: Function, *args: Any, **kwargs: Any) -> Any:
        """For `mmap.mmap`."""
        names = "fileno", "length", "flags", "prot", "access", "offset"
        call = dict(zip(names, args, strict=False)) | kwargs
        with _unguarded():
            mapping = original(*args, **kwargs)
            is_shared = not call.get("flags", 0) & mmap.MAP_PRIVATE
            is_shared = is_shared and call.get("access") != mmap.ACCESS_COPY
            path = self._spared_through(call["fileno"])
            if not (path and is_shared and not memoryview(mapping).readonly):
                return mapping
            check = functools.partial(self._check_pretends, path, _KEPT)
            return look_handles.CopyMapping(mapping, call["fileno"], call.get("offset", 0), check)

    def audit_mapping(self, descriptor: int, length: int, access: int, offset: int) -> None:
        """The class may have been imported by name, and so be the bare one."""
        is_writable = access in (mmap.ACCESS_DEFAULT, mmap.ACCESS_WRITE)
        if is_writable and (path := self._spared_through(descriptor)):
            raise refusal(path)

    def _spared_through(self, descriptor: int) -> str | None:
        """The old file, if this descriptor can write to a private copy of one."""
        copy = look_handles.written_through(descriptor) if self._folder else None
        return self._spared_by(copy) if copy else None

    def lend_text_files(self, is_looking: Callable[[], object]) -> None:
        """Private copies of text stay open as this record ends, but only for other looks."""

        def write(original: Function, path: str, data: Any) -> Any:
            if not is_looking():
                raise PlanError(_KEPT.format(path))
            return original(data)

        for handle, path in list(self._handles.items()):
            if handle is sys.stdout or handle is sys.stderr:  # These go on in the real file.
                continue
            if path in self._copies and type(handle) is io.TextIOWrapper and not handle.closed:
                handle.reconfigure(write_through=True)
                buffer: Any = handle.buffer
                buffer.write = functools.partial(write, buffer.write, path)
                self._lent.add(handle.fileno())
                del self._handles[handle]

    def _copy_for(self, path: str, file: Any, mode: str) -> str:
        exists = self._exists(path)
        if ("x" in mode and exists) or ("r" in mode and not exists):
            raise _error(errno.EEXIST if exists else errno.ENOENT, file)
        if path in self._copies:
            return self._copies[path]
        is_kept = exists and "w" not in mode
        if is_kept and os.path.getsize(path) > _MOST_COPIED:
            raise refusal(path)
        if not self.is_removed(path):
            self.warn(path)
        copy = self._new_copy(path)
        return shutil.copyfile(path, copy) if is_kept else copy

    def _watched(self, handle: Any, path: str, end_change: Callable[[], None]) -> Any:
        """It is stamped as it is closed. It must not refer to itself, or dropping it would not."""
        if self.made.get(path) is None:
            return handle
        reference = weakref.ref(handle)

        def close() -> None:
            if (own := reference()) is not None and not own.closed:
                try:
                    own.flush()
                    status, written = os.fstat(own.fileno()), os.lseek(own.fileno(), 0, os.SEEK_CUR)
                finally:
                    type(own).close(own)
                # Otherwise another may have written to it, or replaced it, while it was open.
                if _stamp(path) == (status.st_ino, written, status.st_mtime_ns):
                    end_change()
                if type(own) is io.TextIOWrapper and self._temporary.isdisjoint(_upwards(path)):
                    (self._notes.add if self._follows_a_plan() else self._notes.discard)(path)
                    self._tell_sweeper(path)

        handle.close = close
        if not isinstance(handle, _Appender):  # which may go on after the block
            self._handles[handle] = path
        return handle

    def remove(self, original: Function, path: Any, *args: Any, **kwargs: Any) -> Any:
        place = self._resolved(path, kwargs.get("dir_fd"))
        if not (place and (self.is_spared(place) or self._is_kept(place)) and _caller() == "job"):
            original(path, *args, **kwargs)
            return self._move_imagined(place, None) if place else None
        if place not in self._copies and not os.path.lexists(place):
            raise _error(errno.ENOENT, path)
        if _is_folder(place) != (original.__name__ == "rmdir"):
            raise _error(errno.EISDIR if _is_folder(place) else errno.ENOTDIR, path)
        self._check_is_empty(place, path)
        if not (place in self._copies or self.is_removed(place) or kwargs.get("dir_fd")):
            self.warn(place)
        self._note_removed(place)
        return None

    def _check_is_empty(self, place: str, path: Any) -> None:
        names = os.listdir(place) if _is_folder(place) else ()
        if not all(self.is_removed(os.path.join(place, name)) for name in names):
            raise _error(errno.ENOTEMPTY, path)

    def _note_removed(self, place: str) -> None:
        self._move_imagined(place, None)
        self._remade.discard(place)
        if os.path.lexists(place):
            self.removed.add(place)
            self.made.pop(place, None)
        self._copies.pop(place, None)
        within = [x for x in list(self._copies) if x.startswith(f"{place}/")]
        for path in within:
            del self._copies[path]

    def alter(self, original: Function, path: Any, *args: Any, **kwargs: Any) -> Any:
        """A change of mode, owner or times."""
        place = self._spared(path, kwargs.get("dir_fd"), kwargs.get("follow_symlinks", True))
        if place and (place in self._copies or os.path.lexists(place)):
            return None
        own = self._resolved(path, kwargs.get("dir_fd"))
        end_change = self.begin_change(own) if own and os.path.lexists(own) else bool
        original(path, *args, **kwargs)
        end_change()
        return None

    def mkdir(self, original: Function, path: Any, *args: Any, **kwargs: Any) -> Any:
        if self._parents:  # The job wants these for itself too.
            self._parents.difference_update(_upwards(_resolved(path, kwargs.get("dir_fd")) or ""))
        if not (place := self._spared(path, kwargs.get("dir_fd"))) or self._exists(place):
            return original(path, *args, **kwargs)
        return self._remade.add(place)

    def symlink(self, original: Function, src: Any, dst: Any, *args: Any, **kwargs: Any) -> Any:
        return self.mkdir(functools.partial(original, src), dst, *args, **kwargs)

    def rename(self, original: Function, src: Any, dst: Any, **kwargs: Any) -> Any:
        """Or a link, which leaves its source where it is."""
        moves = original.__name__ != "link"
        old, new = (
            self._resolved(src, kwargs.get("src_dir_fd")),
            self._resolved(dst, kwargs.get("dst_dir_fd")),
        )
        if not (old and new) or _caller() != "job":
            return original(src, dst, **kwargs)
        # A C library or a pool may have written it, unseen, and a new name loses nothing.
        is_unseen = self._is_own(os.path.dirname(old)) and self._is_own(os.path.dirname(new))
        is_unseen = is_unseen and old not in self._copies and not self.is_removed(old)
        if not ((self.is_spared(old) and not is_unseen) or self.is_spared(new)):
            stamps = self._moved(old, new)
            with _unguarded():
                original(src, dst, **kwargs)
            return self._note_moved(old, new, stamps)
        return self._rename_in_pretence(old, new, moves, src, dst)

    def _note_moved(self, old: str, new: str, stamps: dict[str, object]) -> None:
        for path in stamps:
            is_true = (was := old + path[len(new) :]) in self._true and not self.has_pretended
            (self._true.add if is_true else self._true.discard)(path)
            (self._late.add if was in self._late else self._late.discard)(path)
            (self._notes.add if was in self._notes else self._notes.discard)(path)
            (self.unwanted.add if was in self.unwanted else self.unwanted.discard)(path)
        self._move_imagined(old, new)
        self.made.update(stamps)
        self._tell_sweeper(*stamps)

    def _rename_in_pretence(self, old: str, new: str, moves: bool, src: Any, dst: Any) -> None:
        if not self._exists(old) or (self._exists(new) and not moves):
            raise _error(*(errno.EEXIST, dst) if self._exists(old) else (errno.ENOENT, src))
        if old not in self._copies:
            self.warn(old if self.is_spared(old) else new)
        with _unguarded():
            source = self._copies.get(old, old)
            if os.path.isfile(source) and os.path.getsize(source) <= _MOST_COPIED:
                shutil.copyfile(source, self._new_copy(new))
            else:
                self.restore(new)
                self._move_imagined(old, new)
            if moves and self.is_spared(old):
                self._note_removed(old)
                moves = False
        if moves:
            self._remove_moved(old)

    def _remove_moved(self, root: str) -> None:
        """A real job may have put something in it, or a colleague another folder in its place."""
        paths = list(_downwards(root))
        if any(self.is_spared(x) or x not in self.made for x in paths[1:]):
            return self._note_removed(root)
        with _unguarded():
            for path in reversed(paths):
                os.rmdir(path) if _is_folder(path) else os.remove(path)
        return None

    def _spared(self, path: Any, folder: int | None, follow: bool = False) -> str | None:
        place = self._resolved(path, folder, follow)
        return place if place and self.is_spared(place) and _caller() == "job" else None

    def audit(self, event: str, arguments: Sequence[Any]) -> None:
        for name, folder in _EVENTS[event]:
            descriptor = None if folder is None else arguments[folder]
            follow = event in ("open", "os.truncate", "os.chmod")
            if not (path := self._resolved(arguments[name], descriptor, follow)):
                continue
            exists, caller = os.path.lexists(path), _caller()
            if caller in ("exempt", "log"):
                if not exists and event in ("open", "os.mkdir"):
                    self.made.setdefault(path, None)  # With no stamp, it outlasts the look.
                    if event == "os.mkdir" and arguments[1] == 0o700:  # as `mkdtemp` does
                        self._temporary.add(path)
                    elif self.has_pretended and caller == "exempt":
                        self._drafts.add(path)
                        self._late.add(path)
            elif exists and event in ("os.mkdir", "os.symlink", "os.link"):
                pass  # It is about to fail.
            elif not (self._may_write(path) if event == "open" else not self.is_spared(path)):
                raise refusal(path)
            elif not exists and event not in ("os.remove", "os.rmdir"):
                if event == "open" and self.has_pretended and path not in self.made:
                    self._drafts.add(path)
                self.begin_change(path)
        if event == "os.rename" and _caller() == "job":  # by a name that was imported before
            old, new = (self._resolved(arguments[k], arguments[k + 2]) for k in (0, 1))
            if old and new:
                self._note_moved(old, new, self._moved(old, new))


_EMPTY = "empty"  # the stamp of any folder, and of a file that has no bytes


def refusal(path: str) -> PlanError:
    return PlanError(
        f"this would really change {path} during a dry run or sk.explain. Do it outside them, or "
        f"open the file only for reading"
    )


def _refuse(path: str, *_: object) -> None:
    raise refusal(path)


class _Appender(io.TextIOWrapper):
    """Text that a block appends is judged as it is written, since its file may be opened before the
    job or `stats()`. It stays the real file, for a log and for whatever follows the block."""

    def __init__(self, handle: Any, newline: str | None, copy: Callable[[], str | None]) -> None:
        options = handle.encoding, handle.errors, newline, handle.line_buffering
        vars(self).update(vars(handle))
        self._copy = copy
        super().__init__(handle.detach(), *options)

    def write(self, text: str, /) -> int:
        if self.closed or not (name := self._copy()):
            return super().write(text)
        with _unguarded(), open(name, "a", encoding=self.encoding, errors=self.errors) as copy:
            return copy.write(text)


class Wrapper:
    """It stands for a class or a built-in function, neither of which can become a method."""

    def __init__(self, module: Any, name: str, method: Function, here: "_Here") -> None:
        functools.update_wrapper(self, original := getattr(module, name), updated=())
        self._original, self._method, self._here = original, method, here
        self._name = f"{module.__name__}:{name}"

    def __call__(self, /, *args: Any, **kwargs: Any) -> Any:
        files = None if _is_ours.get() else self._here()
        if files and (files.pretends or self._method in UNAUDITED):
            return self._method(files, self._original, *args, **kwargs)
        return self._original(*args, **kwargs)

    def __eq__(self, other: object) -> bool:
        """`shutil` looks for the functions of `os` in such sets as `os.supports_dir_fd`."""
        return other is self or other is self._original

    def __hash__(self) -> int:
        return hash(self._original)

    def __reduce__(self) -> Any:
        return pkgutil.resolve_name, (self._name,)

    def __getattr__(self, name: str) -> Any:
        return getattr(self.__dict__.get("_original"), name)

    def __instancecheck__(self, instance: object) -> bool:
        return isinstance(instance, self._original)

    def __subclasscheck__(self, kind: type) -> bool:
        return issubclass(kind, self._original)

    def __mro_entries__(self, bases: object) -> tuple[Any]:
        return (self._original,)

    def __or__(self, other: Any) -> Any:
        return self._original | other

    def __ror__(self, other: Any) -> Any:
        return other | self._original


def initialise(
    here: "_Here", original: Function, instance: Any, /, *args: Any, **kwargs: Any
) -> None:
    """For the `__init__` of a class that opens a file in C."""

    def opened(*args: Any, **kwargs: Any) -> Any:
        original(instance, *args, **kwargs)
        return instance

    files = None if _is_ours.get() else here()
    files.open_in_c(opened, *args, **kwargs) if files else opened(*args, **kwargs)


def write_by_arrow(
    files: Files, system: Any, target: Any, call: Function, call_with: Function
) -> None:
    """For a writer of a file or a folder. `call_with` gives it another local file to write."""
    system, target = beneath_arrows(system, target)
    is_local = system is None or type(system).__name__ == "LocalFileSystem"
    path = _resolved(local := _as_arrow_reads(target), follow=True)
    if not (is_local and path) or _is_ours.get():
        call()
    elif os.path.isdir(path) and os.listdir(path) and files.is_spared(path):
        raise refusal(path)
    else:
        files.open_in_c(lambda file, _: call() if file is local else call_with(file), local, "w")


def beneath_arrows(system: Any, place: Any, through_python: bool = True) -> tuple[Any, Any]:
    """The file system to which one of Arrow's or fsspec's passes its work, and its name for
    `place`. None leaves Arrow to choose one by that name."""
    kind = type(system).__name__
    if isinstance(system, str):  # a URL
        return None, f"{_as_arrow_reads(system)}/{place}"
    if getattr(system, "type_name", None) == "subtree":
        system, place = system.base_fs, f"{system.base_path}{place}"
    elif through_python and type(getattr(system, "handler", None)).__name__ == "FSSpecHandler":
        system = system.handler.fs
    elif kind == "DirFileSystem":
        system, place = system.fs, f"{system.path}/{place}"
    elif kind == "ArrowFSWrapper":
        system = system.fs
    else:
        return system, place
    return beneath_arrows(system, place, through_python)


def _as_arrow_reads(target: Any) -> Any:
    if not (isinstance(target, str | os.PathLike) and isinstance(name := os.fspath(target), str)):
        return target
    if name.startswith("file:/"):
        return urllib.parse.unquote(urllib.parse.urlsplit(name).path)
    return os.path.expanduser(name) if name.startswith("~") else target


def map_file(here: "_Here", original: Function, kind: type, /, *args: Any, **kwargs: Any) -> Any:
    """`np.memmap` opens for writing unless told not to. An old file gives a read-only array."""
    call = dict(zip(("filename", "dtype", "mode"), args, strict=False)) | kwargs
    if call.get("mode", "r+") in ("r+", "readwrite") and (files := here()):
        path = _resolved(call.get("filename"), follow=True)
        if path and files.is_spared(path):
            if len(args) > 2:
                args = *args[:2], "r", *args[3:]
            else:
                kwargs["mode"] = "r"
    return original(kind, *args, **kwargs)


def find(here: "_Here", original: Function, path: Any, *args: Any, **kwargs: Any) -> Any:
    """A job that asks whether its output exists is told what it has pretended, so that it goes the
    way that it really would. Libraries, and a block's own lines, are told the truth."""
    files = here()
    if files and files.pretends and (files.written or files.removed) and not _is_ours.get():
        asker = sys._getframe(2)
        if asker is users_frame() and asker not in files.blocks:
            place = _resolved(path, follow=True) or ""
            if (is_planned := f"{place}/" in files.written) or files.has_gone(place):
                return is_planned
    return original(path, *args, **kwargs)


_Here = Callable[[], Files | None]
UNAUDITED = Files.open_in_c, Files.open_by_arrow  # No audit event stands behind these guards.
# By module and name. The last few of `open` are the copies that those modules have made of it.
WRAPPED: list[tuple[str, str, Function]] = [
    ("builtins", "open", Files.open),
    ("io", "open", Files.open),
    ("bz2", "_builtin_open", Files.open),
    ("tarfile", "bltn_open", Files.open),
    ("IPython.core.interactiveshell", "io_open", Files.open),
    ("netCDF4", "Dataset", Files.open_in_c),
    ("h5py", "File", Files.open_in_c),
    *(("pyarrow", name, Files.open_in_c) for name in ("OSFile", "memory_map")),
    *(("pyarrow", name, Files.open_by_arrow) for name in ("output_stream", "create_memory_map")),
    ("pyarrow.csv", "CSVWriter", Files.open_by_arrow),
    *((name, "connect", Files.open_database) for name in ("sqlite3", "sqlite3.dbapi2")),
    ("os", "mkdir", Files.mkdir),
    ("os", "symlink", Files.symlink),
    *(("os", name, Files.remove) for name in ("remove", "unlink", "rmdir")),
    *(("os", name, Files.alter) for name in ("chmod", "chown", "utime")),
    *(("os", name, Files.rename) for name in ("rename", "replace", "link")),
]

# By module, class and name, each with what it calls its target.
ARROWS_WRITERS: list[tuple[str, str | None, str, str]] = [
    ("pyarrow.csv", None, "write_csv", "output_file"),
    ("pyarrow.dataset", None, "write_dataset", "base_dir"),
    ("pyarrow.feather", None, "write_feather", "dest"),
    ("pyarrow.fs", None, "copy_files", "destination"),
    ("pyarrow.ipc", "RecordBatchFileWriter", "__init__", "sink"),
    ("pyarrow.ipc", "RecordBatchStreamWriter", "__init__", "sink"),
    ("pyarrow.orc", "ORCWriter", "__init__", "where"),
    ("pyarrow.parquet", "ParquetWriter", "__init__", "where"),
]
# The methods of Arrow's file systems that change something, each with its parameters that say what.
ARROWS_CHANGES: dict[str, dict[int, str]] = {
    **{name: {0: "path"} for name in ("open_output_stream", "open_append_stream", "create_dir")},
    **{name: {0: "path"} for name in ("delete_file", "delete_dir", "delete_dir_contents")},
    "copy_file": {1: "dest"},
    "move": {0: "src", 1: "dest"},
}


@functools.cache
def listen(here: _Here) -> None:
    """Python cannot take such a hook away again, so it must be quick."""

    def hook(event: str, arguments: Sequence[Any]) -> None:
        if event == "shutil.rmtree" and not _is_ours.get() and (files := here()):
            files.make_folders(_resolved(arguments[0]) or "")
        elif event == "mmap.__new__" and not _is_ours.get() and (files := here()):
            files.audit_mapping(*arguments)
        elif event in _EVENTS and (event != "open" or arguments[2] & WRITING):
            files = None if _is_ours.get() else here()
            if files:
                files.audit(event, arguments)
            # Our own `open` of a private copy raises an event that names the file which it spares.
            if _vouchers and event in _LOSSES and (files or (_is_ours.get() and event != "open")):
                for name, folder in _EVENTS[event]:
                    _vouch(arguments[name], None if folder is None else arguments[folder], event)

    sys.addaudithook(hook)
    _heres.append(here)
    _io.open.__module__ = "_io"  # as in newer Pythons, so that it pickles while it is wrapped


def begin_vouching() -> None:
    _vouchers.append(ctypes.CDLL(None).open)


def is_confined() -> bool:
    """Whether the kernel shows a judge every change to a file, even one by a C library."""
    return bool(_vouchers)


def _vouch(path: Any, folder: int | None = None, event: str = "open") -> None:
    """Tell the process that judges this one that the look's own record allows a change. The message
    is a harmless call that the kernel shows it. A pipe would not do, as a job may close it."""
    name = _vouchers and _resolved(path, folder, follow=event in ("open", "os.truncate"))
    if not name or (event == "open" and os.path.isdir(name)):  # as `tempfile` names its folder
        return
    if (descriptor := _vouchers[0](os.fsencode(name), _VOUCHING | os.O_CLOEXEC)) >= 0:
        os.close(descriptor)


@contextlib.contextmanager
def _unguarded() -> Iterator[None]:
    token = _is_ours.set(True)
    try:
        yield
    finally:
        _is_ours.reset(token)


def _caller(frame: Any = None) -> _Caller:
    """Whose doing this is: the nearest code that is not the standard library's has the say."""
    frame = frame or sys._getframe()
    while frame := frame.f_back:
        module = str(frame.f_globals.get("__name__"))
        package = module.partition(".")[0]
        if package in _CALLERS:
            return _CALLERS[package]
        if frame.f_code.co_qualname == "_wrap.<locals>.wrapped":
            continue
        is_guard = module in (__name__, look_handles.__name__)
        if not is_guard and (package not in sys.stdlib_module_names or module == "__main__"):
            if frame.f_code.co_qualname == "memmap.__new__":
                return "memmap"
            return "exempt" if package == "skerry" and not module.startswith(_RUN_JOBS) else "job"
    return "job"


def is_librarys_own() -> bool:
    """Whether the caller of a wrapped function is ours. Our writers have their own guard."""
    return _caller(sys._getframe(2)) == "exempt"


def users_frame() -> FrameType | None:
    """The nearest caller that is not ours, the standard library's or an installed package's."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        package = str(frame.f_globals.get("__name__")).partition(".")[0]
        is_library = package in (*sys.stdlib_module_names, "skerry") and package != "__main__"
        if not (is_library or "-packages/" in frame.f_code.co_filename):
            return frame
    return None


def _being_written() -> set[str]:
    return set(look_handles.being_written().values())


def _go_on_in(path: str, descriptor: int) -> None:
    """What is printed after the look is added to the real file, as a log's lines are."""
    with contextlib.suppress(OSError), open(path, "ab") as real:
        os.dup2(real.fileno(), descriptor, os.get_inheritable(descriptor))


def _close_hdf5_parts(folder: str) -> None:
    """A dataset keeps its private copy open for writing, though its `File` has been dropped."""
    h5py = sys.modules["h5py"]
    for part in h5py.h5f.get_obj_ids(types=h5py.h5f.OBJ_DATASET | h5py.h5f.OBJ_GROUP):
        with contextlib.suppress(Exception):  # It may have been closed since.
            if os.path.dirname(os.fsdecode(h5py.h5f.get_name(part))) == folder:
                file = h5py.File(h5py.h5i.get_file_id(part))
                if file.mode == "r+":
                    file.close()


def _forget_numbers(group: Any) -> None:
    """netCDF4 would go on using a closed file's number, which the next file to be opened gets."""
    if hasattr(type(group), "_grpid"):
        for part in (*group.variables.values(), *group.dimensions.values(), group):
            type(part)._grpid.__set__(part, -1)
        for inner in group.groups.values():
            _forget_numbers(inner)


def is_importing() -> bool:
    """A module is run only once, and so may go on needing what it has made."""
    frames = traceback.walk_stack(sys._getframe())
    own = itertools.takewhile(lambda x: x[0].f_globals.get("__name__") != _EXPLAINER, frames)
    return any(frame.f_code.co_name == "_find_and_load" for frame, _ in own)


def _resolved(path: Any, folder: int | None = None, follow: bool = False) -> str | None:
    """None for a descriptor, and for other packages' settings, which they must keep in order."""
    try:
        name = os.fsdecode(path)
        if name.startswith(_DESCRIPTORS):
            return None
        if folder is not None and folder >= 0:
            name = os.path.join(f"/proc/self/fd/{folder}", name)
        above, last = os.path.split(name.rstrip("/"))
        is_whole = follow or last in ("", ".", "..")
        name = os.path.realpath(name) if is_whole else os.path.join(os.path.realpath(above), last)
    except (TypeError, ValueError, OSError):
        return None
    return None if any(part in f"{name}/" for part in _SETTINGS) else name


def _upwards(path: str) -> Iterator[str]:
    while len(path) > 1:
        yield path
        path = os.path.dirname(path)


def _downwards(path: str) -> Iterator[str]:
    yield path
    for folder, folders, names in os.walk(path) if _is_folder(path) else ():
        yield from (os.path.join(folder, name) for name in folders + names)


def _is_in_zarr(path: str) -> bool:
    folders = _upwards(os.path.dirname(path))
    return any(os.path.exists(os.path.join(x, name)) for x in folders for name in _ZARR_METADATA)


def _is_special(path: str) -> bool:
    """A socket or a pipe, which holds nothing."""
    return stat.S_IFMT(os.lstat(path).st_mode) in (stat.S_IFSOCK, stat.S_IFIFO)


def _is_folder(path: str) -> bool:
    return os.path.isdir(path) and not os.path.islink(path)


def _separate(path: str) -> None:
    """Give a hard link a copy of its file, so that a write to it reaches no other name."""
    if os.path.getsize(path) > _MOST_COPIED:
        raise refusal(path)
    # A colleague could swap a folder that was made here for another, which would then be removed.
    with _unguarded(), tempfile.NamedTemporaryFile(dir=os.path.dirname(path), delete=False) as new:
        try:
            shutil.copy2(path, f"/proc/self/fd/{new.fileno()}")
            os.replace(new.name, path)
        except OSError:
            os.remove(new.name)
            raise


def _inode(path: str) -> object:
    with contextlib.suppress(OSError):
        return (status := os.stat(path)).st_dev, status.st_ino
    return None


def _stamp(path: str) -> object:
    with contextlib.suppress(OSError):
        status = os.lstat(path)
        has_bytes = stat.S_ISREG(status.st_mode) and status.st_size
        return (status.st_ino, status.st_size, status.st_mtime_ns) if has_bytes else _EMPTY
    return None


def _error(code: int, path: Any) -> OSError:
    return OSError(code, os.strerror(code), os.fspath(path))


def _remove_folder(folder: str, pid: int) -> None:
    if os.getpid() == pid:
        with _unguarded():
            shutil.rmtree(folder, ignore_errors=True)
