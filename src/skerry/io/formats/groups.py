"""The Zarr groups that an array is written into, which must still tell the truth afterwards."""

import contextlib
import os
import warnings
from collections.abc import Iterable, Iterator, Sequence
from pathlib import PurePosixPath
from typing import Any

from skerry.io.formats.zarrs import Options, store_at, sync


def above(where: Any, variable: str | None, options: Options) -> list[Any]:
    """Those that there are, nearest first. `where` may itself be a path into a group."""
    from zarr.storage import StorePath

    store = store_at(where, options, read_only=False)
    paths = PurePosixPath(StorePath(store, variable or "").path).parents
    inner = (group_at(StorePath(store, "/".join(path.parts))) for path in paths)
    found = [group for group in inner if group is not None]
    with contextlib.suppress(Exception):  # what lies outside `where` may not be ours to read
        for folder in _folders_above(where):
            if (group := group_at(StorePath(store_at(folder, options, read_only=False)))) is None:
                break
            found.append(group)
    return found


def format_within(groups: Sequence[Any], asked: int | None) -> int | None:
    """A group does not see arrays of the other version, and a second root hides the first."""
    if not groups:
        return asked
    own: int = groups[0].metadata.zarr_format
    if asked not in (None, own):
        raise ValueError(f"{groups[0].store_path} is Zarr {own}, so zarr_format cannot be {asked}")
    return own


def refresh(groups: Iterable[Any]) -> None:
    """Readers believe a group's consolidated copy of its arrays' metadata, if it has one."""
    import zarr

    for group in groups:
        if group.metadata.consolidated_metadata is not None:
            with warnings.catch_warnings(action="ignore"):  # that version 3 has no standard for it
                zarr.consolidate_metadata(group.store_path, zarr_format=group.metadata.zarr_format)


def make_parents(place: Any, zarr_format: Any) -> None:
    """Make a group of each folder above `place` in its store that is not one yet."""
    import zarr

    for path in PurePosixPath(place.path).parents:
        if group_at(parent := zarr.storage.StorePath(place.store, "/".join(path.parts))) is None:
            zarr.create_group(parent, zarr_format=zarr_format)


def group_at(place: Any) -> Any:
    """It looks first, as an exception from zarr is a cycle that keeps callers' arrays alive."""
    import zarr

    there = any(sync((place / name).exists()) for name in ("zarr.json", ".zgroup"))
    return zarr.Group.open(place, zarr_format=None) if there else None


def _folders_above(where: Any) -> Iterator[str]:
    if isinstance(where, (str, os.PathLike)):
        scheme, mark, path = os.fspath(where).rpartition("://")
        path = path if mark else os.path.abspath(os.path.expanduser(path))
        yield from (f"{scheme}{mark}{own}" for own in PurePosixPath(path).parents if own.name)
