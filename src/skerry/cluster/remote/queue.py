"""Which waiting meshes get which cores. Pure: the caller gives the machines and the time.

A mesh gets all its cores at once or holds none, so meshes cannot deadlock. They take turns by
arrival, with a handicap that grows with size: small ones pass a large one, but only for so long.
After that, later meshes may between them hold only the cores that it will not need, unless
it is waiting for earlier meshes that show no sign of ending: those cores would only lie idle.
"""

import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

from skerry.cluster import numerics
from skerry.cluster.remote.protocol import Granted, Machine, Refused, Request, Share, Waiting

HANDICAP = 60.0  # seconds, for a mesh that needs the whole cluster
LONG_RUNNING = 60.0  # seconds, after which a mesh is not expected to end soon
# A recovering mesh first waits for its old cores to be freed, then for machines to rejoin.
_SHRINK_AFTER, _SHRINK_FURTHER_AFTER = 1.0, 15.0
_FORGIVE_AFTER = 30.0  # and at last takes machines that it once blamed, but that answer now
_SPARE_AFTER = 6.0  # if the cluster could hold it whole: crowded cores would slow all the rest


@dataclass(eq=False)
class Ticket:
    request: Request
    arrived: float
    answer: Waiting | Granted | Refused | None = None
    granted: float = math.inf
    asleep: bool = False  # its driver is suspended, and could not use an answer

    @property
    def cores(self) -> dict[str, int]:
        shares = self.answer.shares if isinstance(self.answer, Granted) else ()
        return {share.machine.id: share.cores for share in shares}


def schedule(tickets: Sequence[Ticket], machines: Sequence[Machine], now: float) -> None:
    """Give an answer to every ticket that has not had its last."""
    machines = [machine for machine in machines if not machine.silent]
    whole = max(1, sum(machine.cores for machine in machines))
    held: Counter[str] = Counter()
    for ticket in tickets:
        held.update(ticket.cores)
    free = {m.id: max(0, m.cores - max(held[m.id], m.busy)) for m in machines}

    def turn(ticket: Ticket) -> float:
        request = ticket.request
        return ticket.arrived - request.age + HANDICAP * min(1, request.cores / whole)

    order, allowance, ahead = sorted(tickets, key=turn), whole, 0
    for index, ticket in enumerate(order):
        if isinstance(ticket.answer, (Granted, Refused)):
            continue
        request, waited = ticket.request, now - ticket.arrived
        if waited > _FORGIVE_AFTER:
            request = request._replace(avoid=frozenset())
        usable, instruction_set, objections = _usable(request, machines)
        capacity = sum(machine.cores for machine in usable)
        need = _need(request, capacity, waited)
        room = {machine.id: free[machine.id] for machine in usable if free[machine.id]}
        spread = _spread(request, len(usable), len(room), waited)
        cores = min(request.cores, sum(room.values()), allowance)
        if capacity < need or len(usable) < spread:
            ticket.answer = _too_few(request, usable, objections)
        elif cores >= max(need, spread) and len(room) >= spread:
            taken = _choose(room, cores, spread, set(request.former))
            shares = _shares(request.workers, taken, _seated(usable, taken, request.former))
            ticket.answer, allowance = Granted(shares, instruction_set), allowance - cores
            ticket.granted = now
            free.update(
                {share.machine.id: free[share.machine.id] - share.cores for share in shares}
            )
        else:
            ticket.answer = Waiting(
                f"it needs {need} cores{_on(spread)}, and {sum(room.values())} of {capacity} are "
                f"free; meshes ahead of it in the queue: {ahead}",
                for_others=True,
            )
            later = sum(sum(other.cores.values()) for other in order[index + 1 :])
            lasting = (other for other in order[:index] if now - other.granted > LONG_RUNNING)
            if need <= capacity - sum(sum(other.cores.values()) for other in lasting):
                allowance = min(allowance, capacity - need - later)
            ahead += 1


def _need(request: Request, capacity: int, waited: float) -> int:
    patience = _SPARE_AFTER if capacity >= request.cores else _SHRINK_AFTER
    if request.least is None or waited < patience:
        return request.cores
    return max(1, request.least if waited < _SHRINK_FURTHER_AFTER else min(request.least, capacity))


def _spread(request: Request, usable: int, with_room: int, waited: float) -> int:
    """The fewest machines to take. If more than one is missing, they may be rejoining a new head,
    and to fill the first that is back would keep other meshes out."""
    had = min(request.machines, len(request.former))
    are_rejoining = usable < had - 1 and waited < _SHRINK_FURTHER_AFTER
    if request.least is None or are_rejoining:
        return request.machines
    there = usable if waited < _SPARE_AFTER else with_room  # others may have filled some
    return max(1, min(request.machines, there))


def _usable(request: Request, machines: Sequence[Machine]) -> tuple[list[Machine], str, list[str]]:
    """The machines that would give the right bits, their instruction set, and why not the rest.

    It is the best that the whole cluster has, so that bits do not depend on where a mesh lands.
    """
    usable, objections = [], []
    for machine in machines:
        if names := numerics.difference(request.versions, machine.versions):
            theirs, ours = machine.versions.get(names[0]), request.versions[names[0]]
            objections.append(f"{machine.name} has {names[0]} {theirs}, and the driver has {ours}")
        else:
            usable.append(machine)
    # Of sets that as many machines have, the first met is the best.
    support = Counter(name for machine in usable for name in machine.instruction_sets)
    chosen = request.instruction_set or max(support, key=support.__getitem__, default="")
    objections += [
        f"{machine.name} cannot run {chosen}, only {', '.join(machine.instruction_sets)}"
        for machine in usable
        if chosen not in machine.instruction_sets
    ]
    usable = [machine for machine in usable if chosen in machine.instruction_sets]
    return [m for m in usable if m.id not in request.avoid] or usable, chosen, objections


def _too_few(request: Request, usable: list[Machine], objections: list[str]) -> Waiting | Refused:
    reason = (
        f"it needs {request.cores} cores{_on(request.machines)}, and the cluster has only "
        f"{sum(machine.cores for machine in usable)} on {len(usable)} usable machines"
    )
    if objections and (request.least is None or not usable):
        return Refused(f"{reason}: {'; '.join(objections[:4])}")
    return Waiting(f"{reason}; start more, or give the mesh a higher workers_per_core")


def _on(machines: int) -> str:
    return f" on {machines} machines" if machines > 1 else ""


def _choose(room: dict[str, int], cores: int, spread: int, former: set[str]) -> dict[str, int]:
    """As few machines as will do, the last of them the tightest fit, filled evenly."""
    ranked = sorted(room, key=lambda key: (room[key], key in former))
    chosen, left = list[str](), cores
    while left > 0 or len(chosen) < spread:
        last = spread == 1 and room[ranked[-1]] >= left
        fits = next(i for i, key in enumerate(ranked) if room[key] >= left) if last else -1
        chosen.append(ranked.pop(fits))
        left -= room[chosen[-1]]
    taken = {}
    for index, key in enumerate(sorted(chosen, key=room.__getitem__)):
        taken[key] = min(room[key], cores // (len(chosen) - index))
        cores -= taken[key]
    return taken


def _seated(machines: list[Machine], taken: dict[str, int], former: Sequence[str]) -> list[Machine]:
    """A spare takes the lost machine's place, so the others find their chunks at home."""
    chosen = {machine.id: machine for machine in machines if machine.id in taken}
    seats = [chosen.pop(key, None) for key in former]
    spares = iter(chosen.values())
    return [machine for seat in seats if (machine := seat or next(spares, None))] + list(spares)


def _shares(workers: int, taken: dict[str, int], machines: list[Machine]) -> tuple[Share, ...]:
    """Consecutive ranks share a machine, so the mesh's last axis is its cheapest."""
    shares, before, total = [], 0, sum(taken.values())
    for machine in machines:
        if cores := taken[machine.id]:
            ranks = range(before * workers // total, (before + cores) * workers // total)
            shares.append(Share(machine, cores, ranks))
            before += cores
    return tuple(shares)
