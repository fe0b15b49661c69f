"""A look may change an Icechunk repository only if that is in memory, or is a new local one.

Icechunk writes from Rust, so neither Python's audit events nor the other clients' guards see it.
"""

import os
import re
import sys
import weakref
from collections.abc import Callable
from typing import Any

import msgspec

from skerry.driver import look_files, look_remote
from skerry.driver.look_files import Files, refusal

_Here = Callable[[], Files | None]
# How Icechunk 1 and 2 print a storage.
_PRINTED_MEMORY = re.compile(r"ObjectStorage\(backend=InMemory|<icechunk.Storage>\ntype: in-memory")
_PRINTED_FOLDER = re.compile(
    r"ObjectStorage\(backend=LocalFileSystem\w*\(path=(.*)\)\)"
    r"|<icechunk.Storage>\ntype: local filesystem\npath: (.*)"
)
# A session tells where it is stored only in its serialised form, which is MessagePack.
_PACKED_MEMORY = b"in_memory_object_store_provider"
_PACKED_FOLDER = b"local_file_system_object_store_provider\xa4path"
# These take effect by making a new file, which the kernel allows in any look.
_BY_A_NEW_FILE = "create_branch", "create_tag", "delete_tag", "save_config", "expire_snapshots"
_new_folders: weakref.WeakKeyDictionary[Files, dict[str, str]] = weakref.WeakKeyDictionary()


def _make(here: _Here, original: Any, /, *args: Any, **kwargs: Any) -> Any:
    """For the class methods that make a repository if there is none."""
    kind = sys.modules["icechunk.repository"].Repository
    args = args[1:] if args and isinstance(args[0], kind) else args
    storage = args[0] if args else kwargs.get("storage")
    if (files := here()) and not (_PRINTED_MEMORY.match(str(storage)) or kind.exists(storage)):
        if not (folder := _PRINTED_FOLDER.match(str(storage))):
            raise refusal("the storage of a new Icechunk repository")
        name = folder[1] or folder[2]  # which may mean another from a new working folder
        _new_folders.setdefault(files, {})[name] = os.path.abspath(name)
    return original.__func__(kind, *args, **kwargs)


def _change(here: _Here, original: Any, /, *args: Any, **kwargs: Any) -> Any:
    """Even what is not committed has uploaded chunks, and waits in the session for a real job."""
    files = None if look_remote.is_allowed() else here()
    if files and not _may_change(files, args[0] if args else kwargs["repo"], original.__name__):
        raise refusal("an Icechunk repository")
    return original(*args, **kwargs)


def _may_change(files: Files, target: Any, change: str) -> bool:
    """It is a repository, a session or a session's store."""
    if hasattr(target, "_repository"):
        packed = target._repository.as_bytes()
    else:
        packed = getattr(target, "session", target)._session.as_bytes()
    if look_files.is_confined() and not change.startswith(_BY_A_NEW_FILE):
        return _PACKED_MEMORY in packed or _PACKED_FOLDER in packed  # Old files are spared.
    names = (x for x, path in _new_folders.get(files, {}).items() if os.path.abspath(x) == path)
    own = (_PACKED_FOLDER + msgspec.msgpack.encode(name) for name in names)
    return any(place in packed for place in (_PACKED_MEMORY, *own))


_CHANGES = {
    ("icechunk.repository", "Repository"): """
        save_config set_metadata update_metadata set_status set_feature_flag create_branch
        reset_branch delete_branch create_tag delete_tag expire_snapshots rewrite_manifests
        garbage_collect""",
    ("icechunk.session", "Session"): """
        commit amend flush merge discard_changes move reindex_array shift_array""",
    ("icechunk.store", "IcechunkStore"): """
        set set_if_not_exists set_partial_values set_virtual_ref set_virtual_refs
        set_virtual_refs_arr delete delete_dir clear sync_clear""",
    ("icechunk", None): "upgrade_icechunk_repository",
}
# By module, class and name, each with its wrapper. Not every version has all of them.
WRAPPED: list[tuple[str, str | None, str, Callable[..., Any]]] = [
    *(
        ("icechunk.repository", "Repository", name + end, _make)
        for name in ("create", "open_or_create")
        for end in ("", "_async")
    ),
    *(
        (module, kind, name + end, _change)
        for (module, kind), names in _CHANGES.items()
        for name in names.split()
        for end in ("", "_async")
    ),
]
