"""Making another copy of a file, a checked piece at a time."""

import contextlib
import errno
import secrets
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

from skerry.io.store.disks.volume import Append
from skerry.io.store.format import shards
from skerry.io.store.format.shards import Bytes, File

Call = Callable[..., Any]  # takes a disk's method, and its arguments


class Upload:
    """One copy of a file, as it is written. It has the file's name only once it is whole and
    synced, so a request that was given up for lost can spoil nothing by arriving late."""

    def __init__(self, call: Call, key: str, is_read: bool = False, is_direct: bool = True) -> None:
        """`is_read` says that others may be reading its version."""
        self._call, self._key, self._is_read, self._is_direct = call, key, is_read, is_direct
        self.nonce, self._token, self.size = secrets.token_hex(4), "", 0

    def send(self, piece: Bytes, checksum: int, is_last: bool) -> None:
        if is_last and not self.size:
            self._call("repair" if self._is_read else "put", self._key, checksum, piece)
        else:
            where = Append(self.nonce, self._token, self.size, is_last, self._is_direct)
            self._token = self._call("append", self._key, where, checksum, piece)
        self.size += len(piece)

    def abandon(self) -> None:
        with contextlib.suppress(OSError):
            if self.size:
                self._call("abandon", self._key, self.nonce)


def copy_file(
    file: File, sources: Sequence[Call], target: Call, ticket: str = "", most: int = shards.PIECE
) -> None:
    """Each piece comes from the first of `sources` in which it is sound."""
    copies = [partial(call, "get", file.key, ticket) for call in sources]
    upload, size = Upload(target, file.key, is_read=True), 0
    try:
        for piece in shards.sound_pieces(file, copies, most):
            size += len(piece)
            upload.send(piece, shards.crc(piece), size == file.size)
    except BaseException as error:
        if isinstance(error, Exception) and not isinstance(error, TimeoutError):
            upload.abandon()
        if isinstance(error, ValueError):
            raise OSError(errno.EBADMSG, f"the copy to be read is damaged: {error}") from None
        raise
