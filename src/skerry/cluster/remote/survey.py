"""The broker's picture of the cluster: what Ray says, what machines say, and which answer."""

import re
import time
from typing import Any

import ray
from ray._private.state import available_resources_per_node

from skerry.cluster.remote import actors
from skerry.cluster.remote.probes import Probes
from skerry.cluster.remote.protocol import Machine

_PROBE = 2.0  # seconds for a machine to answer
_NEWCOMER = 10.0  # seconds that the queue waits to hear what a new machine is
_ASK_AGAIN = 30.0


class Survey:
    def __init__(self) -> None:
        self.machines: list[Machine] = []
        self.settled = False  # no machine has only just joined
        self._probes = Probes()
        self._heard: dict[str, float] = {}
        self._described: dict[str, Machine] = {}
        self._asked: dict[str, tuple[Any, float]] = {}

    def refresh(self) -> None:
        nodes = [n for n in ray.nodes() if n["Alive"] and n["Resources"].get("CPU", 0) >= 1]
        # A machine that has rejoined is listed twice, until Ray gives up on its former self.
        newest = {
            (node["NodeManagerAddress"], node["NodeManagerPort"]): node
            for node in sorted(nodes, key=lambda node: node["Labels"].get("skerry-joined", ""))
        }
        answering = self._probes.answering(newest, _PROBE)
        available = available_resources_per_node()
        machines, settled, now = [], True, time.monotonic()
        for place, node in newest.items():
            if machine := self._describe(node):
                free = available.get(machine.id, {}).get("CPU", 0)
                heard = now if place in answering else self._heard.get(machine.id, now - _PROBE)
                self._heard[machine.id], silent = heard, now - heard
                busy = machine.cores - int(free)
                machines.append(machine._replace(busy=busy, silent=silent))
            elif place in answering:
                settled &= time.monotonic() - self._asked[node["NodeID"]][1] > _NEWCOMER
        self.machines, self.settled = sorted(machines, key=_natural_order), settled

    def _describe(self, node: dict[str, Any]) -> Machine | None:
        key, resources = node["NodeID"], node["Resources"]
        if key in self._described:
            return self._described[key]
        name, address = node["NodeManagerHostname"], node["NodeManagerAddress"]
        cores, memory = int(resources["CPU"]), int(resources.get("memory", 2**62))
        outline = Machine(key, name, address, cores, memory, {}, ())
        if key not in self._asked:
            task = actors.on(key, actors.describe, num_cpus=0).remote(outline)
            self._asked[key] = task, time.monotonic()
        task, since = self._asked[key]
        if not ray.wait([task], timeout=0)[0]:
            return None
        try:
            self._described[key] = ray.get(task)
        except ray.exceptions.RayError as error:
            if time.monotonic() - since > _ASK_AGAIN:
                del self._asked[key]
            cause = str(error).strip().splitlines()[-1]
            return outline._replace(versions={"Skerry": f"that does not run ({cause})"})
        del self._asked[key]
        return self._described[key]


def _natural_order(machine: Machine) -> tuple[str, str]:
    return re.sub(r"\d+", lambda digits: digits[0].zfill(9), machine.name), machine.address
