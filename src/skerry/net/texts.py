"""Bytes between workers whose length the receiver does not know, and which it will parse."""

from collections.abc import Callable, Sequence

import numpy as np

from skerry.errors import MeshError
from skerry.net import checksums
from skerry.net.base import Message

Transfer = Callable[[Sequence[Message], Sequence[Message]], None]  # sends, and receives


def send(transfer: Transfer, peers: Sequence[int], texts: Sequence[bytes]) -> None:
    for parts in (map(checksums.header_for, texts), texts):
        transfer([(peer, np.frombuffer(part, np.uint8)) for peer, part in zip(peers, parts)], ())


def receive(transfer: Transfer, peers: Sequence[int]) -> list[bytes]:
    def take(sizes: Sequence[int]) -> list[bytes]:
        transfer((), rooms := [(p, np.empty(size, np.uint8)) for p, size in zip(peers, sizes)])
        return [room.tobytes() for _, room in rooms]

    try:
        headers = take([checksums.HEADER] * len(peers))
        texts = take([checksums.length_in(header) for header in headers])
        for header, text in zip(headers, texts):
            checksums.verify(header, text)
    except checksums.Garbled as error:
        raise MeshError(f"{error}, on its way from one of the ranks {list(peers)}") from None
    return texts
