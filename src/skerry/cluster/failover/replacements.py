"""Replacing one machine's workers, while all the others keep their arrays.

A replacement, which users know as a *successor*, starts as soon as a machine is suspected of being
lost or slow. It *shadows* the mesh: it repeats the batches that every rank has finished, with its
messages from the others' logs. That has no effect on anyone, so a false alarm only ends it.

It is *promoted* once the old machine is given up. Every worker then stops taking messages from
that, and says what it has had. Only then is the replacement given the unfinished batches. Whatever
goes wrong from there on fails the session, and everyone restarts.

The agents that were below the old one in the control tree are *orphans*, and become the driver's
own children. One that cannot be reached is another lost machine.
"""

import itertools
from collections.abc import Callable, Iterable, Iterator, Set

from skerry.cluster.failover import commands as do
from skerry.cluster.failover.epoch import Epoch
from skerry.cluster.failover.events import DialFailed, Dialled, Launched, LaunchFailed, Replayed
from skerry.cluster.failover.states import (
    CatchingUp,
    Fencing,
    Gate,
    GivenUp,
    OnTrial,
    Promoted,
    Ready,
    Replacement,
    Shadowing,
    Team,
    Unavailable,
    Verdict,
)
from skerry.cluster.messages import AgentInfo, AgentKey, Failed, Fenced, Handover, Start
from skerry.cluster.tree import BEAT, agents_below, describe, ranks_from
from skerry.net.transport import UNPROMOTED

_WINDOW = 16  # batches that a team is sent ahead of those that it has finished
_UNTOLD = 3 * BEAT  # seconds for which the warning of a loss may wait to name its replacement


class Replacements:
    """The replacements that are under way, and their transitions. `triage` says when to begin."""

    def __init__(self, start: Start, emit: Callable[[do.Command], None]) -> None:
        self._start, self._emit, self._generations = start, emit, itertools.count(1)
        self.agents = start.agents  # those that count
        self.by_old: dict[AgentKey, Replacement] = {}
        self.retired: set[AgentKey] = set()  # Whatever is said of these no longer matters.
        self.spurned: set[AgentKey] = set()  # suspects for which no replacement could be had
        self.called: dict[AgentKey, float] = {}  # orphans that have yet to answer, and since when
        self.replaced_at: dict[int, float] = {}  # by rank
        self.failure: Failed | None = None  # a loss that cannot be made good
        self.recoveries = 0  # Replacements that overlap count as one.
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
        return bool(self.called) or any(
            not x.team or (x.cause and (not x.is_promoted or x.is_held)) for x in self
        )

    def with_member(self, key: AgentKey | None) -> Replacement | None:
        """Return the replacement whose team has this agent."""
        return next((x for x in self if x.team and key in x.team.answered), None)

    def begin(self, now: float, old: AgentInfo, verdict: Verdict, in_place: bool = False) -> None:
        self.by_old[old.key] = own = Replacement(old, next(self._generations), now, verdict)
        self._emit(do.Launch(old.key, own.generation, in_place))

    def call_off(self, own: Replacement, kind: str | None = "false alarms") -> None:
        """End a replacement that has not been promoted. `kind` is what to count it as."""
        del self.by_old[own.old.key]
        if kind and not isinstance(own.progress, Unavailable):
            self._emit(do.Count(kind))
        for agent in own.launched:
            self._retire(agent)
            self._emit(do.Dismiss(agent.key))

    def abandon(self, own: Replacement, why: str, suspect: int | None = None) -> None:
        """Do without a replacement that cannot go on. If it was needed, the session must fail."""
        self._emit(do.Log(f"{describe(own.old)} can have no successor: {why}"))
        if not (cause := own.cause):
            self.spurned.add(own.old.key)
            self.call_off(own, "failed successors")
        elif not self.failure:
            self._emit(do.Count("failed successors", bool(own.team)))
            self.failure = cause._replace(suspect=suspect) if own.is_promoted else cause

    def note_launch(self, outcome: Launched | LaunchFailed) -> None:
        own = next((x for x in self if x.generation == outcome.generation), None)
        if own and isinstance(outcome, Launched):
            own.progress = Ready(outcome.agents)
        elif own and isinstance(outcome, LaunchFailed):
            own.progress = Unavailable(outcome.why)
        elif isinstance(outcome, Launched):
            for agent in outcome.agents:
                self._emit(do.Dismiss(agent.key))

    def note_call(self, outcome: Dialled | DialFailed, epoch: Epoch | None) -> Failed | None:
        """Adopt an orphan, or return its loss. It is sent all that it may have missed, and gives
        its latest answers again."""
        if self.called.pop((agent := outcome.agent).key, None) is None:
            self._emit(do.HangUp(agent.key))
            return None
        if isinstance(outcome, DialFailed):
            reason = f"{describe(agent)}, below a lost one, could not be reached: {outcome.why}"
            return Failed(reason, suspect=agent.machine, about=agent.key)
        assert epoch
        ranks = ranks_from(agent, self._start, self.retired)
        self._emit(do.AdoptOrphan(agent, ranks, epoch.finished))
        for own in (x for x in self if isinstance(x.progress, Fencing)):
            self._emit(do.Send(agent.key, own.order))
        self._emit(do.Replay((agent,), range(epoch.finished + 1, epoch.sent + 1)))
        return None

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
        if isinstance(own.progress, Unavailable):
            return self.abandon(own, own.progress.why)
        if isinstance(verdict := own.verdict, GivenUp):
            if verdict.since is None:  # They would not wait for a slow launch.
                self._call_orphans(now, own.old, verdict)
            elif now > verdict.since + _UNTOLD:
                self._tell(own, verdict)
        if isinstance(own.progress, Ready):
            self._shadow(now, own, own.progress.agents, epoch)
        if not (team := own.team):
            return None
        if isinstance(verdict, OnTrial):
            verdict.trial.note(now, team.finished, team.fed)
            if verdict.trial.has_won(now) and not own.is_held and epoch.allows_promotion:
                cause = Failed(f"{describe(own.old)} has been keeping the others waiting")
                own.verdict = verdict = GivenUp(cause, is_only_slow=True)
                self._emit(do.Count("slow machines"))
                self._call_orphans(now, own.old, verdict)
        if isinstance(verdict, GivenUp) and not own.is_promoted:
            if not epoch.allows_promotion:
                return self.abandon(own, "a function was being audited, or a log has been lost")
            self._promote(now, own, team, verdict, epoch)
        return self._go_on(now, own, team, epoch, needed_calls)

    def _go_on(
        self, now: float, own: Replacement, team: Team, epoch: Epoch, needed_calls: Set[int] | None
    ) -> None:
        if isinstance(state := own.progress, Fencing) and not state.awaited:
            own.progress = CatchingUp(team, state.repeats, state.since)
            for key in team.keys:
                self._emit(do.Send(key, state.handover))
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

    def _shadow(
        self, now: float, own: Replacement, agents: tuple[AgentInfo, ...], epoch: Epoch
    ) -> None:
        fed, agents = max(0, epoch.before - 1), _repeating(agents, UNPROMOTED)
        own.progress = Shadowing(Team(agents, now, fed, {x.key: fed - 1 for x in agents}))
        start = self._start._replace(agents=self._agents_with(own), fan_out=0, number=fed)
        for agent in agents:
            self._emit(do.AdoptShadow(agent, start))

    def _call_orphans(self, now: float, old: AgentInfo, verdict: GivenUp) -> None:
        """Call the agents below a lost one. Promotion does not wait for them, but the handover
        does. So no batch ends until each has been adopted or replaced."""
        verdict.since = now
        below = () if old.generation else agents_below(old.machine, self._start)
        for agent in (x for x in below if x.key not in self.retired):
            self.called[agent.key] = now
            self._emit(do.Dial(agent))

    def _promote(
        self, now: float, own: Replacement, team: Team, verdict: GivenUp, epoch: Epoch
    ) -> None:
        self._tell(own, verdict)
        team.agents, team.gate = _repeating(team.agents, epoch.sent), Gate.SHUT
        self.agents = self._agents_with(own)
        self._retire(own.old)
        self.promotions += 1
        self._emit(do.Switch(own.order, team.keys, verdict.cause.suspect is not None))
        awaited = set(_workers_of([*self.agents, *(x for y in self for x in y.agents)]))
        own.progress = Fencing(team, epoch.sent, now, awaited, Handover([], []))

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
        if team.fed >= first:
            # A trial must be run on equal terms.
            through = own.verdict.trial.first if isinstance(own.verdict, OnTrial) else team.fed
            borrowers = tuple(x.key for y in self for x in y.launched)
            self._emit(do.Replay(team.agents, range(first, team.fed + 1), through, borrowers))
        if isinstance(state, CatchingUp) and team.fed == epoch.sent:
            state.has_joined = True
            for key in team.keys:
                self._emit(do.Join(key))

    def _conclude(self, now: float, own: Replacement, state: Promoted, epoch: Epoch) -> None:
        assert own.cause
        del self.by_old[own.old.key]
        self.replaced_at |= dict.fromkeys(own.old.workers, now)
        self._emit(do.Count("successors"))
        self._emit(do.Count("reserves", sum(x.was_reserve for x in own.agents)))
        if not self.pending:  # Not before, or a restart would count the same fault again.
            self._emit(do.NoteFault())
            self.recoveries += 1
        self.last_cause = own.cause.reason
        back, ran, took = (x - own.since for x in (now, state.team.since, state.since))
        text = (
            f"the mesh is back after {back:.1f} s: its new workers were running after {ran:.1f} s, "
            f"took over after {took:.1f} s, and repeated {state.repeats - epoch.before} batches"
        )
        self._emit(do.Log(text, is_warning=True))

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
        self.called.pop(agent.key, None)
        for state in (x.progress for x in self if isinstance(x.progress, Fencing)):
            state.awaited.difference_update(_workers_of([agent]))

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
