"""When a fault reached a machine, and when each machine's workers were gone, by their own clocks.

A witness is a small process on each machine. It calls the driver twice a second, and outlives the
workers. What it knows is also kept in the machine's temporary folder, in case it is never heard.
"""

import contextlib
import json
import select
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from skerry.system import syscalls

_BEAT = 0.5  # seconds
_GAP = 5.0  # seconds without an answer that count as a fault
_PATIENCE = 120.0  # seconds for which it tries to say that the worker has gone


class Witnesses:
    """`reports` has each machine's latest: `now`, `in_touch` (until when), and `gone` or None."""

    def __init__(self, address: str) -> None:
        self.reports: dict[int, dict[str, Any]] = {}
        self._sock = socket.socket(type=socket.SOCK_DGRAM)
        self._sock.bind((address, 0))
        threading.Thread(target=self._listen, daemon=True).start()

    def summons(self, workers: Sequence[Any]) -> Callable[[Any], int]:
        """A function for each of a mesh's workers to run."""
        source, (host, port) = Path(__file__).read_text(), self._sock.getsockname()
        machines: dict[object, list[int]] = {}
        for rank, worker in enumerate(workers):
            machines.setdefault(worker.machine, []).append(rank)
        pids = {ranks[0]: [workers[rank].pid for rank in ranks] for ranks in machines.values()}

        def summon(comm: Any) -> int:
            if comm.rank not in pids:
                return 0
            arguments = map(str, (host, port, comm.rank, *pids[comm.rank]))
            command = [sys.executable, "-S", "-c", source, *arguments]
            return subprocess.Popen(command, start_new_session=True).pid

        return summon

    def gone(self) -> list[float]:
        """When each machine's last worker ended, for those that have said so."""
        return [report["gone"] for report in list(self.reports.values()) if report["gone"]]

    def _listen(self) -> None:
        while True:
            data, sender = self._sock.recvfrom(512)
            with contextlib.suppress(ValueError, OSError):
                report = json.loads(data)
                self.reports[report["rank"]] = report
                self._sock.sendto(b"noted" if report["gone"] else b"go on", sender)


def witness(driver: tuple[str, int], rank: int, *pids: int) -> None:
    workers, sock = set(map(syscalls.pidfd_open, pids)), socket.socket(type=socket.SOCK_DGRAM)
    in_touch, gone, due = time.time(), None, 0.0
    while not gone or time.time() - gone < _PATIENCE:
        ready = select.select([sock, *workers], [], [], max(0.0, due - time.time()))[0]
        now = time.time()
        workers -= set(ready)
        if not (workers or gone):
            gone = due = now
        if sock in ready:
            if sock.recv(16) == b"noted":
                return
            in_touch = now if now - in_touch < _GAP else in_touch
        if now >= due:
            report = json.dumps({"rank": rank, "now": now, "in_touch": in_touch, "gone": gone})
            with Path(tempfile.gettempdir(), f"skerry-witness-{pids[0]}").open("a") as file:
                print(report, file=file)
            with contextlib.suppress(OSError):
                sock.sendto(report.encode(), driver)
            due = now + _BEAT


if __name__ == "__main__":
    witness((sys.argv[1], int(sys.argv[2])), *map(int, sys.argv[3:]))
