"""The head's link with Ray, for drivers that are not on one of Ray's machines.

Each caller gets a holder on a thread of its own. Ray decides who runs when.
"""

import socket
import sys
import threading
import time
from functools import partial

import ray

from skerry.cluster.remote import adoption, holder, probes, ray_group, secret
from skerry.cluster.remote.node_pilots import NodePilots
from skerry.cluster.remote.protocol import (
    GATEWAY,
    Arrival,
    AskMeshes,
    Meshes,
    Rejoin,
    Request,
    StartPilot,
)
from skerry.net import connections, tls
from skerry.net.channel import Channel
from skerry.system.linux import allow_many_files, is_readable


def _serve(key: bytes, caller: Channel) -> None:
    message = caller.take(Request | Rejoin | StartPilot | Arrival | AskMeshes, holder.PATIENCE)
    if isinstance(message, Request):
        holder.hold(caller, message, lambda x: ray_group.RayGroup(x, partial(NodePilots, key)))
    elif isinstance(message, Rejoin):
        holder.hold(caller, message.request, lambda _: adoption.Adopted(*message))
    elif isinstance(message, StartPilot):
        adoption.adopt(caller, message)
    elif isinstance(message, Arrival):
        while not (ray_group.has_arrived(message.stay) or is_readable(caller.sock, 0.1)):
            pass
        caller.put(message, holder.PATIENCE)
    else:
        caller.put(Meshes(ray_group.meshes()), holder.PATIENCE)


def main() -> None:
    host, (ray_port, raylet_port, port) = sys.argv[1], map(int, sys.argv[2:])
    allow_many_files()
    while not probes.all_answer([(host, ray_port), (host, raylet_port)], 1.0):
        time.sleep(0.1)
    ray.init(f"{host}:{ray_port}", log_to_driver=False, _node_ip_address=host)
    ray_group.be_sole_user()
    listener = socket.create_server((host, port), backlog=1024)
    key = secret.read(secret.location())
    connections.serve_each(listener, tls.issue(key, GATEWAY), partial(_serve, key))
    threading.Event().wait()
