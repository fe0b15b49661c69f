"""Whether Ray's daemons are answering now. Ray takes up to a minute to notice that one is not.

A paused machine's kernel still accepts connections, so that proves nothing. But only a running
process can greet a caller, or hang up on one that has nothing to say.
"""

import contextlib
import socket
from collections.abc import Collection

from skerry.cluster.remote.protocol import Place
from skerry.net.threads import in_parallel


def answering(places: Collection[Place], patience: float) -> set[Place]:
    def call(place: Place) -> None:
        with socket.socket() as sock:
            sock.settimeout(patience)
            sock.connect(place)
            sock.shutdown(socket.SHUT_WR)
            with contextlib.suppress(ConnectionResetError):
                sock.recv(1)

    errors = in_parallel(call, places, threads=len(places))
    return {place for place, error in zip(places, errors) if error is None}


def all_answer(places: Collection[Place], patience: float) -> bool:
    return len(answering(places, patience)) == len(places)
