"""The record of a run: every message, a digest of them, and the paths that it has reached."""

import hashlib
import logging
import re
import threading
from collections import Counter

from skerry.cluster.messages import FROM_ABOVE, FROM_BELOW, AgentSettings
from skerry.net import wire

_NAME = wire.HEADER + 2  # where a frame's type begins, after a byte that holds its length
_ANY = FROM_ABOVE | FROM_BELOW | AgentSettings


class Trace(logging.Handler):
    """`show` is given a line for each message and each note, if anyone wants them."""

    def __init__(self, scheduler, show=None):
        super().__init__()
        self._scheduler, self._show, self._thread = scheduler, show, threading.get_ident()
        self._checksums, self.paths, self.log = {}, Counter(), []
        self.driver, self.watchers = None, []  # Each is told of what the driver does.

    @property
    def digest(self):
        """It covers each link's bytes in their order, but neither times nor the library's log."""
        return hashlib.sha256(repr(sorted(self._checksums.items())).encode()).hexdigest()[:16]

    def sent(self, channel, framed):
        self._add(channel.name, framed or b"closed")
        if self._show:
            message = wire.parse(framed, _ANY) if framed else "closed"
            self.note(f"{channel.name}: {message}")
        if framed and channel.process is self.driver:
            self._tell(framed[_NAME : _NAME + framed[_NAME - 1] % 32].decode(), framed)

    def command(self, process, kind, subject):
        """Record a launch or a call, which is as much a part of the protocol as a message is."""
        self._add(f"{process.name} > {subject}", kind.encode())
        self.note(f"{process.name} > {subject}: {kind}")
        if process is self.driver:
            self._tell(kind, None)

    def note(self, text):
        if self._show:
            self._show(f"{self._scheduler.now:9.4f}  {text}")

    def reach(self, path):
        self.paths[path] = 1

    def emit(self, record):
        if record.thread == self._thread:
            self.log.append(text := record.getMessage())
            self.note(text)

    def _add(self, link, data):
        self._checksums[link] = hashlib.md5(self._checksums.get(link, b"") + data).digest()

    def _tell(self, kind, framed):
        for watcher in self.watchers:
            watcher(kind, framed)


def gist(reason):
    """Shorten a reason, so that its like can be counted."""
    reason = re.sub(r" \(.*?\)", "", reason.splitlines()[0]).split("; rank")[0]
    return re.sub(r"[\d.]*\d", "N", reason)[:90]
