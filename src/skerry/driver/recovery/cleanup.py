"""Removing the checkpoints of a driver that was killed.

Silence proves nothing: a notebook may sleep for a week, and its checkpoints are then its only copy.
So they are removed only by a process beside the driver, which sees the kernel close its pipe.
"""

import contextlib
import json
import os
import secrets
import subprocess
import sys
import time
from datetime import date

from skerry.booting import python_command
from skerry.errors import NotSavedError, StoreError
from skerry.io.store.cluster import choose_store

CHECKPOINTS = "skerry-checkpoints"
_PAUSES = (0, 2, 10, 60, 600)  # seconds before each attempt


class CheckpointCleanup:
    """It names one mesh's checkpoints. The arguments are the mesh's, to find its store again."""

    def __init__(
        self, store: str | os.PathLike[str] | None, cluster: str | None, machines: int
    ) -> None:
        self._prefix = f"{CHECKPOINTS}/{date.today()}-{secrets.token_hex(8)}-"
        where = None if store is None else os.fspath(store)
        if where is not None and "://" not in where:
            where = os.path.abspath(os.path.expanduser(where))
        self._command = python_command(
            __name__, self._prefix, json.dumps([where, cluster, machines])
        )
        self._process: subprocess.Popen[bytes] | None = None

    def new_name(self) -> str:
        if self._process is None:
            # It waits as a shell, which costs no memory, and where a notebook's restart misses it.
            self._process = subprocess.Popen(
                ["/bin/sh", "-c", 'read _ || exec "$@"', "skerry-cleanup", *self._command],
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                start_new_session=True,
            )
        return self._prefix + secrets.token_hex(4)

    def dismiss(self) -> None:
        process, self._process = self._process, None
        if process:
            with process:
                process.kill()


def main() -> None:
    prefix, (where, cluster, machines) = sys.argv[1], json.loads(sys.argv[2])
    if where and "://" not in where and not os.path.isdir(where):
        return
    store = choose_store(where, cluster, machines, idle=False)
    assert store
    for pause in _PAUSES:
        time.sleep(pause)
        with contextlib.suppress(StoreError), store.catalog() as catalog:
            for version in catalog.versions():
                if version.name.startswith(prefix):
                    with contextlib.suppress(NotSavedError):
                        catalog.remove(version.name)
            return
