"""The voter's documents, and the records of replaced versions, as JSON with a checksum."""

import json
import zlib
from collections.abc import Iterable

from skerry.io.store.disks.keys import NAME_KEY, VERSION, checked
from skerry.io.store.disks.stalls import advance
from skerry.io.store.disks.volume import Volume
from skerry.io.store.protocol.terms import Document
from skerry.io.store.protocol.voter import SEAT, Refused

_FOLDER, RETIRED = "records", "retired"


class StoredDocuments:
    def __init__(self, volume: Volume) -> None:
        self._volume = volume

    def get(self, key: str) -> Document | None:
        advance()
        try:
            checksum, _, text = self._volume.read(_path(key)).partition(b"\n")
        except FileNotFoundError:
            return None
        if checksum != _checksum(key, text):
            raise Refused(f"{_path(key)} is damaged")
        document: Document = json.loads(text)
        return document

    def put(self, key: str, document: Document) -> None:
        text = json.dumps(document, separators=(",", ":")).encode()
        self._volume.make_folder(_path(key).partition("/")[0])
        self._volume.replace(_path(key), _checksum(key, text) + b"\n" + text)
        if key == SEAT:
            self._volume.sync_folder("")

    def age(self, key: str) -> float:
        return self._volume.age(_path(key))

    def names(self) -> Iterable[str]:
        return filter(NAME_KEY.fullmatch, self._volume.sizes(_FOLDER))


def _path(key: str) -> str:
    if VERSION.fullmatch(key):
        return f"{RETIRED}/{key}"
    return f"{_FOLDER}/{key if key == SEAT else checked(NAME_KEY, key)}"


def _checksum(key: str, text: bytes) -> bytes:
    """It covers the key too, so that one name's record cannot pass for another's."""
    return b"%08x" % zlib.crc32(text, zlib.crc32(key.encode()))
