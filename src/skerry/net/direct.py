"""Copying straight out of another process on this machine, where the kernel allows it."""

import ctypes
import os

import numpy as np

from skerry.linux import allow_descendants_of

_libc = ctypes.CDLL(None, use_errno=True)
_libc.process_vm_readv.restype = ctypes.c_ssize_t
_Vector = ctypes.c_size_t * 2


def pull(pid: int, address: int, into: np.ndarray) -> None:
    done, start = 0, into.ctypes.data
    while left := into.nbytes - done:
        local, remote = _Vector(start + done, left), _Vector(address + done, left)
        count = _libc.process_vm_readv(pid, local, 1, remote, 1, 0)
        if count <= 0:
            raise OSError(code := ctypes.get_errno(), os.strerror(code))
        done += count


def is_allowed() -> bool:
    """Try it, from a child of this process."""
    parent, sample = os.getpid(), np.ones(8, np.uint8)
    allow_descendants_of(parent)
    if child := os.fork():
        return os.waitpid(child, 0)[1] == 0
    try:
        pull(parent, sample.ctypes.data, np.empty_like(sample))
        os._exit(0)
    finally:
        os._exit(1)
