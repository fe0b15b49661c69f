"""Putting one file or Zarr node in another's place, so that one of the two is always whole.

A file is written as a *draft* beside the old one, and renamed. Zarr cannot swap two nodes. So the
draft of one is written in a folder within the old one, where the workers are sure to be able
to write. Only then is the old one deleted, and the draft copied up a level: by hard links, or
within the object store.
"""

import asyncio
import contextlib
import os
import posixpath
import re
import secrets
import shutil
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

from skerry.errors import StoreError
from skerry.io.formats import groups
from skerry.io.formats.zarrs import METADATA, Stamps, sync

OURS = ".skerry-"  # how the names of our temporary files and folders start
_DRAFT = f"{OURS}draft-"
_UNTOUCHED = f"{OURS}untouched"  # it goes with the draft, if another writer clears that away
_CHUNK = r"c?[\d./]*([0-9a-f]+\.partial)?"  # or one that zarr was in the middle of writing
_METADATA = ".zarray", "zarr.json"  # without which an array cannot be opened
_AT_ONCE = 64


def is_vacant(place: Any) -> bool:
    return bool(sync(place.is_empty()))


def temporary_name(purpose: str) -> str:
    return f"{OURS}{purpose}-{secrets.token_hex(4)}"


@contextlib.contextmanager
def marked(key: Any, stays: Callable[[], bool] = lambda: False) -> Iterator[None]:
    """An empty file is at `key` while the block runs, and afterwards if it `stays`."""
    from zarr.buffer import default_buffer_prototype

    try:
        sync(key.set(default_buffer_prototype().buffer.from_bytes(b"")))
    except OSError as error:
        raise StoreError(f"{key} cannot be written: {error!r}") from None
    try:
        yield
    finally:
        with contextlib.suppress(Exception):  # no reader looks at it
            if not stays():
                sync(key.delete())


@contextlib.contextmanager
def unfinished(place: Any) -> Iterator[Callable[[], None]]:
    """For a block that fills a vacant place. If it leaves chunks and no metadata, a mark stays to
    tell a later `draft_for` that they are ours to delete. The block calls what it is given just
    before it writes the metadata, in case that has already happened."""

    def check() -> None:
        if not sync(mark.exists()):
            raise StoreError(f"{place} was replaced by another program meanwhile; write it again")

    def is_half_written() -> bool:
        return (
            not any(sync((place / name).exists()) for name in _METADATA) and len(_keys(place)) > 1
        )

    with marked(mark := place / temporary_name("unfinished"), is_half_written):
        yield check


@contextlib.contextmanager
def draft_for(place: Any) -> Iterator[Any]:
    """A folder in which the block makes a whole array or group, to `swap_in` afterwards."""
    draft = place / temporary_name("draft")
    try:
        with marked(draft / _UNTOUCHED, stays=lambda: True):
            yield draft
    except BaseException:
        with contextlib.suppress(Exception):  # the next to succeed will clear it away
            sync(draft.delete_dir())
        raise


def swap_in(draft: Any, place: Any, parents: Sequence[Any]) -> None:
    """`parents` are the groups above `place`, which may have copies of its metadata."""
    keys = set(_keys(draft))
    if _UNTOUCHED not in keys:
        sync(draft.delete_dir())
        raise StoreError(f"{place} was replaced by another program meanwhile; write it again")
    keys.remove(_UNTOUCHED)
    try:
        _clear(place, parents)
        chunks = (key for key in keys if posixpath.basename(key) not in METADATA)
        _each(_copy, [(draft / key, place / key) for key in chunks])
        for key in metadata_in_order(keys):
            sync(_copy(draft / key, place / key))
    except Exception as error:
        raise StoreError(
            f"{place} could not be replaced: {error!r}. The new one is whole at {draft}"
        ) from None
    for name in {key.partition("/")[0] for key in _keys(place) if key.startswith(_DRAFT)}:
        sync((place / name / _UNTOUCHED).delete())
        sync((place / name).delete_dir())
    groups.refresh(parents)


def metadata_in_order(keys: Iterable[str]) -> list[str]:
    """For writing: a group comes after its members, and a node after its attributes."""
    names = {key: name for key in keys if (name := posixpath.basename(key)) in METADATA}
    return sorted(names, key=lambda key: (-key.count("/"), METADATA.index(names[key])))


def check_is_one_array(place: Any) -> None:
    """Anything else there is not ours to delete."""
    import zarr

    keys = _keys(place)
    others = [key for key in keys if not (key.startswith(OURS) or key in (*_METADATA, ".zattrs"))]
    if strangers := [key for key in others if not re.fullmatch(_CHUNK, key)]:
        raise FileExistsError(f"{place} holds something other than one Zarr array: {strangers[0]}")
    try:
        zarr.open_array(place, mode="r")
    except (FileNotFoundError, ValueError):
        # An interrupted write leaves chunks, no metadata, and a draft or a mark of ours.
        if set(keys) & set(_METADATA) or (keys and not any(key.startswith(OURS) for key in keys)):
            raise FileExistsError(f"{place} holds something other than one Zarr array") from None


def _clear(place: Any, parents: Sequence[Any]) -> None:
    """Delete all but drafts. Metadata goes first, or missing chunks would read as blanks."""
    stamps, old = Stamps(place.store), _keys(place)
    metadata = [key for key in metadata_in_order(old) if not key.startswith(_DRAFT)]
    if stamps.kind == "LocalStore":  # whose folders would be in the way of files
        top = (stamps.store.root / place.path).resolve()
        old = os.listdir(top)
        # What a link leads to is not ours to delete.
        metadata = [key for key in metadata if (top / key).parent.resolve() == (top / key).parent]
    for key in reversed(metadata):
        sync(_delete(place / key))
    groups.refresh(parents)
    _each(_delete, [(place / key,) for key in {*old} - {*metadata} if not key.startswith(_DRAFT)])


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
