"""Compiled loops, shared by all of a machine's workers.

A helper process compiles each loop once, and appends its machine code to a cache in shared
memory that the workers execute from. So no worker ever loads the compiler.
"""

import ctypes
import hashlib
import mmap
import pickle
import socket
import struct
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable
from typing import Protocol

import numpy as np

from skerry.units import MiB
from skerry.worker.addresses import address

Loop = Callable[
    [bytes, int, int | bytes, int], None
]  # takes a table of numbers, and three addresses

CACHE_BYTES = 256 * MiB  # only the pages in use cost memory
ALIGN = 64
LARGEST_REQUEST = MiB // 4
END = struct.Struct("Q")  # the cache starts with how far it is filled
RECORD = struct.Struct(f"16sQ{ALIGN - 24}x")  # then, for each loop: a digest, a length, the code
SIGNATURE = ctypes.CFUNCTYPE(None, ctypes.c_char_p, *[ctypes.c_void_p] * 3)  # it lets go of the GIL
_LONGEST_WAIT, _POLL = 0.5, 5e-4  # seconds


class Request(Protocol):
    """What to compile. It must be hashable and picklable, and its `repr` must tell it apart."""

    def assembly(self) -> str: ...


class _Cache:
    def __init__(self, memory: int, requests: socket.socket) -> None:
        self._code = mmap.mmap(memory, CACHE_BYTES, prot=mmap.PROT_READ | mmap.PROT_EXEC)
        self._start = address(np.frombuffer(self._code, np.uint8))
        self._requests, self._seen = requests, ALIGN
        # Requests of different types are equal if they are tuples of the same fields.
        self._keys: dict[tuple[type, Request], bytes] = {}
        self._unsent: dict[bytes, bytes] = {}
        self._ready: dict[bytes, Loop | None] = {}  # None if it could not be compiled
        self._lock = threading.Lock()

    def find(self, wanted: Request) -> Loop | None:
        with self._lock:
            return self._find(wanted)

    def is_coming(self, wanted: Request) -> bool:
        self.find(wanted)
        return self._keys[type(wanted), wanted] not in self._ready

    def _find(self, wanted: Request) -> Loop | None:
        while self._seen < END.unpack_from(self._code)[0]:
            key, length = RECORD.unpack_from(self._code, self._seen)
            self._ready[key] = SIGNATURE(self._start + self._seen + RECORD.size) if length else None
            self._seen += RECORD.size + length
        if (key := self._keys.get((type(wanted), wanted))) is None:
            # Pickles of equal objects can differ, so the key is made from the text.
            key = hashlib.blake2b(repr(wanted).encode(), digest_size=16).digest()
            self._keys[type(wanted), wanted], self._unsent[key] = key, key + pickle.dumps(wanted)
        if (message := self._unsent.pop(key, None)) and key not in self._ready:
            try:
                self._requests.send(message, socket.MSG_DONTWAIT)
            except BlockingIOError:  # all of the machine's workers have asked at once
                self._unsent[key] = message
            except OSError:  # the compiler has gone, or the loop is too long to send
                self._ready[key] = None
        return self._ready.get(key)


_caches: list[_Cache] = []  # one for each compiler


def find(wanted: Request) -> Loop | None:
    """The loop, if it is ready. If not, it is asked for."""
    return _cache_of(wanted).find(wanted) if _caches else None


def is_coming(wanted: Request) -> bool:
    """Whether the compiler has yet to answer a request for a loop."""
    return bool(_caches) and _cache_of(wanted).is_coming(wanted)


def wait(wanted: Request, seconds: float) -> None:
    """Wait for the compiler's answer for so long at most, and never so long as to seem stuck."""
    give_up = time.monotonic() + min(seconds, _LONGEST_WAIT) - _POLL
    while time.monotonic() < give_up and is_coming(wanted):
        time.sleep(_POLL)


def longest_queue(coming: Iterable[Request]) -> int:
    """How many of these loops the busiest compiler has to make."""
    return max(Counter(map(_cache_of, coming)).values(), default=0)


def _cache_of(wanted: Request) -> _Cache:
    """Workers are forks of one process, so they hash alike, and all ask the same compiler."""
    return _caches[hash(wanted) % len(_caches)]


def run(wanted: Request, table: bytes, frame: np.ndarray, *blocks: np.ndarray) -> bool:
    """Run a pass over whole arrays, if it is ready."""
    if loop := find(wanted):
        addresses = np.array([address(block) for block in blocks], np.uint64)
        loop(table, address(frame), address(addresses), 0)
    return bool(loop)


def attach(memory: int, requests: socket.socket) -> None:
    """Use this shared memory and this compiler, here and in any process forked from here."""
    _caches.append(_Cache(memory, requests))
