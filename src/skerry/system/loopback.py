"""Confining to loopback a library, or a program, that has no setting but to listen everywhere."""

import contextlib
import os
import platform
import select
import socket
import sys
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

from skerry.system import seccomp
from skerry.system.threads import in_background

_T = TypeVar("_T")
_BIND = 49 if platform.machine() == "x86_64" else 200
# Where the host lies in a `sockaddr`, and loopback's.
_HOSTS: dict[int, tuple[int, bytes]] = {
    socket.AF_INET: (4, bytes([127, 0, 0, 1])),
    socket.AF_INET6: (8, bytes([0] * 15 + [1])),
}


class CannotConfine(Exception):
    """The kernel will not do it. Nothing has been bound."""


def confined(call: Callable[[], _T]) -> _T:
    """Make the call on a new thread. Where it, or anything that it starts, binds every address,
    it gets loopback's. It must not hold the GIL as it does. Afterwards they can bind nothing."""
    held, outcome = Future[int](), Future[_T]()

    def run() -> None:
        try:
            held.set_result(seccomp.hold([_BIND]))
            outcome.set_result(call())
        except BaseException as error:
            (outcome if held.done() else held).set_exception(error)

    in_background(run)
    try:
        with open(held.result(), "rb", buffering=0) as listener:
            (poller := select.poll()).register(listener, select.POLLIN)
            while not outcome.done():
                if any(events & select.POLLIN for _, events in poller.poll(5)):
                    with contextlib.suppress(FileNotFoundError):  # The call was taken back.
                        _narrow(listener.fileno())
    except OSError as error:
        raise CannotConfine(error) from None
    return outcome.result()


def _narrow(listener: int) -> None:
    notice = seccomp.receive(listener)
    with open(f"/proc/{notice.thread}/mem", "r+b", buffering=0) as file:
        memory, address = file.fileno(), notice.arguments[1]
        if place := _HOSTS.get(int.from_bytes(os.pread(memory, 2, address), sys.byteorder)):
            offset, host = place
            if not any(os.pread(memory, len(host), address + offset)):
                os.pwrite(memory, host, address + offset)
    seccomp.let_through(listener, notice)
