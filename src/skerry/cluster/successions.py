"""Replacing one machine's workers, while all the others keep their arrays.

A *successor* starts as soon as a machine is suspected of being lost or slow. It repeats the batches
that every rank has finished, with its messages from the others' logs. That has no effect on anyone,
so a false alarm only ends it.

It is *promoted* once the old machine is given up. Every worker then stops taking messages from
that, and says what it has had. Only then is the successor given the unfinished batches. Whatever
goes wrong from there on fails the session, and everyone restarts.

The agents that were below the old one in the control tree become the driver's own children. One
that cannot be reached is another lost machine.
"""

import contextlib
import itertools
import logging
import math
import queue
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from skerry.cluster.history import History
from skerry.cluster.hosts import Hosts
from skerry.cluster.launcher import Launcher
from skerry.cluster.messages import (
    AgentInfo,
    AgentKey,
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
from skerry.cluster.pace import Laggards, Trial
from skerry.cluster.relay import QUIET, Child, Relay, agents_below, describe, ranks_from
from skerry.errors import MeshError
from skerry.net.channel import Channel
from skerry.net.transport import UNPROMOTED
from skerry.net.wire import frame
from skerry.system import watchdog
from skerry.system.watchdog import TICK

_WINDOW = 16  # batches that a successor is sent ahead of those that it has finished
_STOPPED_TICKS = 3  # after which a stopped worker is suspected
_STALE = 4 * TICK  # seconds for which readings may still tell of a link to a replaced worker
_RESTART = 10.0  # seconds that a restart is taken to cost, beside the work that it repeats
_UNTOLD = 3 * TICK  # seconds for which the warning of a loss may wait to name its successors
_NO_SUCCESSOR = "skerry: %s can have no successor: %s"
_log = logging.getLogger("skerry")


@dataclass(eq=False)
class _Case:
    """One agent's succession, until its successors have caught up or have been dismissed."""

    old: AgentInfo
    generation: int
    fed: int  # the last batch that they have been sent
    trial: Trial | None = None  # if it is only slow
    cause: Failed | None = None  # once it has been given up
    started: list[tuple[AgentInfo, Channel]] | Exception | None = None
    successors: dict[Child, AgentInfo] = field(default_factory=dict)
    is_only_slow: bool = False  # that cause is no failure
    is_cleared: bool = False  # to run users' code again
    is_told: bool = False  # the user has been warned of the cause
    is_held: bool = False  # the next batch runs users' code again, so it must wait
    repeats: int | None = None  # once promoted: the last batch that the old one was sent
    awaited: set[tuple[int, int]] = field(default_factory=set)  # ranks, with their generations
    handover: Handover | None = None  # while it is being gathered from those
    times: dict[str, float] = field(default_factory=lambda: {"suspected": watchdog.now()})

    @property
    def finished(self) -> int:
        return min((child.finished for child in self.successors), default=-1)

    @property
    def order(self) -> Promote:
        agents = self.successors.values()
        return Promote(self.old.key, {k: x for agent in agents for k, x in agent.workers.items()})


class _Launched(NamedTuple):
    """From the thread that has started a case's successors, and called them."""

    case: _Case
    hosts: Hosts  # The launcher may have others by the time that this is read.
    agents: list[AgentInfo]
    channels: list[Channel]
    error: Exception | None = None


class _Dialled(NamedTuple):
    """From the thread that has called an *orphan*: an agent that was below a lost one."""

    agent: AgentInfo
    channel: Channel | Exception


class Successions:
    """It is used under its session's lock. `at_risk` gives the seconds that a restart repeats."""

    def __init__(
        self, start: Start, relay: Relay, launcher: Launcher, at_risk: Callable[[], float]
    ) -> None:
        self._start, self._relay, self._at_risk = start, relay, at_risk
        self._launcher, self.agents = launcher, start.agents
        self._epochs, self._generations = itertools.count(1), itertools.count(1)
        self._size = math.prod(start.mesh)
        self.history = History(next(self._epochs), self._size) if start.keeps_logs else None
        self._cases: dict[AgentKey, _Case] = {}
        self._retired: set[AgentKey] = set()  # Whatever is said of these no longer matters.
        self._spurned: set[AgentKey] = set()  # suspects for which no successor could be had
        self._refused: set[AgentKey] = set()  # lost ones, of which the log has said so
        self._called: dict[AgentKey, float] = {}  # orphans that have yet to answer, and since when
        self._stopped = Counter[int]()  # for how many ticks each rank has been
        self._laggards = Laggards()
        self._replaced_at: dict[int, float] = {}  # by rank
        self._failure: Failed | None = None
        # Other threads only put their outcomes here.
        self._events, self._is_closed = queue.SimpleQueue[_Launched | _Dialled](), False
        self.recoveries = 0  # Successions that overlap count as one.
        self.promotions = 0
        self.cause: str | None = None  # of the last
        self.on_fault: Callable[[], None] = lambda: None
        self.needed_calls: Callable[[], set[int]] = set  # that a restart would make again
        self.is_awaited = False  # The script is waiting for the workers.
        if self.history:
            launcher.hosts.stand_by(0)

    @property
    def counts(self) -> Counter[str]:
        return self._launcher.counts

    @property
    def is_starting(self) -> bool:
        return bool(self._called) or any(
            not x.successors or (x.cause and (x.repeats is None or x.is_held))
            for x in self._cases.values()
        )

    @property
    def is_waiting(self) -> bool:
        """Whether a successor has nothing to do until the deadline."""
        return any(not (x.cause or x.trial) and x.finished == x.fed for x in self._cases.values())

    @property
    def pending(self) -> Failed | None:
        """A failure that is still being recovered from."""
        return next((case.cause for case in self._cases.values() if case.cause), None)

    @property
    def has_loss(self) -> bool:
        """Whether any machine that is being replaced is more than slow."""
        return any(case.cause and not case.is_only_slow for case in self._cases.values())

    @property
    def has_suspect(self) -> bool:
        """Whether a silent machine has a successor, and has yet to reach its deadline."""
        return any(not (case.cause or case.trial) for case in self._cases.values())

    @property
    def needs_an_epoch(self) -> bool:
        """Whether no successor would be tried, even just after a checkpoint."""
        return not self.history or self.history.seconds_after(0) > _RESTART

    def keep(self, work: Work) -> Work:
        """Gives the batch as it is to be sent."""
        if self.history and not self.history.is_whole and not self.pending:
            _log.info("skerry: a log could not be kept, so for now a fault would cost a restart")
            self.counts["logs lost"] += 1
            self.forget()
        if self.history:
            self.history.keep(work := work._replace(epoch=self.history.epoch))
        return work

    def note(self, done: Done) -> None:
        if self.history and done.number > self.history.before:
            self.history.note(done)
            if kept := sum(note.kept_copies for note in done.notes.values()):
                self.counts["kept copies"] += kept

    def forget(self) -> None:
        """No successor can repeat what has been sent so far."""
        for case in [case for case in self._cases.values() if not case.cause]:
            self._call_off(case)
        if self.history:
            self.history.close()
        self.history = None

    def begin_epoch(self, prologue: Work) -> bool:
        """The workers must be idle. It is refused while any successor needs the old one."""
        if self._cases:
            return False
        self.forget()
        self.counts["baselines"] += 1
        self.history = History(next(self._epochs), self._size, prologue)
        return True

    def close(self) -> None:
        for case in [case for case in self._cases.values() if not case.successors]:
            self._call_off(case, None)
        self._is_closed = True
        self._take_events()
        if self.history:
            self.history.close()

    def unexplained(self, reports: Sequence[Failed]) -> list[Failed]:
        """Take on the failures that a successor can make good. Gives the others."""
        firsthand_first = sorted(reports, key=lambda report: report.secondhand)
        left = [report for report in firsthand_first if not self._takes_on(report)]
        if self.pending:  # It may be why a `local_map` timed out. A real mistake will come again.
            left = [report._replace(lasting=False) for report in left]
        return [self._failure] if self._failure else left

    def may_explain(self, reports: Sequence[Failed]) -> bool:
        """Whether a link has broken to a machine whose loss could not have been heard of yet."""
        ranks, keys = self._ranks_in_doubt(), {report.about for report in reports}
        return any(x.key in keys and not ranks.isdisjoint(x.workers) for x in self.agents)

    def hear(self, fenced: Fenced) -> None:
        worker = fenced.rank, fenced.generation
        for case in self._cases.values():
            if case.generation == fenced.promoted and case.handover and worker in case.awaited:
                case.awaited.remove(worker)
                case.handover.tallies.extend((k, fenced.rank, x) for k, x in fenced.tallies.items())
                case.handover.choices.extend(fenced.choices)

    def tick(self, news: Heartbeat) -> Sequence[Reading]:
        """Act on suspicions. Gives the readings, without the cuts that those account for."""
        suspects = self._suspects(news)
        self._spurned &= suspects
        is_needed = not suspects <= self._cases.keys()
        for key, case in list(self._cases.items()):
            # A silent machine has more need of a spare than a slow one.
            is_on_trial = case.trial and not (case.trial.has_failed or is_needed)
            if not (case.cause or key in suspects or is_on_trial):
                self._call_off(case)
                self._spurned.clear()
        for agent in (x for x in self.agents if x.key in suspects - self._spurned):
            if agent.key not in self._cases and not self._obstacle(agent):
                _log.info("skerry: %s is silent, so a successor is starting", describe(agent))
                self._begin(agent)
        if not self._cases:
            self._launcher.hosts.stand_by(max((x.memory for x in news.readings), default=0))
        if self._cases or not self.history or self.history.runs_users_code:
            self._laggards.forget()
        elif (old := self._laggards.look(self.agents, news.readings)) and not self._obstacle(old):
            _log.info("skerry: %s is slow, so a successor is trying its work", describe(old))
            self._begin(old).trial = Trial(self.history.finished, self.history.seconds_after)
        return self._without_explained_cuts(news.readings)

    def _suspects(self, news: Heartbeat) -> set[AgentKey]:
        """Agents that are quiet, have a stopped worker, or are slow to answer a call."""
        stopped = self._stopped
        self._stopped = Counter({x.rank: stopped[x.rank] + 1 for x in news.readings if x.stopped})
        ranks = {rank for rank, ticks in self._stopped.items() if ticks >= _STOPPED_TICKS}
        suspects = {*news.quiet, *(x.key for x in self.agents if not ranks.isdisjoint(x.workers))}
        suspects |= {key for key, since in self._called.items() if watchdog.now() > since + QUIET}
        return suspects & {agent.key for agent in self.agents}

    def advance(self) -> list[Failed]:
        """Called whenever anything has been heard, and often while an agent `is_starting`. Gives
        the losses that it has come upon."""
        losses = self._take_events()
        for case in list(self._cases.values()):
            try:
                self._advance(case)
            except (MeshError, OSError) as error:
                self._give_up(case, str(error))
        return losses

    def _post(self, event: _Launched | _Dialled) -> None:
        """Called by another thread. Once the session has ended, that must clear up by itself."""
        self._events.put(event)
        if self._is_closed:
            self._take_events()

    def _take_events(self) -> list[Failed]:
        losses = []
        with contextlib.suppress(queue.Empty):
            while event := self._events.get_nowait():
                if isinstance(event, _Launched):
                    self._note_launch(event)
                elif loss := self._note_call(*event):
                    losses.append(loss)
        return losses

    def _note_launch(self, launched: _Launched) -> None:
        case, hosts, agents, channels, error = launched
        if is_wanted := self._cases.get(case.old.key) is case:
            case.started = error or list(zip(agents, channels, strict=True))
        if error or not is_wanted:
            for channel in channels:
                channel.close()
            for agent in agents:
                hosts.dismiss(agent.key)

    def _advance(self, case: _Case) -> None:
        assert self.history
        if isinstance(case.started, Exception):
            raise MeshError(str(case.started))
        if case.cause and "given up" not in case.times:  # They would not wait for a slow start.
            self._call_orphans(case)
        if case.cause and watchdog.now() > case.times["given up"] + _UNTOLD:
            _tell(case, case.cause)
        if not case.started:
            return
        if not case.successors:
            self._adopt(case, case.started)
        if case.trial and not case.cause:
            case.trial.note(case.finished, case.fed)
            may_take_over = self.history.is_whole and not self.history.awaits_verdict
            if case.trial.has_won and not case.is_held and may_take_over:
                case.cause = Failed(f"{describe(case.old)} has been keeping the others waiting")
                case.is_only_slow = True
                self.counts["slow machines"] += 1
                self._call_orphans(case)
        if case.cause and case.repeats is None:
            self._promote(case, case.cause)
        if case.handover and not case.awaited:
            case.handover, handover = None, frame(case.handover)
            for child in case.successors:
                self._relay.send(child.channel, handover)
        self._feed(case, self.history)
        if case.trial:
            case.trial.note(case.finished, case.fed)
        if case.repeats is not None and not case.handover and case.finished >= case.repeats:
            self._conclude(case)

    def _takes_on(self, report: Failed) -> bool:
        if report.about in self._retired:
            return True
        for case in self._cases.values():
            if report.about in [agent.key for agent in case.successors.values()]:
                self._give_up(case, report.reason, report.suspect)
                return True
        known = self._cases.get(report.about) if report.about else None
        if known and known.cause:
            return True
        agent = next((x for x in self.agents if x.key == report.about), None)
        if report.secondhand or report.lasting or not (agent and self._start.keeps_logs):
            return False
        if obstacle := self._obstacle(agent):
            if agent.key not in self._refused:
                _log.info(_NO_SUCCESSOR, describe(agent), obstacle)
            self._refused.add(agent.key)
            return False
        for case in [x for x in self._cases.values() if x.trial and not x.cause and x is not known]:
            self._call_off(case)  # Its spare may be needed.
        (known or self._begin(agent, in_place=report.suspect is None)).cause = report
        return True

    def _obstacle(self, agent: AgentInfo) -> str | None:
        """A successor repeats its whole epoch, where a restart begins at the last checkpoint."""
        if not (history := self.history) or not history.is_whole:
            return "work has been cancelled, or a log was not kept"
        if self._relay.finished < 0:
            return "the workers had not all started"
        if any(agent in case.successors.values() for case in self._cases.values()):
            return "it is itself a successor that has not caught up"
        if history.seconds_after(0) > _RESTART + 2 * self._at_risk():
            return "a restart would be sooner"
        return None

    def _clear(self, case: _Case, history: History) -> None:
        """Users' code may write files, and one that is repeated halfway leaves them as they once
        were. So it is repeated only as a restart would: if it is needed, and is waited for."""
        if not history.users_calls <= self.needed_calls():
            raise MeshError("it would run a function again whose result is no longer needed")
        case.is_held, case.is_cleared = False, True

    def _begin(self, old: AgentInfo, in_place: bool = False) -> _Case:
        def start() -> None:
            launched = _Launched(case, hosts, [], [])
            try:
                launched.agents.extend(hosts.start(old.key, case.generation, in_place))
                launched.channels.extend(map(self._relay.dial, launched.agents))
            except Exception as error:
                launched = launched._replace(error=error)
            self._post(launched)

        history, hosts = self.history, self._launcher.hosts
        assert history
        case = _Case(old, next(self._generations), max(0, history.before - 1))
        self._cases[old.key] = case
        self._relay.runtime.in_background(start)
        return case

    def _adopt(self, case: _Case, started: Sequence[tuple[AgentInfo, Channel]]) -> None:
        for agent, channel in started:
            child = Child(describe(agent), channel, frozenset(agent.workers), *agent.key)
            child.is_counted = child.is_in_step = False
            child.finished = case.fed - 1
            case.successors[child] = _repeating(agent, UNPROMOTED)
            self._relay.adopt(child)
        start = self._start._replace(agents=self._agents_with(case), fan_out=0, number=case.fed)
        for child, agent in case.successors.items():
            disk = self._launcher.disk_of(agent.name or agent.machine) or ""
            self._relay.send(child.channel, frame(start._replace(disk=disk)))
        case.times["started"] = watchdog.now()

    def _call_orphans(self, case: _Case) -> None:
        """Promotion does not wait for them, but the handover does. So no batch ends until each has
        been adopted or replaced."""

        def call(agent: AgentInfo) -> None:
            try:
                self._post(_Dialled(agent, self._relay.dial(agent)))
            except Exception as error:
                self._post(_Dialled(agent, error))

        case.times["given up"] = now = watchdog.now()
        below = () if case.old.generation else agents_below(case.old.machine, self._start)
        for agent in (x for x in below if x.key not in self._retired):
            self._called[agent.key] = now
            self._relay.runtime.in_background(call, agent)

    def _note_call(self, agent: AgentInfo, channel: Channel | Exception) -> Failed | None:
        """Adopt an orphan, or report it lost. It is sent all that it may have missed, and gives
        its latest answers again."""
        if self._is_closed or agent.key in self._retired:
            if not isinstance(channel, Exception):
                channel.close()
            return None
        del self._called[agent.key]
        if isinstance(channel, Exception):
            reason = f"{describe(agent)}, below a lost one, could not be reached: {channel}"
            return Failed(reason, suspect=agent.machine, about=agent.key)
        history = self.history
        assert history
        ranks = ranks_from(agent, self._start, self._retired)
        child = Child(describe(agent), channel, ranks, *agent.key)
        child.finished = child.repeats = history.finished
        self._relay.adopt(child)
        for case in (x for x in self._cases.values() if x.handover):
            self._relay.broadcast(case.order, [child])
        try:
            for number in range(history.finished + 1, history.sent + 1):
                self._relay.broadcast(history.work(number), [child])
        except OSError as error:
            return Failed(f"{child.name} could not be sent the batches that it lacks: {error}")
        return None

    def _promote(self, case: _Case, cause: Failed) -> None:
        history = self.history
        assert history
        if history.awaits_verdict or not history.is_whole:
            raise MeshError("a function was being audited, or a log has been lost")
        _tell(case, cause)
        case.repeats, case.times["promoted"] = history.sent, watchdog.now()
        case.successors = {k: _repeating(x, history.sent) for k, x in case.successors.items()}
        self.agents, new = self._agents_with(case), list(case.successors.values())
        self._retire(case.old)
        self.promotions += 1
        self._launcher.hosts.promote(case.old.key, [x.key for x in new], cause.suspect is not None)
        self._relay.promote(case.order, list(case.successors))
        everyone = [*self.agents, *(x for y in self._cases.values() for x in y.successors.values())]
        case.awaited = {worker for agent in everyone for worker in _workers_of(agent)}
        case.handover, case.is_held = Handover([], []), False

    def _feed(self, case: _Case, history: History) -> None:
        last = history.finished if case.repeats is None or case.handover else history.sent
        window = max(case.finished, history.before) + _WINDOW
        if case.is_held and case.repeats is not None and self.is_awaited:
            self._clear(case, history)
        while case.fed < min(last, window) and not case.is_held and self._is_behind(case):
            work = history.work(case.fed + 1)
            notes = (work.notes or {}).values()
            if not case.is_cleared and any(note.runs_users_code for note in notes):
                case.is_held = True
                return
            # A trial must be run on equal terms.
            may_borrow = case.cause or not case.trial or work.number <= case.trial.first
            for child, agent in case.successors.items():
                own = work._replace(cores=self._idle_cores(agent) if may_borrow else 0)
                self._relay.send(child.channel, frame(own.for_ranks(child.ranks)))
            case.fed += 1
        if case.repeats is not None and not case.handover and case.fed == history.sent:
            for child in case.successors:
                child.is_in_step = True

    def _idle_cores(self, agent: AgentInfo) -> int:
        started = (x.started for x in self._cases.values() if isinstance(x.started, list))
        return self._launcher.hosts.idle_cores(agent.key, [x.key for y in started for x, _ in y])

    def _is_behind(self, case: _Case) -> bool:
        return not all(child.is_in_step for child in case.successors)

    def _conclude(self, case: _Case) -> None:
        assert case.cause
        if self._is_behind(case):
            return
        del self._cases[case.old.key]
        now, times = watchdog.now(), case.times
        self._replaced_at |= dict.fromkeys(case.old.workers, now)
        self.counts["successors"] += 1
        self.counts.update("reserves" for x in case.successors.values() if x.was_reserve)
        if not self.pending:  # Not before, or a restart would count the same fault again.
            self.on_fault()
        self.recoveries, self.cause = self.recoveries + (not self.pending), case.cause.reason
        _log.warning(
            "skerry: the mesh is back after %.1f s: its new workers were running after %.1f s, "
            "took over after %.1f s, and repeated %d batches",
            *(moment - times["suspected"] for moment in (now, times["started"], times["promoted"])),
            (case.repeats or 0) - (self.history.before if self.history else 0),
        )

    def _give_up(self, case: _Case, why: str, suspect: int | None = None) -> None:
        _log.info(_NO_SUCCESSOR, describe(case.old), why)
        if not (cause := case.cause):
            self._spurned.add(case.old.key)
            self._call_off(case, "failed successors")
        elif not self._failure:
            self.counts["failed successors"] += bool(case.successors)
            self._failure = cause if case.repeats is None else cause._replace(suspect=suspect)

    def _call_off(self, case: _Case, kind: str | None = "false alarms") -> None:
        del self._cases[case.old.key]
        if kind and not isinstance(case.started, Exception):
            self.counts[kind] += 1
        for child in case.successors:
            self._relay.drop(child)
        for agent, channel in case.started if isinstance(case.started, list) else ():
            channel.close()
            self._retire(agent)
            self._launcher.hosts.dismiss(agent.key)

    def _retire(self, agent: AgentInfo) -> None:
        self._retired.add(agent.key)
        self._called.pop(agent.key, None)
        for case in self._cases.values():
            case.awaited.difference_update(_workers_of(agent))

    def _agents_with(self, case: _Case) -> tuple[AgentInfo, ...]:
        others = (agent for agent in self.agents if agent.key != case.old.key)
        return tuple(sorted([*others, *case.successors.values()], key=lambda x: x.machine))

    def _ranks_in_doubt(self) -> set[int]:
        """Those of silent or lost machines, and those below them, of which nothing is heard."""
        cases = [x for x in self._cases.values() if x.cause or not x.trial]
        silent = [x.old for x in cases if x.repeats is None]
        silent += [x for x in self.agents if x.key in self._called]
        below = (ranks_from(x, self._start) for x in silent if not x.generation)
        return {rank for x in cases for rank in x.old.workers}.union(*below)

    def _without_explained_cuts(self, readings: Sequence[Reading]) -> Sequence[Reading]:
        ranks = self._ranks_in_doubt()
        lately = watchdog.now() - _STALE

        def is_explained(rank: int) -> bool:
            return rank in ranks or self._replaced_at.get(rank, -math.inf) > lately

        return [x._replace(cut=-1) if x.cut >= 0 and is_explained(x.cut) else x for x in readings]


def _repeating(agent: AgentInfo, repeats: int) -> AgentInfo:
    return agent._replace(
        workers={k: x._replace(repeats=repeats) for k, x in agent.workers.items()}
    )


def _tell(case: _Case, cause: Failed) -> None:
    if not case.is_told:
        case.is_told, names = True, " and ".join(child.name for child in case.successors)
        _log.warning(
            "skerry: recovering the mesh, after: %s\n  its work is being repeated on %s, and the "
            "other machines keep their arrays",
            *(cause.reason, names or "workers that are still starting"),
        )


def _workers_of(agent: AgentInfo) -> Iterator[tuple[int, int]]:
    return ((rank, agent.generation) for rank in agent.workers)
