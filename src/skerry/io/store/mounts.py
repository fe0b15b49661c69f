"""Which mount each folder store was on, when this person last used it.

An empty mount point looks like any other folder, so a first save could begin a store there that the
mount then hides. Only a note on another file system can tell. Each is a small file at home.
"""

import contextlib
import hashlib
import json
import os
import random
from pathlib import Path

from skerry.errors import StoreError
from skerry.system.linux import mount_of

_CLEARED = 2  # old notes are looked at for each new one


def check(root: str, identity: str, how_to_begin: str) -> None:
    """Raise if a mount has come or gone, and the store with it. `identity` is "" if none is there.
    A store that was deleted, or one that was moved whole, is on the same mount or is the same."""
    for path in _names_of(root):
        try:
            _, known, mount = json.loads(_note_for(path).read_text())
        except (OSError, ValueError):
            continue
        if known != identity and mount != (now := _mount_point(root)):
            raise StoreError(
                f"the store that you last used at {path} was on the file system at {mount}, but "
                f"that path is now on the one at {now}, which has "
                f"{'another' if identity else 'none'}. A mount is missing, or hides your saves. "
                f"If this is the right place, {how_to_begin}"
            )


def remember(root: str, identity: str) -> None:
    for path in _names_of(root):
        _write_note(path, identity)


def _names_of(root: str) -> list[str]:
    """A link may lead to it, as ~/scratch often does, or may itself be on the missing mount."""
    return sorted({root, os.path.realpath(root)})


def _write_note(root: str, identity: str) -> None:
    """A home that cannot be written to is no reason to refuse a save."""
    with contextlib.suppress(OSError):
        text, note = json.dumps([root, identity, _mount_point(root)]), _note_for(root)
        if note.exists() and note.read_text() == text:
            return
        note.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        others = list(note.parent.iterdir())
        (draft := note.with_suffix(f".{os.urandom(4).hex()}")).write_text(text)
        draft.replace(note)
        for other in random.SystemRandom().sample(others, min(len(others), _CLEARED)):
            _clear_if_deleted(other)


def _clear_if_deleted(note: Path) -> None:
    with contextlib.suppress(OSError, ValueError):
        root, _, mount = json.loads(note.read_text())
        # Any other mount is not looked at, as it may be missing, or hung.
        if mount in ("/", "/tmp") and _mount_point(root) == mount and not os.path.exists(root):
            note.unlink()


def _note_for(root: str) -> Path:
    home = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
    return Path(home, "skerry/stores", hashlib.sha256(os.fsencode(root)).hexdigest()[:32])


def _mount_point(root: str) -> str:
    path = Path(os.path.realpath(root))
    folders = [x for x in (path, *path.parents) if os.path.exists(x)]
    return str([x for x in folders if mount_of(x) == mount_of(folders[0])][-1])
