"""Folder stores for the tests that are not about how one is begun."""

import contextlib
import os
from urllib.parse import unquote

import skerry as sk
from skerry.io.store.kinds import kind_of


def begun(where):
    """Return a mesh's `store`, after `sk.init_store` if it is a folder that has no store yet."""
    folder = "://" if where is None else os.fspath(where).removeprefix("file://")
    with contextlib.suppress(sk.StoreError):  # The test is about what is wrong there.
        if "://" not in folder and not (kind_of(folder) or kind_of(unquote(folder))):
            sk.init_store(where)
    return where
