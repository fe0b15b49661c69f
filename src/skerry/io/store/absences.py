"""How long each disk has been away, as far as the machine that repairs the store has seen."""

import contextlib
from collections.abc import Collection, Iterable
from pathlib import Path

import msgspec

from skerry.io.store.disks.stalls import unless_hung
from skerry.io.store.disks.volume import Folder
from skerry.system.watchdog import Timer

_FILE = ".skerry-absences"
MENDED = 1e9  # seconds, which stand for those of a lost disk whose files have been copied again
_timer = Timer("repair")


class Absences:
    """Given a `folder`, it carries on from the seconds that an earlier process counted there."""

    def __init__(self, folder: Path | None) -> None:
        self._folder = Folder(folder, is_private=True) if folder else None
        self._kept: dict[str, float] = {}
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
        if (folder := self._folder) and spans != self._kept:
            with contextlib.suppress(OSError):  # A failing disk must not stop the repair of others.
                unless_hung(lambda: folder.replace(_FILE, msgspec.json.encode(spans)))
            self._kept = spans

    def forget(self) -> None:
        self._last_seen = {}
        self._write({})
