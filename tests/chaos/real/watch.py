"""A witness for one machine: when its workers end, and when it does not hear the other machines.

    python -m tests.chaos.real.watch FOLDER NAME --peers alpha beta gamma

Start it before the node, and on the drivers' machine too. It must share the node's fate in a power
cut or a pause, and be started again with it.
"""

import argparse
import contextlib
import itertools
import select
import socket
import time
from pathlib import Path

import psutil

from tests.chaos.record import Writer
from tests.chaos.worlds import runs
from tests.support.processes import is_alive

INTERVAL = 0.1  # seconds between one look, and one datagram to each peer, and the next


class Watcher:
    def __init__(self, folder: Path, name: str, peers: list[str], port: int) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self.name, self.write = name, Writer(folder / f"watch-{name}.jsonl", witness=name)
        self.peers = [(socket.gethostbyname(peer), port) for peer in peers]
        self.link = socket.socket(type=socket.SOCK_DGRAM)
        self.link.bind(("", port))
        self.link.setblocking(False)
        self.pids, self.ours = set[int](), set[int]()
        self.heard: dict[str, tuple[float, int]] = {}

    def run(self) -> None:
        self.write("watching")
        for number in itertools.count():
            self.poll()
            for peer in self.peers:
                with contextlib.suppress(OSError):
                    self.link.sendto(f"{self.name} {number}".encode(), peer)
            due = time.monotonic() + INTERVAL
            while (left := due - time.monotonic()) > 0:
                if select.select([self.link], [], [], left)[0]:
                    with contextlib.suppress(OSError, ValueError):
                        self.hear()

    def poll(self) -> None:
        """Workers are forks of their host, so they have its command line from the first."""
        before, self.pids = self.pids, set(psutil.pids())
        for pid in self.pids - before:
            with contextlib.suppress(psutil.Error):
                self.ours |= {pid} if runs(psutil.Process(pid), "skerry.cluster.agent") else set()
        for pid in [pid for pid in self.ours if not is_alive(pid)]:
            self.write("process_ended", pid=pid)
            self.ours.remove(pid)

    def hear(self) -> None:
        peer, text = self.link.recv(100).decode().split()
        now, number = time.time(), int(text)
        then, last = self.heard.get(peer, (now, number - 1))
        self.heard[peer] = now, number
        if peer != self.name and (number != last + 1 or now - then > 1):
            self.write("gap", peer=peer, since=then, lost=number - last - 1)  # < 0 for a restart


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("folder", type=Path, help="for the record; not on a disk that is harmed")
    parser.add_argument("name", help="this machine's, as its node has it")
    parser.add_argument("--peers", nargs="+", required=True, help="every machine's address")
    parser.add_argument("--port", type=int, default=7399)
    Watcher(**vars(parser.parse_args())).run()
