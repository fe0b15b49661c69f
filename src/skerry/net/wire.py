"""The one format for messages: a header, then a type's name and its fields in MessagePack.

The receiver says which types it expects, and msgspec checks every field against their annotations.
So a message can hold only data, whoever sent it. Types are named tuples of plain fields.

The header has the body's length and checksum, and a checksum of its own, so that a wrong length is
never waited for. They guard the links that are not sealed, such as pipes.
"""

import functools
import struct
import typing
from typing import Any

import google_crc32c
import msgspec
import numpy as np

Bytes = bytes | bytearray | memoryview

_FIELDS = struct.Struct("<QI")  # the body's length and checksum
HEADER = _FIELDS.size + 4


class Garbled(ConnectionError):
    """A message made no sense, so nothing more on its link can be trusted."""


def frame(message: object) -> bytearray:
    """It is encoded behind room for its header, since joining the two would copy it again."""
    framed = bytearray(HEADER)
    _ENCODER.encode_into((type(message).__name__, message), framed, HEADER)
    framed[:HEADER] = header_for(memoryview(framed)[HEADER:])
    return framed


def header_for(body: Bytes) -> bytes:
    fields = _FIELDS.pack(len(body), _checksum(body))
    return fields + _checksum(fields).to_bytes(4)


def length_of(start: Bytes) -> int:
    """The length of the whole frame that starts with these bytes, of which `HEADER` will do."""
    fields = bytes(start[: _FIELDS.size])
    if _checksum(fields).to_bytes(4) != start[_FIELDS.size : HEADER]:
        raise Garbled("a message's header was damaged")
    return HEADER + _FIELDS.unpack(fields)[0]


def parse(framed: Bytes, expected: Any) -> Any:
    """The message in one whole frame. `expected` is a type, or a union of types."""
    body = memoryview(framed)[HEADER:]
    if len(framed) < HEADER or (len(body), _checksum(body)) != _FIELDS.unpack_from(framed):
        raise Garbled("a message was damaged")
    try:
        name, fields = _ENVELOPE.decode(body)
        if decoder := _decoders(expected).get(name):
            return decoder.decode(fields)
    except (ValueError, TypeError, RecursionError, msgspec.DecodeError) as error:
        raise Garbled(f"a message is not what this release expects: {error}") from None
    raise Garbled(f"a message, {name!r:.40}, is not what this release expects")


@functools.cache
def _decoders(expected: Any) -> dict[str, msgspec.msgpack.Decoder[Any]]:
    kinds = typing.get_args(expected) or (expected,)
    return {kind.__name__: msgspec.msgpack.Decoder(kind, dec_hook=_from_plain) for kind in kinds}


def _to_plain(value: object) -> object:
    if isinstance(value, range):
        return value.start, value.stop, value.step
    if isinstance(value, (np.bool_, np.integer, np.floating)):
        return value.item()
    raise TypeError(f"a message cannot hold a {type(value).__name__}")


def _from_plain(kind: type, value: Any) -> range:
    if kind is not range:
        raise TypeError(f"a message cannot hold a {kind.__name__}")
    return range(*value)


def _checksum(data: Bytes) -> int:
    # Older releases take no other kind of buffer.
    return google_crc32c.value(data if type(data) is bytes else np.frombuffer(data, np.uint8))


_ENCODER = msgspec.msgpack.Encoder(enc_hook=_to_plain)
_ENVELOPE = msgspec.msgpack.Decoder(tuple[str, msgspec.Raw])
