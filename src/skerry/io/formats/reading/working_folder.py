"""Reading from the folder that the driver was in, for files that are named by relative paths."""

import contextlib
import os
import threading
from collections.abc import Iterator

_NOWHERE = "/proc"  # where a relative path finds none of the user's files


def current() -> str:
    return os.readlink("/proc/self/cwd")  # unlike `getcwd`, it works in a deleted folder


class _Visits:
    """A process has one working folder, so reads from different ones take turns."""

    def __init__(self) -> None:
        self._changed = threading.Condition()
        self._folder, self._home, self._count = "", -1, 0

    @contextlib.contextmanager
    def to(self, folder: str) -> Iterator[None]:
        with self._changed:
            self._changed.wait_for(lambda: not self._count or self._folder == folder)
            if not self._count and folder != current():
                self._home = os.open("/proc/self/cwd", os.O_PATH)
                os.chdir(folder if os.access(folder, os.X_OK) else _NOWHERE)
            self._folder, self._count = folder, self._count + 1
        try:
            yield
        finally:
            with self._changed:
                self._count -= 1
                if not self._count and self._home >= 0:
                    home, self._home = self._home, -1
                    os.chdir(home)
                    os.close(home)
                self._changed.notify_all()


visiting = _Visits().to
