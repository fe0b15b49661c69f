"""Putting one Zarr array in another's place, so that one of the two is whole at every moment.

Zarr cannot swap two arrays. So the new one is first written in full as a *draft*, in a folder
within the old one, where the workers are sure to be able to write. Only then is the old one
deleted, and the draft copied up a level: by hard links, or within the object store.
"""

import asyncio
import contextlib
import os
import re
import secrets
import shutil
from collections.abc import Callable, Iterator
from typing import Any

from skerry.errors import StoreError
from skerry.io.formats.zarrs import Stamps, placed_at, sync

_DRAFT = ".skerry-draft-"
_METADATA = ".zarray", "zarr.json"  # without which an array cannot be opened
_AT_ONCE = 64


def is_vacant(place: Any) -> bool:
    return bool(sync(place.is_empty()))


@contextlib.contextmanager
def draft_for(model: Any, place: Any, write_metadata: Callable[[], None]) -> Iterator[Any]:
    """An array like `model` for the block to fill, which then replaces the one at `place`."""
    from zarr.buffer import default_buffer_prototype

    _check_is_one_array(place)
    draft = place / f"{_DRAFT}{secrets.token_hex(4)}"
    try:
        yield placed_at(model, draft)
        chunks = _keys(draft)
        for name, content in model.metadata.to_buffer_dict(default_buffer_prototype()).items():
            sync((draft / name).set(content))
    except BaseException:
        with contextlib.suppress(Exception):  # the next to succeed will clear it away
            sync(draft.delete_dir())
        raise
    try:
        _clear(place)
        _each(_copy, [(draft / key, place / key) for key in chunks])
        write_metadata()
    except Exception as error:
        raise StoreError(
            f"{place} could not be replaced: {error!r}. The new array is whole at {draft}"
        ) from None
    for name in {key.partition("/")[0] for key in _keys(place) if key.startswith(_DRAFT)}:
        sync((place / name).delete_dir())


def _check_is_one_array(place: Any) -> None:
    """Anything else there is not ours to delete."""
    import zarr

    try:
        zarr.open_array(place, mode="r")
    except (FileNotFoundError, ValueError):
        # An interrupted write leaves chunks and no metadata.
        leftover = rf"c?[\d./]*([0-9a-f]+\.partial)?|\.zattrs|{re.escape(_DRAFT)}.*"
        if not all(re.fullmatch(leftover, key) for key in _keys(place)):
            raise FileExistsError(f"{place} holds something other than one Zarr array") from None


def _clear(place: Any) -> None:
    """Delete all but drafts, metadata first."""
    found = Stamps(place.store)
    if found.kind == "LocalStore":  # whose folders would be in the way of files
        old = os.listdir(os.path.join(found.store.root, place.path))
    else:
        old = _keys(place)
    old = [key for key in old if not key.startswith(_DRAFT)]
    _each(_delete, [(place / key,) for key in old if key in _METADATA])
    _each(_delete, [(place / key,) for key in old if key not in _METADATA])


def _keys(place: Any) -> list[str]:
    return [key for key, _ in Stamps(place.store).under(place.path)]


def _each(function: Any, calls: list[tuple[Any, ...]]) -> None:
    waiting = iter(calls)

    async def take_turns() -> None:
        for arguments in waiting:
            await function(*arguments)

    async def together() -> None:
        turns = (take_turns() for _ in range(_AT_ONCE))
        for error in filter(None, await asyncio.gather(*turns, return_exceptions=True)):
            raise error

    sync(together())


async def _delete(place: Any) -> None:
    found = Stamps(place.store)
    if found.kind == "LocalStore" and (path := found.store.root / place.path).is_symlink():
        path.unlink()  # and not what it leads to
    else:
        await place.delete()


async def _copy(source: Any, target: Any) -> None:
    found = Stamps(source.store)
    store = found.store
    if found.kind == "ObjectStore":
        await store.store.copy_async(source.path, target.path)
    elif found.kind == "FsspecStore":
        await store.fs._copy(f"{store.path}/{source.path}", f"{store.path}/{target.path}")
    else:
        old, new = store.root / source.path, store.root / target.path
        new.parent.mkdir(parents=True, exist_ok=True)
        try:
            os.link(old, new)
        except OSError:  # some file systems have no links
            shutil.copyfile(old, new)
