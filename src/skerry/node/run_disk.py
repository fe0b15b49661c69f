"""Serving this machine's disk, and repairing the store. It outlasts any one Ray cluster."""

import logging
import socket
import sys

from skerry.cluster.remote import secret
from skerry.cluster.remote.store import ClusterStore, disk_secret
from skerry.store.disks.server import DiskServer
from skerry.store.repair import Caretaker


def main() -> None:
    heads, name, folder, host, port, grace = sys.argv[1:]
    logging.basicConfig(format="%(asctime)s %(message)s", datefmt="%Y-%m-%d %H:%M:%S")
    key = disk_secret(secret.read(secret.location()))
    server = DiskServer(name, folder, key, socket.create_server((host, int(port)), backlog=4096))
    Caretaker(ClusterStore(heads).catalog, float(grace), own=name)
    server.serve(until_readable=0)
