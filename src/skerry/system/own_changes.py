"""Which files this process has changed, on any thread and in any language.

Since Linux 5.13, fanotify(7) tells an ordinary account that much, but not who changed the rest.
"""

import contextlib
import ctypes
import os
import struct
import weakref

_WITH_NAMES, _NEVER_WAITS, _NOT_INHERITED, _ADD = 0xC00, 2, 1, 1
_CHANGES = 0x800018E  # A folder's file is written, touched, closed after writing, moved in or made.
_WRITTEN, _OVERFLOW = 0x182, 0x4000  # To be moved in, made or linked counts as the first.
_CLOSED = 8  # by one who could write, which is the only sign of a write through a map
_EVENT = struct.Struct("=I4xQ4xi")  # its length, its kinds and its process
_HANDLE = struct.Struct("=36xI4x")  # the length of the folder's, which the name follows
_libc = ctypes.CDLL(None)


class OwnChanges:
    def __init__(self) -> None:
        self._descriptor, self._count = -1, 0  # of the changes in the watched folders
        self._folders = set[str]()
        # The count after this process's last change of any kind, and its last write and another's.
        self._touched, self._ours, self._theirs = (dict[str, int]() for _ in range(3))  # by name
        self._closed: dict[str, int] = {}  # the count after another last closed it
        self._met: dict[str, tuple[object, str, int]] = {}  # a path's version, folder and count
        self.rewritten = set[str]()  # paths that this process has changed after they were met

    def __contains__(self, path: str) -> bool:
        """Whether the kernel will tell who makes its next version."""
        return path in self._met

    def is_anothers(self, path: str, version: object, began: int, only_reads: bool) -> bool:
        """Whether another process is known to have changed it since this was last asked. It is
        `rewritten` if this one has, and after its `count` was `began`. If this one `only_reads` it,
        whoever had it open for writing is taken to have written."""
        folder, name = os.path.split(os.path.realpath(path))
        is_watched = self._watch(folder)
        self._read()
        earlier, where, count = self._met.pop(path, (version, folder, 0))
        if is_watched:
            self._folders.add(folder)
            self._met[path] = version, folder, self._count
        if version == earlier or folder != where:
            return False
        theirs = max(self._theirs.get(name, 0), self._closed.get(name, 0) * only_reads)
        if theirs > count or self._touched.get(name, 0) <= count:
            return True
        if self._ours.get(name, 0) > max(count, began) and len(self._folders) == 1:
            self.rewritten.add(path)  # With more folders, it might have been a namesake.
        return False

    def count(self) -> int:
        if self._met:
            self._read()
        return self._count

    def has_touched(self, path: str) -> bool:
        return os.path.basename(os.path.realpath(path)) in self._touched

    def only_others_write(self, path: str) -> bool:
        """Since it was first asked about. What is written through a map is not reported."""
        self._read()
        name = os.path.basename(os.path.realpath(path))
        return path in self and name in self._theirs and name not in self._ours

    def _watch(self, folder: str) -> bool:
        if self._descriptor < 0:
            self._descriptor = _libc.fanotify_init(_WITH_NAMES | _NEVER_WAITS | _NOT_INHERITED, 0)
            if self._descriptor < 0:
                return False
            weakref.finalize(self, os.close, self._descriptor)
        kinds = ctypes.c_uint64(_CHANGES)
        return not _libc.fanotify_mark(self._descriptor, _ADD, kinds, -1, os.fsencode(folder))

    def _read(self) -> None:
        with contextlib.suppress(OSError):
            while events := os.read(self._descriptor, 4096):
                while events:
                    length, kinds, process = _EVENT.unpack_from(events)
                    if kinds & _OVERFLOW:
                        self._met.clear()
                    else:
                        start = _HANDLE.size + _HANDLE.unpack_from(events)[0]
                        name = os.fsdecode(events[start:length].partition(b"\0")[0])
                        self._note(name, kinds, process == os.getpid())
                    events = events[length:]

    def _note(self, name: str, kinds: int, is_own: bool) -> None:
        self._count += 1
        if is_own:
            self._touched[name] = self._count
        elif kinds & _CLOSED:
            self._closed[name] = self._count
        if kinds & _WRITTEN:
            (self._ours if is_own else self._theirs)[name] = self._count
