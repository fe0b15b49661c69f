"""Progress bars for long waits. They are drawn by the thread that waits, so a notebook puts them
under the right cell. A pipe or a file gets a plain line now and then instead."""

import contextlib
import logging
import os
import sys
import threading
import time
from collections.abc import Iterator
from typing import Any

from skerry.driver.program import sites
from skerry.units import format_bytes

DELAY = 1.0  # seconds; anything shorter shows nothing
_LOGGED = 10.0  # seconds; anything longer is logged
NOTED_EVERY = 30.0  # seconds of waiting, between lines that say how far the job has got
_FORMAT = "{desc} {percentage:3.0f}%|{bar}| {elapsed}<{remaining}"
_log = logging.getLogger("skerry")


class Job:
    """One wait, measured in instructions; or, with a label, stages that are measured in bytes."""

    def __init__(self, label: str = "", total: int = 1) -> None:
        self._label, self._total = label, total
        self._done, self._stage, self._began = 0, total, time.monotonic()
        self._bar: Any = None
        self._site = self._begun = 0
        self._shown, self._share = self._began, 0.0

    def stage(self, size: int) -> None:
        """What went before is done, and the next `size` bytes begin."""
        self._done, self._stage, self._begun = self._begun, size, self._begun + size
        self.show(0, 0, self._site)

    def show(self, share: float, filed: int, site: int) -> None:
        self._site = site
        if self._bar is None:
            if time.monotonic() - self._began < DELAY:
                return
            self._bar = _new_bar(self._title(), time.monotonic() - self._began)
            _current.waits += not self._label
        if self._label:
            share = (self._done + min(filed, self._stage)) / max(self._total, 1)
        self._share = max(self._share, min(share, 1))
        if self._bar is not False:
            self._bar.set_description_str(self._title(), refresh=False)
            self._bar.update(self._share - self._bar.n)
        now = time.monotonic()
        _current.waited, self._shown = _current.waited + now - self._shown, now
        if _current.waited >= _current.noted + NOTED_EVERY:
            _current.noted = _current.waited
            self._note(now - self._began)

    def _note(self, seconds: float) -> None:
        """A batch job's output should show progress, though its script never set up logging.

        How many more waits the script has is not known. So they are counted, and a share is given
        only for one that is long enough to have a line to itself.
        """
        what = self._title() if self._label or not self._site else sites.brief(self._site)
        how_far = f"{self._share:.0%} after {seconds:.0f} s"
        if not self._label:
            so_far = f"wait {_current.waits}, with {_current.waited:.0f} s of waiting in all"
            how_far = f"{so_far}, is at {how_far}" if seconds >= NOTED_EVERY else so_far
        line = f"skerry: {how_far}: {what}"
        if _log.isEnabledFor(logging.INFO):
            _log.info("%s", line)
        elif self._bar is False and sys.stderr and not os.environ.get("TQDM_DISABLE"):
            print(time.strftime("%H:%M:%S"), line, file=sys.stderr, flush=True)

    def close(self) -> None:
        if self._bar is not None:
            if self._bar is not False:
                self._bar.close()
            seconds = time.monotonic() - self._began
            level = logging.INFO if seconds > _LOGGED and self._label else logging.DEBUG
            _log.log(level, "skerry: %s took %.1f s", self._title(), seconds)

    def _title(self) -> str:
        if self._label:
            return f"{self._label} ({format_bytes(self._total)})"
        if not self._site:
            return "waiting for the workers"
        text = sites.brief(self._site)
        return text if len(text) <= 48 else text[:45] + "..."


class _Current(threading.local):
    job: Job | None = None
    waits = 0  # that were long enough to show
    waited = noted = 0.0  # seconds in all jobs: now, and at the last line about progress


_current = _Current()


@contextlib.contextmanager
def job(label: str = "", nbytes: int = 1) -> Iterator[Job]:
    """One bar for every wait in the block. A wait outside any block is a job of its own."""
    outer = _current.job
    if outer and not label:
        yield outer
        return
    _current.job = inner = Job(label, nbytes)
    try:
        yield inner
    finally:
        _current.job = outer
        inner.close()


def _new_bar(title: str, elapsed: float) -> Any:
    """A bar, or False where nobody would watch it. `TQDM_DISABLE=1` turns them all off."""
    ipython = sys.modules.get("IPython")
    in_notebook = hasattr(ipython and ipython.get_ipython(), "kernel")
    if os.environ.get("TQDM_DISABLE") or not (in_notebook or (sys.stderr and sys.stderr.isatty())):
        return False
    from tqdm import tqdm

    # A notebook shows its standard error in red. Plain text there needs no widgets.
    file = sys.stdout if in_notebook else sys.stderr
    bar = tqdm(
        desc=title, total=1, file=file, leave=False, bar_format=_FORMAT, miniters=0, smoothing=0
    )
    bar.start_t -= elapsed
    return bar
