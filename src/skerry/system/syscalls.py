"""System calls that only some builds of Python have, so that they are made here by number.

Python leaves out whatever the C library lacked where it was built, and conda-forge's is built on a
very old one. `make lint` forbids the standard library's names for these.
"""

import ctypes
import os

_syscall = ctypes.CDLL(None, use_errno=True).syscall
_syscall.restype = ctypes.c_long
# Newer kinds of processor share the last pair, and all share the numbers of newer calls.
_MEMFD_CREATE, _PREADV2 = {"x86_64": (319, 327), "ppc64le": (360, 380), "s390x": (350, 376)}.get(
    os.uname().machine, (279, 286)
)
_PIDFD_SEND_SIGNAL, _PIDFD_OPEN = 424, 434
_MFD_CLOEXEC, _RWF_NOWAIT = 1, 8


def call(number: int, *arguments: int | bytes) -> int:
    result: int = _syscall(
        *(ctypes.c_long(x) if isinstance(x, int) else x for x in (number, *arguments))
    )
    if result < 0:
        raise OSError(code := ctypes.get_errno(), os.strerror(code))
    return result


def memfd_create(name: str) -> int:
    return call(_MEMFD_CREATE, os.fsencode(name), _MFD_CLOEXEC)


def pidfd_open(pid: int) -> int:
    return call(_PIDFD_OPEN, pid, 0)


def pidfd_send_signal(process: int, signal: int) -> None:
    call(_PIDFD_SEND_SIGNAL, process, signal, 0, 0)


def read_cached_byte(file: int, offset: int) -> bytes:
    """It raises `OSError` if it would have to wait for the disk."""
    byte = ctypes.create_string_buffer(1)
    vector = (ctypes.c_size_t * 2)(ctypes.addressof(byte), 1)
    count = call(_PREADV2, file, ctypes.addressof(vector), 1, offset, 0, _RWF_NOWAIT)
    return byte.raw[:count]
