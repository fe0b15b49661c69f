"""Removing a mesh's checkpoints and pins when it closes, or when its driver is killed.

Silence proves nothing: a notebook may sleep for a week, and its checkpoints are then its only copy.
So the second is the work of a process beside the driver, which sees the kernel close its pipe.
"""

import contextlib
import json
import logging
import os
import secrets
import signal
import subprocess
import sys
import weakref
from datetime import date
from functools import partial
from urllib.parse import unquote

from skerry.booting import python_command
from skerry.cluster.remote import secret
from skerry.cluster.remote.finding import Finder
from skerry.errors import NotSavedError, StoreError
from skerry.io.store import standalone
from skerry.io.store.cluster import choose_store
from skerry.io.store.format.keys import CHECKPOINTS
from skerry.io.store.locations import Store
from skerry.system.watchdog import comes_true

_PAUSES = (0, 2, 10, 60, 600)  # seconds before each attempt
_LONGEST_LIFE = 900  # seconds from the driver's end, whatever the store does
_log = logging.getLogger("skerry")
# These finish the work of meshes that could not reach their stores, once this process has ended.
_waiting: list[subprocess.Popen[bytes]] = []
_armed = weakref.WeakSet[subprocess.Popen[bytes]]()
_AWAIT_DEATH = 'trap "" USR1 USR2; read _ || exec "$@"'  # a batch system's warnings are not for it


class Cleanup:
    """It names one mesh's checkpoints. The arguments are the mesh's, to find its store again."""

    def __init__(
        self,
        store: str | os.PathLike[str] | None,
        cluster: str | None,
        machines: int,
        finder: Finder | None = None,
    ) -> None:
        self._prefix = f"{CHECKPOINTS}/{date.today()}-{secrets.token_hex(8)}-"
        where = None if store is None else os.fspath(store)
        if where is not None and "://" not in where:
            where = os.path.abspath(os.path.expanduser(where))
        self._where, self._cluster, self._machines, self._finder = where, cluster, machines, finder
        self._process: subprocess.Popen[bytes] | None = None
        self._has_checkpoints = False
        # Those of checkpoints that were removed. The store keeps a record of every name for ever.
        self.spare_names: list[str] = []

    def new_name(self) -> str:
        self.arm()
        self._has_checkpoints = True
        return self.spare_names.pop() if self.spare_names else self._prefix + secrets.token_hex(4)

    def arm(self) -> None:
        """The mesh is about to put something of its own in the store."""
        if self._process is None:
            cluster = self._finder.heads if self._finder else self._cluster
            settings = json.dumps([self._where, cluster, self._machines])
            command = python_command(__name__, self._prefix, settings)
            # It waits as a shell, which costs no memory, and where a notebook's restart misses it.
            self._process = subprocess.Popen(
                ["/bin/sh", "-c", _AWAIT_DEATH, "skerry-cleanup", *command],
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                start_new_session=True,
            )
            _armed.add(self._process)

    def close(self, store: Store) -> None:
        """Close the store too. It is asked what it has, as Ctrl-C can hide a commit from us."""
        process, self._process, is_clean = self._process, None, False
        _waiting.extend(filter(None, [process]))
        try:
            if process and self._has_checkpoints and store.identity:
                _remove_checkpoints(store, self._prefix)
            is_clean = True
        except (StoreError, RuntimeError) as error:  # newer Pythons start no threads at exit
            _log.warning("skerry: checkpoints stay in the store until this process ends: %s", error)
        finally:
            store.close()
        if process and is_clean and store.pins.is_clean:
            _waiting.remove(process)
            with process:
                process.kill()


def _let_go_in_child() -> None:
    """A forked process, such as a pool's, may outlive the driver, and must not seem to be it."""
    with open(os.devnull, "wb") as nowhere:
        for pipe in (x.stdin for x in _armed):
            if pipe and not pipe.closed:
                os.dup2(nowhere.fileno(), pipe.fileno(), inheritable=False)


os.register_at_fork(after_in_child=lambda: _let_go_in_child() if _armed else None)


def _remove_checkpoints(store: Store, prefix: str) -> None:
    with store.catalog() as catalog:
        names = [version.name for version in catalog.recorded() if version.name.startswith(prefix)]
    for name in names:
        with contextlib.suppress(NotSavedError):
            store.remove(name)


def _has_gone(where: str | None) -> bool:
    """Whether the store's folder has been deleted, or the secret without which none answers."""
    if where is None or where.startswith(standalone.SCHEME):
        return _is_missing(secret.location()) and _is_missing(standalone.credentials_file())
    folder = os.path.expanduser(where.removeprefix("file://"))
    return "://" not in folder and _is_missing(folder) and _is_missing(unquote(folder))


def _is_missing(path: str | os.PathLike[str]) -> bool:
    """A file server that fails for a moment has not said so."""
    try:
        os.stat(path)
    except OSError as error:
        return isinstance(error, FileNotFoundError)
    return False


def main() -> None:
    # The driver may have passed on an ignored or a blocked signal, and a hung folder never answers.
    signal.signal(signal.SIGALRM, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGALRM])
    signal.alarm(_LONGEST_LIFE)
    prefix, (where, cluster, machines) = sys.argv[1], json.loads(sys.argv[2])
    for pause in _PAUSES:
        if comes_true(partial(_has_gone, where), within=pause, pause=1.0):
            return
        with contextlib.suppress(StoreError):
            store = choose_store(where, cluster, machines, idle=False)
            assert store
            with contextlib.closing(store), store.catalog() as catalog:
                _remove_checkpoints(store, prefix)
                catalog.persist("unpin", catalog.pinned)  # From here the driver is seen to be dead.
            return
