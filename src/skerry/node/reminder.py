"""What a node remembers of the store outside its `--data`, which may be replaced or unmounted."""

import contextlib
import hmac
import os
from pathlib import Path

import msgspec

from skerry.io.store.protocol.terms import Document, Roster
from skerry.net.threads import in_background


class Reminder:
    """A file that names the store's voters, so that a disk that is blank again waits for them.

    It is kept beside the secret, or else in the home folder. Its name follows from the secret, the
    heads and the data folder, so it means nothing to a new cluster that differs in any of those.
    """

    def __init__(self, secret_file: Path, key: bytes, heads: str, data: str) -> None:
        name = hmac.digest(key, os.fsencode(f"voters {heads} {data}"), "sha256").hex()[:16]
        folder = secret_file.absolute().parent
        if not os.access(folder, os.W_OK):
            folder = Path(os.path.expanduser("~/.skerry"))
        self._path, self._noted = folder / f"voters-{name}", tuple[str, ...]()

    def __call__(self, seat: Document) -> Document:
        """The seat to show, which for a blank disk has the voters that it once knew of."""
        if (roster := Roster.of(seat["roster"])).epoch:
            if roster.members != self._noted:
                self._noted = tuple(roster.members)
                in_background(self._write, self._noted)  # A home folder may be slow, or hung.
            return seat
        self._noted = ()
        with contextlib.suppress(OSError, msgspec.DecodeError):
            # In a folder such as /tmp, anybody could have put a link or a pipe there.
            flags = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK
            with open(self._path, "rb", opener=lambda path, _: os.open(path, flags)) as file:
                if os.fstat(file.fileno()).st_uid == os.geteuid():
                    voters = msgspec.json.decode(file.read(), type=list[str])
                    return seat | {"former": {"voters": voters, "file": str(self._path)}}
        return seat

    def _write(self, voters: tuple[str, ...]) -> None:
        with contextlib.suppress(OSError):  # Without it, a second store is joined to the first.
            self._path.parent.mkdir(mode=0o700, exist_ok=True)
            draft = f"{self._path}.{os.urandom(4).hex()}"
            with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
                file.write(msgspec.json.encode(voters))
                file.flush()
                os.fsync(file.fileno())
            os.rename(draft, self._path)
