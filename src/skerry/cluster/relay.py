"""One node of the control tree. The driver and every agent each have one."""

import contextlib
import select
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass

from skerry.cluster.messages import (
    FROM_BELOW,
    AgentInfo,
    AgentKey,
    Done,
    Entered,
    Failed,
    Fenced,
    Heartbeat,
    Overdue,
    Promote,
    Start,
    Stop,
    Work,
)
from skerry.cluster.runtime import REAL, Runtime
from skerry.cluster.tree import QUIET, agents_below, describe, ranks_from
from skerry.net.channel import Channel
from skerry.net.wire import Bytes, Garbled, frame
from skerry.system.watchdog import TICK, Watchdog, retry_in_time


@dataclass(eq=False)
class Child:
    """A worker, or an agent with all that is below it."""

    name: str
    channel: Channel
    ranks: frozenset[int]
    machine: int | None = None  # set for an agent
    generation: int = 0
    heartbeat: Heartbeat | None = None
    finished: int = -1  # the last batch that it has answered
    repeats: int = -1  # the last that it may answer again, if it was below a lost agent
    is_lost: bool = False  # and has been reported as such
    # These are false for a replacement, until it is promoted, and until it has had every batch.
    is_counted: bool = True
    is_in_step: bool = True

    @property
    def key(self) -> AgentKey | None:
        return None if self.machine is None else (self.machine, self.generation)

    def lost(self, how: str) -> Failed:
        self.is_lost = True
        return Failed(f"{self.name} {how}", suspect=self.machine, about=self.key)


class Relay:
    """`place` is the driver's or an agent's. `on_tick` is called while it waits to connect."""

    def __init__(
        self,
        deadline: float,
        place: int,
        secret: bytes,
        on_tick: Callable[[], object] = bool,
        runtime: Runtime = REAL,
    ) -> None:
        self._deadline, self._place, self._secret, self._on_tick = deadline, place, secret, on_tick
        self.children: dict[int, Child] = {}
        self.agents: dict[Child, Watchdog] = {}  # those of the children that send heartbeats
        self.runtime, self.poller = runtime, runtime.poller()
        self._done: dict[int, dict[Child, Done]] = {}
        self._counted = 0  # children
        self.finished = -1  # the last batch that all of those have answered
        self._writing: set[Channel] = set()

    def adopt(self, child: Child) -> None:
        child.channel.sock.setblocking(False)
        self.children[child.channel.sock.fileno()] = child
        self.poller.register(child.channel.sock, select.EPOLLIN)
        self._counted += child.is_counted
        if child.key:
            self.agents[child] = Watchdog(self._deadline, slack=TICK)

    def begin_at(self, number: int) -> None:
        """That is the first batch to be answered."""
        self.finished = number - 1
        for child in self.children.values():
            child.finished = self.finished

    def drop(self, child: Child) -> None:
        """Hang up on an agent, and do without its answers."""
        with contextlib.suppress(FileNotFoundError):
            self.forget(child)
        del self.children[child.channel.sock.fileno()], self.agents[child]
        self._counted -= child.is_counted
        for answers in self._done.values():
            answers.pop(child, None)
        self._writing.discard(child.channel)
        child.channel.close()

    def promote(self, order: Promote, replacements: Sequence[Child] = ()) -> None:
        """Pass the order on. Batches may then be `completed`."""
        for child in [x for x in self.agents if x.is_counted]:
            child.ranks = child.ranks.difference(order.workers)
            if child.key == order.old:
                self.drop(child)
        for child in replacements:
            child.is_counted, self._counted = True, self._counted + 1
        self.broadcast(order)

    def connect(self, start: Start) -> Failed | None:
        """Adopt the agents directly below, or name one that cannot be reached."""
        below = agents_below(self._place, start)
        outcomes = self.runtime.in_parallel(self.dial, below, waiting=self._on_tick)
        for agent, outcome in zip(below, outcomes):
            if isinstance(outcome, OSError):
                reason = f"{describe(agent)} could not be reached at start-up: {outcome}"
                return Failed(reason, suspect=agent.machine)
            self.adopt(Child(describe(agent), outcome, ranks_from(agent, start), *agent.key))
        return None

    def dial(self, agent: AgentInfo) -> Channel:
        return self.runtime.dial(agent, self._place, self._secret, self._deadline)

    def broadcast(self, message: object, only: Iterable[Child] | None = None) -> None:
        is_work, among = isinstance(message, Work), self.children.values() if only is None else only
        children = [x for x in among if x.is_in_step or not is_work]
        if isinstance(message, Work) and message.payloads:
            for child in children:
                self.send(child.channel, frame(message.for_ranks(child.ranks)))
        else:
            framed = frame(message)
            for child in children:
                self.send(child.channel, framed)

    def send(self, channel: Channel, framed: Bytes | None = None) -> None:
        """Write what the socket will take, and poll for room if that is not all."""
        # A broken channel is reported when it is read, after whatever last words it holds.
        with contextlib.suppress(OSError):
            channel.send(framed) if framed else channel.flush()
            if channel.unsent != (channel in self._writing):
                self._writing ^= {channel}
                room = select.EPOLLOUT if channel.unsent else 0
                self.poller.modify(channel.sock, select.EPOLLIN | room)

    def hear(self, child: Child) -> Iterator[Done | Failed | Entered | Overdue | Fenced]:
        """Serve a child's socket, and give what must go up the tree. Raises if it is gone."""
        if child.channel.unsent:
            self.send(child.channel)
        for message in child.channel.receive(FROM_BELOW):
            if isinstance(message, Done):
                if message.number <= child.repeats:
                    continue
                if message.number != child.finished + 1:
                    raise Garbled(f"it finished batch {message.number} out of turn")
                child.finished = message.number
                if message.number > self.finished and child.is_counted:
                    self._done.setdefault(message.number, {})[child] = message
                    yield from self.completed()
            elif isinstance(message, Heartbeat):
                child.heartbeat = message
            elif isinstance(message, Stop):
                raise ConnectionAbortedError(message.reason)
            else:
                yield message
        if child.key:
            self.agents[child].feed()

    def completed(self) -> Iterator[Done]:
        """The batches that every child has now answered, with nothing from replaced workers."""
        while len(self._done.get(number := self.finished + 1, ())) == self._counted > 0:
            self.finished, merged = number, Done(number, {}, {})
            for child, done in self._done.pop(number).items():
                merged.replies.update(x for x in done.replies.items() if x[0] in child.ranks)
                merged.notes.update(x for x in done.notes.items() if x[0] in child.ranks)
            yield merged

    def forget(self, child: Child) -> None:
        """Stop listening to a child that is gone. It still counts, so no batch can complete."""
        self.poller.unregister(child.channel.sock)

    def tick(self) -> Heartbeat | Failed:
        """Sum up the agents below, or name one that has been silent too long. Each is named once,
        so call this until it gives the sum."""
        if failure := self.overdue():
            return failure
        for child in self.agents:
            retry_in_time(child.channel.sock, self._deadline)
        # A long reply on a slow link is progress, though every worker is idle.
        are_streaming = [child.channel.is_streaming() for child in self.agents]
        quiet = tuple(x.key for x, dog in self.agents.items() if x.key and dog.silence > QUIET)
        return Heartbeat.of([self.latest(), Heartbeat(any(are_streaming), (), quiet)])

    def overdue(self) -> Failed | None:
        """Name an agent below that has been silent too long, and has not been named yet."""
        # We may have been held up since we last read, so a heartbeat that is waiting counts.
        unread = {self.children.get(fd) for fd, on in self.poller.poll(0) if on & select.EPOLLIN}
        for child, watchdog in self.agents.items():
            if watchdog.expired(alive=child in unread) and not child.is_lost:
                return child.lost(
                    f"has been silent for {self._deadline:g} s: it is paused, cut off or lost"
                )
        return None

    def silent_for(self, seconds: float) -> Failed | None:
        """Name an agent below that has been silent for longer than this, though not overdue."""
        for child in (k for k, x in self.agents.items() if x.silence > seconds):
            reason = f"{child.name} is silent: it is paused, cut off or lost"
            return Failed(reason, suspect=child.machine, about=child.key)
        return None

    def until_overdue(self) -> float:
        """Seconds, up to a tick, from the last look until an agent below could be `overdue`."""
        return min((x.remaining() for k, x in self.agents.items() if not k.is_lost), default=TICK)

    def latest(self) -> Heartbeat:
        return Heartbeat.of(
            [x.heartbeat for x in list(self.agents) if x.heartbeat and x.is_counted]
        )

    def close(self) -> None:
        for child in self.children.values():
            child.channel.close()
        self.poller.close()
