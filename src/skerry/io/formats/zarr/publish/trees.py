"""What the driver does to a Zarr store in order to publish: claim, move, sync and delete.

Zarr's own interface has none of those but the last, so a file system and an object store are each
used in their own way. Keys and folders are named as in the store.
"""

import asyncio
import contextlib
import contextvars
import errno
import functools
import os
import posixpath
import secrets
import shutil
import stat
import sys
import threading
import time
from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import (
    AsyncIterator,
    Callable,
    Collection,
    Iterable,
    Iterator,
    Mapping,
    Sequence,
)
from concurrent.futures import ThreadPoolExecutor
from pathlib import PurePosixPath
from typing import Any, TypeVar

from skerry.errors import StoreError
from skerry.io.formats.writing import folders, publish_steps
from skerry.io.formats.writing.folders import (
    DRAFT,
    NEW,
    OLD,
    OURS,
    PATIENCE,
    UNDO,
    UNTOUCHED,
    closing,
)
from skerry.io.formats.zarr import stores
from skerry.io.formats.zarr.publish import fencing, leases
from skerry.io.formats.zarr.publish.leases import LEASES as LEASES
from skerry.io.formats.zarr.stores import answered
from skerry.io.store.disks import rights
from skerry.system import nfs
from skerry.system.linux import is_local
from skerry.units import GiB, MiB

_AT_ONCE = 32
_DELETIONS = 1000  # that a lease names at a time
_AFTER_AN_ERROR = 5.0  # seconds to wait for clearing up, as the error may itself have taken 20
_LARGEST_COPY = 4 * GiB  # S3 copies no object of over 5 GB in one request
_PART, _MOST_PARTS = 8 * MiB, 9000  # of a larger one, which S3 takes in 10,000 parts at most
_SLOWEST = 10 * MiB  # bytes a second, for a copy within an object store
_TIMES = "last_modified", "LastModified", "mtime"  # as the clients call the time of a change
_COPIES = 3  # attempts at each
_TICK = 1.0  # seconds, of an object store's clock

_T = TypeVar("_T")

join = posixpath.join


def is_ours(name: str) -> bool:
    return name.startswith((OURS, NEW, OLD, UNDO))


def chain_to(folder: str) -> list[str]:
    """From the store's root down to `folder`."""
    parts = PurePosixPath(folder).parts
    return ["/".join(parts[:depth]) for depth in range(len(parts) + 1)]


def buffer_of(content: bytes) -> Any:
    from zarr.buffer import default_buffer_prototype

    return default_buffer_prototype().buffer.from_bytes(content)


def tree_of(store: Any) -> "Tree":
    root = stores.local_root(store)
    return Objects(store) if root is None else Disk(store, root)


class Tree(ABC):
    def __init__(self, store: Any) -> None:
        from skerry.io.formats.zarr.revalidating import RevalidatingStore

        self.store, self._progress, self._is_silent = store, 0, False
        self.reader = RevalidatingStore(store)
        self._errand: publish_steps.Errand | None = None  # the latest

    def attend(self, step: Callable[[], _T]) -> _T:
        """Take a step that changes the store, as an errand."""
        if publish_steps.is_under_way():
            return step()
        self._errand = publish_steps.Errand(stores.local_root(self.store))
        return self._errand.run(step)

    def name_of(self, key: str) -> str:
        return join(str(self.store).removeprefix("file://"), key).rstrip("/")

    def read(self, key: str) -> bytes | None:
        from zarr.buffer import default_buffer_prototype

        content = self.wait(self.reader.get(key, default_buffer_prototype()))
        return None if content is None else bytes(content.to_bytes())

    def write(self, key: str, content: bytes) -> None:
        """For a key that no reader looks at."""
        self.wait(self.store.set(key, buffer_of(content)))

    def begin_draft(self, folder: str, may_be_kept: bool) -> str:
        """Make a folder of a new name within `folder`, and give its key."""
        self.store._check_writable()
        draft = join(folder, self._draft_name(may_be_kept) + secrets.token_hex(4))
        try:
            self._make(draft)
            self.write(join(draft, UNTOUCHED), b"")
        except StoreError:
            raise
        except OSError as error:
            self.clear_up(lambda: self.remove(draft))
            raise StoreError(f"{self.name_of(folder)} cannot be written: {error!r}") from None
        return draft

    def refuse_a_cache(self, draft: str) -> None:
        """A wrapper that remembers what it has read would never hear of what we publish, and the
        next write would build on the old version. A new store has none. `draft` is just begun."""
        folder = posixpath.dirname(draft)
        nodes = (join(above, name) for above in chain_to(folder) for name in stores.METADATA)
        if self._remembers(join(draft, "probe")) and any(map(self.version, nodes)):
            self.remove(draft)
            self.remove_if_empty(folder)
            raise StoreError(
                f"{self.name_of(folder)} is behind a cache that Skerry cannot keep up to date, so "
                f"nothing was written. Write to the store that it wraps, or use zarr's CacheStore"
            )

    def _remembers(self, folder: str) -> bool:
        """Whether a chunk or metadata can still be read once it is deleted beneath the wrappers."""
        makers = (type(wrapper).__module__ for wrapper in stores.wrappers_of(self.store))
        if all(maker.startswith(("skerry.", "zarr.storage.")) for maker in makers):
            return False
        beneath = tree_of(stores.Stamps(self.store).store)
        keys = [join(folder, name) for name in ("c/0", ".zarray", "zarr.json")]

        def is_read(key: str) -> bool:
            with contextlib.suppress(Exception):  # A wrapper that decrypts makes no sense of it.
                return self.read(key) is not None
            return False

        for key in keys:
            beneath.write(key, b"{}")
        read = list(filter(is_read, keys))
        beneath.remove(folder, wholly=True)
        return any(map(is_read, read))

    def check_is_untouched(self, draft: str) -> None:
        if self.version(join(draft, UNTOUCHED)) is None:
            raise StoreError(
                f"{self.name_of(posixpath.dirname(draft))} was replaced by another program "
                f"meanwhile, or our draft there was deleted; write it again"
            )

    def clear_up(self, work: Callable[[], None]) -> None:
        """Wait for `work` only while it makes progress. It must touch only names of our own.
        It begins only once our errand has ended, which may be publishing what it would remove."""
        errand = None if publish_steps.is_under_way() else self._errand
        self._is_silent |= bool(errand and errand.is_silent)

        def quietly() -> None:
            if errand:
                errand.outlast()
            with contextlib.suppress(Exception):
                work()

        (thread := threading.Thread(target=quietly, name="skerry-clear-up", daemon=True)).start()
        seen, patience = -1, _AFTER_AN_ERROR if sys.exception() else PATIENCE
        while thread.is_alive() and seen != self._progress and not self._is_silent:
            seen = self._progress
            thread.join(patience)
        self._is_silent |= thread.is_alive()

    @abstractmethod
    def wait(self, coroutine: Any) -> Any:
        """For a call to the store."""

    @abstractmethod
    def names(self, folder: str) -> list[str]: ...

    @abstractmethod
    def keys(self, folder: str) -> list[str]:
        """Of all the files under `folder`, relative to it. It raises rather than leave one out."""

    @abstractmethod
    def version(self, key: str) -> object:
        """Something that changes when the file does, or None if there is no file."""

    @abstractmethod
    def publish(self, source: str, target: str, keys: Iterable[str]) -> None:
        """Put each file in its place in one step, and durably. The source may then be gone."""

    @abstractmethod
    def delete(self, folder: str, keys: Iterable[str]) -> None: ...

    @abstractmethod
    def remove(self, folder: str, wholly: bool = False) -> None:
        """With what is in it. Unless `wholly`, that is only what a write could have made there."""

    @abstractmethod
    def claimed(self, folder: str) -> contextlib.AbstractContextManager[None]:
        """Only one writer at a time is in the block. Raises `PermissionError` if we cannot be."""

    @abstractmethod
    def kept(self, draft: str) -> str:
        """Give a whole draft a name that is not litter's, and return its new key."""

    @abstractmethod
    def _draft_name(self, may_be_kept: bool) -> str: ...

    def _make(self, draft: str) -> None:  # noqa: B027
        """Make its folder, if this kind of store has folders."""

    def remove_if_empty(self, folder: str) -> None:  # noqa: B027
        """Zarr warns of a folder in a group that is not a member."""

    def outwait(self, versions: Iterable[Any], draft: str) -> None:  # noqa: B027
        """Return once no new file can have one of these versions. `draft` has just been begun."""

    def has_planted_link(self, key: str) -> bool:
        return False

    def publish_at_once(self, source: str, target: str, keys: Collection[str]) -> bool:
        """Whether it could do `publish` by one step. The `keys` must be all that `source` has, and
        no process may still be about to write there."""
        return False

    def check_may_publish(self, folder: str, keys: Iterable[str]) -> None:  # noqa: B027
        """Under the claim, and before anything is changed."""


class Disk(Tree):
    """A file system. Each folder is opened from the one above it, and through no planted link."""

    def __init__(self, store: Any, root: str) -> None:
        super().__init__(store)
        self.root = root

    def opened(self, folder: str, make: bool = False) -> closing:
        above, name = os.path.split(self.root)
        if make and not os.path.isdir(above):
            folders.refuse_planted_folders(self.root)
            os.makedirs(above, exist_ok=True)
        with closing(folders.reach_folder(above)) as top:
            return _opened_within(top, join(name or "..", folder), make)  # "/" has no name

    @contextlib.contextmanager
    def entry(self, key: str) -> Iterator[tuple[Any, str, int]]:
        """A store and a key by which a file of a draft is written, and the folder that it is in.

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
        with self.entry(key) as (store, name, folder):
            self.wait(store.set(name, buffer_of(content)))
            if content:
                folders.sync_path(posixpath.basename(key), folder)

    def write_unsynced(self, files: Mapping[str, Any]) -> None:
        """Within one draft. Each takes its name once it is whole, since a worker that was given up
        may be writing the same one."""
        common = posixpath.commonpath(list(map(posixpath.dirname, files)))

        def write(key: str) -> None:
            above, name = posixpath.split(key[len(common) + 1 :])
            with _opened_within(top, above, make=True, follows=False) as folder:
                partial = folders.path_of(folder, f"{name}.{secrets.token_hex(8)}.partial")
                with open(partial, "xb") as file:
                    file.write(files[key])
                os.replace(partial, name, dst_dir_fd=folder)

        with self.opened(common, make=True) as top:
            if not is_local(top):
                return in_threads(write, files)
            for key in files:
                write(key)

    def names(self, folder: str) -> list[str]:
        with contextlib.suppress(FileNotFoundError, NotADirectoryError), self.opened(folder) as top:
            return os.listdir(top)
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
        with self.opened(source) as drafts, self.opened(target, make=True) as places:

            def move(folder: str) -> None:
                with (
                    _opened_within(drafts, folder, follows=False) as old,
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
        with self.opened(source) as drafts, self.opened(target, make=True) as places:
            if (name := tops.pop()) in os.listdir(places):
                return False
            try:
                _move(name, drafts, places)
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
                names = os.listdir(folder) if is_ours else []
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

    def kept(self, draft: str) -> str:
        above, name = posixpath.split(draft)
        with self.opened(above) as top:
            os.rename(name, kept := name.replace(DRAFT, NEW), src_dir_fd=top, dst_dir_fd=top)
            folders.sync(top)
        return join(above, kept)

    def has_planted_link(self, key: str) -> bool:
        with contextlib.suppress(OSError):
            path = join(self.root, key)
            return os.path.islink(path) and folders.is_planted(os.lstat(path), path, os.R_OK)
        return False

    def _draft_name(self, may_be_kept: bool) -> str:
        return DRAFT

    def _make(self, draft: str) -> None:
        """Another writer that gives up removes a folder above, if it finds that empty."""
        try:
            opened = self.opened(draft, make=True)
        except FileNotFoundError:
            opened = self.opened(draft, make=True)
        with opened as folder, contextlib.suppress(OSError):  # it is as closed as the chunks are
            chunks = os.stat("../c", dir_fd=folder).st_mode
            if stat.S_ISDIR(chunks):
                os.fchmod(folder, stat.S_IMODE(os.fstat(folder).st_mode) & (chunks | 0o7700))


def _outlasting_pauses(request: Callable[..., _T]) -> Callable[..., _T]:
    @functools.wraps(request)
    def repeated(*arguments: Any) -> _T:
        while True:
            with contextlib.suppress(stores.Suspended):
                return request(*arguments)

    return repeated


class Objects(Tree):
    """An object store, or anything else that fsspec reaches. Every wait for it has a deadline."""

    def __init__(self, store: Any) -> None:
        super().__init__(store)
        self._stamps = stores.Stamps(store)
        self._inner, self._is_fsspec = self._stamps.store, self._stamps.kind == "FsspecStore"
        self._sizes: dict[str, int] = {}  # of the files that have been listed
        self._can_fence: bool | None = None  # until it has been tried
        self._salted: dict[str, str | None] = {}  # the ETags of metadata that is to be deleted

    def wait(self, coroutine: Any) -> Any:
        return stores.sync(answered(coroutine, self.store))

    @_outlasting_pauses
    def read(self, key: str) -> bytes | None:
        return super().read(key)

    @_outlasting_pauses
    def write(self, key: str, content: bytes) -> None:
        super().write(key, content)

    @_outlasting_pauses
    def delete_unannounced(self, key: str) -> None:
        """For a lease."""
        self.wait(stores.delete_key(self.store, key))

    @_outlasting_pauses
    def names(self, folder: str) -> list[str]:
        async def listing() -> list[str]:
            self._forget_listings()
            return [name async for name in self.store.list_dir(folder)]

        return list(self.wait(listing()))

    @_outlasting_pauses
    def keys(self, folder: str) -> list[str]:
        sizes = stores.sync(self._listing(folder))
        self._sizes |= {join(folder, key): size for key, size in sizes.items()}
        return list(sizes)

    async def _listing(self, folder: str) -> dict[str, int]:
        if self._is_fsspec:
            self._forget_listings()
            top = self._inner.fs._strip_protocol(self._path(folder)).rstrip("/")
            found = self._inner.fs._find(top, detail=True, **self._strictly())
            with contextlib.suppress(FileNotFoundError):
                entries = await answered(found, self.store, 30 * PATIENCE)  # it has no pages
                return {path[len(top) + 1 :]: entry["size"] for path, entry in entries.items()}
            return {}
        pages, sizes = (
            aiter(self._inner.store.list(folder or None, chunk_size=1000)),
            dict[str, int](),
        )
        while page := await answered(anext(pages, None), self.store):
            self._progress += 1
            sizes |= {entry["path"][len(join(folder, "")) :]: entry["size"] for entry in page}
        return sizes

    def _strictly(self) -> dict[str, str]:
        """fsspec's own `_find` passes over a folder that it cannot list, unless it is told."""
        is_generic = type(self._inner.fs)._find.__module__.startswith("fsspec.")
        return {"on_error": "raise"} if is_generic else {}

    def _forget_listings(self) -> None:
        if self._is_fsspec:
            self._inner.fs.invalidate_cache()

    def _path(self, key: str) -> str:
        return f"{self._inner.path}/{key}"

    @_outlasting_pauses
    def version(self, key: str) -> object:
        return stores.sync(self._version(key))

    async def _version(self, key: str) -> list[str] | None:
        """The time comes first, and then the size and what stands for the content."""
        self._forget_listings()
        ask = self._inner.fs._info if self._is_fsspec else self._inner.store.head_async
        try:
            entry = await answered(ask(self._path(key) if self._is_fsspec else key), self.store)
        except FileNotFoundError:
            return None
        when = next((str(entry[name]) for name in _TIMES if entry.get(name)), "")
        return [when, *(str(entry.get(name)) for name in ("size", "e_tag", "ETag", "etag"))]

    def outwait(self, versions: Iterable[Any], draft: str) -> None:
        """Content that is put back has its old ETag, so only the time tells that it was away."""
        if latest := max((version[0] for version in versions if version), default=""):
            begun: Any = self.version(join(draft, UNTOUCHED))
            if begun and latest >= begun[0]:
                time.sleep(_TICK)

    def publish(self, source: str, target: str, keys: Iterable[str]) -> None:
        parts, keys = source.split("/"), list(keys)
        self.check_may_publish(target, keys)
        depth = max(k for k, name in enumerate(parts) if is_ours(name))
        self._announce(target, keys, "/".join(parts[: depth + 1]))
        self._each(lambda key: self._copy(join(source, key), join(target, key)), keys)

    def check_may_publish(self, folder: str, keys: Iterable[str]) -> None:
        leases.refuse_if_deleted_late(self.location_of(folder), keys)

    async def _copy(self, source: str, target: str) -> None:
        """S3 may say 200 as a copy begins, and put an error in the body, which obstore does not
        read. So a copy is done only once the target is seen to be new, or to be the same."""
        if self._is_fsspec:  # botocore, which is beneath s3fs, reads the body.
            await self._request_copy(source, target)
            return
        before = await self._version(target)
        for _ in range(_COPIES):
            await self._request_copy(source, target)
            if (after := await self._version(target)) and after != before:
                return
            if after and (original := await self._version(source)) and after[1:] == original[1:]:
                return
            await asyncio.sleep(_TICK)  # so that even the same content will have a new time
        raise StoreError(f"{self.store} answered {_COPIES} copies to {target}, but made none")

    async def _request_copy(self, source: str, target: str) -> None:
        size = self._sizes.get(source, 0)
        if self._is_fsspec:  # its other calls take a name with brackets for a pattern
            copy = self._copy_with_fsspec(source, target)
        elif size > _LARGEST_COPY:
            await asyncio.to_thread(self._announce, "", [target])
            part = max(_PART, size // _MOST_PARTS)
            parts = self._parts(source, size, part)
            copy = self._inner.store.put_async(target, parts, chunk_size=part, max_concurrency=2)
        else:
            copy = self._inner.store.copy_async(source, target)
        await answered(copy, self.store, PATIENCE + size / _SLOWEST)

    async def _parts(self, key: str, size: int, part: int) -> AsyncIterator[Any]:
        """Each has a request of its own, as obstore gives one only 30 s."""
        for start in range(0, size, part):
            end = min(start + part, size)
            yield await self._inner.store.get_range_async(key, start=start, end=end)

    async def _copy_with_fsspec(self, source: str, target: str) -> None:
        files, old, new = self._inner.fs, self._path(source), self._path(target)
        try:
            await files._cp_file(old, new)
        except NotImplementedError:  # as over SFTP
            await asyncio.to_thread(self._announce, "", [target])
            await files._pipe_file(new, await files._cat_file(old))

    def delete(self, folder: str, keys: Iterable[str]) -> None:
        keys = list(keys)
        if (metadata := stores.metadata_in_order(_visible(folder, keys))) and self._fences(folder):
            keys = [key for key in keys if key not in metadata]
            for key in reversed(metadata):
                self._delete_fenced(folder, key)
        for batch in (keys[k : k + _DELETIONS] for k in range(0, len(keys), _DELETIONS)):
            self._announce(folder, batch, are_chunks_deleted=not stores.metadata_in_order(batch))
            self._each(lambda key: self._delete(join(folder, key)), batch)

    @_outlasting_pauses
    def _fences(self, folder: str) -> bool:
        if self._can_fence is None:
            probe = join(folder, folders.temporary_name("probe"))
            self._can_fence = bool(self.wait(fencing.is_enforced(self.store, probe)))
        return self._can_fence

    def _delete_fenced(self, folder: str, key: str) -> None:
        """The leases are checked between the salting and the deletion. Whoever takes one over after
        that will change the salt."""
        for lease in leases.held():
            lease.announce_fenced(lease.covered(self.location_of(folder), [key]))
        path = join(folder, key)
        try:
            self._salted[path] = self.salt(path)
            self._each(self._delete, [path])
        finally:
            self._salted.pop(path, None)

    @_outlasting_pauses
    def salt(self, key: str) -> str | None:
        """No conditional deletion of this metadata that has been sent so far can now succeed."""
        if self._is_fsspec:
            raise NotImplementedError
        tag: str | None = self.wait(fencing.salt(self._inner.store, key))
        return tag

    async def _delete(self, key: str) -> None:
        if key not in self._salted:
            await answered(stores.delete_key(self.store, key), self.store)
        elif tag := self._salted[key]:
            await answered(fencing.delete_salted(self._inner.store, key, tag), self.store)
        self._progress += 1

    def remove(self, folder: str, wholly: bool = False) -> None:
        self.delete(folder, [UNTOUCHED])
        self.delete(folder, self.keys(folder))

    def _each(self, function: Callable[[str], Any], keys: Iterable[str]) -> None:
        """None is begun after one has failed, or while a claim of ours may have lapsed."""
        waiting, errors, held = iter(keys), list[Exception](), leases.held()

        async def is_done(key: str) -> bool:
            while lapsed := [lease for lease in held if lease.has_lapsed()]:
                await asyncio.wrap_future(keeper.submit(lapsed[0].keep))
            with contextlib.suppress(stores.Suspended):
                await function(key)
                return True
            return False

        async def take_turns() -> None:
            try:
                for key in waiting:
                    while not (errors or await is_done(key)):
                        pass
                    if errors:
                        return
            except Exception as error:
                errors.append(error)

        async def together() -> None:
            await asyncio.gather(*(take_turns() for _ in range(_AT_ONCE)))

        with ThreadPoolExecutor(1) as keeper:  # a store may need all the threads of zarr's loop
            stores.sync(together())
        for lease in held:
            lease.settle(not any(isinstance(error, stores.Unanswered) for error in errors))
        if errors:
            raise errors[0]

    def _announce(
        self, folder: str, keys: Sequence[str], draft: str = "", are_chunks_deleted: bool = False
    ) -> None:
        """Say in our leases that we are about to change these keys, from `draft` if it is given."""
        seen = _visible(folder, keys)
        seen += [UNDO] if draft and UNDO in keys else []
        for lease in leases.held():
            if own := lease.covered(self.location_of(folder), seen):
                lease.announce(draft and self.location_of(draft), own * are_chunks_deleted)

    def location_of(self, folder: str) -> str:
        return stores.location(_place(self, folder))

    def claimed(self, folder: str) -> contextlib.AbstractContextManager[None]:
        return leases.Lease(self, folder).held()

    def kept(self, draft: str) -> str:
        return draft

    def _draft_name(self, may_be_kept: bool) -> str:
        """Nothing can be renamed here."""
        return NEW if may_be_kept else DRAFT


@contextlib.contextmanager
def claimed(tree: Tree, nodes: Sequence[str], outer: Sequence[Any] = ()) -> Iterator[None]:
    """Keep other writers out of these nodes, and out of the groups that hold them.

    `outer` are groups above the store's root. Claims are taken wherever we may write, and in the
    order of their locations, so that two writers never wait for each other.
    """
    with contextlib.ExitStack() as stack:

        def take(own: Tree, folder: str) -> bool:
            try:
                stack.enter_context(own.claimed(folder))
            except OSError as error:
                if not isinstance(error, PermissionError) and error.errno != errno.EROFS:
                    raise
                return False
            return True

        common = posixpath.commonpath(nodes)
        places = [*outer, *(_place(tree, folder) for folder in chain_to(common))]
        by_location = {stores.location(place): place for place in places}  # links may join two
        taken = [
            take(tree if place.store is tree.store else tree_of(place.store), place.path)
            for _, place in sorted(by_location.items())
        ]
        if not any(taken) and not all(take(tree, node) for node in sorted(set(nodes))):
            raise StoreError(f"{tree.name_of(common)} cannot be written: permission was denied")
        yield


def _visible(folder: str, keys: Iterable[str]) -> list[str]:
    """Those that are in no draft or other folder of ours."""
    return [key for key in keys if not any(map(is_ours, join(folder, key).split("/")))]


def _place(tree: Tree, folder: str) -> Any:
    from zarr.storage import StorePath

    return StorePath(tree.store, folder)


def walk(top: int, prefix: str = "") -> Iterator[tuple[str, bool]]:
    """Each name under a folder, and whether it is a folder. It follows no link."""
    with os.scandir(top) as listing:
        entries = [(entry.name, entry.is_dir(follow_symlinks=False)) for entry in listing]
    for name, is_folder in entries:
        yield join(prefix, name), is_folder
        if is_folder and (prefix or not is_ours(name)):  # other writers' drafts come and go
            with closing(os.open(name, os.O_DIRECTORY | os.O_NOFOLLOW, dir_fd=top)) as inner:
                yield from walk(inner, join(prefix, name))


def closed_folder_in(top: int) -> str | None:
    """One beneath it that keeps people out, and that we would not have made so."""
    for name in (name for name, is_folder in walk(top) if is_folder):
        with (
            _opened_within(top, name, follows=False) as inner,
            closing(os.open("..", os.O_PATH, dir_fd=inner)) as outer,
        ):
            if ~os.fstat(inner).st_mode & 0o005 and not rights.could_be_made_in(inner, outer):
                return name
    return None


def sync_folders(top: int, names: Iterable[str]) -> None:
    in_threads(lambda name: folders.sync_path(name or ".", top), names)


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


def in_threads(function: Callable[[str], None], names: Iterable[str]) -> None:
    """A network's file system takes a round trip for each call. All have ended when this does."""
    if len(names := list(names)) <= 4:
        for name in names:
            function(name)
        return
    with ThreadPoolExecutor(_AT_ONCE // 2, "skerry-publish") as threads:
        context = contextvars.copy_context()  # which has our claims
        list(threads.map(lambda name: context.copy().run(function, name), names))
