"""The little that runs in Ray's own worker processes, on each machine."""

import json
import os
import socket
import time
from typing import Any

import ray
from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

from skerry.cluster import numerics
from skerry.cluster.local import AgentProcess, machine_memory
from skerry.cluster.messages import AgentInfo, AgentSettings
from skerry.cluster.remote.protocol import NODE_VARIABLE, Machine


def on(machine: str, remote: Any, **options: Any) -> Any:
    """A function or class, ready for Ray to run on one machine."""
    strategy = NodeAffinitySchedulingStrategy(machine, soft=False)
    return remote.options(scheduling_strategy=strategy, **options)


def _describe(machine: Machine) -> Machine:
    """Fill in what Ray does not know."""
    own = json.loads(os.environ.get(NODE_VARIABLE, "{}"))
    return machine._replace(
        name=own.get("name", socket.gethostname()),
        memory=own.get("memory") or min(machine.memory, int(0.9 * machine_memory())),
        versions=numerics.versions(),
        instruction_sets=numerics.instruction_sets(),
        data=own.get("data"),
        disk_port=own.get("disk_port", 0),
        ports=range(*own["ports"]) if own else None,
    )


class _Host:
    """The host ends when this process does, since its standard input then closes."""

    def start(self, settings: AgentSettings, patience: float) -> AgentInfo:
        self._process = AgentProcess(settings)
        return self._process.info(time.monotonic() + patience)

    def stop(self) -> None:
        self._process.stop(grace=3.0)


describe, Host = ray.remote(_describe), ray.remote(_Host)
