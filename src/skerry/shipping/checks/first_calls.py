"""What a call read that its process will not read again, as a package has kept it.

Only a new process can show that. It must import and compile everything anew, so the calls are
put aside, and made again only if the answer is needed.
"""

import contextlib
import importlib
import os
import pickle
import subprocess
import sys
import tempfile
import weakref
from collections.abc import Callable, Sequence
from typing import ClassVar

import skerry.booting
from skerry.system.linux import end_with_parent
from skerry.system.opens import Trace, traced
from skerry.units import MiB

_MOST_KEPT = 512 * MiB
_TO_START = 60.0  # seconds


class FirstCalls:
    prepare: ClassVar[Callable[[], object]] = object  # what this process ran before any of them

    def __init__(self, folder: Callable[[], str | None]) -> None:
        self.count, self._seconds, self._folder = 0, _TO_START, folder
        self._descriptor: int | None = None
        self._has_all = True

    def add(self, call: Callable[[], bool], seconds: float, imported: Sequence[str]) -> None:
        """What an installed module reads as it is `imported` is taken as part of its code."""
        self.count, self._seconds = self.count + 1, self._seconds + seconds
        had_all, self._has_all = self._has_all, False
        if had_all:
            with contextlib.suppress(OSError), open(self._file(), "ab", closefd=False) as file:
                pickle.dump((call, seconds, imported), file, pickle.HIGHEST_PROTOCOL)
                file.flush()
                self._has_all = self.count == 1 or file.tell() <= _MOST_KEPT

    def traces(self) -> list[Trace]:
        """Of each call, by a process that has made none."""
        if self._has_all:
            with contextlib.suppress(OSError, subprocess.SubprocessError):
                answer = subprocess.run(
                    skerry.booting.python_command(__name__),
                    input=pickle.dumps(sys.path)
                    + pickle.dumps((FirstCalls.prepare, self._file(), self.count)),
                    pass_fds=[self._file()],
                    capture_output=True,
                    timeout=self._seconds,
                    check=True,
                )
                return [x or Trace({}, False) for x in pickle.loads(answer.stdout)]
        return [Trace({}, False)]

    def _file(self) -> int:
        if self._descriptor is None:
            with tempfile.TemporaryFile(dir=self._folder()) as file:
                self._descriptor = os.dup(file.fileno())
            weakref.finalize(self, os.close, self._descriptor)
        return self._descriptor


def main() -> None:
    end_with_parent()
    skerry.booting.is_worker = True
    with open(os.dup(1), "wb") as answer:
        os.dup2(2, 1)  # The user's code may print.
        sys.path[:] = pickle.load(sys.stdin.buffer)
        prepare, descriptor, count = pickle.load(sys.stdin.buffer)
        prepare()
        with open(descriptor, "rb") as calls:
            calls.seek(0)
            pickle.dump([_traced(*pickle.load(calls)) for _ in range(count)], answer)


def _traced(call: Callable[[], bool], seconds: float, imported: Sequence[str]) -> Trace | None:
    for name in imported:
        with contextlib.suppress(Exception):  # If the call needs it, that will fail too.
            importlib.import_module(name)
    return traced(call, seconds)
