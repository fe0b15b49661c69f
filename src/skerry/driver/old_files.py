"""Refusing Python's own removals and overwrites in a dry run that has no sandbox.

A job often clears its last output first, and a dry run would then stop before it made another.
Python's audit events do not show what compiled libraries do, which is why such a dry run must be
asked for. Nor do they show what another program does, so none may be started.
"""

import os
from pathlib import PurePath
from typing import Any

from skerry.errors import PlanError
from skerry.system import audit_events


class OldFileError(PlanError, PermissionError):
    """Packages that keep a cache, as Python does of bytecode, carry on after a PermissionError."""


class OldFiles:
    """Every file is old, but for those that the dry run has made."""

    def __init__(self) -> None:
        self.made: dict[str, object] = {}  # by path or URL, with any object that the name is of

    def is_own(self, path: str) -> bool:
        return path in self.made or any(str(x) in self.made for x in PurePath(path).parents)

    def audit(self, event: str, arguments: tuple[Any, ...]) -> None:
        if audit_events.is_harmless(event, arguments):
            return
        if event in audit_events.STARTS:
            raise OldFileError(
                f"this would really run {arguments[0]!r} during a dry run, which could change any "
                f"file. Do it before or after the block. To plan a job that does it, use "
                f"sk.explain(job)"
            )
        only_adds = event in ("os.link", "os.mkdir", "os.symlink")
        if event == "open":
            flags = arguments[2]
            only_adds = flags & os.O_EXCL or (flags & os.O_APPEND and not flags & os.O_TRUNC)
        path = audit_events.changed_by(event, arguments)
        if event in ("open", "os.truncate"):
            if os.path.exists(path) and not (os.path.isfile(path) and os.path.getsize(path)):
                return  # A device or an empty file has nothing to lose.
            path = os.path.realpath(path)
        if event == "os.rename":  # After an OSError, `shutil.move` would begin to copy it.
            self._check(audit_events.resolved(arguments[0], arguments[2]), PlanError)
        if not os.path.lexists(path):
            self.made[path] = None
        elif not only_adds:
            self._check(path, OldFileError)

    def _check(self, path: str, error: type[PlanError]) -> None:
        if os.path.lexists(path) and not self.is_own(path):
            raise error(
                f"this would really change {path} during a dry run. If you mean to, do it before "
                f"or after the block. To plan a job that does it, use sk.explain(job)"
            )
