"""Keeping other people's code from ending the script as if it had finished."""

import atexit
import contextlib
import ctypes
import functools
import os
import threading
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from ctypes import c_void_p

_WORDS = (
    b"this script was ended while Skerry was calling other code in it, as it does to audit your "
    b"function or to find its dtype. If a library must first be set up, call your setup= in the "
    b"script too. Or else state the dtype, and use sk.Mesh(..., audit=0)"
)
caller = ContextVar("caller", default=0)  # the process that is making a guarded call
_calls: list[None] = []
_lock, _undo = threading.RLock(), contextlib.ExitStack()


class _StreamFunctions(ctypes.Structure):
    _fields_ = tuple((name, c_void_p) for name in ("read", "write", "seek", "close"))


@contextlib.contextmanager
def guarded() -> Iterator[None]:
    """Meanwhile `os._exit(0)` raises `SystemExit`. C's `exit`, which Fortran's STOP calls, cannot
    be survived, but it says why the script has ended and gives status 1."""
    token = caller.set(os.getpid())
    try:
        with _lock:
            _calls.append(None)
            if len(_calls) == 1:
                _arm()
        yield
    finally:
        with _lock:
            _calls.pop()
            if not _calls:
                _undo.close()
        caller.reset(token)


def _arm() -> None:
    libc, streams = _last_words()
    for stream in streams:
        _undo.callback(libc.ungetc, 0, stream)
        libc["__fpurge"](stream)
    _undo.callback(setattr, os, "_exit", os._exit)
    vars(os)["_exit"] = functools.partial(_exit, os._exit)


def _exit(original: Callable[[int], None], status: int) -> None:
    if caller.get() == os.getpid():
        if not status:
            raise SystemExit(status)
        with contextlib.suppress(OSError):
            os.write(2, _WORDS + b"\n")
    original(status)


@functools.cache
def _last_words() -> tuple[ctypes.CDLL, list[c_void_p]]:
    """A handler of `exit` cannot be taken back. Nor can it be in Python, whose lock another thread
    may hold for good. So each reads from a stream, which makes its call only if it is empty.
    A second `exit` changes the status, and goes on with the older handlers, such as HDF5's."""
    libc, streams = ctypes.CDLL(None), []
    libc.fopencookie.restype = libc.strdup.restype = c_void_p
    for call, argument in (libc.exit, 1), (libc.warnx, libc.strdup(_WORDS)), (libc.fflush, 0):
        functions = _StreamFunctions(read=ctypes.cast(call, c_void_p))
        streams.append(stream := c_void_p(libc.fopencookie(c_void_p(argument), b"r", functions)))
        libc.ungetc(0, stream)
        libc["__cxa_atexit"](libc.fgetc, stream, None)  # The last runs first.
    atexit.register(_undo.close)  # A daemon thread may still be in a call.
    os.register_at_fork(after_in_child=_undo.close)
    return libc, streams
