"""The voter's documents, and the records of replaced versions, as JSON with a checksum."""

import contextlib
import errno
import json
import zlib
from collections.abc import Iterable, Mapping

from skerry.io.store.disks.stalls import advance
from skerry.io.store.disks.volume import Bytes, Folder, Volume
from skerry.io.store.format.keys import NAME_KEY, VERSION, checked
from skerry.io.store.protocol.terms import Document
from skerry.io.store.protocol.voter import VOTER_STATE, Refused, Unread

_MOST_SPACES = 1024
_FOLDER, RETIRED, READERS = "records", "retired", "readers/"


class StoredDocuments:
    """`has_copies` says that other disks have them too, so one that is damaged can be mended."""

    def __init__(self, volume: Volume, has_copies: bool = False) -> None:
        self._volume, self._has_copies = volume, has_copies
        # A folder may be copied, or opened, at any moment. A machine's own disk has a server.
        self.counted = volume if isinstance(volume, Folder) and not has_copies else None
        self._is_rooted = False  # A server has synced the folders above its records.

    def get(self, key: str) -> Document | None:
        if (document := self._get(key)) and key == VOTER_STATE:
            document.pop("names", None)
        return document

    def _get(self, key: str) -> Document | None:
        advance()
        try:
            checksum, _, text = self._read(key).partition(b"\n")
        except FileNotFoundError:
            return None
        if checksum != _checksum(key, text):
            raise Refused(f"{_path(key)} is damaged")
        document: Document = json.loads(text)
        return document

    def _read(self, key: str) -> Bytes:
        """An error that comes again is a bad sector. But what is damaged gets written over, which
        must not befall an only copy, or a whole disk's, for an error that may yet pass."""
        for _ in range(2):
            try:
                return self._volume.read(_path(key))
            except OSError as error:
                if error.errno != errno.EIO:
                    raise
        if self._has_copies and key != VOTER_STATE:
            raise Refused(f"{_path(key)} is damaged")
        raise Unread(errno.EIO, f"Input/output error in {_path(key)}")

    def put(self, key: str, document: Document, forgives: bool = False) -> None:
        """A voter state that `forgives` counts only the entries that are here."""
        lacking = self.lacking() if key == VOTER_STATE and not forgives else 0
        if key == VOTER_STATE and self.counted:
            document = document | {"names": len(list(self.names())) + lacking}
        if key == VOTER_STATE and self._is_rooted:  # The disk may have been emptied since.
            self._is_rooted = VOTER_STATE in self._volume.names(_FOLDER)
        self._volume.make_folder(_path(key).partition("/")[0])
        self._volume.replace(_path(key), self._encoded(key, document))
        if key == VOTER_STATE:
            if self.counted:
                self.counted.mark(_path(VOTER_STATE), is_original=not lacking)
            if not self._is_rooted:
                self._volume.sync_folder("")
                self._is_rooted = self._has_copies

    def put_all(self, entries: Mapping[str, Document]) -> None:
        if entries:
            self._volume.make_folder(_FOLDER)
            self._volume.replace_all({_path(k): self._encoded(k, x) for k, x in entries.items()})

    def _encoded(self, key: str, document: Document) -> bytes:
        advance()
        text = json.dumps(document, separators=(",", ":")).encode()
        if isinstance(self._volume, Folder):
            text = self._outgrowing(self._volume, key, text)
        return _checksum(key, text) + b"\n" + text

    def lacking(self) -> int:
        """How many entries a copy of a folder has yet to be given, by its voter state. Those that
        the original lacks have been purged or deleted, and no other name need wait for them."""
        with contextlib.suppress(FileNotFoundError, Refused):
            if self.counted and not self.counted.is_original(_path(VOTER_STATE)):
                count: int = (self._get(VOTER_STATE) or {}).get("names", 0)
                return max(0, count - len(list(self.names())))
        return 0

    def copied_pins(self) -> list[str]:
        """In a copy of a folder, those that came with it, and that nobody has renewed here."""
        copied = []
        with contextlib.suppress(FileNotFoundError, PermissionError):
            if (folder := self.counted) and not folder.is_original(_path(VOTER_STATE)):
                for name in folder.names("pins"):
                    with contextlib.suppress(FileNotFoundError):
                        copied += [name] * folder.is_copied(f"pins/{name}")
        return copied

    @staticmethod
    def _outgrowing(folder: Folder, key: str, text: bytes) -> bytes:
        """rsync passes over a file whose size and second are as they were. So spaces make each
        text longer than the last, until they would be many."""
        with contextlib.suppress(FileNotFoundError):
            size = folder.size(_path(key)) - len(_checksum(key, b"") + b"\n") + 1
            if size < len(text) + _MOST_SPACES:
                return text.ljust(size)
        return text

    def age(self, key: str) -> float:
        return self._volume.age(_path(key))

    def names(self) -> Iterable[str]:
        return filter(NAME_KEY.fullmatch, self._volume.names(_FOLDER))


def _path(key: str) -> str:
    if key.startswith(READERS):
        return READERS + checked(NAME_KEY, key.removeprefix(READERS))
    if VERSION.fullmatch(key):
        return f"{RETIRED}/{key}"
    return f"{_FOLDER}/{key if key == VOTER_STATE else checked(NAME_KEY, key)}"


def _checksum(key: str, text: bytes) -> bytes:
    """It covers the key too, so that one name's record cannot pass for another's."""
    return b"%08x" % zlib.crc32(text, zlib.crc32(key.encode()))
