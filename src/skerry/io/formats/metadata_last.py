"""A Zarr store that holds back changes to metadata until the chunks have been written.

xarray creates or lengthens every array first and fills it afterwards, so a write that failed would
open as if it were whole. Through this store it leaves no new array, and old ones keep their shapes.

So a second writer cannot see that an array is being made or lengthened, and would fill the same
chunks. Each therefore leaves a *claim* in the array's folder, in place of any other. It commits
only if its own is still there, and at its end removes whichever is, whose work it may spoil.
"""

import contextlib
import json
import operator
import posixpath
import secrets
import time
from collections.abc import AsyncIterator, Container, Iterable, Iterator
from typing import Any

from zarr.buffer import default_buffer_prototype
from zarr.storage import StorePath, WrapperStore

from skerry.errors import StoreError
from skerry.io.formats import groups, replacing
from skerry.io.formats.zarrs import METADATA, sync

_CLAIM = f"{replacing.OURS}claim"


class MetadataLast(WrapperStore[Any]):
    """Whoever writes through it sees its own changes. Nobody else does until `commit`.

    Jobs that add different variables may all write the `shared` ones, so claims on those coexist.
    """

    def __init__(self, store: Any, shared: Container[str] = ()) -> None:
        super().__init__(store)
        self._shared, self._token = shared, secrets.token_hex(8)
        self._shapes: dict[str, Any] = {}  # as they were stored, by the keys of arrays' metadata
        self._claims: dict[str, str] = {}  # their keys, by their arrays' folders
        self._held: dict[str, Any] = {}
        self._new_arrays: list[str] = []  # the keys of their metadata, in folders that were empty
        self._is_holding, self._is_abandoned, self._writing = True, False, 0

    def __reduce__(self) -> Any:
        """Workers write only chunks, so they are sent the store itself."""
        return operator.getitem, ([self._store], 0)

    def __str__(self) -> str:
        return str(self._store)

    def hide(self, folder: str) -> None:
        """For a node that a draft within it will replace, as zarr makes nothing in an array."""
        self._held |= {posixpath.join(folder, name): None for name in METADATA}

    async def get(self, key: str, prototype: Any, byte_range: Any = None) -> Any:
        if key in self._held:
            return self._held[key]
        return await self._store.get(key, prototype, byte_range)

    async def exists(self, key: str) -> bool:
        return self._held[key] is not None if key in self._held else await self._store.exists(key)

    async def set(self, key: str, value: Any) -> None:
        """It runs on zarr's own thread, which goes on after its caller has been interrupted."""
        self._writing += 1
        try:
            if self._is_abandoned:
                raise StoreError(f"the write to {self._store} has been given up")
            await self._set(key, value)
        finally:
            self._writing -= 1

    async def _set(self, key: str, value: Any) -> None:
        folder, name = posixpath.split(key)
        if not self._is_holding or name not in METADATA:
            return await super().set(key, value)
        self._check_writable()
        if (shape := _shape(name, value)) is not None:
            if key not in self._shapes:
                old = await self._store.get(key, default_buffer_prototype())
                self._shapes[key] = _shape(name, old)
                if old is None and await self._store.is_empty(folder):
                    self._new_arrays.append(key)
            if shape != self._shapes[key] and folder not in self._claims:
                await self._claim(folder)
        self._held[key] = value
        return None

    async def _claim(self, folder: str) -> None:
        name = f"{_CLAIM}-{self._token}" if self._is_shared(folder) else _CLAIM
        key = self._claims[folder] = posixpath.join(folder, name)
        token = default_buffer_prototype().buffer.from_bytes(self._token.encode())
        try:
            await self._store.set(key, token)
        except OSError as error:
            raise StoreError(f"{self._store}/{folder} cannot be written: {error!r}") from None

    def _check_is_alone(self) -> None:
        """A writer that is not ours leaves no claim, but it does change the shape."""
        for key, before in self._shapes.items():
            folder, name = posixpath.split(key)
            allowed = [before]
            if self._is_shared(folder):
                allowed.append(_shape(name, self._held.get(key)))
            is_ours = True
            if claim := self._claims.get(folder):
                token = self._stored(claim)
                is_ours = token is not None and token.to_bytes() == self._token.encode()
            if not is_ours or _shape(name, self._stored(key)) not in allowed:
                raise StoreError(
                    f"another program was changing {StorePath(self._store, folder)} at the same "
                    f"time, so this write was given up. If the other has finished, check what it "
                    f"wrote. Then write again, one at a time"
                )

    def _is_shared(self, folder: str) -> bool:
        return posixpath.basename(folder) in self._shared

    def _stored(self, key: str) -> Any:
        return sync(self._store.get(key, default_buffer_prototype()))

    def _give_up_claims(self) -> None:
        while self._claims:
            with contextlib.suppress(Exception):  # no reader looks at it
                sync(self._store.delete(self._claims.popitem()[1]))

    async def set_if_not_exists(self, key: str, value: Any) -> None:
        if not await self.exists(key):
            await self.set(key, value)

    async def _set_many(self, values: Iterable[tuple[str, Any]]) -> None:
        for key, value in values:
            await self.set(key, value)

    async def delete(self, key: str) -> None:
        self._held.pop(key, None)
        await self._store.delete(key)

    async def delete_dir(self, prefix: str) -> None:
        for key in self._held_under(prefix):
            del self._held[key]
        await self._store.delete_dir(prefix)

    async def list_dir(self, prefix: str) -> AsyncIterator[str]:
        depth = len(prefix.strip("/").split("/")) if prefix else 0
        held = {key.split("/")[depth] for key in self._held_under(prefix)}
        for name in held | {name async for name in self._store.list_dir(prefix)}:
            if not name.startswith(replacing.OURS):  # zarr would warn that it is no member
                yield name

    def _held_under(self, prefix: str) -> list[str]:
        return [key for key in self._held if key.startswith(posixpath.join(prefix, ""))]

    def commit(self, prefix: str = "") -> None:
        """Write what is held, or only the part of it that is in the folder `prefix`."""
        self._check_is_alone()
        self._is_holding = False
        for key in replacing.metadata_in_order(self._held_under(prefix)):
            sync(self._store.set(key, self._held.pop(key)))
        self._held.clear()
        self._give_up_claims()
        if not prefix:  # again, since other jobs may have added arrays meanwhile
            groups.refresh(filter(None, [groups.group_at(StorePath(self._store))]))

    @contextlib.contextmanager
    def abandoned_on_error(self) -> Iterator[None]:
        try:
            yield
        except BaseException:
            self._abandon()
            raise

    def _abandon(self) -> None:
        """Remove the chunks of new arrays, unless another job has since made the same array."""
        self._is_abandoned = True
        while self._writing:
            time.sleep(0.001)
        self._give_up_claims()
        with contextlib.suppress(Exception):  # chunks without metadata cannot be opened anyway
            for key in self._new_arrays:
                if not sync(self._store.exists(key)):
                    sync(self._store.delete_dir(posixpath.dirname(key)))


def _shape(name: str, content: Any) -> Any:
    """None unless this file of metadata is an array's."""
    if content is None or name not in (".zarray", "zarr.json"):
        return None
    return json.loads(content.to_bytes()).get("shape")
