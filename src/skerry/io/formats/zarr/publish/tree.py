"""What the driver does to a Zarr store in order to publish: claim, move, sync and delete.

Zarr's own interface has none of those but the last, so a file system and an object store are each
used in their own way. Keys and folders are named as in the store.
"""

import contextlib
import contextvars
import posixpath
import secrets
import sys
from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import PurePosixPath
from typing import Any, TypeVar

from skerry.errors import StoreError
from skerry.io.formats.publishing import publish_steps
from skerry.io.formats.publishing.folders import NEW, OLD, OURS, PATIENCE, UNDO, UNTOUCHED
from skerry.io.formats.zarr import stores
from skerry.system.threads import announce, in_background

AT_ONCE = 32
_AFTER_AN_ERROR = 5.0  # seconds to wait for clearing up, as the error may itself have taken 20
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


class Tree(ABC):
    def __init__(self, store: Any) -> None:
        from skerry.io.formats.zarr.revalidating import RevalidatingStore

        self.store, self._progress, self._is_silent = store, 0, False
        self.reader = RevalidatingStore(store)
        self._deferred_task: publish_steps.DeferredTask | None = None  # the latest

    @abstractmethod
    def over(self, store: Any) -> "Tree":
        """The same place, as another store reaches it."""

    def place(self, folder: str) -> Any:
        from zarr.storage import StorePath

        return StorePath(self.store, folder)

    def attend(self, step: Callable[[], _T]) -> _T:
        """Take a step that changes the store, as a deferred task."""
        if publish_steps.is_under_way():
            return step()
        self._deferred_task = publish_steps.DeferredTask(stores.local_root(self.store))
        return self._deferred_task.run(step)

    def name_of(self, key: str) -> str:
        return join(str(self.store).removeprefix("file://"), key).rstrip("/")

    def read(self, key: str) -> bytes | None:
        from zarr.buffer import default_buffer_prototype

        content = self.wait(self.reader.get(key, default_buffer_prototype()))
        return None if content is None else bytes(content.to_bytes())

    def write(self, key: str, content: bytes) -> None:
        """For a key that no reader looks at."""
        self.wait(self.store.set(key, buffer_of(content)))

    def begin_staged_write(self, folder: str, may_be_kept: bool, run: str = "") -> str:
        """Make a folder of a new name within `folder`, and give its key. It is marked with the
        `run` of a resumable job, if one is given."""
        self.store._check_writable()
        staged_write = join(folder, self._staged_write_name(may_be_kept) + secrets.token_hex(4))
        try:
            self._make(staged_write)
            self.write(join(staged_write, UNTOUCHED), run.encode())
        except StoreError:
            raise
        except OSError as error:
            self.clear_up(lambda: self.remove(staged_write))
            raise StoreError(f"{self.name_of(folder)} cannot be written: {error!r}") from None
        return staged_write

    def refuse_a_cache(self, staged_write: str) -> None:
        """A wrapper that remembers what it has read would never hear of what we publish, and the
        next write would build on the old version. A new store has none. `staged_write` is just
        begun."""
        folder = posixpath.dirname(staged_write)
        nodes = (join(above, name) for above in chain_to(folder) for name in stores.METADATA)
        if self._remembers(join(staged_write, "probe")) and any(map(self.version, nodes)):
            self.remove(staged_write)
            self.remove_if_empty(folder)
            raise StoreError(
                f"{self.name_of(folder)} is behind a cache that Skerry cannot keep up to date, so "
                f"nothing was written. Write to the store that it wraps"
            )

    def _remembers(self, folder: str) -> bool:
        """Whether a chunk or metadata can still be read once it is deleted beneath the wrappers."""
        makers = (type(wrapper).__module__ for wrapper in stores.wrappers_of(self.store))
        if all(maker.startswith(("skerry.", "zarr.storage.")) for maker in makers):
            return False
        beneath = self.over(stores.FileVersions(self.store).store)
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

    def check_is_untouched(self, staged_write: str) -> None:
        if self.version(join(staged_write, UNTOUCHED)) is None:
            raise StoreError(
                f"{self.name_of(posixpath.dirname(staged_write))} was replaced by another program "
                f"meanwhile, or our staged write there was deleted; write it again"
            )

    def clear_up(self, work: Callable[[], None]) -> None:
        """Wait for `work` only while it makes progress. It must touch only names of our own.
        It begins only once our deferred task has ended, which may be publishing what it would
        remove."""
        deferred_task = None if publish_steps.is_under_way() else self._deferred_task
        self._is_silent |= bool(deferred_task and deferred_task.is_silent)

        def quietly() -> None:
            if deferred_task:
                deferred_task.outlast()
            with contextlib.suppress(Exception):
                work()

        thread = in_background(quietly)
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
    def kept(self, staged_write: str) -> str:
        """Give a whole staged write a name that is not litter's, and return its new key."""

    @abstractmethod
    def _staged_write_name(self, may_be_kept: bool) -> str: ...

    def _make(self, staged_write: str) -> None:  # noqa: B027
        """Make its folder, if this kind of store has folders."""

    def remove_if_empty(self, folder: str) -> None:  # noqa: B027
        """Zarr warns of a folder in a group that is not a member."""

    def outwait(self, versions: Iterable[Any], staged_write: str) -> None:  # noqa: B027
        """Return once no new file can have one of these versions. `staged_write` has just been
        begun."""

    def has_planted_link(self, key: str) -> bool:
        return False

    def publish_at_once(self, source: str, target: str, keys: Collection[str]) -> bool:
        """Whether it could do `publish` by one step. The `keys` must be all that `source` has, and
        no process may still be about to write there."""
        return False

    def check_may_publish(self, folder: str, keys: Iterable[str]) -> None:  # noqa: B027
        """Under the claim, and before anything is changed."""


def in_threads(
    function: Callable[[Any], object], names: Iterable[Any], most: int = AT_ONCE // 2
) -> None:
    """A network's file system takes a round trip for each call. All have ended when this does."""
    left = list(names)
    shared = iter(left)

    def work() -> None:
        try:
            for name in shared:
                function(name)
        finally:  # After an error, no thread begins another call.
            left.clear()

    if (count := len(left)) <= 4:
        work()
        return
    with ThreadPoolExecutor(most, "skerry-publish", announce) as threads:
        contexts = [contextvars.copy_context() for _ in range(min(count, most))]  # with our claims
        try:
            list(threads.map(lambda context: context.run(work), contexts))
        finally:
            left.clear()
