"""Serving this machine's disk, and repairing the store. It outlasts any one Ray cluster."""

import logging
import socket
import sys
from pathlib import Path

from skerry.cluster.remote import secret
from skerry.io.store.cluster import ClusterStore
from skerry.io.store.disks.link import disk_secret
from skerry.io.store.disks.server import DiskServer
from skerry.io.store.repair import Scrubber
from skerry.node.deputies import Duty


def main() -> None:
    heads, name, folder, host, port, first_port, grace, rack = sys.argv[1:]
    logging.basicConfig(format="%(asctime)s %(message)s", datefmt="%Y-%m-%d %H:%M:%S")
    key = secret.read(secret.location())

    listener = socket.create_server((host, int(port)), backlog=4096)
    DiskServer(name, folder, disk_secret(key), listener, labels={"rack": rack}, grace=float(grace))
    store = ClusterStore(heads)
    store.is_a_daemons = True
    duty = Duty(name, (host, int(first_port)), key)
    Scrubber(store.catalog, float(grace), on_duty=duty.is_ours, own=Path(folder))
    sys.stdin.read()
