"""Replacing one machine's workers, while all the others keep their arrays.

A replacement, which users know as a *replacement*, starts as soon as a machine is suspected of
being lost or slow, or gives notice. It *shadows* the mesh: it repeats the batches that every rank
has finished, with its messages from the others' logs. That has no effect on anyone, so a false
alarm only ends it.

It is *promoted* once the old machine is given up. Every worker then stops taking messages from
that, and says what it has had. Only then is the replacement given the unfinished batches. If its
own machine is lost, it is replaced in turn. Any other failure from there on fails the session, and
everyone restarts.
"""

import dataclasses
import itertools
from collections.abc import Callable, Iterable, Iterator, Set

from skerry.cluster.failover import commands as do
from skerry.cluster.failover.epoch import Epoch
from skerry.cluster.failover.events import DialFailed, Launched, LaunchFailed, Replayed
from skerry.cluster.failover.orphans import Orphans
from skerry.cluster.failover.states import (
    CatchingUp,
    Fencing,
    Gate,
    GivenUp,
    Launching,
    Leaving,
    OnTrial,
    Promoted,
    Replacement,
    Shadowing,
    Suspect,
    Team,
)
from skerry.cluster.messages import (
    AgentInfo,
    AgentKey,
    Failed,
    Fenced,
    Handover,
    Heartbeat,
    Promote,
    Start,
)
from skerry.cluster.tree import BEAT, describe, ranks_from
from skerry.net.transport import UNPROMOTED

_WINDOW = 16  # batches that a team is sent ahead of those that it has finished
_ATTEMPTS = 3  # replacements in a row for the same ranks, before everyone restarts
_LAST_MOMENT = 3 * BEAT  # seconds before a notice ends. Silence after it would cost a deadline.
_UNTOLD = 3 * BEAT  # seconds for which the warning of a loss may wait to name its replacement


class Replacements:
    """The replacements that are under way, and their transitions. `triage` says when to begin."""

    def __init__(self, start: Start, emit: Callable[[do.Command], None]) -> None:
        self._start, self._emit, self._generations = start, emit, itertools.count(1)
        self.agents = start.agents  # those that count
        self.by_old: dict[AgentKey, Replacement] = {}
        self.retired: set[AgentKey] = set()  # Whatever is said of these no longer matters.
        self.spurned: set[AgentKey] = set()  # doubted ones for which no replacement could be had
        self.orphans = Orphans(start, self.retired, emit)
        self.doubted: set[AgentKey] = set()  # those that were silent or leaving at the last tick
        self.replaced_at: dict[int, float] = {}  # by rank
        self.failure: Failed | None = None  # a loss that cannot be made good
        self.recoveries = 0  # Replacements that overlap count as one.
        self._ended: list[GivenUp] = []  # since the last recovery was counted
        self.promotions = 0
        self.last_cause: str | None = None

    def __iter__(self) -> Iterator[Replacement]:
        return iter(list(self.by_old.values()))

    @property
    def pending(self) -> Failed | None:
        """A failure that is still being recovered from."""
        return next((cause for x in self if (cause := x.cause)), None)

    @property
    def is_starting(self) -> bool:
        """Whether any replacement or orphan has yet to get to work."""
        is_idle = (not x.team or (x.cause and (not x.is_promoted or x.is_held)) for x in self)
        return self.orphans.are_awaited or any(is_idle)

    def with_member(self, key: AgentKey | None) -> Replacement | None:
        """Return the replacement whose team has this agent."""
        return next((x for x in self if x.team and key in x.team.answered), None)

    def begin(self, now: float, old: AgentInfo, verdict: Suspect | OnTrial | Leaving) -> None:
        self.by_old[old.key] = own = Replacement(old, 0, now, verdict)
        self._launch(own)
        self.reconsider(now, own, verdict)

    def reconsider(
        self, now: float, own: Replacement, verdict: Suspect | OnTrial | Leaving
    ) -> None:
        """Change the verdict on an agent that has not been given up."""
        own.verdict = verdict
        if isinstance(verdict, Suspect):
            self.orphans.call(now, own.old, is_given_up=False)
        else:
            self.orphans.leave(own.old.key)

    def give_up(self, now: float, old: AgentInfo, verdict: GivenUp) -> None:
        """Replace an agent for good. Promotion does not wait for its orphans, but the handover
        does. So no batch ends until each has been adopted or replaced."""
        if own := self.by_old.get(old.key):
            own.verdict = verdict
        else:
            self.by_old[old.key] = own = Replacement(old, 0, now, verdict)
            self._launch(own, in_place=verdict.cause.suspect is None and not verdict.is_sick)
        self.orphans.call(now, old, is_given_up=True)

    def call_off(self, own: Replacement, kind: str | None = "false alarms") -> None:
        """End a replacement that has not been promoted. `kind` is what to count it as."""
        del self.by_old[own.old.key]
        self.orphans.leave(own.old.key)
        self._dismiss(own)
        if kind:
            self._emit(do.Count(kind))

    def abandon(self, own: Replacement, why: str, suspect: int | None = None) -> None:
        """Do without a replacement that cannot go on. If it was needed, the session must fail."""
        self._emit(do.Log(f"{describe(own.old)} can have no successor: {why}"))
        if not isinstance(verdict := own.verdict, GivenUp):
            self.spurned.add(own.old.key)
            self.call_off(own, "failed successors" if own.team else None)
        elif not self.failure:
            self._emit(do.Count("failed successors", bool(own.team)))
            cause = Failed(why) if verdict.is_planned else verdict.cause
            self.failure = cause._replace(suspect=suspect) if own.is_promoted else cause

    def lose_member(self, now: float, own: Replacement, loss: GivenUp) -> None:
        """Carry on after the machine of one of a team's agents has been lost, or is sick."""
        key, verdict = loss.cause.about, own.verdict
        assert key and own.team
        if not isinstance(verdict, GivenUp) or verdict.attempt >= _ATTEMPTS:
            self._emit(do.Blame(key))
            self.abandon(own, loss.cause.reason, loss.cause.suspect)
        elif own.is_promoted:
            (agent,) = (x for x in own.agents if x.key == key)
            own.team.lose(key)
            self._emit(do.Count("failed successors"))
            self._emit(do.Count("further successors"))
            self.give_up(now, agent, dataclasses.replace(loss, attempt=verdict.attempt + 1))
        else:
            self._emit(do.Count("failed successors"))
            self._try_again(own, verdict, key)

    def note_launch(
        self, now: float, outcome: Launched | LaunchFailed, epoch: Epoch | None
    ) -> None:
        own = next((x for x in self if x.generation == outcome.generation), None)
        if isinstance(outcome, LaunchFailed):
            if own:
                self._note_failed_launch(own, outcome)
        elif own and epoch:
            self._shadow(now, own, outcome.agents, epoch)
        else:
            for agent in outcome.agents:
                self._emit(do.HangUp(agent.key))
            self._emit(do.Dismiss(outcome.generation))

    def adopt_orphans(self, epoch: Epoch) -> list[Failed]:
        """Adopt the orphans that have answered, and return the losses of those that have not. Each
        is sent all that it may have missed, and gives its latest answers again."""
        losses = []
        for outcome in self.orphans.take_due():
            agent = outcome.agent
            if isinstance(outcome, DialFailed):
                reason = f"{describe(agent)}, below a lost one, could not be reached: {outcome.why}"
                losses.append(Failed(reason, suspect=agent.machine, about=agent.key))
                continue
            ranks = ranks_from(agent, self._start, self.retired)
            self._emit(do.AdoptOrphan(agent, ranks, epoch.finished))
            self._emit(do.Send(agent.key, Heartbeat(False)))  # Any word makes it the driver's.
            for state in (x.progress for x in self if isinstance(x.progress, Fencing)):
                self._emit(do.Send(agent.key, state.order))
            self._emit(do.Replay((agent,), range(epoch.finished + 1, epoch.sent + 1)))
        return losses

    def note_replayed(self, replayed: Replayed) -> None:
        if (own := self.with_member(replayed.agent)) and own.team:
            own.team.answered[replayed.agent] = replayed.number

    def note_fenced(self, fenced: Fenced) -> None:
        worker = fenced.rank, fenced.generation
        for state in (x.progress for x in self if x.generation == fenced.promoted):
            if isinstance(state, Fencing) and worker in state.awaited:
                state.awaited.remove(worker)
                tallies = ((k, fenced.rank, x) for k, x in fenced.tallies.items())
                state.handover.tallies.extend(tallies)
                state.handover.choices.extend(fenced.choices)

    def advance(
        self, now: float, own: Replacement, epoch: Epoch, needed_calls: Set[int] | None
    ) -> None:
        """Make every transition that is due."""
        if isinstance(verdict := own.verdict, GivenUp) and now > verdict.since + _UNTOLD:
            self._tell(own, verdict)
        if not (team := own.team):
            return None
        self._take_over_if_ready(now, own, team, epoch)
        if isinstance(verdict := own.verdict, GivenUp) and not own.is_promoted:
            if not epoch.allows_promotion:
                return self.abandon(own, "a function was being audited, or a log has been lost")
            self._promote(now, own, team, verdict, epoch)
        return self._go_on(now, own, team, epoch, needed_calls)

    def _take_over_if_ready(self, now: float, own: Replacement, team: Team, epoch: Epoch) -> None:
        """Give up a straggler, or a machine that is leaving, once that costs the others least."""
        verdict, name, may = own.verdict, describe(own.old), epoch.allows_promotion
        if isinstance(verdict, OnTrial):
            verdict.trial.note(now, team.finished, team.fed)
            if may and verdict.trial.has_won(now) and not own.is_held:
                cause = Failed(f"{name} has been keeping the others waiting")
                self.give_up(now, own.old, GivenUp(cause, now, is_planned=True))
                self._emit(do.Count("slow machines"))
        elif isinstance(verdict, Leaving) and verdict.is_optional:
            if may and team.finished >= epoch.finished and not own.is_held:
                cause = Failed(f"{name} had more than its share of the ranks")
                moved = GivenUp(cause, now, is_planned=True, is_move=True, is_told=True)
                self.give_up(now, own.old, moved)
                self._emit(do.Count("moves"))
        elif isinstance(verdict, Leaving):
            # Beside other workers it would hold the mesh to its own pace, and so never catch up.
            goal = epoch.before if self._crowded_by(own) else epoch.finished
            is_due = team.finished >= goal or now > verdict.ends - _LAST_MOMENT
            if may and is_due:
                cause = Failed(f"{name} has given notice", suspect=own.old.machine)
                self.give_up(now, own.old, GivenUp(cause, now, is_planned=True))
                self._emit(do.Count("notices"))

    def _go_on(
        self, now: float, own: Replacement, team: Team, epoch: Epoch, needed_calls: Set[int] | None
    ) -> None:
        if isinstance(state := own.progress, Fencing) and not state.awaited:
            own.progress = CatchingUp(team, state.repeats, state.since)
            for key in team.keys:
                self._emit(do.Send(key, state.handover))
        if isinstance(own.progress, CatchingUp) and not team.agents:
            return self._end(own)  # It was kept only so that every orphan would get its order.
        if own.is_held and own.is_promoted and needed_calls is not None:
            # Users' code may write files, and one that is repeated halfway leaves them as they once
            # were. So it is repeated only as a restart would: if it is needed, and is waited for.
            if not epoch.users_calls <= needed_calls:
                why = "it would run a function again whose result is no longer needed"
                return self.abandon(own, why)
            team.gate = Gate.OPEN
        self._feed(own, team, epoch)
        if isinstance(own.verdict, OnTrial):
            own.verdict.trial.note(now, team.finished, team.fed)
        state = own.progress
        if isinstance(state, CatchingUp) and state.has_joined and team.finished >= state.repeats:
            self._conclude(now, own, state, epoch)
        return None

    def _launch(self, own: Replacement, in_place: bool = False) -> None:
        own.generation, own.progress = next(self._generations), Launching()
        doubted = tuple(sorted(self._unreliable()))
        may_crowd = not isinstance(own.verdict, OnTrial)
        self._emit(do.Launch(own.old.key, own.generation, in_place, doubted, may_crowd))

    def _unreliable(self) -> set[AgentKey]:
        """The agents whose machines are silent, leaving or lost."""
        lost = (x.old.key for x in self if x.cause and x.cause.suspect is not None)
        return {*self.doubted, *lost}

    def _note_failed_launch(self, own: Replacement, failure: LaunchFailed) -> None:
        verdict = own.verdict
        if not isinstance(verdict, GivenUp) or verdict.attempt >= _ATTEMPTS:
            self.abandon(own, failure.why)
        elif failure.unreachable:
            self._try_again(own, verdict, failure.unreachable)
        elif verdict.is_sick and verdict.attempt == 1:  # There is no room anywhere else.
            verdict.is_sick = False
            self._launch(own, in_place=True)
        else:
            self.abandon(own, failure.why)

    def _try_again(self, own: Replacement, verdict: GivenUp, culprit: AgentKey) -> None:
        """Launch another team in place of one that was never promoted."""
        verdict.attempt += 1
        self._emit(do.Blame(culprit))
        self._emit(do.Count("further successors"))
        self._dismiss(own)
        self._launch(own)

    def _dismiss(self, own: Replacement) -> None:
        for agent in own.agents:
            self._retire(agent)
            self._emit(do.HangUp(agent.key))
        self._emit(do.Dismiss(own.generation))

    def _shadow(
        self, now: float, own: Replacement, agents: tuple[AgentInfo, ...], epoch: Epoch
    ) -> None:
        fed, agents = max(0, epoch.before - 1), _repeating(agents, UNPROMOTED)
        own.progress = Shadowing(Team(agents, now, fed, {x.key: fed - 1 for x in agents}))
        start = self._start._replace(agents=self._agents_with(own), fan_out=0, number=fed)
        keys = self._unreliable()
        lost = tuple(x for x in (*self.agents, *(y.old for y in self)) if x.key in keys)
        for agent in agents:
            self._emit(do.AdoptShadow(agent, start, lost))

    def _promote(
        self, now: float, own: Replacement, team: Team, verdict: GivenUp, epoch: Epoch
    ) -> None:
        self._tell(own, verdict)
        self._emit(do.Count("crowded machines", self._crowded_by(own) * (not verdict.is_move)))
        team.agents, team.gate = _repeating(team.agents, epoch.sent), Gate.SHUT
        self.agents = self._agents_with(own)
        self._retire(own.old)
        self.promotions += 1
        order = Promote(own.old.key, {k: x for y in team.agents for k, x in y.workers.items()})
        blames_host = verdict.is_sick or verdict.cause.suspect is not None
        self._emit(do.Switch(order, team.keys, blames_host))
        self._emit(do.Count("sick machines", verdict.is_sick))
        awaited = set(_workers_of([*self.agents, *(x for y in self for x in y.agents)]))
        own.progress = Fencing(team, epoch.sent, now, order, awaited, Handover([], []))

    def _feed(self, own: Replacement, team: Team, epoch: Epoch) -> None:
        """Send a team its next batches, up to the first that it may not run yet."""
        state, first = own.progress, team.fed + 1
        if isinstance(state, CatchingUp) and state.has_joined:
            return
        last = epoch.sent if isinstance(state, CatchingUp) else epoch.finished
        last = min(last, max(team.finished, epoch.before) + _WINDOW)
        while team.fed < last and team.gate is not Gate.HELD:
            if team.gate is Gate.SHUT and team.fed + 1 in epoch.users_batches:
                team.gate = Gate.HELD
            else:
                team.fed += 1
        if team.fed >= first and team.agents:
            # A trial must be run on equal terms.
            through = own.verdict.trial.first if isinstance(own.verdict, OnTrial) else team.fed
            borrowers = tuple(x.key for y in self for x in y.agents)
            self._emit(do.Replay(team.agents, range(first, team.fed + 1), through, borrowers))
        if isinstance(state, CatchingUp) and team.fed == epoch.sent:
            state.has_joined = True
            for key in team.keys:
                self._emit(do.Join(key))

    def _end(self, own: Replacement) -> None:
        verdict = own.verdict
        assert isinstance(verdict, GivenUp)
        del self.by_old[own.old.key]
        self._ended += [verdict] * (not verdict.is_move)
        if self._ended and not self.pending:  # Not before, or a restart would count a fault again.
            if not all(x.is_planned for x in self._ended):  # Checkpoints make those no cheaper.
                self._emit(do.NoteFault())
            self.recoveries, self.last_cause = self.recoveries + 1, self._ended[-1].cause.reason
            self._ended = []

    def _conclude(self, now: float, own: Replacement, state: Promoted, epoch: Epoch) -> None:
        self.replaced_at |= dict.fromkeys(own.old.workers, now)
        if isinstance(own.verdict, GivenUp) and own.verdict.is_move:
            names = " and ".join(map(describe, own.agents))
            self._emit(do.Log(f"the work of {describe(own.old)} has moved to {names}"))
            return self._end(own)
        self._emit(do.Count("successors"))
        self._emit(do.Count("reserves", sum(x.was_reserve for x in own.agents)))
        self._end(own)
        back, ran, took = (x - own.since for x in (now, state.team.since, state.since))
        text = (
            f"the mesh is back after {back:.1f} s: its new workers were running after {ran:.1f} s, "
            f"took over after {took:.1f} s, and repeated {state.repeats - epoch.before} batches"
        )
        return self._emit(do.Log(text, is_warning=True))

    def _tell(self, own: Replacement, verdict: GivenUp) -> None:
        if not verdict.is_told:
            verdict.is_told = True
            names = " and ".join(map(describe, own.agents)) or "workers that are still starting"
            text = (
                f"recovering the mesh, after: {verdict.cause.reason}\n  its work is being repeated "
                f"on {names}, and the other machines keep their arrays"
            )
            self._emit(do.Log(text, is_warning=True))

    def _retire(self, agent: AgentInfo) -> None:
        self.retired.add(agent.key)
        self.orphans.forget(agent.key)
        for state in (x.progress for x in self if isinstance(x.progress, Fencing)):
            state.awaited.difference_update(_workers_of([agent]))

    def _crowded_by(self, own: Replacement) -> int:
        """Count the machines on which a team is beside other agents. Stand-ins have no names."""
        busy = {x.name for x in self.agents if x.generation != own.generation} - {"", own.old.name}
        return sum(x.name in busy for x in own.agents)

    def _agents_with(self, own: Replacement) -> tuple[AgentInfo, ...]:
        others = (agent for agent in self.agents if agent.key != own.old.key)
        return tuple(sorted([*others, *own.agents], key=lambda x: x.machine))


def _repeating(agents: Iterable[AgentInfo], repeats: int) -> tuple[AgentInfo, ...]:
    return tuple(
        agent._replace(workers={k: x._replace(repeats=repeats) for k, x in agent.workers.items()})
        for agent in agents
    )


def _workers_of(agents: Iterable[AgentInfo]) -> Iterator[tuple[int, int]]:
    return ((rank, agent.generation) for agent in agents for rank in agent.workers)
