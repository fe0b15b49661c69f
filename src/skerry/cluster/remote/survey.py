"""The broker's picture of the cluster: what Ray says, what machines say, and which answer."""

import math
import re
import time
from dataclasses import dataclass
from typing import Any

import ray
from ray._private.state import available_resources_per_node

from skerry.cluster.remote import actors
from skerry.cluster.remote.probes import Probes
from skerry.cluster.remote.protocol import Machine

_PROBE = 2.0  # seconds for a machine to answer
_NEWCOMER = 10.0  # seconds that the queue waits to hear what a new machine is
_ASK_AGAIN = 2.0


@dataclass
class _Known:
    """What has been learnt of one of Ray's nodes."""

    heard: float
    machine: Machine | None = None
    trusted: bool = False  # it has run a task of ours since it was last silent
    task: Any = None
    asked: float = -math.inf


class Survey:
    def __init__(self) -> None:
        self.machines: list[Machine] = []
        self.settled = False  # no machine has only just joined
        self._probes = Probes()
        self._known: dict[str, _Known] = {}

    def refresh(self) -> None:
        nodes = [n for n in ray.nodes() if n["Alive"] and n["Resources"].get("CPU", 0) >= 1]
        # A machine that has rejoined is listed twice, until Ray gives up on its former self.
        newest = {
            (node["NodeManagerAddress"], node["NodeManagerPort"]): node
            for node in sorted(nodes, key=lambda node: node["Labels"].get("skerry-joined", ""))
        }
        answering = self._probes.answering(newest, _PROBE)
        available, now = available_resources_per_node(), time.monotonic()
        before, self._known, machines, settled = self._known, {}, [], True
        for place, node in newest.items():
            key = node["NodeID"]
            known = self._known[key] = before.get(key) or _Known(now - _PROBE)
            # Whatever answers after a silence may be a new Ray on the old one's port.
            known.trusted &= place in answering
            if place in answering and not known.trusted:
                _ask(known, node, now)
            if known.trusted:
                known.heard = now
            if machine := known.machine:
                # On our own nodes we are Ray's only user, and our own count never lags.
                free = machine.cores if machine.data else available.get(key, {}).get("CPU", 0)
                busy, silent = machine.cores - int(free), now - known.heard
                machines.append(machine._replace(busy=busy, silent=silent))
            elif place in answering:
                settled &= now - known.heard > _NEWCOMER
        self.machines, self.settled = sorted(machines, key=_natural_order), settled


def _ask(known: _Known, node: dict[str, Any], now: float) -> None:
    """Have the machine describe itself, without waiting for it."""
    key, resources = node["NodeID"], node["Resources"]
    name, address = node["NodeManagerHostname"], node["NodeManagerAddress"]
    cores, memory = int(resources["CPU"]), int(resources.get("memory", 2**62))
    outline = Machine(key, name, address, cores, memory, {}, ())
    if known.task is None and now - known.asked > _ASK_AGAIN:
        known.task, known.asked = actors.on(key, actors.describe, num_cpus=0).remote(outline), now
    if known.task is None or not ray.wait([known.task], timeout=0)[0]:
        return
    task, known.task = known.task, None
    try:
        known.machine, known.trusted = ray.get(task), True
    except ray.exceptions.RayTaskError as error:
        cause = str(error).strip().splitlines()[-1]
        known.machine = outline._replace(versions={"Skerry": f"that does not run ({cause})"})
        known.trusted = True
    except ray.exceptions.RayError:
        pass  # the machine has gone, or Ray could not start a process there


def _natural_order(machine: Machine) -> tuple[str, str]:
    return re.sub(r"\d+", lambda digits: digits[0].zfill(9), machine.name), machine.address
