"""Compiled code, kept from one run to the next in the user's own cache folder.

Whoever can write there can run code as the user. So a file is used only if it and its folder belong
to the user, nobody else may write to either, and it has the digest of its name and its contents.
The cache only saves time: if anything is wrong with it, the code is compiled again.
"""

import contextlib
import hashlib
import os
import re
import secrets
import stat
from functools import partial
from pathlib import Path

_DIGEST = 32  # bytes
_MOST_FILES, _LARGEST = 4096, 2**22
_OURS = re.compile(rf"[0-9a-f]{{{2 * _DIGEST}}}(\.[0-9a-f]+)?")  # a loop, or a staged write of one


class DiskCache:
    """`target` must tell apart any two compilers or processors that could need different code."""

    def __init__(self, target: str) -> None:
        self._target = target
        self._folder: int | None = None
        with contextlib.suppress(OSError, RuntimeError):  # the second, if the user has no home
            home = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
            (path := home / "skerry/loops").mkdir(0o700, parents=True, exist_ok=True)
            # All else goes through this descriptor, so the folder cannot be swapped once checked.
            folder = os.open(path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
            if _is_private(os.fstat(folder)):
                self._folder = folder
                self._prune()

    def get(self, assembly: str) -> bytes | None:
        name = self._name(assembly)
        with contextlib.suppress(OSError), open(name, "rb", opener=self._open) as file:
            status = os.fstat(file.fileno())
            if stat.S_ISREG(status.st_mode) and _is_private(status):
                digest, code = file.read(_DIGEST), file.read(_LARGEST)
                return code if digest == _digest(name.encode() + code) else None
        return None

    def put(self, assembly: str, code: bytes) -> None:
        """Other meshes may be reading, so a file has its name only once it is whole."""
        name, folder = self._name(assembly), self._folder
        staged_write = f"{name}.{secrets.token_hex(8)}"
        with contextlib.suppress(OSError):
            with open(staged_write, "xb", opener=self._open) as file:
                file.write(_digest(name.encode() + code) + code)
            os.rename(staged_write, name, src_dir_fd=folder, dst_dir_fd=folder)

    def _open(self, name: str, flags: int) -> int:
        if self._folder is None:
            raise FileNotFoundError(name)
        return os.open(name, flags | os.O_NOFOLLOW | os.O_NONBLOCK, 0o600, dir_fd=self._folder)

    def _name(self, assembly: str) -> str:
        return _digest(f"{self._target}\n{assembly}".encode()).hex()

    def _prune(self) -> None:
        """When there are too many, the older half goes."""
        names = list(filter(_OURS.fullmatch, os.listdir(self._folder)))
        if len(names) > _MOST_FILES:
            poll = partial(os.stat, dir_fd=self._folder, follow_symlinks=False)
            for name in sorted(names, key=lambda name: poll(name).st_mtime)[: len(names) // 2]:
                os.unlink(name, dir_fd=self._folder)


def _is_private(status: os.stat_result) -> bool:
    return status.st_uid == os.geteuid() and not status.st_mode & (stat.S_IWGRP | stat.S_IWOTH)


def _digest(data: bytes) -> bytes:
    return hashlib.blake2b(data, digest_size=_DIGEST).digest()
