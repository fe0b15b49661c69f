"""How long each disk has been away, as far as the machine that repairs the store has seen."""

import contextlib
import threading
from collections.abc import Collection, Iterable
from pathlib import Path

import msgspec

from skerry.io.store.disks.volume import Folder
from skerry.system.threads import in_background
from skerry.system.watchdog import Timer

_FILE = ".skerry-absences"
MENDED = 1e9  # seconds, which stand for those of a lost disk whose files have been copied again
_PATIENCE = 5.0  # seconds for which the repair of other disks waits for a write to this one
_timer = Timer("repair")


class Absences:
    """Given a `folder`, it carries on from the seconds that an earlier process counted there."""

    def __init__(self, folder: Path | None) -> None:
        self._folder = Folder(folder, is_private=True) if folder else None
        self._kept: dict[str, float] = {}
        self._writer: threading.Thread | None = None
        if self._folder:
            with contextlib.suppress(OSError, msgspec.MsgspecError):
                self._kept = msgspec.json.decode(self._folder.read(_FILE), type=dict[str, float])
        self._last_seen = {disk: _timer.now() - span for disk, span in self._kept.items()}

    def count(self, disks: Iterable[str], present: Collection[str]) -> dict[str, float]:
        """The seconds for each that is not `present`, of these disks and all earlier ones."""
        now = _timer.now()
        self._last_seen = dict.fromkeys(disks, now) | self._last_seen | dict.fromkeys(present, now)
        return {disk: now - seen for disk, seen in self._last_seen.items() if disk not in present}

    def note_mended(self, disks: Collection[str]) -> None:
        self._last_seen |= dict.fromkeys(disks, -MENDED)
        self._write(self._kept | dict.fromkeys(disks, MENDED))

    def keep(self, spans: dict[str, float], grace: float) -> None:
        self._write({disk: MENDED if x >= MENDED else min(x, grace) for disk, x in spans.items()})

    def _write(self, spans: dict[str, float]) -> None:
        def write(folder: Folder) -> None:
            with contextlib.suppress(OSError):
                folder.replace(_FILE, msgspec.json.encode(spans))

        if self._folder and spans != self._kept and not (self._writer and self._writer.is_alive()):
            self._writer = in_background(write, self._folder)
            self._writer.join(_PATIENCE)
            self._kept = spans

    def forget(self) -> None:
        self._last_seen = {}
        self._write({})
