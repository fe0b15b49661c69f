"""Performing failover's commands with the driver's sockets, threads and files."""

import contextlib
import logging
import queue
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from skerry.cluster.failover import commands as do
from skerry.cluster.failover import events as on
from skerry.cluster.failover.state_machine import Failover
from skerry.cluster.history import History
from skerry.cluster.launcher import Launcher
from skerry.cluster.messages import AgentInfo, AgentKey, Failed
from skerry.cluster.relay import Child, Relay
from skerry.cluster.tree import describe
from skerry.net.channel import Channel
from skerry.net.wire import frame
from skerry.system import watchdog

_log = logging.getLogger("skerry")


class _Posted(NamedTuple):
    """What another thread leaves for the listener: an outcome, and the links that it has made."""

    outcome: on.Outcome
    channels: dict[AgentKey, Channel]


class Coordinator:
    """It decides nothing, and is used under its session's lock.

    Args:
        end: Performs the commands that may end the session.
        wake: Has the listener call `take_outcomes`. Any thread may call it.
    """

    def __init__(
        self,
        failover: Failover,
        relay: Relay,
        launcher: Launcher,
        end: Callable[[do.Investigate | do.Fail | do.Abort], on.Findings | None],
        wake: Callable[[], None],
    ) -> None:
        self._failover, self._relay, self._launcher, self._end = failover, relay, launcher, end
        self._hosts = launcher.hosts  # The launcher has others after its next start.
        self._posted, self._wake, self._is_closed = queue.SimpleQueue[_Posted](), wake, False
        self._dialled: dict[AgentKey, Channel] = {}  # links that have yet to be adopted
        self._adopted: dict[AgentKey, Child] = {}
        self.history: History | None = None
        self.on_fault: Callable[[], None] = lambda: None
        self.needed_calls: Callable[[], set[int]] = set  # that a restart would make again

    @property
    def counts(self) -> Counter[str]:
        return self._launcher.counts

    @property
    def promotions(self) -> int:
        return self._failover.replacements.promotions

    @property
    def pending(self) -> Failed | None:
        """A failure that is still being recovered from."""
        return self._failover.replacements.pending

    def handle(self, event: on.Event) -> None:
        """Step the state machine, perform its commands, and pass their answers back to it."""
        commands = self._failover.step(watchdog.now(), event)
        for answer in [x for command in commands if (x := self._perform(command))]:
            self.handle(answer)

    def take_outcomes(self) -> None:
        """Pass on what other threads have posted."""
        while not self._posted.empty():
            outcome, channels = self._posted.get()
            self._dialled |= channels
            self.handle(outcome)

    def close(self) -> None:
        self.handle(on.Closed())
        self._is_closed = True
        while self._dialled:
            self._dialled.popitem()[1].close()
        self._clear_up()
        if self.history:
            self.history.close()

    def _perform(self, command: do.Command) -> on.Answer | None:
        if isinstance(command, do.ForTree):
            return self._use_tree(command)
        if isinstance(command, do.ForHistory):
            return self._use_history(command)
        match command:
            case do.Launch():
                self._relay.runtime.in_background(self._launch, command)
            case do.Dismiss(generation):
                self._hosts.withdraw(generation)
            case do.Blame(key):
                self._hosts.blame(key)
            case do.StandBy(nbytes):
                self._hosts.stand_by(nbytes)
            case do.NoteFault():
                self.on_fault()
            case do.Count(kind, times):
                self.counts[kind] += times
            case do.Log(text, is_warning):
                _log.log(logging.WARNING if is_warning else logging.INFO, "skerry: %s", text)
            case _:
                return self._end(command)
        return None

    def _use_tree(self, command: do.ForTree) -> on.ReplayFailed | None:
        relay = self._relay
        match command:
            case do.Broadcast(message):
                relay.broadcast(message)
            case do.Send(key, message):
                relay.send(self._adopted[key].channel, frame(message))
            case do.Dial(agent):
                relay.runtime.in_background(self._dial, agent)
            case do.HangUp(key):
                self._hang_up(key)
            case do.AdoptOrphan(agent, ranks, finished):
                self._adopt(agent, ranks, finished, is_shadow=False).repeats = finished
            case do.AdoptShadow(agent, start, lost):
                child = self._adopt(agent, frozenset(agent.workers), start.number - 1, True)
                disk, *gone = (self._launcher.disk_of(x.name or x.machine) for x in (agent, *lost))
                start = start._replace(disk=disk or "", lost_disks=tuple(filter(None, gone)))
                relay.send(child.channel, frame(start))
            case do.Replay():
                return self._replay(command)
            case do.Switch(order, keys, blames_host):
                self._hosts.promote(order.old, keys, blames_host)
                self._adopted.pop(order.old, None)
                relay.promote(order, [self._adopted[key] for key in keys])
            case do.Join(key):
                self._adopted[key].is_in_step = True
        return None

    def _use_history(self, command: do.ForHistory) -> on.HistoryLost | None:
        match command:
            case do.BeginHistory(prologue):
                self.history = History(prologue)
            case do.Record(message) if self.history:
                self.history.record(message)
            case do.DiscardHistory() if self.history:
                self.history.close()
                self.history = None
        return on.HistoryLost() if self.history and not self.history.is_whole else None

    def _adopt(
        self, agent: AgentInfo, ranks: frozenset[int], finished: int, is_shadow: bool
    ) -> Child:
        channel = self._dialled.pop(agent.key)
        child = self._adopted[agent.key] = Child(describe(agent), channel, ranks, *agent.key)
        child.finished, child.is_counted, child.is_in_step = finished, not is_shadow, not is_shadow
        self._relay.adopt(child)
        return child

    def _hang_up(self, key: AgentKey) -> None:
        if channel := self._dialled.pop(key, None):
            channel.close()
        elif child := self._adopted.pop(key, None):
            self._relay.drop(child)

    def _replay(self, replay: do.Replay) -> on.ReplayFailed | None:
        assert self.history
        for number in replay.numbers:
            try:
                work = self.history.work(number)
            except OSError as error:
                return on.ReplayFailed(replay.agents[0], str(error))
            for key in (agent.key for agent in replay.agents):
                borrows, child = number <= replay.borrows_through, self._adopted[key]
                cores = self._hosts.idle_cores(key, replay.borrowers) if borrows else 0
                own = work._replace(cores=cores).for_ranks(child.ranks)
                self._relay.send(child.channel, frame(own))
        return None

    # The rest run on other threads, which only post their outcomes.

    def _launch(self, launch: do.Launch) -> None:
        generation, callee, channels = launch.generation, None, {}
        try:
            agents = self._hosts.start(
                launch.old, generation, launch.in_place, launch.doubted, launch.may_crowd
            )
            for agent in agents:
                callee = agent.key
                channels[callee] = self._relay.dial(agent)
            posted = _Posted(on.Launched(generation, tuple(agents)), channels)
        except Exception as error:
            self._discard(_Posted(on.Launched(generation, ()), channels))
            posted = _Posted(on.LaunchFailed(generation, str(error), callee), {})
        self._post(posted)

    def _dial(self, agent: AgentInfo) -> None:
        try:
            posted = _Posted(on.Dialled(agent), {agent.key: self._relay.dial(agent)})
        except Exception as error:
            posted = _Posted(on.DialFailed(agent, str(error)), {})
        self._post(posted)

    def _post(self, posted: _Posted) -> None:
        self._posted.put(posted)
        self._wake()
        if self._is_closed:  # The listener has ended, so this thread must clear up by itself.
            self._clear_up()

    def _clear_up(self) -> None:
        with contextlib.suppress(queue.Empty):
            while True:
                self._discard(self._posted.get_nowait())

    def _discard(self, posted: _Posted) -> None:
        for channel in posted.channels.values():
            channel.close()
        if isinstance(posted.outcome, on.Launched):
            self._hosts.withdraw(posted.outcome.generation)
