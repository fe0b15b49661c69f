"""Changing several files of metadata all together or not at all, and undoing a cut-off append."""

import contextlib
import json
import posixpath
from collections.abc import Iterator
from typing import Any

from skerry.errors import StoreError
from skerry.io.formats.writing.folders import UNDO
from skerry.io.formats.zarr.publish.tree import Tree, chain_to, join
from skerry.io.formats.zarr.stores import METADATA, metadata_in_order

Changes = dict[str, tuple[bytes | None, bytes]]  # the old and the new content, by key


@contextlib.contextmanager
def prepared(tree: Tree, changes: Changes, is_append: bool = False) -> Iterator[Any]:
    """It gives a function that makes all the changes, or none.

    They are first written to a draft, so that a full disk stops them before any is made. The arrays
    of an append must keep one length, so it also leaves a record by which the next can undo it.
    """
    if not changes:
        yield lambda: None
        return
    top = posixpath.commonpath([posixpath.dirname(key) for key in changes])
    within = {key[len(join(top, "")) :]: versions for key, versions in changes.items()}
    record = {key: [old.decode(), new.decode()] for key, (old, new) in within.items() if old}
    draft = tree.begin_draft(top, may_be_kept=False)

    def write() -> None:
        begun = []
        try:
            tree.publish(draft, top, [UNDO] if is_append else [])
            for key in metadata_in_order(within):
                begun.append(key)
                tree.publish(join(draft, "new"), top, [key])
        except Exception:
            for key in reversed(begun):
                if within[key][0] is None:
                    tree.delete(top, [key])
                else:
                    tree.publish(join(draft, "old"), top, [key])
            tree.delete(top, [UNDO])
            raise
        with contextlib.suppress(OSError):  # the record of a finished append undoes nothing
            tree.delete(top, [UNDO] if is_append else [])

    try:
        try:
            for key, (old, new) in within.items():
                tree.write(join(draft, "new", key), new)
                if old is not None:
                    tree.write(join(draft, "old", key), old)
            if is_append:
                tree.write(join(draft, UNDO), json.dumps(record).encode())
        except OSError as error:
            raise StoreError(f"{tree.name_of(top)} cannot be written: {error!r}") from None
        yield write
    finally:
        tree.clear_up(lambda: tree.remove(draft))


def has_cut_off_append(tree: Tree, folder: str) -> bool:
    """Or one that is being committed now."""
    return any(tree.version(join(top, UNDO)) is not None for top in chain_to(folder))


def undo_cut_off_append(tree: Tree, folder: str) -> None:
    """Put back the old lengths, if a writer died with only some changed. It needs the claim."""
    for top in chain_to(folder):
        if (record := tree.read(join(top, UNDO))) is None:
            continue
        versions = {
            join(top, key): (old.encode(), new.encode())
            for key, (old, new) in json.loads(record).items()
            if posixpath.basename(key) in METADATA and not {"", ".."} & set(key.split("/"))
        }
        now = {key: tree.read(key) for key in versions}
        changed = {key: (new, old) for key, (old, new) in versions.items() if now[key] == new}
        if len(changed) < len(versions) and all(now[key] in versions[key] for key in versions):
            with prepared(tree, dict(changed)) as write:
                write()
        tree.delete(top, [UNDO])
