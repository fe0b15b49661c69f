"""Everything that can be asked of one disk.

records/roster, records/<key>     the voter's documents
versions/<key>-<stamp>/           a Zarr group, with this disk's share of its chunks
leases/<key>-<stamp>              rewritten every second while that save is running
writers/, ballast                 a folder's lock, and room put by for records; see `Folder`
"""

import contextlib
import math
from collections.abc import Mapping
from typing import Any

from skerry.io.store.disks.documents import StoredDocuments
from skerry.io.store.disks.keys import IN_VERSION, VERSION, checked
from skerry.io.store.disks.stalls import advance, unless_hung
from skerry.io.store.disks.volume import Bytes, Conflict, Folder, Volume
from skerry.io.store.format.manifest import checksum_of
from skerry.io.store.protocol.voter import Voter

_MOST_CONFLICTS = 32


class Disk:
    _METHODS = frozenset(
        {"begin", "renew", "finish", "drop", "versions", "sizes"} | {"put", "mend", "is_sound"}
    )

    def __init__(self, where: str) -> None:
        self._volume = _volume_at(where)
        self._voter = Voter(StoredDocuments(self._volume))

    def call(self, method: str, *arguments: Any, into: memoryview | None = None) -> Any:
        """The one way in, for this machine and for others. `into` is room for a chunk."""
        return unless_hung(lambda: self._call(method, arguments, into))

    def _call(self, method: str, arguments: tuple[Any, ...], into: memoryview | None) -> Any:
        if method == "get":
            return self._volume.read(_path(*arguments), into)
        if method in self._METHODS:
            return getattr(self, method)(*arguments)
        if method in Voter.READS:
            return self._voter.answer(method, *arguments)
        if method not in Voter.WRITES:
            raise PermissionError(f"a disk has no method {method!r}")
        for _ in range(_MOST_CONFLICTS):
            with contextlib.suppress(Conflict), self._volume.locked():
                return self._voter.answer(method, *arguments)
        raise Conflict("too many others are saving under this name")

    def close(self) -> None:
        """Like a link, but there is nothing to close."""

    def begin(self, metadata: Mapping[str, str]) -> None:
        """Make a version's folders, with Zarr's metadata in them."""
        for key, text in metadata.items():
            self._volume.make_folder(_path(key).rpartition("/")[0])
            self._volume.create(_path(key), text.encode())
            advance()

    def renew(self, version: str) -> None:
        self._volume.make_folder("leases")
        self._volume.create(f"leases/{checked(VERSION, version)}", b"")

    def finish(self, folder: str) -> int:
        """Sync a folder of chunks, and count them."""
        self._volume.sync_folder(_path(folder))
        return sum(name.startswith("c") for name in self.sizes(folder))

    def drop(self, version: str, keep_chunks: bool = False) -> None:
        if not keep_chunks:
            self._volume.remove(_path(checked(VERSION, version)))
        self._volume.remove(f"leases/{checked(VERSION, version)}")

    def versions(self) -> dict[str, float]:
        """Each version here, and the seconds since its saver was last heard from."""
        found = dict.fromkeys(filter(VERSION.fullmatch, self._volume.sizes("versions")), math.inf)
        for version in filter(VERSION.fullmatch, self._volume.sizes("leases")):
            with contextlib.suppress(FileNotFoundError):
                found[version] = self._volume.age(f"leases/{version}")
        return found

    def sizes(self, folder: str) -> dict[str, int]:
        return self._volume.sizes(_path(folder))

    def put(self, key: str, data: Bytes) -> None:
        self._volume.create(_path(key), data)

    def mend(self, key: str, data: Bytes) -> None:
        """Put a chunk into a version that others may be reading."""
        self._volume.replace(_path(key), data)

    def is_sound(self, key: str, size: int, mark: str) -> bool:
        return is_sound(self._volume.read(_path(key)), size, mark)


def is_sound(chunk: Bytes, size: int, mark: str) -> bool:
    import google_crc32c

    # The CRC of any data followed by its own CRC is this constant.
    whole = len(chunk) == size and google_crc32c.value(bytes(chunk)) == 0x48674BC7
    return whole and checksum_of(chunk).startswith(mark)


def _path(key: str) -> str:
    return f"versions/{checked(IN_VERSION, key)}"


def _volume_at(where: str) -> Volume:
    if not where.startswith("s3://"):
        return Folder(where)
    from skerry.io.store.disks.bucket import Bucket

    return Bucket(where)
