"""The broker, as a process of the head's node. It is given Ray's address and its own port."""

import sys
import time

import ray

from skerry.cluster.remote import probes, secret
from skerry.cluster.remote.broker import Broker
from skerry.tools.node.run_ray import keep_loopback


def main() -> None:
    keep_loopback()
    host, (ray_port, raylet_port, port) = sys.argv[1], map(int, sys.argv[2:])
    while not probes.all_answer([(host, ray_port), (host, raylet_port)], 1.0):
        time.sleep(0.1)
    ray.init(f"{host}:{ray_port}", log_to_driver=False, _node_ip_address=host)
    Broker((host, port), secret.read(secret.location())).run()
