"""The state machine's one function, `Failover.step`, and the decisions that concern the whole mesh:
batches, epochs, cancellation, stalls, and when to give up."""

import itertools
import math
from collections.abc import Sequence

from skerry.cluster.deadlocks import Deadlocks
from skerry.cluster.failover import commands as do
from skerry.cluster.failover import events as on
from skerry.cluster.failover import triage
from skerry.cluster.failover.deaths import Deaths
from skerry.cluster.failover.epoch import Epoch
from skerry.cluster.failover.holdups import Holdups
from skerry.cluster.failover.partitions import Partitions
from skerry.cluster.failover.replacements import Replacements
from skerry.cluster.failover.states import (
    CancelDeferred,
    Cancelling,
    GivenUp,
    Mode,
    Running,
    Suspect,
)
from skerry.cluster.messages import (
    Cancel,
    Done,
    Entered,
    Failed,
    Fenced,
    Heartbeat,
    Overdue,
    Paused,
    Reading,
    Start,
    Work,
)
from skerry.cluster.tree import BEAT, depth_of, describe
from skerry.worker.context import State

_FIRSTHAND_WAIT = 0.5  # seconds to let the cause of a broken link be reported
_REPLACEMENT_WAIT = 3.0  # the same, if knowing that cause could spare everyone a restart


class _Silence:
    """Counts the seconds without a sign of life, but not those for which the driver was paused."""

    def __init__(self, now: float) -> None:
        self.seconds, self._looked = 0.0, now

    def count(self, now: float, is_alive: bool) -> float:
        self.seconds = 0.0 if is_alive else self.seconds + min(now - self._looked, 2 * BEAT)
        self._looked = now
        return self.seconds


class _Hearsay:
    """The wait for a first-hand cause. It begins again while that cause could not be heard."""

    def __init__(self, now: float, limit: float) -> None:
        self._silence, self._limit, self._was_hidden = _Silence(now), limit, False

    @property
    def left(self) -> float:
        return max(0.0, self._limit - self._silence.seconds)

    def is_over(self, now: float, is_hidden: bool) -> bool:
        self._silence.count(now, is_hidden or self._was_hidden)
        self._was_hidden = is_hidden
        return not self.left


class Failover:
    """One session's state. Only `step` changes it, and anything may read it.

    Args:
        cut_ends: The machines at both ends of each network partition that ended an earlier session.
        deaths: The workers that have been killed, in this session or in earlier ones.
    """

    def __init__(
        self,
        now: float,
        start: Start,
        deadline: float,
        partition_ends: Sequence[str],
        deaths: Deaths,
    ) -> None:
        self._start, self._commands = start, list[do.Command]()
        self._emit = self._commands.append
        self.mode: Mode = Running()
        self.sent, self.finished = 0, -1  # the last batches. Batch 0 is start-up
        self.epoch: Epoch | None = None  # Without one, no machine can be replaced alone.
        self._epochs = itertools.count(1)
        self.replacements = Replacements(start, self._emit)
        self._triage = triage.Triage(start, self.replacements, deaths, self._emit)
        self.partitions = Partitions(start.agents, deadline, partition_ends, self._emit)
        self._assigned = start.agents
        self.reports: list[Failed] = []  # failures that are still unexplained
        self._hearsay: _Hearsay | None = None
        # Seconds for the silence of an agent that is above others to become known here.
        self._climb = 2 * BEAT * depth_of(len(start.agents) - 1, start.fan_out)
        # A little longer than the deadline, so that a more exact cause gets there first.
        self._patience = deadline + 6 * BEAT
        self._holdups = Holdups(deadline)
        self._stall, self._slack = _Silence(now), 0.0
        self._deadlocks = Deadlocks(self._patience) if start.transport == "mpi" else None

    @property
    def busy(self) -> bool:
        return self.finished < self.sent

    @property
    def longest_wait(self) -> float:
        """The seconds within which the next `Turn` is wanted, even if nothing arrives."""
        return self._hearsay.left if self._hearsay else math.inf

    @property
    def awaits_deadline(self) -> bool:
        """Whether a suspect's replacement has nothing to do until the suspect is given up."""
        teams = (x.team for x in self.replacements if isinstance(x.verdict, Suspect))
        return any(x and x.finished == x.fed for x in teams)

    @property
    def awaits_script(self) -> bool:
        """Whether the next `Turn` should carry `needed_calls`, if the script is waiting."""
        return any(x.is_held and x.is_promoted for x in self.replacements)

    @property
    def may_begin_epoch(self) -> bool:
        """Whether the workers are idle, and no replacement needs the present epoch."""
        return isinstance(self.mode, Running) and not (self.busy or self.replacements.by_old)

    @property
    def is_settled(self) -> bool:
        """Whether no rank is being moved, or is about to be."""
        replacements = self.replacements
        return not (replacements.by_old or self._triage.notices.are_pending(replacements.retired))

    @property
    def may_drop_logs(self) -> bool:
        return bool(self.epoch and not self.replacements.pending)

    def needs_an_epoch(self, now: float) -> bool:
        """Whether a machine that is leaving waits for one, or no replacement would be tried even
        just after a checkpoint."""
        is_useless = not self.epoch or self.epoch.seconds_after(now, 0) > triage.RESTART
        return is_useless or bool(self.time_for_an_epoch(now))

    def time_for_an_epoch(self, now: float) -> float:
        """Return the seconds for which a machine that is leaving waits for a new epoch, or 0."""
        return self._triage.notices.time_for_an_epoch(now)

    def step(self, now: float, event: on.Event) -> list[do.Command]:
        """Take in one event, and return what is to be done about it."""
        if isinstance(event, on.Turn):
            self._turn(now, event)
        elif isinstance(event, on.Message):
            self._hear(now, event)
        elif isinstance(event, on.Request):
            self._obey(now, event)
        else:
            self._note(now, event)
        commands, self._commands[:] = self._commands[:], []
        return commands

    def _hear(self, now: float, message: on.Message) -> None:
        match message:
            case Done():
                self.finished, self._stall = message.number, _Silence(now)
                if self.epoch and message.number > self.epoch.before:
                    self.epoch.note_done(now, message)
                    self._emit(do.Record(message))
                    if kept := sum(note.kept_copies for note in message.notes.values()):
                        self._emit(do.Count("kept copies", kept))
            case Failed():
                self.reports.append(message)
                self._triage.note_death(now, message)
            case Fenced():
                self.replacements.note_fenced(message)
            case Overdue():
                self._emit(do.Broadcast(message))
            case Entered() if isinstance(self.mode, Cancelling):
                (entered := self.mode.entered).append(message.sequence)
                if len(entered) == len(self.replacements.agents):
                    self._emit(do.Broadcast(Cancel(self.sent - 1, max(entered))))

    def _obey(self, now: float, request: on.Request) -> None:
        match request:
            case on.Submitted() if isinstance(self.mode, Running):
                self._submit(now, request)
            case on.EpochBegun(prologue) if self.may_begin_epoch:
                self._end_epoch()
                self._emit(do.Count("baselines"))
                self._begin_epoch(prologue)
                self._triage.notices.note_epoch()
            case on.LogsDropped() if self.may_drop_logs:
                self._end_epoch()
            case on.MoveAsked(agents, seconds) if self._start.keeps_logs and self.is_settled:
                self._triage.notices.note(now, ((x, seconds) for x in agents), self.epoch, True)
            case on.CancelAsked() if isinstance(self.mode, Running):
                self._cancel(now)
            case on.Resumed():
                self.mode = Running()
            case on.Closed():
                for own in (x for x in self.replacements if not x.team):
                    self.replacements.call_off(own, None)

    def _note(self, now: float, event: on.Event) -> None:
        match event:
            case on.Started() if self._start.keeps_logs:
                self._begin_epoch(None)
                self._emit(do.StandBy(0))
            case on.Tick():
                self._tick(now, event)
            case on.Replayed():
                self.replacements.note_replayed(event)
            case on.Launched() | on.LaunchFailed():
                self.replacements.note_launch(now, event, self.epoch)
            case on.Dialled() | on.DialFailed():
                self.replacements.orphans.note(event)
            case on.HistoryLost() if self.epoch:
                self.epoch.is_whole = False
            case on.ReplayFailed(agent, why):
                reason = f"{describe(agent)} could not be sent the batches that it lacks: {why}"
                is_new = self.replacements.with_member(agent.key)
                self.reports.append(Failed(reason, about=agent.key if is_new else None))
                self._turn(now, on.Turn(math.inf))  # It must not be sent any later batch.
            case on.Findings() if self.reports:
                self._judge(now, event)

    def _submit(self, now: float, request: on.Submitted) -> None:
        self.sent += 1
        if self.epoch and not self.epoch.is_whole and self.may_drop_logs:
            self._emit(do.Log(self._why_not_whole(self.epoch)))
            self._emit(do.Count("logs lost"))
            self._end_epoch()
        epoch = self.epoch
        work = Work(self.sent, request.batch, request.payloads, epoch.number if epoch else 0)
        if epoch:
            epoch.note_sent(now, self.sent, request.calls)
            self._emit(do.Record(work))
        self._emit(do.Broadcast(work))

    def _why_not_whole(self, epoch: Epoch) -> str:
        cause = "the driver could not keep its list of batches: it is too long, or $TMPDIR is full"
        if lost := epoch.lost_logs:
            rank, why = next(iter(lost.items()))
            agent = next(x for x in self.replacements.agents if rank in x.workers)
            others = f" Other ranks have lost theirs too ({len(lost) - 1})." * (len(lost) > 1)
            cause = f"{describe(agent)} could not keep its message log{why}.{others}".rstrip(".")
        return (
            f"{cause}. Until the next save, load or checkpoint, a fault would restart every worker"
        )

    def _begin_epoch(self, prologue: Work | None) -> None:
        self.epoch = Epoch(next(self._epochs), math.prod(self._start.mesh), self.sent)
        self._emit(do.BeginHistory(prologue and prologue._replace(epoch=self.epoch.number)))

    def _end_epoch(self) -> None:
        """Give up the means to repeat what has been sent so far. No machine has been given up."""
        for own in self.replacements:
            self.replacements.call_off(own)
        self.epoch = None
        self._emit(do.DiscardHistory())

    def _cancel(self, since: float) -> None:
        """Cancel the work. A replacement could not tell where to stop, so a planned one is waited
        for, and a lost machine's fails the session."""
        verdicts = [x.verdict for x in self.replacements if isinstance(x.verdict, GivenUp)]
        if not all(x.is_planned for x in verdicts):
            self._emit(do.Abort(verdicts[0].cause.reason))
        elif verdicts:
            self.mode = CancelDeferred(since)
        else:
            self.mode = Cancelling(since)
            self._end_epoch()  # Ranks stop at different places, which no batch records.
            self._emit(do.Broadcast(Cancel(self.sent)))
            self.sent += 1
            self._emit(do.Broadcast(Work(self.sent, b"", [])))

    def _obstacle(self, now: float, at_risk: float) -> str | None:
        """Return why no machine can be replaced alone, or None if one can. A replacement repeats
        the whole epoch, so a restart from the last checkpoint may be quicker."""
        if not (self.epoch and self.epoch.is_whole):
            return "work has been cancelled, or a log was not kept"
        if self.finished < 0:
            return "the workers had not all started"
        if self.epoch.seconds_after(now, 0) > triage.RESTART + 2 * at_risk:
            return "a restart would be sooner"
        return None

    def _turn(self, now: float, turn: on.Turn) -> None:
        if self._start.keeps_logs and (self.reports or self.replacements.by_old):
            self._mend(now, turn)
        if not self.reports:
            self._hearsay = None
        if self._assigned is not self.replacements.agents:
            self._assigned, self._stall = self.replacements.agents, _Silence(now)
            self.partitions.assign(self._assigned)
        if isinstance(self.mode, CancelDeferred):
            self._cancel(self.mode.since)
        if self.reports:
            self._emit(do.Investigate())

    def _mend(self, now: float, turn: on.Turn) -> None:
        """Make transitions until none is due, since one may allow another."""
        replacements, obstacle, before = self.replacements, self._obstacle(now, turn.at_risk), -1
        while before < (before := len(self._commands)):
            self.reports = self._triage.unexplained(now, self.reports, obstacle)
            if not (self.epoch and all(report.secondhand for report in self.reports)):
                return
            if losses := replacements.adopt_orphans(self.epoch):
                self.reports, before = self.reports + losses, -1
                continue
            for own in replacements:
                replacements.advance(now, own, self.epoch, turn.needed_calls)

    def _tick(self, now: float, tick: on.Tick) -> None:
        news, readings = tick.news, tick.news.readings
        if self.busy and (news.quiet or any(x.stopped for x in readings)):
            self._emit(do.Broadcast(Paused(int(1000 * tick.elapsed))))
        unexplained: Sequence[Reading] = readings
        if self._start.keeps_logs:
            self._triage.tick(now, news, self.epoch, self._obstacle(now, tick.at_risk))
            unexplained = self._triage.without_explained_partitions(now, readings)
        if partition := self.partitions.watch(unexplained, tick.elapsed):
            self.reports.append(partition)
        if text := self._holdups.warning(readings):
            self._emit(do.Log(text, is_warning=True))
        if self._has_stalled(now, news):
            waiting = [x for x in readings if x.state == State.WAITING][:4]
            waits = "".join(f"; rank {x.rank} waits for rank {x.peer}" for x in waiting)
            reason = f"no rank has made progress for {self._patience:.0f} s{waits}"
            self.reports.append(Failed(reason, waiting[0].site if waiting else 0))
        elif self._deadlocks and (deadlock := self._deadlocks.poll(readings, tick.elapsed)):
            self.reports.append(deadlock)

    def _has_stalled(self, now: float, news: Heartbeat) -> bool:
        replacements = self.replacements
        if any(isinstance(x.verdict, Suspect) for x in replacements):
            self._slack = self._patience  # It may have fallen silent late in the stall.
        elif not self._stall.seconds:
            self._slack = 0.0
        is_held = self.partitions.held > 0 or (replacements.pending and replacements.is_starting)
        is_alive = news.progress or bool(is_held) or not self.busy
        return self._stall.count(now, is_alive) >= self._patience + self._slack

    def _judge(self, now: float, findings: on.Findings) -> None:
        """Fail the session for the likeliest cause, unless a better one may yet be reported."""
        # A cut or a lost machine comes before the links that broke as ranks gave up because of it.
        cause = min(self.reports, key=lambda report: (report.secondhand, report.suspect is None))
        # A cut makes ranks late for a `local_map`. A real mistake will come again after recovery.
        if cause.lasting:
            cause = self.partitions.excuse(cause, findings.readings) or cause
        if cause.secondhand:
            wait = _REPLACEMENT_WAIT + self._climb if self.epoch and cause.ends else _FIRSTHAND_WAIT
            self._hearsay = self._hearsay or _Hearsay(now, wait)
            if not self._hearsay.is_over(now, self._triage.may_explain(self.reports)):
                return
            if silent := findings.silent:
                cause = silent._replace(reason=f"{silent.reason} ({cause.reason})", site=cause.site)
        suspect = self.partitions.blame(cause, findings.readings)
        if suspect is None and findings.has_spare:
            suspect = self._triage.sick_machine(cause)
            self._emit(do.Count("sick machines", suspect is not None))
        self._emit(do.Fail(cause, suspect))
