"""The Zarr groups that an array is written into, which must still tell the truth afterwards."""

import itertools
import os
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path, PurePosixPath
from typing import Any

from skerry.errors import StoreError
from skerry.io.formats.zarr import metadata_access, stores
from skerry.io.formats.zarr.stores import answered, local_root, location, store_at, sync

_OF_GROUPS = "zarr.json", ".zgroup"


def above(place: Any, or_outside: bool = False) -> list[Any]:
    """The places of those in its store, `or_outside` it too, nearest first."""
    from zarr.storage import StorePath

    paths = PurePosixPath(place.path).parents
    inner = (StorePath(place.store, "/".join(path.parts)) for path in paths)
    found = [group for group in inner if _is_group(group)]
    return found + outside(place.store) if or_outside else found


def outside(store: Any) -> list[Any]:
    """The places of the groups that the store's own root lies in, nearest first."""
    from zarr.storage import StorePath

    found = []
    try:
        for outer in _stores_above(store):
            if not _is_group(group := StorePath(outer)):
                break
            found.append(group)
    except stores.Unanswered:
        raise
    except Exception:  # What lies outside the store may not be ours to read.
        pass
    return found


def refuse_to_disclose(place: Any, parents: Sequence[Any], files: Sequence[str] = ()) -> None:
    """A group outside the store must list the node that we write, or it would hide it from its own
    readers. But it may be a colleague's bait; see `discretion`. `files` have the new metadata."""
    for group in parents:
        if group.store is place.store or not (top := local_root(group.store)):
            continue
        if (node := group_at(group)) is None or node.metadata.consolidated_metadata is None:
            continue
        nearest = next(filter(os.path.isdir, [path := Path(location(place)), *path.parents]))
        audience = metadata_access.Audience(top)
        if not audience.could_read_all(files):
            raise StoreError(
                f"the new files of {nearest} would be closed to others who write in the Zarr group "
                f"{top}, so nothing was written. Open them with your umask, or name that group as "
                f"the store"
            )
        if audience.is_kept_out_of(str(nearest)):
            raise StoreError(
                f"{nearest} is closed to others, but its metadata would be copied to that of the "
                f"Zarr group {top}, so nothing was written. Open it, or move it out of that group"
            )


def format_within(groups: Sequence[Any], asked: int | None) -> int | None:
    """A group does not see arrays of the other version, and a second root hides the first."""
    if not groups:
        return asked
    own: int = group_at(groups[0]).metadata.zarr_format
    if asked not in (None, own):
        raise ValueError(f"{groups[0]} is Zarr {own}, so zarr_format cannot be {asked}")
    return own


def has_metadata(names: Iterable[str]) -> bool:
    """Whether a folder with these names in it is an array or a group."""
    return not {*_OF_GROUPS, ".zarray"}.isdisjoint(names)


def group_at(place: Any) -> Any:
    """It looks first, as an exception from zarr is a cycle that keeps callers' arrays alive."""
    import zarr

    from skerry.io.formats.zarr.revalidating import RevalidatingStore

    calls = (RevalidatingStore(place.store).exists((place / name).path) for name in _OF_GROUPS)
    is_local = local_root(place.store) is not None
    there = any(sync(call if is_local else answered(call, place.store)) for call in calls)
    return zarr.Group.open(place, zarr_format=None) if there else None


def _is_group(place: Any) -> bool:
    return group_at(place) is not None


def _may_be_a_group(folder: str) -> bool:
    """In a folder like /tmp, anybody can leave a group's metadata, which we could not replace."""
    paths = filter(os.path.lexists, (os.path.join(folder, name) for name in _OF_GROUPS))
    is_public = os.stat(folder).st_mode & 0o1002 == 0o1002
    return not is_public or all(os.lstat(path).st_uid == os.geteuid() for path in paths)


def _stores_above(store: Any) -> Iterator[Any]:
    """Through a link, an array is a member of the group that it really lies in."""
    from zarr.storage import FsspecStore, ObjectStore

    inner = stores.FileVersions(store).store
    if (root := local_root(store)) is not None:
        folders = map(str, PurePosixPath(os.path.realpath(root)).parents[:-1])
        for folder in itertools.takewhile(_may_be_a_group, folders):
            yield store_at(folder, None, read_only=False)
    elif isinstance(inner, ObjectStore):
        for prefix in PurePosixPath(getattr(inner.store, "prefix", None) or "").parents:
            yield ObjectStore(
                stores.client_like(inner.store, prefix="/".join(prefix.parts) or None)
            )
    elif isinstance(inner, FsspecStore):
        paths = PurePosixPath(inner.fs._strip_protocol(inner.path)).parents
        yield from (FsspecStore(inner.fs, path=str(path)) for path in paths if path.name)
