"""The files that users' functions read, which are known only once the functions have run.

So they cannot be in a call's key. A random *salt* is there in their place, and it passes from one
run to the next only while all such files are as they were. It is one for the whole job, since a
package may keep on the workers what an earlier function made it read.
"""

import functools
import hashlib
import os
import secrets
import time
from pathlib import Path

from skerry.driver.recovery.resuming.keys import LENGTH
from skerry.driver.verdicts import Application
from skerry.io.formats import versions
from skerry.shipping.checks.opened_files import Inputs, last_change
from skerry.shipping.pickling.owners import is_installed
from skerry.units import MiB

_LARGEST_HASHED = 16 * MiB  # so a script may write its small tables anew in each run
_NOT_DATA, _COMPILED = ("/proc/", "/sys/", "/dev/null"), (".pyc", ".nbi", ".nbc")
_ABSENT = "absent"


class Functions:
    def __init__(self, salt: bytes, files: dict[str, str]) -> None:
        """The salt and the files' versions are an earlier run's."""
        self.salt, self.files = salt or secrets.token_bytes(LENGTH), dict(files)
        self._earlier, self._has_begun = files, False

    def salt_for(self, application: Application) -> bytes:
        """Empty if its result must never be used again."""
        self._check_files()
        self._has_begun = True
        if self.salt and not application.on_inputs:
            application.on_inputs = functools.partial(self._note, time.time_ns())
        return self.salt

    def for_next_run(self) -> tuple[bytes, dict[str, str]]:
        """A file that this run has changed since it was read would be changed by the next too,
        perhaps before a function that was put off had read it."""
        self._check_files()
        return self.salt, self.files

    def changed_since_earlier_run(self) -> str | None:
        """Folders are left out, since an import lists the script's, and each write adds to that."""
        files = (x for x in self._earlier if not os.path.isdir(x))
        return next((x for x in files if _version(x) != self._earlier[x]), None)

    def _check_files(self) -> None:
        if any(_version(path) != version for path, version in self.files.items()):
            # Workers that have run a function may still have what the file said before.
            self.salt, self.files = b"" if self._has_begun else secrets.token_bytes(LENGTH), {}

    def _note(self, applied: int, inputs: Inputs) -> None:
        # What a function has written, it may also have read, in a version that nobody saw.
        written = (x for x, is_read in inputs.paths.items() if not is_read and _is_data(x))
        is_known = not (inputs.has_unnamed or any(map(os.path.isfile, written)))
        for path in (x for x, is_read in inputs.paths.items() if is_read and _is_data(x)):
            version = _version(path)
            if path not in self.files and last_change(path) < applied:
                self.files[path] = version
            is_unseen = version == _ABSENT and path in inputs.present
            is_known = is_known and self.files.get(path) == version and not is_unseen
        if not (is_known and self.salt):
            self.salt, self.files = b"", {}


def _is_data(path: str) -> bool:
    return not (path.startswith(_NOT_DATA) or path.endswith(_COMPILED) or is_installed(path))


def _version(path: str) -> str:
    """It is random if it cannot be known, as for a pipe."""
    try:
        return _version_as_of(path, stamp) if (stamp := versions.of_path(path)) else _ABSENT
    except OSError:
        return secrets.token_hex()


@functools.lru_cache(maxsize=4096)
def _version_as_of(path: str, stamp: int) -> str:
    if os.path.isdir(path):
        return hashlib.sha256(repr(sorted(os.listdir(path))).encode()).hexdigest()
    if not os.path.isfile(path):
        raise OSError(f"{path} has no version")
    if os.path.getsize(path) > _LARGEST_HASHED:
        return str(stamp)
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()
