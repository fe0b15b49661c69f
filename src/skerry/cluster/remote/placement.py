"""The cores that a request needs of Ray or Dask. Pure: it is given the machines and the time."""

import math
import operator
import re
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from skerry.cluster.remote.protocol import Offer, Request

# Seconds that a recovering mesh waits: for all its cores if the cluster has them, for machines
# that may be rejoining a new head, and before it will take a machine that has failed it.
_BUSY, _REJOINING, _FORGIVE = 6.0, 15.0, 30.0
_MOST = 2**15
_HAS = "skerry-has-"
_SMALL, CROWD_AFTER = 4, 1.0  # workers, and seconds of waiting after which two may share a core


class RayNode(NamedTuple):
    id: str
    cores: int
    memory: int
    answers: bool = True
    software: tuple[tuple[str, str], ...] = ()  # only `skerry node` tells these three
    instruction_sets: tuple[str, ...] = ()
    stay: str = ""
    name: str = ""


class Shape(NamedTuple):
    bundles: tuple[int, ...]  # the cores of each
    strategy: str
    excluded: tuple[str, ...]  # machines' ids
    spares: int
    instruction_sets: tuple[str, ...]
    shortage: str  # why the cluster could not hold it even when idle, if so


def software_labels(versions: dict[str, str]) -> dict[str, str]:
    return {_HAS + name: re.sub(r"[^\w.]", "-", x)[:63] for name, x in versions.items()}


def shape_for(request: Request, nodes: Sequence[RayNode], waited: float) -> Shape:
    """Raises `ValueError` if a new mesh has long lacked only machines that have other software."""
    _check(request)
    shape = _best_shape(request, nodes, waited)
    unlike = {node: why for node in nodes if (why := _difference(request, node))}
    if not (shape.shortage and unlike):
        return shape
    left_out = "; ".join(f"machine {x.name} {why}" for x, why in list(unlike.items())[:4])
    if request.may_crowd and waited > _REJOINING:
        awake = [node._replace(answers=True) for node in nodes]
        alike = [node._replace(software=()) for node in awake]
        if _best_shape(request, awake, 0).shortage and not _best_shape(request, alike, 0).shortage:
            raise ValueError(
                f"too few machines have the script's software: {left_out}. Install the same on "
                f"all, and start those machines' nodes again"
            )
    return shape._replace(shortage=f"{shape.shortage}. It leaves out others: {left_out}")


def _best_shape(request: Request, nodes: Sequence[RayNode], waited: float) -> Shape:
    suited = _suited(request, nodes)
    avoid = request.avoid if waited < _FORGIVE else ()
    usable = [node for node in suited if node.id not in avoid] or suited
    first = shape = _shape_on(usable, request, nodes, waited)
    # Machines with little memory for each core make every worker take more cores on all the others.
    while shape.shortage and (width := _cores_per_slot(request, usable)) > 1:
        able = (x for x in usable if x.memory >= request.memory)
        usable = [x for x in able if _cores_per_slot(request, [x]) < width]
        shape = _shape_on(usable, request, nodes, waited)
    return first if shape.shortage else shape


def _shape_on(
    usable: list[RayNode], request: Request, nodes: Sequence[RayNode], waited: float
) -> Shape:
    suited, width = _suited(request, nodes), _cores_per_slot(request, usable)
    usable = _with_enough_memory(request, usable, width)
    room = sorted((node.cores // width for node in usable if node.cores >= width), reverse=True)
    slots, machines, spares = _settled_for(request, room, waited)
    bundles, strategy = _bundles(slots, machines, spares, room)
    shortage, spread = "", len(bundles) if strategy == "STRICT_SPREAD" else machines
    if sum(room) < sum(bundles) or len(room) < spread:
        shortage = (
            f"it needs {(request.least or sum(bundles)) * width} cores"
            + f" on {spread} machines" * (spread > 1 and not request.least)
            + f" ({width} to a worker, for its memory_limit)" * (width > 1)
            + f", and the cluster has only {sum(node.cores for node in usable)} on {len(usable)} "
            f"usable machines; start more, or give the mesh a higher workers_per_core"
        )
    elif spread > 1 and any(map(operator.gt, sorted(bundles, reverse=True), room)):
        shortage = (
            f"it needs {spread} machines of {max(bundles) * width} cores, and too few of the "
            f"cluster's are so large; start more, or ask for fewer spares"
        )
    # The best set that the whole cluster has is used, so that bits do not depend on the placement.
    support = Counter(name for node in suited for name in node.instruction_sets)
    common = tuple(name for name, count in support.items() if count == len(suited))
    excluded = sorted({node.id for node in nodes} - {node.id for node in usable})
    cores = tuple(size * width for size in bundles)
    return Shape(cores, strategy, tuple(excluded), spares, common, shortage)


def crowded(request: Request, idle: int, waited: float) -> Request:
    """A small mesh that has asked for nothing in particular makes do with the idle cores."""
    is_plain = (request.machines, request.spares, request.memory, request.fewest) == (1, 0, 0, None)
    would_fit = idle < request.slots <= request.workers <= min(_SMALL, 2 * idle)
    is_due = request.may_crowd and is_plain and would_fit and waited > CROWD_AFTER
    return request._replace(slots=idle) if is_due else request


def free_parts(nodes: Sequence[RayNode], held: Mapping[str, int]) -> list[RayNode]:
    """Return what is left of each machine, beside the cores that are `held` and their memory."""
    left = ((x, max(0, x.cores - held.get(x.id, 0))) for x in nodes)
    return [x._replace(cores=n, memory=x.memory * n // max(1, x.cores)) for x, n in left]


def idle_parts(
    request: Request, nodes: Sequence[RayNode], held: Mapping[str, int]
) -> dict[str, tuple[int, int]]:
    """Return the free cores and memory of each machine that would suit a mesh."""
    alike = (x for x in free_parts(nodes, held) if x.answers and not _difference(request, x))
    return {x.id: (x.cores, x.memory) for x in alike if x.cores}


def could_be_moved_to(
    shape: Shape,
    offers: Sequence[Offer],
    nodes: Sequence[RayNode],
    idle: Mapping[str, tuple[int, int]],
) -> set[str]:
    """Return the `idle` machines that could take a bundle which these offers have lost."""
    answering = {x.id for x in nodes if x.answers}
    if sum(x.cores for x in offers if x.id in answering) >= sum(shape.bundles):
        return set()
    roomy = {key for key, (cores, _) in idle.items() if cores >= min(shape.bundles)}
    return roomy - {*shape.excluded, *(x.id for x in offers)}


def preferring(
    names: Collection[str], shape: Shape, nodes: Sequence[RayNode], held: Mapping[str, int]
) -> Shape:
    """Ray takes any machines that it may. So if more than enough have room, it is left only as many
    as are needed, with those of these names among them. `held` has each one's busy cores."""
    most, needed = max(shape.bundles), len(shape.bundles)
    roomy = [x for x in nodes if x.id not in shape.excluded and x.cores - held.get(x.id, 0) >= most]
    if not names or shape.strategy != "STRICT_SPREAD" or len(roomy) <= needed:
        return shape
    chosen = sorted(roomy, key=lambda x: (x.name not in names, x.id in held, x.id))[:needed]
    return shape._replace(excluded=tuple(sorted({x.id for x in nodes} - {x.id for x in chosen})))


def _check(request: Request) -> None:
    if not (  # one head serves everyone, so no request may be able to overwhelm it
        1 <= request.machines <= request.slots <= request.workers <= _MOST
        and 0 <= request.spares <= _MOST
        and 0 <= request.least <= request.slots
        and (request.fewest is None or request.fewest >= 1)
    ):
        raise ValueError("the request makes no sense")


def _settled_for(request: Request, room: list[int], waited: float) -> tuple[int, int, int]:
    """The slots, machines and spares to ask for. A recovery takes fewer the longer it waits."""
    slots, machines, spares = request.slots, request.machines, request.spares
    if 0 < request.least <= sum(room):
        while spares and (len(room) < machines + spares or sum(room[spares:]) < slots):
            spares -= 1
        slots = min(slots, sum(room))
        machines = min(machines, len(room), slots)
    elif request.fewest is not None and not request.least:
        spares = 0
        if sum(room) >= request.fewest or (room and waited > _REJOINING):
            slots = min(slots if waited < _BUSY else request.fewest, sum(room))
            machines = min(machines if waited < _BUSY else 1, len(room), slots)
    return slots, machines, spares


def _suited(request: Request, nodes: Sequence[RayNode]) -> list[RayNode]:
    """If none suits, all are offered, so that a pilot can say why not."""
    alive = [node for node in nodes if node.answers and node.cores]
    return [node for node in alive if not _difference(request, node)] or alive


def _difference(request: Request, node: RayNode) -> str:
    """Say how a machine's software or processor differs from what the mesh needs, if it does."""
    wanted = software_labels(request.versions)
    for label, version in node.software:
        if wanted.get(label, version) != version:
            return f"has {label.removeprefix(_HAS)} {version}, and the script has {wanted[label]}"
    can_run = not node.software or request.instruction_set in (None, *node.instruction_sets)
    return "" if can_run else f"cannot run {request.instruction_set}"


def _cores_per_slot(request: Request, nodes: Sequence[RayNode]) -> int:
    """Memory goes with cores, so a worker that needs more takes more, up to a whole machine."""
    needs = [min(n.cores, math.ceil(request.memory * n.cores / n.memory)) for n in nodes]
    largest = max(nodes, key=lambda node: node.memory, default=None)
    able = [need for need, n in zip(needs, nodes) if n.memory >= request.memory or n is largest]
    return max([1, *able])


def _with_enough_memory(request: Request, nodes: list[RayNode], width: int) -> list[RayNode]:
    """One small machine would lower every worker's limit, so it is taken only if it is needed."""
    large = [node for node in nodes if node.memory >= request.memory]
    slots = request.slots + request.spares * -(-request.slots // request.machines)
    has_cores = sum(node.cores // width for node in large) >= slots
    return large if has_cores and len(large) >= request.machines + request.spares else nodes


def _bundles(slots: int, machines: int, spares: int, room: list[int]) -> tuple[list[int], str]:
    """A bundle for each slot lets Ray use any free core. To spread, each machine gets one."""
    if machines + spares == 1:
        return [1] * slots, "PACK"
    for count in range(machines, len(room) - spares + 1):
        sizes = [-(-slots // count)] * spares + [(slots + k) // count for k in range(count)][::-1]
        if all(0 < size <= free for size, free in zip(sizes, room)):
            return sizes[spares:] + sizes[:spares], "STRICT_SPREAD"
    if len(working := room[spares:][:slots]) >= machines and sum(working) >= slots:
        sizes = []  # The machines are too unequal for even parts, so the small ones are filled.
        for left, free in zip(range(len(working), 0, -1), working[::-1]):
            sizes.insert(0, min(free, (slots - sum(sizes)) // left))
        return sizes + sizes[:1] * spares, "STRICT_SPREAD"
    count = min(slots, max(machines, -(-slots // max(room, default=slots))))
    return [-(-slots // count)] * (count + spares), "STRICT_SPREAD"
