"""Serving this machine's disk, and repairing the store. It outlasts any one Ray cluster."""

import logging
import socket
import sys
from pathlib import Path

from skerry.cluster.remote import secret
from skerry.cluster.remote.finding import ask_nodes, best_head
from skerry.io.store.cluster import ClusterStore
from skerry.io.store.disks.link import disk_secret
from skerry.io.store.disks.server import DiskServer
from skerry.io.store.repair import Scrubber


def main() -> None:
    heads, name, folder, host, port, first_port, grace, rack = sys.argv[1:]
    logging.basicConfig(format="%(asctime)s %(message)s", datefmt="%Y-%m-%d %H:%M:%S")
    key = secret.read(secret.location())

    def is_head() -> bool:
        """Only the head repairs. If every machine looked, each would fetch the list of all."""
        return best_head(ask_nodes([(host, int(first_port))], key)) is not None

    listener = socket.create_server((host, int(port)), backlog=4096)
    DiskServer(name, folder, disk_secret(key), listener, labels={"rack": rack})
    store = ClusterStore(heads)
    store.is_a_daemons = True
    Scrubber(store.catalog, float(grace), on_duty=is_head, own=Path(folder))
    sys.stdin.read()
