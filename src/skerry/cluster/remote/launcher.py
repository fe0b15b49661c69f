"""The driver's side: getting an allocation, seating the ranks on its machines, and keeping it."""

import contextlib
import itertools
import logging
import math
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from functools import cache

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from skerry.cluster import numerics
from skerry.cluster.failover.balance import Machine, assign
from skerry.cluster.hosts import Move
from skerry.cluster.launcher import FalseStart, Homes, Launcher
from skerry.cluster.messages import AgentInfo, AgentSettings, Failed
from skerry.cluster.remote import rank_assignment
from skerry.cluster.remote.allocation import ANSWER, Allocation, Engine, hang_up
from skerry.cluster.remote.ballast import SLOW_START
from skerry.cluster.remote.pilot import link_secret
from skerry.cluster.remote.protocol import (
    PILOT,
    Ended,
    Granted,
    Offer,
    Probe,
    Request,
    Starting,
    Waiting,
    connect,
)
from skerry.cluster.remote.spares import Spares
from skerry.errors import Cancelled, MeshError, misuse
from skerry.net.channel import Channel
from skerry.shipping.current_folder import open_folders
from skerry.shipping.environment.surroundings import import_path
from skerry.system import watchdog
from skerry.system.linux import allow_many_files
from skerry.system.threads import in_parallel

_log = logging.getLogger("skerry")

_LEAST_SILENCE = 10.0  # seconds; a head serves everyone, so a short deadline is not held to it
_START = 20.0  # seconds for a machine to start, however short the mesh's deadline
_SAY_AFTER, _SAY_AGAIN = 1.5, 10.0  # seconds before a wait is logged, and logged again
_SELDOM = 5.0  # seconds between questions about idle cores
_AT_ONCE = 1024  # pilots that are called together; any more would wait for a whole agent to start
_FUTILE = (
    ", and none of its work could be checkpointed, so the next would get no further. Give the job "
    "more time, or the mesh a store=, or call mesh.wait() between long steps"
)


class RemoteLauncher(Launcher):
    """After a failure it starts the workers again in the same allocation, if enough of it is left.

    Spares take the places of machines that are lost or blamed. Failing that it asks the engine
    again, or lets the machines that are left share the ranks.
    """

    def __init__(
        self, engine: Engine, request: Request, queue_timeout: float | None = None
    ) -> None:
        allow_many_files()  # it holds a link to every pilot
        self._engine, self._timeout = engine, queue_timeout
        self._key = X25519PrivateKey.generate()
        self._request = request._replace(key=self._key.public_key().public_bytes_raw())
        self._last_awake, self._waking_until = math.inf, -math.inf
        self._allocation: Allocation | None = None
        self._lock = threading.RLock()  # the session's thread and the analyst's both stop it
        self._links: dict[str, Channel] = {}  # to the pilots that have answered, by id
        self._positions: list[Offer] = []  # the machines that should have workers, in order of rank
        self._working: list[Offer] = []  # those that last did
        self._by_number: dict[int, Offer] = {}  # the same, with replacements in others' places
        self._homes: Homes | None = None  # once a load has told
        self._last_positions: Sequence[str] = ()  # until then, where chunks are likeliest to be
        self._blamed: set[str] = set()
        self._sample: dict[str, str] | None = None
        self._deadline = self._asked_queue = 0.0
        self._failed = self._closed = False
        self.instruction_set = request.instruction_set
        self.balance.min_cores, self.is_elastic = request.least, bool(request.least)
        self._makes_do = False  # It has given machines up to get others, so it waits for none.
        self._unscaled, self._known = request, set[str]()  # before any `want`; ids so far
        self._cores_wanted, self._lacks_since = request.slots, 0.0
        self._asked_for_idle = 0.0

    def start(self, secret: bytes, deadline: float) -> Sequence[AgentInfo]:
        self._deadline = deadline
        try:
            agents = self._start_agents(self._reuse() or self._allocate(), secret)
        except BaseException as error:
            # Only a recovery that lost another machine, or was cancelled, will use the allocation.
            self._failed = self._sample is not None and self._failed
            is_paused = isinstance(error, Cancelled) and self._offers
            if not (self._failed and (is_paused or isinstance(error, FalseStart))):
                self._give_back()
            self.stop()
            raise
        self._failed = False
        with self._lock:
            if allocation := self._allocation:
                allocation.renew(self._term, positions=tuple(offer.name for offer in self._working))
        self.trouble(renews=False)  # which learns when the allocation ends
        return agents

    def trouble(self, renews: bool = True) -> str | None:
        self._note_awake()
        lacking = self._lacking()
        with self._lock:
            if not (allocation := self._allocation):
                return None
            allocation.hear()
            if renews and not self._failed:
                asked = lacking if lacking and self._is_time_to_ask() else 0
                allocation.renew(self._term, ask_queue=self._watches_queue, lacking=asked)
            if not lacking:
                allocation.idle, self._lacks_since = {}, time.monotonic()
            self._note_machines(allocation)
            self.ends = allocation.ends
            return allocation.state.reason if isinstance(allocation.state, Ended) else None

    def _lacking(self) -> int:
        """Count the cores that the workers should have, and that the allocation does not."""
        if not (self.is_elastic and isinstance(self.hosts, Spares)):
            return 0
        fit = (x for x in self.hosts.machines().values() if not x.is_doubted)
        return max(0, self._cores_wanted - sum(x.cores for x in fit))

    def _is_time_to_ask(self) -> bool:
        """The head calls every machine to find the idle ones, so a lasting lack is seldom told."""
        now = time.monotonic()
        is_urgent = self.balance.waste > 0 or now < self._lacks_since + _SELDOM
        if is_time := is_urgent or now > self._asked_for_idle + _SELDOM:
            self._asked_for_idle = now
        return is_time

    def _note_machines(self, allocation: Allocation) -> None:
        for offer in (x for x in self._offers if x.id not in self._known):
            _log.info("skerry: %s has joined the mesh as a spare", _name(offer))
            self._known.add(offer.id)
            self.counts["new spares"] += 1
            allocation.idle = {}  # That may count the very cores that have come.
        idle = allocation.idle.items()
        self.balance.on_offer = {k: Machine(*x) for k, x in idle if k not in self._blamed}

    def probe(self) -> None:
        def probe(offer: Offer) -> None:
            with (
                contextlib.suppress(OSError, ValueError),
                contextlib.closing(self._link_to(offer)) as link,
            ):
                link.put(Probe(), ANSWER)
                speeds[offer.id] = link.take(Offer, ANSWER).speed

        speeds = dict[str, float]()
        in_parallel(
            probe, [x for x in self._offers if x.id not in self._blamed], _AT_ONCE, self.poll
        )
        self.balance.confirm(speeds)
        slow = {
            x.name: round(self.balance.speeds[x.id], 2)
            for x in self._offers
            if x.id in self.balance.speeds
        }
        _log.info("skerry: these machines have proved slow, with their speeds: %s", slow or "none")

    def prepare(self, move: Move) -> None:
        if move.is_held:
            self._positions = [x for x in self._offers if move.counts.get(x.id)] or self._positions
        else:
            self._makes_do = True

    def want(self, cores: int) -> int:
        request, workers = self._request, self._request.workers
        first = self._unscaled  # Each later request would otherwise divide the memory again.
        then, now = -(-workers // first.slots), -(-workers // cores)  # workers to a core
        memory, machines = first.memory * min(then, now) // then, min(first.machines, cores)
        self._request = request._replace(slots=cores, machines=machines, memory=memory)
        self._makes_do, self._cores_wanted = True, cores
        if self._failed:  # The machines that it has kept are of another number.
            self._give_back()
        self.balance.tolerated, self.is_elastic = workers / cores, True
        return request.slots

    def could_have_more(self) -> bool:
        with self._lock:  # What was idle some seconds ago may have been taken since.
            self.balance.on_offer, self._lacks_since = {}, time.monotonic()
            if self._allocation:
                self._allocation.idle = {}
        for _ in watchdog.attempts(ANSWER, pause=0.1):  # The holder is asked at the next tick.
            self.poll()
            if self.balance.on_offer or not (self._engine.is_quick and self._lacking()):
                return True
        return False

    def diagnose(self) -> Failed | None:
        with self._lock:
            if allocation := self._allocation:
                allocation.confirm(self._term, diagnose=True)
                if isinstance(ended := allocation.state, Waiting):
                    return Failed(ended.reason)  # The engine has yet to say how it ended.
                if isinstance(ended, Ended):
                    allocation.end_is_told = True
                    if ended.timed_out and self.is_futile:
                        return Failed(ended.reason + _FUTILE, lasting=True)
                    return Failed(ended.reason, lasting=ended.lasting)
            return None

    def was_evicted(self) -> bool:
        """So it was if the driver could not move on before a time limit, as it was suspended."""
        self.trouble(renews=False)
        has_slept = time.monotonic() < self._waking_until
        with self._lock:
            if has_slept and self._allocation:
                self._allocation.confirm(self._term, diagnose=True)
        state = self._allocation and self._allocation.state
        return isinstance(state, Ended) and (state.expired or (state.timed_out and has_slept))

    def _note_awake(self) -> None:
        """This is called at every tick, so a long gap means that the driver was suspended."""
        now, long = time.monotonic(), max(self._deadline, _LEAST_SILENCE)
        if now - self._last_awake > long:
            self._waking_until = now + long + 2 * ANSWER
        self._last_awake = now

    def others_are_queueing(self) -> bool:
        """The holder is asked with the next renewal, so the answer is a tick or two late."""
        was_asked = self._watches_queue
        self._asked_queue, allocation = time.monotonic(), self._allocation
        return was_asked and allocation is not None and allocation.wanted

    def note_failure(self, suspect: int | None) -> None:
        self._failed = True
        self._blamed |= {offer.id for k, offer in self._by_number.items() if k == suspect}

    def prefer(self, homes: Homes) -> bool:
        if not (offers := self._offers):
            return False
        self._homes = homes
        better = self._rearranged([x for x in offers if x.id not in self._blamed])
        is_home = self._is_home()
        now, then = (
            sum(not is_home(*x) for x in enumerate(row)) for row in (self._positions, better)
        )
        return 2 * then < now

    def stop(self) -> None:
        self.hosts.close()
        with self._lock:
            while self._links:
                hang_up(self._links.popitem()[1])
            if self._allocation and self._failed:
                self._allocation.renew(self._engine.keep_failed)
            else:
                self._give_back()

    def close(self) -> None:
        self._closed, self._failed = True, False
        self.stop()

    @property
    def _term(self) -> float:
        """A driver that is awake gives way by itself, sooner, and with a checkpoint."""
        return self.lease + self._deadline

    @property
    def _watches_queue(self) -> bool:
        return time.monotonic() < self._asked_queue + ANSWER

    @property
    def _offers(self) -> Sequence[Offer]:
        """The machines that the holder has now."""
        state = self._allocation and self._allocation.state
        offers = state.offers if isinstance(state, Granted) else ()
        return [x for x in offers if x.id in self._known or not self._objection(x)]

    def _renew(self) -> None:
        self._note_awake()
        self.poll()
        if allocation := self._allocation:
            allocation.renew(self._term)

    def _give_back(self) -> None:
        with self._lock:
            allocation, self._allocation = self._allocation, None
            if allocation:
                allocation.close()

    def _reuse(self) -> list[Offer]:
        """The machines for a recovery, or none if a new allocation is needed."""
        if not ((allocation := self._allocation) and allocation.confirm(self._term)):
            return []
        self._call([offer for offer in self._offers if offer.id not in self._blamed], ANSWER)
        if len(assigned := self._position()) < len(self._positions):
            if self._engine.is_quick:
                return []
            if not self._has_memory(assigned):  # A machine that was blamed may be sound again.
                self._call([offer for offer in self._offers if offer.id in self._blamed], ANSWER)
                assigned = self._position()
            if not self._has_memory(assigned):
                allocation.confirm(self._term, diagnose=True)  # It may just have ended.
                return []
            if len(assigned) < len(self._positions):
                _log.warning("skerry: no spare is left, so %d machines go on alone", len(assigned))
        elif self._engine.is_quick and sum(x.cores for x in assigned) < self._request.slots:
            shares = self._shares(assigned)
            if any(x.memory < self.memory_needed * len(ranks) for x, ranks in shares):
                return []  # It made do with these, and more may have come free since.
        return assigned

    def _has_memory(self, offers: Sequence[Offer]) -> bool:
        request = self._request
        needed = max(self.memory_needed, request.memory * request.slots // request.workers)
        shares = self._shares(offers) if sum(x.cores for x in offers) >= request.least else []
        return bool(shares) and all(o.memory >= needed * len(ranks) for o, ranks in shares)

    def _raise_if_cancelled(self) -> None:
        """An allocation that somebody has cancelled is not replaced until the user has heard so."""
        if self.recovers_unasked and self._allocation and not self._allocation.end_is_told:
            with contextlib.suppress(FalseStart):  # It ended in some other way.
                self._await_grant(self._allocation)

    def _allocate(self) -> list[Offer]:
        if self._allocation and not self._engine.is_quick:
            self._allocation.leave(self._term)
        self._raise_if_cancelled()
        self._give_back()
        fewest = self._fewest_slots() if self._failed and self._sample else None
        will_do = self._fewest_slots() if self._makes_do else 0
        request = self._request._replace(
            instruction_set=self.instruction_set,
            fewest=fewest,
            least=self._request.least or will_do,
            avoid=tuple(sorted(self._blamed)),
            may_crowd=not self._sample,
            patience=max(_START, self._deadline),
        )
        silence = max(self._deadline, _LEAST_SILENCE) + 4 * watchdog.TICK
        self._allocation = allocation = Allocation(self._engine, request, silence)
        allocation.renew(self._term)
        grant = self._await_grant(allocation)
        allocation.renew(self._term)
        self._last_awake, self._waking_until = time.monotonic(), -math.inf
        self.can_renew = not grant.has_driver
        self._agree(grant)
        if (cores := sum(offer.cores for offer in grant.offers)) < request.slots:
            _log.warning("skerry: %s shares %d of the cores, and their memory", self._what, cores)
        self._positions = list(grant.offers[: len(grant.offers) - grant.spares][: request.workers])
        self._last_positions, self._known = grant.positions, {x.id for x in grant.offers}
        self._cores_wanted = max(request.slots, cores := sum(x.cores for x in self._positions))
        loads = (len(ranks) / x.cores for x, ranks in _by_cores(request.workers, self._positions))
        self.balance.tolerated = (
            max(loads) if cores >= request.slots else request.workers / request.slots
        )
        self._blamed -= {offer.id for offer in grant.offers}
        self._call(grant.offers, request.patience)
        if len(assigned := self._position()) < len(self._positions):
            silent = next(offer for offer in self._positions if offer.id in self._blamed)
            self._raise_if_ended(unreachable=(silent.id,))
            raise self._false_start(f"{_name(silent)} did not answer: paused, cut off or lost")
        return assigned

    def _fewest_slots(self) -> int:
        """All but one machine's, or more if their memory would be too little."""
        request, cores = self._request, [offer.cores for offer in self._working]
        slots = min(request.slots, sum(cores))
        left = slots * (sum(cores) - max(cores)) // sum(cores)
        each = sum(offer.memory for offer in self._working) // slots
        enough = -(-request.workers * self.memory_needed // max(1, each))
        return min(request.slots, max(1, left, enough))

    def _await_grant(self, allocation: Allocation) -> Granted:
        ticker, began = watchdog.Ticker(), time.monotonic()
        said, say_at = "", began + _SAY_AFTER
        while isinstance(state := allocation.state, Waiting):
            if self._closed:
                raise misuse("the mesh was closed while it waited for machines")
            self.poll()
            now = time.monotonic()
            if not state.placed and self._timeout is not None and now - began > self._timeout:
                raise misuse(  # To try again would be to wait longer than was asked.
                    f"gave up waiting for {self._what} after {self._timeout:g} s: {state.reason}"
                )
            if not state.placed and state.reason != said and now >= say_at:
                _log.warning("waiting for %s: %s", self._what, state.reason)
                said, say_at = state.reason, now + min(_SAY_AGAIN, (now - began) / 2)
            if ticker.tick():
                allocation.renew(self._term)
            allocation.hear(within=0.1)
        if isinstance(state, Ended):
            raise self._refusal(state)
        if not 0 <= state.spares < len(state.offers) or min(o.cores for o in state.offers) < 1:
            raise self._false_start("it was granted no machines")
        return state

    def _raise_if_ended(self, unreachable: tuple[str, ...] = ()) -> None:
        """A pilot is missing, and the engine may know why."""
        if allocation := self._allocation:
            allocation.confirm(self._term, diagnose=True, unreachable=unreachable)
            if isinstance(allocation.state, Ended):
                raise self._refusal(allocation.state) from None
            self._raise_if_cancelled()

    def _refusal(self, ended: Ended) -> MeshError:
        self._blamed.update(ended.suspects)
        error = self._false_start(ended.reason)
        return misuse(*error.args) if ended.lasting else error

    def _agree(self, grant: Granted) -> None:
        """Every machine must have the driver's software, and run one instruction set."""
        # Each machine lists its sets from the best down, and of equals `max` takes the first.
        support = Counter(name for offer in grant.offers for name in offer.instruction_sets)
        allowed = [name for name in support if name in grant.instruction_sets] or list(support)
        chosen = self.instruction_set or max(allowed, key=support.__getitem__, default="")
        for objection in filter(None, (self._objection(x, chosen) for x in grant.offers)):
            raise misuse(objection)
        self.instruction_set = chosen

    def _objection(self, offer: Offer, instruction_set: str | None = None) -> str | None:
        """Say why a machine could give other bits than the mesh's, if it could."""
        ours, chosen = self._request.versions, instruction_set or self.instruction_set
        for name in numerics.difference(ours, ours | offer.versions):
            return (
                f"{_name(offer)} has {name} {offer.versions.get(name)}, and the driver has "
                f"{ours[name]}. Install the same on both"
            )
        if chosen not in offer.instruction_sets:
            return (
                f"{_name(offer)} cannot run {chosen}, only {', '.join(offer.instruction_sets)}."
                f" Open the mesh with an instruction_set that every machine has"
            )
        return None

    def _call(self, offers: Sequence[Offer], patience: float) -> None:
        """Make new links to these pilots, and blame those that do not answer."""

        def call(offer: Offer) -> None:
            if old := self._links.pop(offer.id, None):
                hang_up(old)
            try:
                self._links[offer.id] = self._link_to(offer, patience)
            except (OSError, ValueError):
                self._blamed.add(offer.id)

        in_parallel(call, offers, _AT_ONCE, self._renew)

    def _link_to(self, offer: Offer, patience: float = ANSWER) -> Channel:
        return connect(offer.place, link_secret(self._key, offer.key), PILOT, patience)

    def _position(self) -> list[Offer]:
        """A spare takes a lost machine's place, unless the chunks call for another order."""
        linked = [offer for offer in self._offers if offer.id in self._links]
        taken = {position.id for position in self._positions}
        spares = iter([offer for offer in linked if offer.id not in taken])
        self._positions = [x if x.id in self._links else next(spares, x) for x in self._positions]
        self._positions = self._rearranged(linked)
        return [position for position in self._positions if position.id in self._links]

    def _rearranged(self, offers: Sequence[Offer]) -> list[Offer]:
        """Slow machines become the spares, and ranks go where their chunks are."""
        offers = [x for x in offers if x.id not in self.balance.speeds or x in self._positions]
        spares = max(0, len(offers) - len(self._positions))
        slow = rank_assignment.too_slow(offers, spares, bool(self._homes or self._last_positions))
        return rank_assignment.assigned(
            self._positions, [x for x in offers if x not in slow], self._is_home()
        )

    def _is_home(self) -> Callable[[int, Offer], bool]:
        """Whether a machine has the chunks of most of a position's ranks."""
        ranks = {x.id: share for x, share in self._shares(self._positions)}
        by_position = [ranks.get(position.id, range(0)) for position in self._positions]
        position_of = {rank: k for k, share in enumerate(by_position) for rank in share}
        before = dict(zip(self._last_positions, ranks.values(), strict=False))
        homes = self._homes or (lambda machine: before.get(machine, ()))

        @cache
        def positions_for(machine: str) -> set[int]:
            counts = Counter(position_of[rank] for rank in homes(machine) if rank in position_of)
            return {k for k, count in counts.items() if 2 * count > len(by_position[k])}

        return lambda k, offer: k in positions_for(offer.name)

    def _shares(self, offers: Sequence[Offer]) -> list[tuple[Offer, range]]:
        """Consecutive ranks share a machine, so the mesh's last axis is its cheapest."""
        workers, speeds = self._request.workers, self.balance.speeds
        if not any(x.id in speeds for x in offers):
            return list(_by_cores(workers, offers))
        even = Counter({x.id: len(ranks) for x, ranks in _by_cores(workers, offers)})
        machines = {
            x.id: Machine(x.cores, x.memory, even[x.id], speeds.get(x.id, 1)) for x in offers
        }
        counts = assign(machines, self.ledger.high_water, tolerated=0) or even
        ends = itertools.accumulate((counts[x.id] for x in offers), initial=0)
        return [(x, range(a, b)) for x, (a, b) in zip(offers, itertools.pairwise(ends)) if a < b]

    def _start_agents(self, assigned: list[Offer], secret: bytes) -> list[AgentInfo]:
        shares = self._shares(assigned)
        self._working, path = [offer for offer, _ in shares], import_path()
        self._by_number, folders = dict(enumerate(self._working)), open_folders()
        settings = [
            AgentSettings(
                *(machine, tuple(ranks), offer.place[0], secret, self._deadline, path, offer.name),
                ports=offer.ports,
                instruction_set=self.instruction_set,
                preload=self.preload,
                memory=offer.memory,
                cores=offer.cores // len(ranks),
                hash_seed=numerics.HASH_SEED,
                source=numerics.SOURCE,
                open_folders=folders,
                ballast=offer.memory * (len(shares) >= SLOW_START),
            )
            for machine, (offer, ranks) in enumerate(shares)
        ]
        try:
            agents = in_parallel(self._start_agent, settings, _AT_ONCE, self._renew)
        except FalseStart:
            self._raise_if_ended()
            raise
        self._check_numerics(agents)
        self.memory_per_worker = min(offer.memory // len(ranks) for offer, ranks in shares)
        # A recovery can ask for no more than the first machines had to give.
        each = self.memory_per_worker * -(-self._request.workers // self._request.slots)
        if not (self._request.least or self._makes_do or self.balance.speeds):
            self._request = self._request._replace(memory=min(self._request.memory, each))
            if self._request.slots == self._unscaled.slots:
                self._unscaled = self._unscaled._replace(memory=self._request.memory)
        working = {offer.id for offer in self._working}
        self.hosts = Spares(
            [(own, x, self._links.get(x.id)) for own, x in zip(settings, self._working)],
            *(lambda: self._offers, self._by_number, self._blamed, self._link_to, self._ask_pilot),
            *(agents[0].sample, self.ledger, self.balance),
            idle=[link for id_, link in self._links.copy().items() if id_ not in working],
        )
        return agents

    def _start_agent(self, settings: AgentSettings) -> AgentInfo:
        link = self._links.get((offer := self._working[settings.machine]).id)
        answer = self._ask_pilot(link, settings) if link else Failed("the mesh has been closed")
        if isinstance(answer, AgentInfo):
            return answer
        self._blamed.add(offer.id)
        raise self._false_start(f"{_name(offer)} failed to start: {answer.reason}")

    def _ask_pilot(self, link: Channel, settings: AgentSettings) -> AgentInfo | Failed:
        answer: AgentInfo | Failed | Starting = Starting()
        try:
            link.put(settings, patience := max(_START, self._deadline))
            while isinstance(answer, Starting):
                answer = link.take(AgentInfo | Failed | Starting, patience)
        except OSError as error:
            answer = Failed(f"its pilot has ended or is out of reach: {error}")
        if isinstance(answer, AgentInfo):
            if (answer.machine, tuple(answer.workers)) == (settings.machine, settings.ranks):
                return answer
            answer = Failed("it started other workers than were asked for")
        return answer

    def _check_numerics(self, agents: Sequence[AgentInfo]) -> None:
        """Every agent must give the bits that the first one did, in this or an earlier start."""
        sample = self._sample or agents[0].sample
        for agent in agents:
            if names := numerics.difference(sample, agent.sample):
                other = "the mesh did before" if self._sample else f"machine {agents[0].name}"
                self._blamed.add(self._working[agent.machine].id)
                raise MeshError(
                    f"machine {agent.name} gives other bits than {other} for {', '.join(names)}, "
                    f"though both use {self.instruction_set}. Install the same NumPy and C library "
                    f"on both, or pin an older instruction_set"
                )
        self._sample = sample

    @property
    def _what(self) -> str:
        return f"a mesh of {self._request.workers} workers {self._engine.name}"

    def _false_start(self, reason: str) -> FalseStart:
        return FalseStart(f"{self._what} could not start: {reason}")


def _by_cores(workers: int, offers: Sequence[Offer]) -> Iterator[tuple[Offer, range]]:
    before, total = 0, sum(offer.cores for offer in offers)
    for offer in offers:
        if ranks := range(before * workers // total, (before + offer.cores) * workers // total):
            yield offer, ranks
        before += offer.cores


def _name(offer: Offer) -> str:
    return f"machine {offer.name} ({offer.place[0]})"
