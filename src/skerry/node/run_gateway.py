"""The head's link with Ray, for drivers that are not on one of Ray's machines.

Each caller gets a holder on a thread of its own. They share nothing: Ray decides who runs when.
"""

import socket
import sys
import threading
import time
from functools import partial

import ray

from skerry.cluster.remote import holder, probes, ray_group, secret
from skerry.cluster.remote.node_pilots import NodePilots
from skerry.cluster.remote.protocol import GATEWAY, AskMeshes, Meshes, Request
from skerry.net import connections, tls
from skerry.net.channel import Channel
from skerry.system.linux import allow_many_files


def _serve(key: bytes, driver: Channel) -> None:
    message = driver.take(Request | AskMeshes, holder.PATIENCE)
    if isinstance(message, Request):
        holder.hold(driver, message, partial(ray_group.RayGroup, pilots=NodePilots(key)))
    else:
        driver.put(Meshes(ray_group.meshes()), holder.PATIENCE)


def main() -> None:
    host, (ray_port, raylet_port, port) = sys.argv[1], map(int, sys.argv[2:])
    allow_many_files()
    while not probes.all_answer([(host, ray_port), (host, raylet_port)], 1.0):
        time.sleep(0.1)
    ray.init(f"{host}:{ray_port}", log_to_driver=False, _node_ip_address=host)
    listener = socket.create_server((host, port), backlog=1024)
    key = secret.read(secret.location())
    connections.serve_each(listener, tls.issue(key, GATEWAY), partial(_serve, key))
    threading.Event().wait()
