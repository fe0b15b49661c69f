"""A simulated worker. It waits for its two neighbours, by the rules of `skerry.net.logged`."""

import random
from collections import deque

from skerry.cluster.messages import (
    FROM_ABOVE,
    Done,
    Failed,
    Fenced,
    Handover,
    Heartbeat,
    Promote,
    Reading,
    Start,
    Work,
)
from skerry.net import values
from skerry.net.message_log import Tally
from skerry.net.transport import UNPROMOTED
from skerry.net.wire import frame
from skerry.system.watchdog import TICK, Watchdog
from skerry.worker.context import Slot, State
from skerry.worker.repeating import BLANK, Note
from tests.cluster.simulator.scheduler import Process

# The kinds of batch. Only the first needs other ranks.
EXCHANGE, LOCAL, FUNCTION, AUDIT, PROLOGUE = (
    b"exchange",
    b"local",
    b"function",
    b"audit",
    b"prologue",
)
SAVE = b"save"
_SECONDS = {EXCHANGE: 1.0, LOCAL: 0.3, FUNCTION: 0.5, AUDIT: 0.5, PROLOGUE: 0.5, SAVE: 15.0}


class Board(list):
    """The page that a worker shares with its agent."""

    def __setitem__(self, slot, value):
        super().__setitem__(slot, value)
        if slot == Slot.CANCELLED:
            self.on_cancel()


class Worker(Process):
    """It also stands in for its agent's `WorkerMonitor`."""

    def __init__(self, world, agent, settings, rank):
        super().__init__(f"rank {rank}.{settings.generation}", agent.host)
        self._world, self._scheduler, self.agent = world, world.scheduler, agent
        self.rank, self.generation, self._deadline = rank, settings.generation, settings.deadline
        self._neighbours = sorted({(rank - 1) % world.ranks, (rank + 1) % world.ranks} - {rank})
        self._random = random.Random(f"{world.seed} {self.name}")
        self.board = Board([0] * len(Slot))
        self.board.on_cancel = self.nudge
        (self.link, self._link), (self.aside, self._aside) = (
            world.network.link(agent, self) for _ in range(2)
        )
        self._link.poller = self._aside.poller = self
        self._start, self._endpoints, self._todo = None, {}, deque()
        self._work, self._computing_since, self._busy, self._epoch = None, None, 0.0, 0
        self._wrote, self._filed, self._seconds = 0.0, 0, 0.0
        self._awaited, self._silent_since, self._told_broken = None, None, set()
        self.begun = self.finished = -1
        self.ends = 0.0  # when it has finished computing its latest batch, or would have
        self.was_shot = False  # If not, its death is only the effect of something else.
        self.has_log, self._has_advanced, self._has_handover = True, False, False
        self._watchdog = Watchdog(settings.deadline, slack=TICK)

    def note(self, _):
        """As a poller, it is told that a message has come."""
        self.nudge()

    def unregister(self, channel):
        channel.poller = None

    def nudge(self):
        self._scheduler.after(0, self, self._step)

    def poll(self):
        """As `WorkerMonitor.poll`."""
        if self._watchdog.expired(alive=self.runs):
            return Failed(f"{self.name} has been stopped for {self._deadline:g} s")
        now, since = self._scheduler.now, self._computing_since
        is_computing = since is not None and self.runs
        progress, self._has_advanced = self._has_advanced or is_computing, False
        busy = self._busy + (now - since if since is not None else 0.0)
        state = State.WORKING if since is not None else State.WAITING if self._work else State.IDLE
        peer, silence = self._awaited or 0, self._silence()
        doubts = {"cut": peer if silence > self._deadline else -1}
        doubts["doubted"] = peer if silence > 2 * TICK else -1
        own = self.rank, int(state), bool(self.pauses), 0, peer, float(self.finished), self.begun
        reading = Reading(*own, 0, 0, round(busy, 2), 0.0, 0, 0.0, 0.0, 0.0, 0.0, **doubts)
        saving = busy - self._busy if is_computing and self._is_saving else 0.0
        self._filed = int(1000 * saving / self._seconds) if saving else self._filed
        reading = reading._replace(filed=self._filed, wrote=round(self._wrote + saving, 2))
        reading = reading._replace(busy_now=float(is_computing), stolen=self.host.stolen)
        return Heartbeat(progress, (reading,))

    @property
    def _is_saving(self):
        return self._work.batch == SAVE

    def _silence(self):
        return 0.0 if self._silent_since is None else self._scheduler.now - self._silent_since

    def _step(self):
        try:
            self._todo += self._link.receive(FROM_ABOVE)
            while self._todo and not self._work:
                self._obey(self._todo.popleft())
            for order in self._aside.receive(Promote) if self._start else ():
                self._fence(order)
        except ConnectionResetError:
            return self._world.kill(self)
        if self._work and self.board[Slot.CANCELLED] >= self.begun and self.board[Slot.LIMIT] >= 0:
            self._world.trace.reach("a worker abandons a batch")
            self._finish(self._work)
        elif self._work and self._computing_since is None and self._has_messages():
            self._computing_since, self.board[Slot.STATE] = self._scheduler.now, State.WORKING
            seconds = _SECONDS.get(self._work.batch, 0.0) * self._random.uniform(0.9, 1.1)
            seconds *= self.host.slowness * self._crowding()
            self._seconds, self.ends = seconds, self._scheduler.now + seconds
            self._scheduler.after(seconds, self, self._finish, self._work)

    def _crowding(self):
        if not (scenario := self._world.scenario).is_elastic:
            return 1
        return max(1, self._world.cluster.ranks_by_host()[self.host] / scenario.ranks_each)

    def _obey(self, message):
        if isinstance(message, Start):
            ranks, agents = {self.rank, *self._neighbours}, message.agents
            self._endpoints = {k: x.workers[k] for x in agents for k in ranks if k in x.workers}
            self._start, self.finished = message._replace(agents=()), message.number
            self._send(Done(message.number, {self.rank: values.encode((0, 0, 0, 0))}))
        elif isinstance(message, Promote):
            self._promote(message)
        elif isinstance(message, Handover):
            self._has_handover = True
            self._world.checks.handover(self, message)
        elif isinstance(message, Work):
            self._begin(message)

    def _promote(self, order):
        for rank in order.workers.keys() & self._endpoints.keys():
            if order.workers[rank].supersedes(self._endpoints[rank]):
                self._endpoints[rank] = order.workers[rank]

    def _fence(self, order):
        self._promote(order)
        tallies = {rank: Tally() for rank in self._neighbours if rank in order.workers}
        promoted = max(x.generation for x in order.workers.values())
        self._aside.send(frame(Fenced(promoted, self.rank, self.generation, tallies, [])))

    def _begin(self, work):
        require, who = self._scheduler.require, f"{self.name}, at batch {work.number},"
        require(work.number == self.finished + 1, f"{who} had finished batch {self.finished}")
        if self.generation:
            is_promoted = self._endpoints[self.rank].repeats != UNPROMOTED
            require(work.notes is not None or self._has_handover, f"{who} has had no handover")
            require(work.batch != FUNCTION or is_promoted, f"{who} runs a function too soon")
            if work.batch == SAVE and is_promoted:
                self._world.checks.save_again(self, _SECONDS[SAVE])
        if work.cores:
            self._world.checks.loan(self, work)
        if work.epoch != self._epoch:
            self._epoch, self.has_log = work.epoch, bool(work.epoch)
        self._work, self.begun, self.board[Slot.BATCH] = work, work.number, work.number
        self.board[Slot.ENTERED], self._filed = work.number, 0
        self._world.wake_neighbours(self.rank)

    def _has_messages(self):
        """Whether both neighbours' messages have come. If not, it notes whom it waits for."""
        for rank in self._neighbours if self._work.batch == EXCHANGE else ():
            if not self._has_message(rank):
                self._awaited = rank
                self._world.waiting[rank][self] = None
                return False
        self._awaited = self._silent_since = None
        return True

    def _has_message(self, rank):
        endpoint, own = self._endpoints[rank], self._endpoints[self.rank]
        sender = self._world.workers[rank, endpoint.generation]
        has_sent = sender.begun >= self.begun
        is_joined = self._world.network.joins(self.host, sender.host)
        if sender.agent is self.agent:
            return has_sent
        if self.begun <= max(endpoint.repeats, own.repeats):  # It comes from the sender's log.
            self._silent_since = None
            if has_sent and is_joined and sender.runs and not sender.has_log:
                self._fail(Failed(f"{sender.name} has not kept its messages", secondhand=True))
                return False
            return has_sent and is_joined and sender.runs
        ends = own.machine, endpoint.machine
        if not is_joined:
            self._wait_on_silent_link(rank, ends)
            return False
        self._silent_since = None
        if not has_sent and sender.is_dead and sender not in self._told_broken:
            self._told_broken.add(sender)
            broke = Failed(f"{self.name}: its link to rank {rank} broke", 0, True, ends=ends)
            if self._start.keeps_logs and self.has_log:
                self._aside.send(frame(broke._replace(about=(ends[1], endpoint.generation))))
            else:
                self._fail(broke)
        return has_sent

    def _wait_on_silent_link(self, rank, ends):
        if self._silent_since is None:
            self._silent_since = self._scheduler.now
            self._scheduler.after(self._deadline + 0.01, self, self._step)
        elif self._silence() > self._deadline and not self._start.awaits_links:
            reason = f"{self.name}: its link to rank {rank} is cut"
            self._fail(Failed(reason, 0, True, False, ends[1], ends))

    def _finish(self, work):
        if work is not self._work:
            return
        if self.host.is_sick and self is self.agent.children[0]:
            self.was_shot = True
            return self._world.kill(self)
        if self._computing_since is not None:
            self._busy += (seconds := self._scheduler.now - self._computing_since)
            self._wrote += seconds * self._is_saving
            self._filed = 1000 * self._is_saving
        self._work = self._computing_since = self._awaited = self._silent_since = None
        self.finished, self._has_advanced, self.board[Slot.STATE] = work.number, True, State.IDLE
        self._world.checks.note_progress()
        note = Note(
            awaits_verdict=work.batch == AUDIT,
            why_no_log="" if self.has_log else ": its disk has failed",
            runs_users_code=work.batch == FUNCTION,
        )
        notes = {self.rank: note} if work.epoch and note != BLANK else {}
        reply = values.encode((self.generation, work.number))
        self._send(Done(work.number, {self.rank: reply} if work.notes is None else {}, notes))
        self._step()

    def _fail(self, failure):
        self._send(failure)
        self._world.kill(self)

    def _send(self, message):
        self._link.send(frame(message))
