"""Compiled loops, shared by all of a machine's workers.

One helper process compiles each loop once, and appends its machine code to a shelf of shared
memory that the workers execute from. So no worker ever loads the compiler or waits for it.
"""

import contextlib
import ctypes
import hashlib
import mmap
import os
import pickle
import platform
import socket
import struct
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from skerry.units import MiB
from skerry.worker.fused.listing import Line
from skerry.worker.memory import address

Loop = Callable[[bytes, int], None]

SHELF_BYTES = 256 * MiB  # only the pages in use cost memory
ALIGN = 64
END = struct.Struct("Q")  # the shelf starts with how far it is filled
RECORD = struct.Struct(f"16sQ{ALIGN - 24}x")  # then, for each loop: a digest, a length, the code
_SIGNATURE = ctypes.PYFUNCTYPE(None, ctypes.c_char_p, ctypes.c_void_p)


class Request(NamedTuple):
    lines: tuple[Line, ...]
    # How each leaf goes along a row: by "u"nit steps, "z"ero, any ("g"ather), or it is "c"onstant.
    walks: str
    ndim: int


def digest(request: bytes) -> bytes:
    return hashlib.blake2b(request, digest_size=16).digest()


class _Shelf:
    def __init__(self, memory: int, requests: socket.socket) -> None:
        self._code = mmap.mmap(memory, SHELF_BYTES, prot=mmap.PROT_READ | mmap.PROT_EXEC)
        self._start = address(np.frombuffer(self._code, np.uint8))
        self._requests, self._seen = requests, ALIGN
        self._asked: dict[Request | str, bytes] = {}
        self._ready: dict[bytes, Loop] = {}

    def find(self, wanted: Request | str) -> Loop | None:
        while self._seen < END.unpack_from(self._code)[0]:
            key, length = RECORD.unpack_from(self._code, self._seen)
            self._ready[key] = _SIGNATURE(self._start + self._seen + RECORD.size)
            self._seen += RECORD.size + length
        if (key := self._asked.get(wanted)) is None:
            # Pickles of equal objects can differ, so the key is made from the text.
            key = digest(repr(wanted).encode())
            with contextlib.suppress(OSError):  # the queue is full, or the compiler has gone
                if key not in self._ready:
                    self._requests.send(key + pickle.dumps(wanted), socket.MSG_DONTWAIT)
                self._asked[wanted] = key
        return self._ready.get(key)


_shelf: _Shelf | None = None


def find(wanted: Request | str) -> Loop | None:
    """The loop for a listing or for some assembly, if it is ready. If not, it is asked for."""
    return _shelf.find(wanted) if _shelf else None


def start_compiler() -> int | None:
    """Fork the compiler for the workers that this process will fork. Returns its pid."""
    global _shelf
    if platform.machine() != "x86_64":  # `linking` knows no other, so NumPy does the work there
        return None
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    try:
        memory = os.memfd_create("skerry-loops")
        os.ftruncate(memory, SHELF_BYTES)
        _shelf = _Shelf(memory, ours)
    except OSError:  # the system forbids executing from shared memory
        return None
    if not (pid := os.fork()):
        try:
            ours.close()
            os.close(0)
            os.dup2(2, 1)
            from skerry.worker.fused.compiler import serve

            serve(theirs, mmap.mmap(memory, SHELF_BYTES))
        finally:
            os._exit(0)
    theirs.close()
    os.close(memory)
    return pid
