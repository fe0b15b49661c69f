"""An allocation that is a Ray placement group. This is the only module that talks to Ray.

Only a process on one of Ray's machines can do that. On a cluster that the user started, it is a
holder beside the driver. On `skerry node`'s, the head runs the holders, so a driver needs no Ray.
"""

import contextlib
import logging
import math
import os
import pickle
import re
import secrets
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import ray
from ray.util import placement_group, placement_group_table, remove_placement_group
from ray.util.scheduling_strategies import PlacementGroupSchedulingStrategy

import skerry
from skerry.cluster.helpers import COLD_START
from skerry.cluster.local import machine_memory
from skerry.cluster.messages import Failed
from skerry.cluster.remote import holder, probes
from skerry.cluster.remote.node_pilots import STAY_LABEL, NodePilots, Tenure, tenure_of
from skerry.cluster.remote.pilot import Host, Pilot
from skerry.cluster.remote.placement import (
    CROWD_AFTER,
    RayNode,
    Shape,
    could_be_moved_to,
    crowded,
    free_parts,
    idle_parts,
    preferring,
    shape_for,
)
from skerry.cluster.remote.protocol import (
    Ended,
    Full,
    Granted,
    MeshStatus,
    Offer,
    Renew,
    Request,
    Waiting,
)
from skerry.cluster.remote.turns import (
    Claim,
    fits,
    going_first,
    is_recalled,
    may_borrow,
    waiting_helps,
)
from skerry.net import wire
from skerry.system.watchdog import Watchdog, comes_true

_T = TypeVar("_T")
_PROBE = 2.0  # seconds for a machine to answer
_LAPSE = 10.0  # seconds for which one that is slow to start, and has answered, may then miss calls
_FRESH = 0.5  # seconds for which one look at the cluster serves every holder in this process
_FREEING = 1.0  # seconds for workers to free their memory, before their cores go to the next mesh
_PLACING = 90.0  # seconds that Ray may spend on placing a group, if a machine dies meanwhile
_NOTICING = 3.0  # seconds for Ray to count cores as free, and to place a group that fits them
_OVERLOOKED = 10.0  # seconds for which a group may fit and not be placed, before it is made anew
_MOVING = 30.0  # seconds for Ray to give a machine up, and for a pilot to start on another
_SETTLE = 0.02
_TRIES = 3
_TITLE = (
    r"skerry: (?P<owner>.*), (?P<workers>\d+) workers, since (?P<since>[\d.]+) "
    r"#(?P<mark>\w+) (?P<created>\d+) \[(?P<excluded>[\w ]*)\](?P<how> lent| adopted|)"
)
_EVERY_MACHINE = "all"  # is excluded by a mesh that waits for its turn, and should still be listed
_RAYS_FILES = "RAY_AUTH_TOKEN_PATH", "RAY_TLS_SERVER_CERT", "RAY_TLS_SERVER_KEY", "RAY_TLS_CA_CERT"
_removing = threading.Lock()
_made, _is_sole_user = set[Any](), False  # this process's groups, and whether there are no others
_closing = set["RayGroup"]()  # those whose cores are about to be free
# The machines of the last mesh of each size, in order of rank. What it saved is on their disks, and
# the head's holders share this, so the next such mesh need not start twice to be beside its chunks.
_positions: dict[tuple[int, int], tuple[str, ...]] = {}


class PilotActor(Pilot):
    def __init__(self, driver_key: bytes, host: Host, all_cores: int) -> None:
        """`host` has all the memory that Ray counts, of which its cores get their share."""
        memory = min(host.memory, 0.9 * machine_memory())
        super().__init__(
            driver_key, host._replace(memory=int(memory * host.cores // all_cores)), None
        )

    def get_offer(self) -> Offer:
        """Only an earlier release's holder calls this. Its driver then compares the versions."""
        return self.offer


_Actor: Any = ray.remote(PilotActor)


def _ask_for_offer(actor: Any) -> Any:
    """Ray pickles anything but bytes; see `_refuse_pickles`.

    A lambda is sent with its code, so the pilot of an earlier release answers in the same way.
    """
    return actor.__ray_call__.remote(lambda pilot: bytes(wire.frame(pilot.offer)))


class _ActorPilots:
    """On a cluster that the user started, only Ray can start a process."""

    outlive_holder = False

    def __init__(self) -> None:
        self._actors: list[Any] = []
        self._starting: dict[Any, tuple[Host, Callable[[], Any]]] = {}  # by the offer that is owed
        self._tries = Counter[Host]()

    def start(
        self, driver_key: bytes, host: Host, node: Mapping[str, Any], inside: Any, tenure: Tenure
    ) -> None:
        actor = _Actor.options(num_cpus=0, scheduling_strategy=inside)
        self._ask(host, partial(actor.remote, driver_key, host, node["Resources"]["CPU"]))

    def news(self) -> Iterator[tuple[Host, Offer | Failed]]:
        for task in ray.wait(list(self._starting), num_returns=len(self._starting), timeout=0)[0]:
            host, new_actor = self._starting.pop(task)
            try:
                yield host, wire.parse(ray.get(task), Offer)
            except (ray.exceptions.RayError, wire.Garbled) as error:
                cause = str(error).strip().splitlines()[-1]
                # A busy Ray sometimes drops an actor before it runs, on a machine that is sound.
                if "never ran" in cause and self._tries[host] < _TRIES:
                    self._ask(host, new_actor)
                else:
                    yield host, Failed(cause)

    def stop(self, within: float) -> None:
        if stopping := [actor.stop.remote() for actor in self._actors]:
            ray.wait(stopping, num_returns=len(stopping), timeout=within)

    def _ask(self, host: Host, new_actor: Callable[[], Any]) -> None:
        self._actors.append(new_actor())
        self._starting[_ask_for_offer(self._actors[-1])] = host, new_actor
        self._tries[host] += 1


def _shared(poll: Callable[[], _T]) -> Callable[[], _T]:
    lock, when, latest = threading.Lock(), 0.0, list[_T]()

    def recent() -> _T:
        nonlocal when
        with lock:
            if not latest or time.monotonic() - when > _FRESH:
                latest[:], when = [poll()], time.monotonic()
            return latest[0]

    return recent


@_shared
def _nodes() -> list[RayNode]:
    """Ray goes on choosing a machine that is paused or cut off, so each is called first."""
    alive = [node for node in ray.nodes() if node["Alive"]]
    # A machine that has rejoined is listed twice, until Ray gives up on its former self.
    newest = {
        (node["NodeManagerAddress"], node["NodeManagerPort"]): node["NodeID"]
        for node in sorted(alive, key=lambda node: node["Labels"].get(STAY_LABEL, ""))
    }
    answering = {newest[place] for place in probes.answering(newest, _PROBE)}
    return [
        RayNode(
            node["NodeID"],
            int(node["Resources"].get("CPU", 0)),
            int(node["Resources"].get("memory", 2**62)),
            node["NodeID"] in answering,
            tuple(x for x in node["Labels"].items() if x[0].startswith("skerry-has-")),
            tuple(
                name.replace(".", " ")
                for key, name in sorted(node["Labels"].items())
                if key.startswith("skerry-runs-")
            ),
            node["Labels"].get(STAY_LABEL, ""),
            _name_of(node),
        )
        for node in alive
    ]


def has_arrived(stay: str) -> bool:
    return any(node.stay == stay and node.answers for node in _nodes())


@_shared
def _groups() -> list[dict[str, Any]]:
    """Ray's own list has every group that there has ever been, and takes ever longer to read."""
    tables = map(placement_group_table, list(_made)) if _is_sole_user else None
    return [x for x in tables or placement_group_table().values() if x["state"] != "REMOVED"]


def be_sole_user() -> None:
    """Say that no other process makes placement groups on this cluster."""
    global _is_sole_user
    _is_sole_user = True


def _make(*arguments: Any, **options: Any) -> Any:
    _made.add(group := placement_group(*arguments, **options))
    return group


def _is_being_placed(table: dict[str, Any]) -> bool:
    is_scheduling = table["stats"]["scheduling_state"] in ("QUEUED", "SCHEDULING_STARTED")
    return is_scheduling or table["state"] == "PREPARED"


@_shared
def _free_cores() -> int:
    return int(ray.available_resources().get("CPU", 0))


def _claims() -> list[Claim]:
    """Ray lists nothing else of a group's that we could set, so its name carries the rest."""
    claims = []
    for group in _groups():
        if title := re.fullmatch(_TITLE, group["name"], re.DOTALL):
            bundles = tuple(int(bundle["CPU"]) for bundle in group["bundles"].values())
            is_held_back = title["excluded"] == _EVERY_MACHINE
            excluded = ("",) if is_held_back else tuple(title["excluded"].split())
            queued = group["stats"]["end_to_end_creation_latency_ms"] / 1000
            mesh = title["owner"], int(title["workers"]), float(title["since"])
            held, started = _cores_by_node(group), float(title["created"]) + queued
            wish = bundles, group["strategy"], excluded
            claims.append(Claim(*mesh, *wish, held, started, title["how"] == " lent"))
    return claims


def _has_room(shape: Shape) -> bool:
    if shape.shortage or _EVERY_MACHINE in shape.excluded:
        return False
    return fits(shape, _claims(), _nodes()) and _free_cores() >= sum(shape.bundles)


def meshes() -> tuple[MeshStatus, ...]:
    """An adopted mesh has a group on each of its machines."""
    names = {node["NodeID"]: _name_of(node) for node in ray.nodes()}
    held: dict[tuple[float, str, int], dict[str, int]] = {}
    for claim in _claims():
        cores = held.setdefault((claim.since, claim.owner, claim.workers), {})
        cores |= {names.get(key, key): n for key, n in claim.held.items()}
    return tuple(
        MeshStatus(owner, workers, time.time() - since, cores)
        for (since, owner, workers), cores in sorted(held.items())
    )


def others_wait() -> bool:
    free = sum(node.cores for node in _nodes() if node.answers)
    pending = (group for group in _groups() if group["state"] == "PENDING")
    waiting = (group for group in pending if not group["name"].endswith("] adopted"))
    return any(sum(b.get("CPU", 0) for b in g["bundles"].values()) <= free for g in waiting)


def idle_cores(
    request: Request, grant: Granted, booked: Counter[str]
) -> dict[str, tuple[int, int]]:
    """Return what a mesh could gain by asking again, if it has this grant and these cores `booked`.
    There is nothing while another mesh waits, or Ray's own tasks have some of the cores."""
    nodes, held = _nodes(), _held()
    is_busy = sum(x.cores for x in free_parts(nodes, held) if x.answers) > _free_cores()
    used = held - booked + Counter({x.id: x.cores for x in grant.offers})
    return {} if is_busy or others_wait() else idle_parts(request, nodes, used)


@contextlib.contextmanager
def booking(title: str, cores: int, labels: dict[str, str]) -> Iterator[None]:
    """Have Ray count cores that the mesh of this title has already, on the machine so labelled."""
    if not (parts := re.fullmatch(_TITLE, title, re.DOTALL)):
        raise wire.Garbled(f"{title!r:.40} is not the title of a mesh")
    name = f"{title[: parts.start('mark')]}{secrets.token_hex(8)} {parts['created']} [] adopted"
    group = _make([{"CPU": cores}], name=name, bundle_label_selector=[labels])
    try:
        yield
    finally:
        _remove_soon(group)


def _remove(group: Any, anyway: bool = False) -> bool:
    """Ray loses the cores of a group that is removed as it is being placed (its issue 64693).

    One removal can start the placing of another group, so they take turns.
    """
    with _removing:
        if _is_being_placed(placement_group_table(group)) and not anyway:
            return False
        remove_placement_group(group)
        _made.discard(group)
        time.sleep(_SETTLE)
    return True


def _remove_soon(group: Any) -> None:
    if not comes_true(partial(_remove, group), within=_PLACING, pause=_SETTLE):
        _remove(group, anyway=True)


def _name_of(node: dict[str, Any]) -> str:
    """Unless it was given a name, Ray calls a machine by its address."""
    name: str = node["NodeName"]
    is_given = name != node["NodeManagerAddress"] or STAY_LABEL in node["Labels"]
    return name if is_given else node["NodeManagerHostname"]


def _cores_by_node(group: dict[str, Any]) -> Counter[str]:
    cores: Counter[str] = Counter()
    for index, node in group["bundles_to_node_id"].items():
        if node and group["state"] != "PENDING":
            cores[node] += int(group["bundles"][index].get("CPU", 0))
    return cores


def _held() -> Counter[str]:
    return sum(map(_cores_by_node, _groups()), Counter[str]())


class RayGroup:
    def __init__(
        self, request: Request, new_pilots: Callable[[], NodePilots | _ActorPilots]
    ) -> None:
        self._pilots, self._new_pilots = new_pilots(), new_pilots
        self._size = request.workers, request.machines
        self._request, self._began = request, time.monotonic()
        self._since = round(time.time(), 3)
        self._title = f"skerry: {request.owner}, {request.workers} workers, since {self._since}"
        self._has_turn = request.fewest is not None  # a mesh that is recovering has had its turn
        self._is_lent = False
        self._in_vain, self._overlooked = Watchdog(_NOTICING), Watchdog(_OVERLOOKED)
        self._group: Any = None
        self._booked = Counter[str]()  # its cores, by machine's id
        self._coming: dict[str, float] = {}  # since when each machine could have taken a lost one's
        self._shape: Shape | None = None
        self._hosts: list[Host] = []
        self._answered: dict[str, float] = {}  # when Ray last did on each machine, once one is late
        self._offers: dict[Host, Offer] = {}
        self._state: Waiting | Granted | Ended = Waiting("")
        self._looked = 0.0
        self._blocked = self._began  # since when only running meshes have been in its way
        self._tenure = Tenure("", math.inf)

    def poll(self) -> Waiting | Granted | Ended:
        if isinstance(self._state, Waiting):
            self._state = self._start() if self._hosts else self._place(self._state)
        elif isinstance(self._state, Granted) and time.monotonic() > self._looked + _FRESH:
            self._state, self._looked = self._follow_ray(self._state), time.monotonic()
        return self._state

    def confirm(self, renewal: Renew) -> None:
        """Any call to the head will do: while it is silent, the driver's renewals go unanswered."""
        self._tenure.renew(renewal.lease)
        ray.util.list_named_actors()
        if renewal.positions:
            _positions[self._size] = renewal.positions

    def time_left(self) -> float:
        """A driver that is told of none checkpoints, and asks again when it next needs workers."""
        claims = _claims() if self._is_lent else []
        own = (x for x in claims if (x.owner, x.since) == (self._request.owner, self._since))
        return 0.0 if any(is_recalled(x, claims, _nodes(), time.time()) for x in own) else math.inf

    def is_wanted(self) -> bool:
        return others_wait()

    def idle_cores(self, lacking: int) -> dict[str, tuple[int, int]]:
        """Return none while Ray may be about to move a lost machine's cores to an idle one. That
        costs no restart, as asking again would."""
        assert isinstance(self._state, Granted) and self._shape
        idle, now = idle_cores(self._request, self._state, self._booked), time.monotonic()
        coming = could_be_moved_to(self._shape, self._state.offers, _nodes(), idle)
        self._coming = {key: self._coming.get(key, now) for key in coming}
        return {} if any(now < since + _MOVING for since in self._coming.values()) else idle

    def disown(self) -> None:
        if isinstance(self._pilots, NodePilots):
            self._pilots.hang_up()
            self._tenure = Tenure(self._tenure.title, self._tenure.lease)  # which nobody shares

    def release(self) -> None:
        self._tenure.is_over = True
        _closing.add(self)
        try:
            self._pilots.stop(_FREEING)
            if self._group:
                _remove_soon(self._group)
        finally:
            _closing.discard(self)
        self._group = None

    def _queue_again(self) -> Waiting:
        self.release()
        self._pilots, self._shape, self._hosts, self._offers = self._new_pilots(), None, [], {}
        self._looked = time.monotonic() + _FRESH  # The booking of those cores goes first.
        return Waiting("meshes that have outlived a head are being counted")

    def _place(self, state: Waiting) -> Waiting:
        now = time.monotonic()
        if now - self._looked < min((now - self._began) / 20, _FRESH):
            return state
        self._looked = now
        if self._group:
            if (table := placement_group_table(self._group))["state"] == "CREATED":
                self._launch(table)
                return Waiting("its machines are starting", placed=True)
            if _is_being_placed(table):  # It cannot be changed, so no machine need be called.
                return state
        shape = self._shape_now(now - self._began)
        first = [] if self._has_turn else self._going_first()
        self._has_turn = not first
        # One that has no lease must not be asked to give way.
        is_lent = bool(first) and self._tenure.lease < math.inf
        is_lent = is_lent and may_borrow(shape, first, _claims(), _nodes())
        if is_held_back := first and not is_lent:
            shape = shape._replace(excluded=(_EVERY_MACHINE,))
        elif not first and now - self._began < _NOTICING:  # Ray's own tasks may be in the way.
            shape = preferring(set(_positions.get(self._size, ())), shape, _nodes(), _held())
        if self._needs_a_new_group(shape, is_lent):
            if self._group and not _remove(self._group):
                return state
            self._is_lent = is_lent
            self._create(shape)
        self._shape = shape
        if is_held_back and not shape.shortage:
            return Waiting("a mesh that has waited longer goes first")
        if shape.shortage or now - self._began < _FRESH:
            return Waiting(shape.shortage or "Ray is placing it")
        capacity = sum(node.cores for node in _nodes() if node.answers)
        free = max(0, capacity - sum(_cores_by_node(group).total() for group in _groups()))
        return Waiting(f"it needs {sum(shape.bundles)} cores, and {free} of {capacity} are free")

    def _shape_now(self, waited: float) -> Shape:
        shape = shape_for(self._request, nodes := _nodes(), waited)
        if shape.shortage or _closing:
            self._blocked = time.monotonic()
        held = _held()
        if self._request.least:
            is_due = time.monotonic() > self._blocked + CROWD_AFTER and not _has_room(shape)
            smaller = shape_for(self._request, free_parts(nodes, held), waited) if is_due else shape
            return shape if smaller.shortage else smaller
        idle = sum(x.cores - held[x.id] for x in nodes if x.id not in shape.excluded)
        request = crowded(self._request, idle, time.monotonic() - self._blocked)
        return shape if request is self._request else shape_for(request, nodes, waited)

    def _going_first(self) -> list[Claim]:
        claims, now = _claims(), time.time()
        first = going_first(self._since, claims, _nodes(), now)
        helps = any(waiting_helps(claim, claims, _free_cores(), now) for claim in first)
        return first if first and not self._in_vain.expired(alive=helps) else []

    def _needs_a_new_group(self, shape: Shape, is_lent: bool) -> bool:
        """Ray times its next try at a group by the calendar, which may have been set back since."""
        is_same = self._shape and (shape[:3], is_lent) == (self._shape[:3], self._is_lent)
        return self._overlooked.expired(alive=not (is_same and _has_room(shape))) or not is_same

    def _create(self, shape: Shape) -> None:
        self._overlooked.feed()
        is_held_back = _EVERY_MACHINE in shape.excluded
        allowed = "nowhere" if is_held_back else f"!in({','.join(shape.excluded)})"
        selectors = [{"ray.io/node-id": allowed}] * len(shape.bundles)
        excluded = " ".join(key[:8] for key in shape.excluded)
        self._group = _make(
            [{"CPU": cores} for cores in shape.bundles],
            shape.strategy,
            name=f"{self._title} #{secrets.token_hex(4)} {time.time():.0f} [{excluded}]"
            + " lent" * self._is_lent,
            bundle_label_selector=selectors if shape.excluded else None,
        )

    def _launch(self, table: dict[str, Any]) -> None:
        bundles = {node: index for index, node in table["bundles_to_node_id"].items()}
        nodes = {node["NodeID"]: node for node in ray.nodes()}
        self._tenure = tenure_of(table["name"], self._tenure.lease)
        self._booked, known = _cores_by_node(table), {host.id for host in self._hosts}
        for key, cores in (x for x in self._booked.items() if x[0] not in known):
            node, resources = nodes[key], nodes[key]["Resources"]
            memory = resources.get("memory", 2**62)
            host = Host(key, _name_of(node), node["NodeManagerAddress"], cores, memory)
            inside = PlacementGroupSchedulingStrategy(self._group, bundles[key])
            self._pilots.start(self._request.key, host, node, inside, self._tenure)
            self._hosts.append(host)
        self._quiet, self._cold = Watchdog(self._request.patience), Watchdog(COLD_START)

    def _follow_ray(self, grant: Granted) -> Granted:
        """Ray moves a lost machine's cores to another, as soon as one has room. Start a pilot
        there, and return the grant with that machine in place of the lost one."""
        if _cores_by_node(table := placement_group_table(self._group)) != self._booked:
            self._launch(table)
        self._offers |= {host: x for host, x in self._pilots.news() if isinstance(x, Offer)}
        offers = sorted(
            (x for x in self._offers.values() if x.id in self._booked), key=_natural_order
        )
        spares = max(0, grant.spares + len(offers) - len(grant.offers))
        return grant._replace(offers=tuple(offers), spares=spares)

    def _start(self) -> Waiting | Granted | Ended:
        assert self._shape
        for host, answer in self._pilots.news():
            if isinstance(answer, Full):
                return self._queue_again()
            if isinstance(answer, Failed):
                return Ended(f"{host} failed to start: {answer.reason}", suspects=(host.id,))
            self._offers[host] = answer
            self._quiet.feed()
        late, spares = [x for x in self._hosts if x not in self._offers], self._shape.spares
        if late and time.monotonic() > self._looked + _FRESH:
            self._looked = time.monotonic()
            booked = _cores_by_node(placement_group_table(self._group))
            if len(lost := [x for x in late if x.id not in booked]) > spares:
                return Ended(
                    f"{lost[0]} was lost as it started", suspects=tuple(x.id for x in lost)
                )
        if late and not self._quiet.expired():
            return self._state
        if len(late) > spares:
            # Where Ray still answers, the machine is only busy, or its file system cold.
            self._answered |= {node.id: time.monotonic() for node in _nodes() if node.answers}
            lately = math.inf if self._cold.expired() else time.monotonic() - _LAPSE
            slow = {key for key, when in self._answered.items() if when > lately}
            if len(late := [host for host in late if host.id not in slow]) <= spares:
                return self._state
            names = ", ".join(map(str, late[:4]))
            reason = f"{names} did not start in {self._quiet.limit:g} s: paused, cut off or lost"
            return Ended(reason, suspects=tuple(host.id for host in late))
        offers = tuple(sorted(self._offers.values(), key=_natural_order))
        positions = _positions.get(self._size, ())
        title = self._tenure.title * self._pilots.outlive_holder
        return Granted(
            offers, spares - len(late), self._shape.instruction_sets, False, positions, title
        )


def _natural_order(offer: Offer) -> tuple[str, str]:
    return re.sub(r"\d+", lambda digits: digits[0].zfill(9), offer.name), offer.place[0]


def _refuse_pickles(event: str, arguments: tuple[Any, ...]) -> None:
    """An audit hook. Ray unpickles results and errors alike, which come from another account.

    A pickle can call only what it looks up by name, and every such look-up comes here. Ray then
    reports an error by its text.
    """
    if event == "pickle.find_class":
        raise pickle.UnpicklingError(f"the cluster sent a pickle of {'.'.join(arguments)}")


def _leave_current_folder() -> None:
    """Ray has every actor import from the folder where it was joined, which others may write to."""
    for name in filter(os.environ.get, _RAYS_FILES):
        os.environ[name] = os.path.abspath(os.environ[name])
    if os.readlink("/proc/self/cwd") != str(Path(skerry.__file__).resolve().parents[1]):
        os.chdir("/")


def _join_and_allocate(request: Request) -> RayGroup:
    _leave_current_folder()
    sys.addaudithook(_refuse_pickles)
    try:
        ray.init(sys.argv[1], log_to_driver=False, logging_level=logging.ERROR)
    except Exception as error:  # Ray raises many kinds
        raise ValueError(
            f"Ray could not be joined. This machine must be one of its nodes, and all must have "
            f"Skerry installed. Ray said:\n  {error}"
        ) from None
    return RayGroup(request, _ActorPilots)


def main() -> None:
    """A holder beside the driver. It uses whatever Ray settings the user's environment has."""
    holder.serve_process(_join_and_allocate)
