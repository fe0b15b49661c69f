"""A Zarr store of objects, which are published by copying them under a lease."""

import asyncio
import contextlib
import functools
import time
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from skerry.errors import StoreError
from skerry.io.formats.publishing import folders
from skerry.io.formats.publishing.folders import NEW, PATIENCE, STAGED_WRITE, UNDO, UNTOUCHED
from skerry.io.formats.zarr import stores
from skerry.io.formats.zarr.publish import fencing, leases
from skerry.io.formats.zarr.publish.tree import AT_ONCE, Tree, is_ours, join
from skerry.io.formats.zarr.stores import answered
from skerry.units import GiB, MiB

_DELETIONS = 1000  # that a lease names at a time
_LARGEST_COPY = 4 * GiB  # S3 copies no object of over 5 GB in one request
_PART, _MOST_PARTS = 8 * MiB, 9000  # of a larger one, which S3 takes in 10,000 parts at most
_SLOWEST = 10 * MiB  # bytes a second, for a copy within an object store
_TIMES = "last_modified", "LastModified", "mtime"  # as the clients call the time of a change
_COPIES = 3  # attempts at each
_TICK = 1.0  # seconds, of an object store's clock
_T = TypeVar("_T")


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
        self._file_versions = stores.FileVersions(store)
        self._inner, self._is_fsspec = (
            self._file_versions.store,
            self._file_versions.kind == "FsspecStore",
        )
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

    def outwait(self, versions: Iterable[Any], staged_write: str) -> None:
        """Content that is put back has its old ETag, so only the time tells that it was away."""
        if latest := max((version[0] for version in versions if version), default=""):
            begun: Any = self.version(join(staged_write, UNTOUCHED))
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
            await asyncio.gather(*(take_turns() for _ in range(AT_ONCE)))

        with ThreadPoolExecutor(1) as keeper:  # a store may need all the threads of zarr's loop
            stores.sync(together())
        for lease in held:
            lease.settle(not any(isinstance(error, stores.Unanswered) for error in errors))
        if errors:
            raise errors[0]

    def _announce(
        self,
        folder: str,
        keys: Sequence[str],
        staged_write: str = "",
        are_chunks_deleted: bool = False,
    ) -> None:
        """Say in our leases that we are about to change these keys, from `staged_write` if it is
        given."""
        seen = _visible(folder, keys)
        seen += [UNDO] if staged_write and UNDO in keys else []
        for lease in leases.held():
            if own := lease.covered(self.location_of(folder), seen):
                lease.announce(
                    staged_write and self.location_of(staged_write), own * are_chunks_deleted
                )

    def over(self, store: Any) -> Tree:
        return Objects(store)

    def location_of(self, folder: str) -> str:
        return stores.location(self.place(folder))

    def claimed(self, folder: str) -> contextlib.AbstractContextManager[None]:
        return leases.Lease(self, folder).held()

    def kept(self, staged_write: str) -> str:
        return staged_write

    def _staged_write_name(self, may_be_kept: bool) -> str:
        """Nothing can be renamed here."""
        return NEW if may_be_kept else STAGED_WRITE


def _visible(folder: str, keys: Iterable[str]) -> list[str]:
    """Those that are in no staged write or other folder of ours."""
    return [key for key in keys if not any(map(is_ours, join(folder, key).split("/")))]
