"""A short-lived process that finds the broker of someone else's Ray cluster, or starts one.

It is given Ray's address, and uses whatever Ray settings and token the user's environment has.
It writes the broker's place and secret to its standard output.
"""

import logging
import os
import secrets
import sys
import threading
from typing import Any

import ray

import skerry
from skerry.cluster.remote.broker import Broker
from skerry.cluster.remote.protocol import Place
from skerry.net.wire import frame

_IDLE_LIMIT = 600.0  # seconds, after which it leaves nothing of ours on the cluster


class BrokerActor:
    def __init__(self) -> None:
        self._secret = secrets.token_bytes(32)
        self._broker = Broker((ray.util.get_node_ip_address(), 0), self._secret)
        threading.Thread(target=self._run, daemon=True).start()

    def credentials(self) -> tuple[Place, bytes]:
        return self._broker.place, self._secret

    def _run(self) -> None:
        try:
            self._broker.run(_IDLE_LIMIT)
        finally:
            os._exit(0)


def main() -> None:
    answer = os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)
    ray.init(sys.argv[1], namespace="skerry", log_to_driver=False, logging_level=logging.ERROR)
    remote: Any = ray.remote(BrokerActor)
    actor = remote.options(
        name=f"broker-{skerry.__version__}",
        lifetime="detached",
        get_if_exists=True,
        num_cpus=0,
        resources={"node:__internal_head__": 0.001},
    ).remote()
    with answer:
        answer.write(frame(ray.get(actor.credentials.remote())))
