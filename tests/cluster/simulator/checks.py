"""What must hold after every step of the driver, and at the end of a run.

Ownership is taken from the orders on the wire, and progress from the workers themselves. Only
`states` and `_counted` look inside the library.
"""

from skerry.cluster.failover.states import Fencing, OnTrial
from skerry.cluster.messages import Promote
from skerry.net import wire
from tests.cluster.simulator.machines import LIMIT

PROMISE = 30.0  # seconds from a fault until everyone has raised
# The longest waits are for a cut link, which gets four deadlines, and for several dead spares.
_WELL_INTO = 8.0  # seconds
_STALL = 100.0
_CLEARING_UP = 120.0  # seconds for which a machine that is cut off may outlive a recovering mesh


def states(session):
    """Name the state of each replacement that is under way, by its replacements' generation."""
    return {own.generation: _state(own) for own in session.failover.replacements}


def _state(own):
    if own.is_promoted:
        is_fencing = isinstance(own.progress, Fencing)
        return "fencing" if is_fencing else "held" if own.is_held else "catching up"
    if not own.team:
        return "launching after a loss" if own.cause else "launching"
    return "given up" if own.cause else "on trial" if type(own.verdict) is OnTrial else "shadowing"


def _counted(session):
    return [child for child in session._relay.agents if child.is_counted]


class Checks:
    def __init__(self, world):
        self._world, self._scheduler = world, world.scheduler
        self._require = world.scheduler.require
        self.owners = dict.fromkeys(range(world.ranks), 0)  # each rank's generation
        self._owners_at = {}  # as each batch was finished
        self._finished, self._seen, self._states = 0, None, {}
        self._progress_at = self._stepped_at = 0.0
        self.failed_at = self.fatal_at = None
        self.promoted_at, self.has_shed = [], False
        world.scheduler.after_step = self._after_step
        world.trace.watchers.append(self._see_order)

    def note_progress(self):
        self._progress_at = self._scheduler.now

    def note_fatal_fault(self):
        if self.fatal_at is None and self.failed_at is None:
            self.fatal_at = self._scheduler.now

    def replies(self, number, replies):
        """The script has been given these, for this batch."""
        self._see_batches()
        wanted = {rank: (own, number) for rank, own in self._owners_at[number].items()}
        wrong = {k: replies.get(k) for k in wanted if replies.get(k) != wanted[k]}
        self._require(not wrong, f"replies to batch {number} are stale or missing: {wrong}")

    def handover(self, worker, handover):
        """A replacement must learn what each of its surviving neighbours has had from its rank."""
        receivers = {receiver for sender, receiver, _ in handover.tallies if sender == worker.rank}
        for rank in {(worker.rank + step) % self._world.ranks for step in (-1, 1)} - receivers:
            self._require(self.owners[rank], f"{worker.name} has no tally from rank {rank}")

    def save_again(self, worker, seconds):
        """A machine is replaced well into a save only if it would have finished later."""
        epoch, now = self._world.session.failover.epoch, self._scheduler.now
        if epoch and self._world.scenario.promise and len(self._world.scenario.faults) == 1:
            began, promoted = now - epoch.seconds_after(now, epoch.finished), self.promoted_at[-1]
            if promoted - began > _WELL_INTO:
                self._world.trace.reach("a machine is left behind in a save")
                is_worth_it = self._world.workers[worker.rank, 0].ends > promoted + seconds
                self._require(is_worth_it, f"{worker.name} begins a save again, for no gain")

    def loan(self, worker, work):
        """Only a replacement borrows cores, and its agent no more than its machine has."""
        self._require(worker.generation, f"{worker.name} borrows cores, and is no successor")
        wanted = work.cores * len(worker.agent.children)
        is_within = wanted <= self._world.scenario.ranks_each
        self._require(is_within, f"{worker.name} borrows more cores than there are")
        if work.cores > 1:
            self._world.trace.reach("a replacement borrows cores")

    def move(self, move):
        """A restart must keep every rank, and give a slow machine fewer than any other."""
        self._require(sum(move.counts.values()) == self._world.ranks, "a move loses a rank")
        hosts = {x.name: x for x in self._world.cluster.machines}
        if slow := [n for key, n in move.counts.items() if hosts[key].slowness > 1]:
            self.has_shed = max(slow) < self._world.scenario.ranks_each

    def _see_order(self, kind, framed):
        if kind == "Promote":
            self._see_batches()
            workers = wire.parse(framed, Promote).workers.items()
            if new := {k: x.generation for k, x in workers if x.generation > self.owners[k]}:
                self.owners = self.owners | new
                self.promoted_at.append(self._scheduler.now)

    def _after_step(self, process):
        world, now = self._world, self._scheduler.now
        if process is not world.driver or not (session := world.session):
            return
        if session.failure:
            self.failed_at = now if self.failed_at is None else self.failed_at
            return
        self._see_batches()
        self._see_owners(session)
        self._see_waits(session, now)
        if world.scenario.is_elastic:
            self.most_ranks = max(world.cluster.ranks_by_host().values(), default=0)

    def _see_batches(self):
        while self._finished < self._world.session.finished:
            self._finished = number = self._finished + 1
            self._owners_at[number] = self.owners
            late = [x for x in self.owners.items() if self._world.workers[x].finished < number]
            self._require(not late, f"batch {number} counts as finished without the owners {late}")

    def _see_owners(self, session):
        agents, counted = session.agents, _counted(session)
        if self._seen == (seen := (id(agents), id(self.owners), counted)):
            return
        self._seen = seen
        listed = sorted((rank, x.generation) for x in agents for rank in x.workers)
        self._require(listed == sorted(self.owners.items()), "a rank has no owner, or has two")
        keys, current = [child.key for child in counted], {x.key for x in agents}
        is_sound = len(keys) == len({*keys}) and current >= {*keys}
        self._require(is_sound, "a replaced agent is counted, or one is counted twice")
        uncounted = {key for key in current if key[1]} - {*keys}
        self._require(not uncounted, f"the promoted agents {uncounted} are not counted")

    def _see_waits(self, session, now):
        """Time for which the driver was paused does not count."""
        was_paused, self._stepped_at = now - self._stepped_at > 2, now
        found = states(session)
        if found != self._states or was_paused:
            for generation, state in found.items():
                self._world.trace.reach(f"a replacement is {state}")
                if self._states.get(generation) != state:
                    self._world.trace.note(f"replacement {generation} is {state}")
            self._states, self._progress_at = found, now
        # A trial ends by its own clock, and a held replacement waits for the script.
        if not (session.busy or {*found.values()} - {"on trial", "held"}):
            self._progress_at = now
        if now - self._progress_at > _STALL:
            self._require(False, f"a wait has no deadline, with replacements {found}")

    def at_rest(self, session):
        """The job has ended well, and no replacement is under way."""
        held = {x.info.key for x in self._world.cluster.wanted()}
        strays = held - {x.key for x in session.agents}
        self._require(not strays, f"the agents {strays} were never dismissed")
        cluster, each = self._world.cluster, self._world.scenario.ranks_each
        cluster.require_room()
        is_spread = max(cluster.ranks_by_host().values()) <= each
        self._require(not is_spread or cluster.ledger.limit == LIMIT, "the limit stays lowered")

    def survivors(self):
        """The agents that should end with the mesh. One that nobody called is its pilot's care."""
        return [x for x in self._world.agents.values() if x.process.runs and x._parent]

    def limit_for_ending(self):
        """When the script must have raised, and every agent that can run must have ended."""
        if self.fatal_at is not None and not self._world.scenario.recovers:
            return self.fatal_at + PROMISE
        return None if self.failed_at is None else self.failed_at + _CLEARING_UP
