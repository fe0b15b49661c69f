"""Ports for servers that bind them a while later, or again after a restart."""

import contextlib
import socket

import psutil

_HUNDRED, _MOST_RESERVED = 100, 2
_reserved = []


def free_ports(count):
    """The first of a block below the kernel's own range, where nothing seems to be listening.

    No other test is given it while its servers start or restart, as our latest two stay reserved.
    """
    taken = {link.laddr.port for link in psutil.net_connections("tcp")}
    for first in range(12000, 30000 - count, _HUNDRED):
        if taken.isdisjoint(range(first, first + count)) and _reserve(first, count):
            return first
    raise OSError(f"no {count} ports in a row are free")


def _reserve(first, count):
    """By sockets in the abstract namespace, which go with this process."""
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        for port in range(first, first + count, _HUNDRED):
            stack.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0skerry-test-ports-{port}")
        _reserved.append(stack.pop_all())
        if len(_reserved) > _MOST_RESERVED:
            _reserved.pop(0).close()
        return True
    return False
