"""Showing where the driver's part of a save goes, in the log's debug level."""

import contextlib
import logging
import time
from collections.abc import Iterator

_log = logging.getLogger("skerry")


@contextlib.contextmanager
def timed(name: str, step: str) -> Iterator[None]:
    began = time.monotonic()
    yield
    _log.debug("skerry: saving %r: %s took %.2f s", name, step, time.monotonic() - began)
