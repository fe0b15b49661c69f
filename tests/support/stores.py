"""Beginning folder stores, and following up saves that were refused."""

import contextlib
import glob
import os
import re
from urllib.parse import unquote

import skerry as sk


def begun(where):
    """Return a mesh's `store`, after `sk.init_store` if it is a folder that has no store yet."""
    folder = "://" if where is None else os.fspath(where).removeprefix("file://")
    try:
        if "://" not in folder and not any(map(_has_records, (folder, unquote(folder)))):
            sk.init_store(where)
    except sk.StoreError as error:  # The test may be about what is wrong there.
        print(f"no store was begun: {error}")
    return where


def _has_records(folder):
    return bool(glob.glob("*/records", root_dir=folder, include_hidden=True))


def kept_by(refusal):
    """The name under which a refused save has kept its arrays, if it says that it has."""
    return (found := re.search("have been saved as '(.+?)' instead", str(refusal))) and found[1]


@contextlib.contextmanager
def checking_what_is_kept(mesh, is_right):
    """If the block's save is refused, read what it kept, and remove that, as its user would."""
    try:
        yield
    except sk.StoreError as refusal:
        if kept := kept_by(refusal):
            try:
                assert is_right(sk.load(kept, device=mesh)), f"{kept} has other values"
            except FileNotFoundError:
                raise AssertionError(f"{kept} was not kept") from None
            mesh._store.remove(kept)
        raise
