"""A Zarr store on a file system, in which files are published by renaming them."""

import contextlib
import errno
import os
import posixpath
import secrets
import shutil
import stat
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping
from pathlib import PurePosixPath
from typing import Any, BinaryIO

from skerry.io.formats.publishing import folders, publish_steps
from skerry.io.formats.publishing.folders import NEW, OURS, STAGED_WRITE, UNTOUCHED
from skerry.io.formats.zarr import stores
from skerry.io.formats.zarr.publish.tree import Tree, buffer_of, chain_to, in_threads, is_ours, join
from skerry.system import beneath, nfs, rights
from skerry.system.beneath import closing
from skerry.system.linux import is_local, start_writing_back
from skerry.units import KiB

_WORTH_STARTING = 256 * KiB  # The disk writes smaller files faster if it is given many together.


class Disk(Tree):
    """A file system. Each folder is opened from the one above it, and through no planted link."""

    def __init__(self, store: Any, root: str) -> None:
        super().__init__(store)
        self.root = root

    def over(self, store: Any) -> Tree:
        return Disk(store, self.root)

    def opened(self, folder: str, make: bool = False) -> closing:
        above, name = os.path.split(self.root)
        if make and not os.path.isdir(above):
            folders.refuse_planted_folders(self.root)
            os.makedirs(above, exist_ok=True)
        with closing(folders.reach_folder(above)) as top:
            return _opened_within(top, join(name or "..", folder), make)  # "/" has no name

    @contextlib.contextmanager
    def entry(self, key: str) -> Iterator[tuple[Any, str, int]]:
        """A store and a key by which a file of a staged write is written, and the folder that it is
        in.

        Zarr's own store is pointed at the open folder, where nobody can lead it astray. Any other
        must be given the whole key, so its way is only checked beforehand.
        """
        from zarr.storage import LocalStore

        above, name = posixpath.split(key)
        with self.opened(above, make=True) as folder:
            if type(self.store) is LocalStore:
                yield (
                    LocalStore(folders.path_of(folder), read_only=self.store.read_only),
                    name,
                    folder,
                )
            else:
                yield self.store, key, folder

    def wait(self, coroutine: Any) -> Any:
        return stores.sync(coroutine)

    def write(self, key: str, content: bytes) -> None:
        with publish_steps.moving(len(content)), self.entry(key) as (store, name, folder):
            self.wait(store.set(name, buffer_of(content)))
            if content:
                folders.sync_path(posixpath.basename(key), folder)

    def write_unsynced(self, files: Mapping[str, Any]) -> None:
        """Within one staged write. Each takes its name once it is whole, since a worker that was
        given up may be writing the same one."""
        common = posixpath.commonpath(list(map(posixpath.dirname, files)))

        def write(key: str) -> None:
            above, name = posixpath.split(key[len(common) + 1 :])
            with (
                _opened_within(top, above, make=True, follows=False) as folder,
                named_when_whole(folder, name) as file,
            ):
                if file.write(files[key]) >= _WORTH_STARTING:
                    start_writing_back(file.fileno())

        with self.opened(common, make=True) as top:
            if not is_local(top):
                return in_threads(write, files)
            for key in files:
                write(key)

    def names(self, folder: str) -> list[str]:
        with contextlib.suppress(FileNotFoundError, NotADirectoryError), self.opened(folder) as top:
            return beneath.names(top)
        return []

    def keys(self, folder: str) -> list[str]:
        try:
            opened = self.opened(folder)
        except FileNotFoundError:
            return []
        with opened as top:
            return [key for key, is_folder in walk(top) if not is_folder]

    def version(self, key: str) -> object:
        try:
            status = nfs.stat(join(self.root, key))
        except (FileNotFoundError, NotADirectoryError):
            return None
        return status.st_ino, status.st_size, status.st_mtime_ns

    def publish(self, source: str, target: str, keys: Iterable[str]) -> None:
        if not (by_folder := _by_folder(keys)):
            return
        with self.opened(source) as staged_writes, self.opened(target, make=True) as places:

            def move(folder: str) -> None:
                with (
                    _opened_within(staged_writes, folder, follows=False) as old,
                    _opened_within(places, folder, True) as new,
                ):
                    for name in by_folder[folder]:
                        _move(name, old, new)

            in_threads(move, by_folder)
            sync_folders(places, {above for folder in by_folder for above in chain_to(folder)})

    def publish_at_once(self, source: str, target: str, keys: Collection[str]) -> bool:
        within = {above for folder in _by_folder(keys) for above in chain_to(folder)}
        if len(tops := {key.partition("/")[0] for key in keys}) != 1:
            return False
        with self.opened(source) as staged_writes, self.opened(target, make=True) as places:
            if (name := tops.pop()) in beneath.names(places):
                return False
            try:
                _move(name, staged_writes, places)
            except OSError:  # A bucket that is mounted as a folder may rename only files.
                return False
            sync_folders(places, within)
        return True

    def delete(self, folder: str, keys: Iterable[str]) -> None:
        for below, names in _by_folder(keys).items():
            with contextlib.suppress(FileNotFoundError), self.opened(join(folder, below)) as top:
                if found := [name for name in names if _unlink(name, top)]:
                    self._progress += len(found)
                    folders.sync(top)

    def remove(self, folder: str, wholly: bool = False) -> None:
        above, name = posixpath.split(folder)
        with contextlib.suppress(FileNotFoundError), self.opened(above) as parent:
            self.remove_within(parent, name, wholly, is_top=True)

    def remove_within(self, parent: int, name: str, wholly: bool, is_top: bool = False) -> None:
        """It follows no link at all. A colleague can bring a closed folder here only within an
        open one."""
        try:
            folder = os.open(name, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW, dir_fd=parent)
        except NotADirectoryError:
            os.unlink(name, dir_fd=parent)
        else:
            with closing(folder):
                is_ours = wholly or is_top or rights.could_be_made_in(folder, parent)
                names = beneath.names(folder) if is_ours else []
                for inner in sorted(names, key=lambda inner: inner != UNTOUCHED):
                    with contextlib.suppress(OSError):  # as much as can be is removed
                        self.remove_within(folder, inner, wholly)
            os.rmdir(name, dir_fd=parent)
        self._progress += 1

    def remove_if_empty(self, folder: str) -> None:
        with contextlib.suppress(OSError):
            os.rmdir(join(self.root, folder))

    @contextlib.contextmanager
    def claimed(self, folder: str) -> Iterator[None]:
        """While we wait, the holder may exchange the folder for another, and delete it."""
        while True:
            with self.opened(folder, make=True) as top, contextlib.ExitStack() as stack:
                try:
                    stack.enter_context(folders.claimed(top))
                except FileNotFoundError:
                    if os.fstat(top).st_nlink:
                        raise
                    continue
                with self.opened(folder, make=True) as now:
                    is_in_place = os.path.samestat(os.fstat(top), os.fstat(now))
                if is_in_place:
                    yield
                    return

    def kept(self, staged_write: str) -> str:
        above, name = posixpath.split(staged_write)
        with self.opened(above) as top:
            os.rename(name, kept := name.replace(STAGED_WRITE, NEW), src_dir_fd=top, dst_dir_fd=top)
            folders.sync(top)
        return join(above, kept)

    def has_planted_link(self, key: str) -> bool:
        with contextlib.suppress(OSError):
            path = join(self.root, key)
            return os.path.islink(path) and folders.is_planted(os.lstat(path), path, os.R_OK)
        return False

    def _staged_write_name(self, may_be_kept: bool) -> str:
        return STAGED_WRITE

    def _make(self, staged_write: str) -> None:
        """Another writer that gives up removes a folder above, if it finds that empty."""
        try:
            opened = self.opened(staged_write, make=True)
        except FileNotFoundError:
            opened = self.opened(staged_write, make=True)
        with opened as folder, contextlib.suppress(OSError):  # it is as closed as the chunks are
            chunks = os.stat("../c", dir_fd=folder).st_mode
            if stat.S_ISDIR(chunks):
                os.fchmod(folder, stat.S_IMODE(os.fstat(folder).st_mode) & (chunks | 0o7700))


def walk(top: int, prefix: str = "") -> Iterator[tuple[str, bool]]:
    """Each name under a folder, and whether it is a folder. It follows no link."""
    with beneath.opened(top) as fresh, os.scandir(fresh) as listing:
        entries = [(entry.name, entry.is_dir(follow_symlinks=False)) for entry in listing]
    for name, is_folder in entries:
        yield join(prefix, name), is_folder
        if is_folder and (prefix or not is_ours(name)):  # other writers' staged writes come and go
            with beneath.opened(top, name) as inner:
                yield from walk(inner, join(prefix, name))


def closed_folder_in(top: int) -> str | None:
    """One beneath it that keeps people out, and that we would not have made so."""
    for name in (name for name, is_folder in walk(top) if is_folder):
        with (
            _opened_within(top, name, follows=False) as inner,
            beneath.opened(inner, "..", os.O_PATH) as outer,
        ):
            if ~os.fstat(inner).st_mode & 0o005 and not rights.could_be_made_in(inner, outer):
                return name
    return None


def sync_folders(top: int, names: Iterable[str]) -> None:
    most = 4 if is_local(top) else 16  # Locally, more threads would only contend for Python's lock.
    in_threads(lambda name: folders.sync_path(name or ".", top), names, most)


@contextlib.contextmanager
def named_when_whole(folder: int, name: str) -> Iterator[BinaryIO]:
    """Open a new file, which takes `name` in `folder` if the block ends with no error."""
    partial = folders.path_of(folder, f"{name}.{secrets.token_hex(8)}.partial")
    with open(partial, "xb") as file:
        yield file
    os.replace(partial, name, dst_dir_fd=folder)


def _opened_within(top: int, folder: str, make: bool = False, follows: bool = True) -> closing:
    """We put no link in a folder of our own, so one that is there was moved there."""
    current = os.dup(top)
    for name in PurePosixPath(folder).parts:
        follows &= not name.startswith(OURS)
        with closing(current) as above:
            current = folders.open_folder(name, above, make=make, follows=follows)
    return closing(current)


def _by_folder(keys: Iterable[str]) -> dict[str, list[str]]:
    names = defaultdict(list)
    for folder, name in map(posixpath.split, keys):
        names[folder].append(name)
    return names


def _move(name: str, old: int, new: int) -> None:
    folders.check_claims()
    try:
        os.replace(name, name, src_dir_fd=old, dst_dir_fd=new)
    except OSError as error:
        if error.errno != errno.EXDEV:  # a folder within the store may be on another disk
            raise
        copy = folders.temporary_name("copy")
        with (
            open(folders.path_of(old, name), "rb") as a,
            open(folders.path_of(new, copy), "xb") as b,
        ):
            shutil.copyfileobj(a, b)
            b.flush()
            folders.sync(b.fileno())
        os.replace(copy, name, src_dir_fd=new, dst_dir_fd=new)


def _unlink(name: str, folder: int) -> bool:
    folders.check_claims()
    try:
        os.unlink(name, dir_fd=folder)
    except FileNotFoundError:
        return False
    return True
