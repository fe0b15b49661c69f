"""Compiled loops, shared by all of a machine's workers.

One helper process compiles each loop once, and appends its machine code to a cache in shared
memory that the workers execute from. So no worker ever loads the compiler.
"""

import contextlib
import ctypes
import hashlib
import mmap
import pickle
import socket
import struct
import threading
from collections.abc import Callable
from typing import Protocol

import numpy as np

from skerry.units import MiB
from skerry.worker.memory import address

Loop = Callable[[bytes, int, int, int], None]  # takes a table of numbers, and three addresses

CACHE_BYTES = 256 * MiB  # only the pages in use cost memory
ALIGN = 64
LARGEST_REQUEST = MiB // 4
END = struct.Struct("Q")  # the cache starts with how far it is filled
RECORD = struct.Struct(f"16sQ{ALIGN - 24}x")  # then, for each loop: a digest, a length, the code
SIGNATURE = ctypes.CFUNCTYPE(None, ctypes.c_char_p, *[ctypes.c_void_p] * 3)  # it lets go of the GIL


class Request(Protocol):
    """What to compile. It must be hashable and picklable, and its `repr` must tell it apart."""

    def assembly(self) -> str: ...


class _Cache:
    def __init__(self, memory: int, requests: socket.socket) -> None:
        self._code = mmap.mmap(memory, CACHE_BYTES, prot=mmap.PROT_READ | mmap.PROT_EXEC)
        self._start = address(np.frombuffer(self._code, np.uint8))
        self._requests, self._seen = requests, ALIGN
        self._asked: dict[Request, bytes] = {}
        self._ready: dict[bytes, Loop | None] = {}  # None if it could not be compiled
        self._lock = threading.Lock()

    def find(self, wanted: Request) -> Loop | None:
        with self._lock:
            return self._find(wanted)

    def is_coming(self, wanted: Request) -> bool:
        self.find(wanted)
        return wanted in self._asked and self._asked[wanted] not in self._ready

    def _find(self, wanted: Request) -> Loop | None:
        while self._seen < END.unpack_from(self._code)[0]:
            key, length = RECORD.unpack_from(self._code, self._seen)
            self._ready[key] = SIGNATURE(self._start + self._seen + RECORD.size) if length else None
            self._seen += RECORD.size + length
        if (key := self._asked.get(wanted)) is None:
            # Pickles of equal objects can differ, so the key is made from the text.
            key = hashlib.blake2b(repr(wanted).encode(), digest_size=16).digest()
            with contextlib.suppress(OSError):  # the queue is full, or the compiler has gone
                if key not in self._ready:
                    self._requests.send(key + pickle.dumps(wanted), socket.MSG_DONTWAIT)
                self._asked[wanted] = key
        return self._ready.get(key)


_cache: _Cache | None = None


def find(wanted: Request) -> Loop | None:
    """The loop, if it is ready. If not, it is asked for."""
    return _cache.find(wanted) if _cache else None


def is_coming(wanted: Request) -> bool:
    """Whether the compiler has been asked for a loop, and has not yet answered."""
    return bool(_cache and _cache.is_coming(wanted))


def run(wanted: Request, table: bytes, frame: np.ndarray, *blocks: np.ndarray) -> bool:
    """Run a pass over whole arrays, if it is ready."""
    if loop := find(wanted):
        addresses = np.array([address(block) for block in blocks], np.uint64)
        loop(table, address(frame), address(addresses), 0)
    return bool(loop)


def attach(memory: int, requests: socket.socket) -> None:
    """Use this shared memory and this compiler, here and in any process forked from here."""
    global _cache
    _cache = _Cache(memory, requests)
