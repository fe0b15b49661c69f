"""The files, maps, connections and programs that the user's unwatched code has left open.

That code is a `setup`, a `local_map` or the import of a declared module. A later function could use
what it has left without any call that the watcher hears of.
"""

import contextlib
import fcntl
import os
import socket
import stat
from collections.abc import Callable, Iterator
from pathlib import Path

from skerry.shipping.checks.files.places import Places

# It is given a connection's two ports, and says whether that may join two of the mesh's workers.
is_the_meshs: Callable[[int, int], bool] = lambda *_: False  # noqa: E731
_left: set[str] = set()
_MPIS_MEMORY = "/dev/shm/sm_segment.", "/dev/shm/vader_segment."


@contextlib.contextmanager
def noted() -> Iterator[None]:
    before = _open_now()
    try:
        yield
    finally:
        if new := _open_now() - before:
            places = Places.here()
            _left.update(x for x in new if not (x.startswith("/") and places.include(x)))


def one() -> str | None:
    """Describe one that is still open, if any is."""
    if _left:
        _left.intersection_update(_open_now())
    return min(_left, default=None)


def connections() -> Iterator[str]:
    """Describe each open connection to a server, whoever has made it."""
    return (x for x in _held() if not x.startswith("/"))


def _open_now() -> set[str]:
    """A file is given by its path, and anything else by a description."""
    return {*_held(), *_mapped(), *_programs()}


def _held() -> Iterator[str]:
    """A file that can only be written, such as a log, changes no result."""
    for number in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):  # It may have been closed, or not be connected.
            status = os.fstat(number)
            if stat.S_ISSOCK(status.st_mode):
                yield from _connection(number)
            is_read = fcntl.fcntl(number, fcntl.F_GETFL) & os.O_ACCMODE != os.O_WRONLY
            if is_read and stat.S_ISREG(status.st_mode) and status.st_nlink:
                yield os.readlink(f"/proc/self/fd/{number}")


def _connection(number: int) -> Iterator[str]:
    # A socket object that is made for a descriptor may change whether that blocks.
    sock = socket.SocketType(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK, fileno=number)
    try:
        own, peer = sock.getsockname(), sock.getpeername()
    finally:
        sock.detach()
    if isinstance(peer, tuple) and not is_the_meshs(own[1], peer[1]):
        yield f"a connection to {peer[0]}:{peer[1]}"
    elif isinstance(peer, str) and peer and not Places.here().include(peer):
        yield f"a connection to {peer}"


def _mapped() -> set[str]:
    """Libraries are left out. They are known by having some code mapped."""
    lines = os.fsdecode(Path("/proc/self/maps").read_bytes()).splitlines()
    maps = [(x[1], x[5]) for line in lines if len(x := line.split(maxsplit=5)) == 6]
    files = {path for _, path in maps if path.startswith("/") and not path.endswith(" (deleted)")}
    libraries = {path for rights, path in maps if "x" in rights}
    return {x for x in files - libraries if not x.startswith(_MPIS_MEMORY)}


def _programs() -> Iterator[str]:
    """Those that this thread has started. A pool's tracker of resources does none of its work."""
    with contextlib.suppress(FileNotFoundError):  # A few kernels are built without the list.
        for pid in Path("/proc/thread-self/children").read_text().split():
            with contextlib.suppress(OSError):
                command = Path(f"/proc/{pid}/cmdline").read_bytes()
                if command and b".resource_tracker " not in command:
                    yield f"the process {pid}"
