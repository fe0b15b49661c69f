"""Whose turn it is on Ray. Pure: it is given the groups, the machines and the time.

Ray starts whatever fits, so a stream of small meshes would keep a large one waiting for ever. Each
holder therefore holds its own mesh back while an older one is overdue and could start soon.

Cores that the older one cannot use yet are *lent*, and recalled once only loans are in its way.
None is lent from then on, so it starts even if every borrower runs to its end.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from skerry.cluster.remote.placement import RayNode, Shape

_OVERDUE = 10.0  # seconds for which later meshes may pass one that waits
_LONG_RUNNING = 60.0  # seconds after which a mesh is not expected to end soon
_SHORTEST_LOAN = 10.0  # seconds, in which a small job can end without having to move


class Claim(NamedTuple):
    """A mesh's placement group. Memory goes with cores, so its bundles stand for both."""

    owner: str
    workers: int
    since: float  # when the mesh was asked for, by the calendar
    bundles: tuple[int, ...]
    strategy: str
    excluded: tuple[str, ...]  # the beginnings of the ids of machines that it will not take
    held: Counter[str]  # its cores, by machine's id; empty while it waits
    started: float = 0.0  # when it got them
    is_lent: bool = False


def going_first(
    since: float, claims: Sequence[Claim], nodes: Sequence[RayNode], now: float
) -> list[Claim]:
    """The older meshes to which one that was asked for at `since` should leave free cores."""
    overdue = (c for c in claims if not c.held and c.since < min(since, now - _OVERDUE))
    return [claim for claim in overdue if _could_start_soon(claim, claims, nodes, now)]


def may_borrow(
    shape: Shape, first: Sequence[Claim], claims: Sequence[Claim], nodes: Sequence[RayNode]
) -> bool:
    """Whether it can start at once, on cores that those who go `first` must leave idle for now."""
    owned = [claim for claim in claims if not claim.is_lent]
    return fits(shape, claims, nodes) and not any(fits(x, owned, nodes) for x in first)


def is_recalled(own: Claim, claims: Sequence[Claim], nodes: Sequence[RayNode], now: float) -> bool:
    """Whether an older mesh now waits only for loans, such as this one."""
    if not own.is_lent or now - own.started < _SHORTEST_LOAN:
        return False
    owned = [claim for claim in claims if not claim.is_lent]
    older = (x for x in claims if not x.held and x.since < own.since)
    return any(fits(x, owned, nodes) and not fits(x, claims, nodes) for x in older)


def waiting_helps(waiting: Claim, claims: Sequence[Claim], free: int, now: float) -> bool:
    """It does not if work that is not ours holds the cores, or Ray has some other objection."""
    coming = sum(c.held.total() for c in claims if not _is_long_running(c, waiting, now))
    return coming > 0 and free + coming >= sum(waiting.bundles)


def _is_long_running(claim: Claim, waiting: Claim, now: float) -> bool:
    """The longer a mesh has waited, the longer the meshes that it will wait for. So no stream of
    meshes that end can starve it."""
    return now - claim.started > max(_LONG_RUNNING, (now - waiting.since) / 2)


def _could_start_soon(
    waiting: Claim, claims: Sequence[Claim], nodes: Sequence[RayNode], now: float
) -> bool:
    """Cores are not kept idle for a mesh that must outwait a notebook in any case."""
    return fits(waiting, (x for x in claims if _is_long_running(x, waiting, now)), nodes)


def fits(waiting: Claim | Shape, beside: Iterable[Claim], nodes: Sequence[RayNode]) -> bool:
    room = Counter({n.id: n.cores for n in nodes if n.answers})
    for claim in beside:
        room.subtract(claim.held)
    room = +room
    free = sorted((n for key, n in room.items() if not key.startswith(waiting.excluded)))[::-1]
    bundles = sorted(waiting.bundles, reverse=True)
    if waiting.strategy == "STRICT_SPREAD":
        return len(bundles) <= len(free) and all(size <= n for size, n in zip(bundles, free))
    return len(bundles) <= sum(n // bundles[0] for n in free)  # these bundles are all alike
