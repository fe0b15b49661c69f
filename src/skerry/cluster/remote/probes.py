"""Whether Ray's daemons are answering now. Ray takes up to a minute to notice that one is not.

A paused machine's kernel still accepts connections, so that proves nothing. But only a running
process can greet a caller, or hang up on one that has nothing to say.
"""

import contextlib
import select
import socket
from collections.abc import Collection

from skerry.cluster.remote.protocol import Place
from skerry.system.watchdog import Watchdog


def answering(places: Collection[Place], patience: float) -> set[Place]:
    waiting, poller, answered = Watchdog(patience, blocking=patience), select.poll(), set()
    calls: dict[int, tuple[Place, socket.socket]] = {}
    with contextlib.ExitStack() as stack:
        for place in places:
            with contextlib.suppress(OSError):
                sock = stack.enter_context(socket.socket())
                sock.setblocking(False)
                sock.connect_ex((socket.gethostbyname(place[0]), place[1]))
                poller.register(sock, select.POLLOUT)
                calls[sock.fileno()] = place, sock
        while calls:
            is_late = waiting.expired()
            if not (ready := poller.poll(1000 * waiting.remaining())) and is_late:
                break
            for fd, events in ready:
                place, sock = calls[fd]
                with contextlib.suppress(OSError):
                    if events == select.POLLOUT:
                        sock.shutdown(socket.SHUT_WR)
                        poller.modify(fd, select.POLLIN)
                        continue
                    with contextlib.suppress(ConnectionResetError):
                        sock.recv(1)  # it raises if the connection was never made
                    answered.add(place)
                poller.unregister(fd)
                del calls[fd]
    return answered


def all_answer(places: Collection[Place], patience: float) -> bool:
    return len(answering(places, patience)) == len(places)
