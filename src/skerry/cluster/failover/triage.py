"""Which machines get a replacement: those that are reported lost, are silent, straggle or leave."""

import math
from collections import Counter
from collections.abc import Callable, Sequence

from skerry.cluster.failover import commands as do
from skerry.cluster.failover.deaths import Deaths
from skerry.cluster.failover.epoch import Epoch
from skerry.cluster.failover.notices import Notices
from skerry.cluster.failover.replacements import Replacements
from skerry.cluster.failover.states import GivenUp, Leaving, OnTrial, Replacement, Suspect
from skerry.cluster.failover.stragglers import LongSave, Starvation, Stragglers, Trial
from skerry.cluster.helpers import MAYBE_FOR_MEMORY
from skerry.cluster.messages import AgentInfo, AgentKey, Failed, Heartbeat, Reading, Start
from skerry.cluster.tree import BEAT, QUIET, describe, ranks_from

RESTART = 10.0  # seconds that a restart is taken to cost, beside the work that it repeats
_STOPPED_TICKS = 3  # after which a stopped worker is suspected
_MOST_TRIALS = 4  # at once
_STALE = 4 * BEAT  # seconds for which readings may still tell of a link to a replaced worker


class Triage:
    """`obstacle`, in each method, is why no machine can be replaced alone just now, or None."""

    def __init__(
        self,
        start: Start,
        replacements: Replacements,
        deaths: Deaths,
        emit: Callable[[do.Command], None],
    ) -> None:
        self._start, self._replacements, self._emit = start, replacements, emit
        self._refused: set[AgentKey] = set()  # lost ones, of which the log has said so
        self._stopped = Counter[int]()  # for how many ticks each rank has been
        self._stragglers, self._deaths = Stragglers(), deaths
        self._starvation, self._long_save = Starvation(), LongSave()
        self.notices = Notices()

    def unexplained(
        self, now: float, reports: Sequence[Failed], obstacle: str | None
    ) -> list[Failed]:
        """Take on the failures that a replacement can make good, and return the others."""
        firsthand_first = sorted(reports, key=lambda report: report.secondhand)
        left = [report for report in firsthand_first if not self._takes_on(now, report, obstacle)]
        if failure := self._replacements.failure:
            return [failure]
        if left and self._replacements.pending:
            # That may be why a `local_map` timed out. A real mistake will come again.
            return [report._replace(lasting=False) for report in left]
        return left

    def note_death(self, now: float, report: Failed) -> None:
        if (agent := self._killed(report)) and self._start.awaits_links:
            self._deaths.note(now, agent)

    def sick_machine(self, report: Failed) -> int | None:
        """Return the machine that this report shows to be sick, if it does."""
        agent, machines = self._killed(report), len(self._start.agents)
        return agent.machine if agent and self._deaths.is_sick(agent, machines) else None

    def may_explain(self, reports: Sequence[Failed]) -> bool:
        """Whether a link has broken to a machine whose loss could not have been heard of yet."""
        ranks, keys = self._ranks_in_doubt(), {report.about for report in reports}
        agents = self._replacements.agents
        return any(x.key in keys and not ranks.isdisjoint(x.workers) for x in agents)

    def tick(self, now: float, news: Heartbeat, epoch: Epoch | None, obstacle: str | None) -> None:
        """End the false alarms, and act on new suspicions and notices."""
        replacements, doubts = self._replacements, self._doubts(now, news, epoch)
        replacements.doubted = {*doubts, *(key for key, _ in news.leaving)}
        replacements.spurned &= doubts.keys()
        # A machine that is silent or leaving has more need of a spare than a slow one.
        is_needed = not doubts.keys() <= replacements.by_old.keys()
        self._long_save.note(now, epoch, news.readings)
        self._starvation.note(now, replacements.agents, news.readings)
        for own in (x for x in replacements if not x.cause):
            if doubt := doubts.get(own.old.key):
                replacements.reconsider(now, own, doubt)
            elif is_needed or not self._is_still_on_trial(now, own):
                replacements.call_off(own)
                replacements.spurned.clear()
        untried = doubts.keys() - replacements.spurned - replacements.by_old.keys()
        for agent in (x for x in replacements.agents if x.key in untried):
            if not (obstacle or replacements.with_member(agent.key)):
                doubt = doubts[agent.key]
                how = (
                    "silent"
                    if isinstance(doubt, Suspect)
                    else "crowded"
                    if doubt.is_optional
                    else "leaving"
                )
                self._emit(do.Log(f"{describe(agent)} is {how}, so a replacement is starting"))
                replacements.begin(now, agent, doubt)
        if not replacements.by_old:
            self._emit(do.StandBy(max((x.memory for x in news.readings), default=0)))
        self._seek_straggler(now, news, None if self._long_save.is_running else epoch, obstacle)

    def _is_still_on_trial(self, now: float, own: Replacement) -> bool:
        if not isinstance(own.verdict, OnTrial):
            return False
        trial, save = own.verdict.trial, self._long_save
        trial.wins_once_level = save.is_running and save.is_left_behind(own.old)
        if save.is_running:
            return trial.wins_once_level
        has_mended = trial.is_for_starvation and self._starvation.has_passed(own.old.key)
        return not (has_mended or trial.has_failed(now))

    def _seek_straggler(
        self, now: float, news: Heartbeat, epoch: Epoch | None, obstacle: str | None
    ) -> None:
        replacements = self._replacements
        # A machine that has taken another's ranks is crowded, and would pass for a slow one.
        is_crowded = len({x.name or x.key for x in replacements.agents}) < len(replacements.agents)
        if news.leaving or is_crowded or not epoch or epoch.users_batches:
            return self._stragglers.forget()
        trials = [x.old.key for x in replacements if isinstance(x.verdict, OnTrial)]
        may_add = len(trials) == len(replacements.by_old) < _MOST_TRIALS and not obstacle
        if may_add and (key := self._starvation.find(epoch.seconds_after(now, 0), trials)):
            (starved,) = (x for x in replacements.agents if x.key == key)
            self._try(now, starved, "starved by its host", Trial(now, epoch, True))
        if replacements.by_old:  # Its peers are busy with its replacement, and would seem slow.
            self._stragglers.forget()
        elif (old := self._stragglers.find(replacements.agents, news.readings)) and not obstacle:
            self._try(now, old, "slow", Trial(now, epoch))
        return None

    def _try(self, now: float, old: AgentInfo, how: str, trial: Trial) -> None:
        self._emit(do.Log(f"{describe(old)} is {how}, so a replacement is trying its work"))
        self._replacements.begin(now, old, OnTrial(trial))

    def without_explained_partitions(
        self, now: float, readings: Sequence[Reading]
    ) -> Sequence[Reading]:
        """Return the readings, without the silent links to machines that are being replaced."""
        ranks, replaced_at = self._ranks_in_doubt(), self._replacements.replaced_at

        def is_explained(rank: int) -> bool:
            return rank in ranks or replaced_at.get(rank, -math.inf) > now - _STALE

        return [x._replace(cut=-1) if x.cut >= 0 and is_explained(x.cut) else x for x in readings]

    def _takes_on(self, now: float, report: Failed, obstacle: str | None) -> bool:
        replacements = self._replacements
        if report.about in replacements.retired:
            return True
        if own := replacements.with_member(report.about):
            return self._takes_on_member(now, own, report, obstacle)
        known = replacements.by_old.get(report.about) if report.about else None
        if known and known.cause:
            return True
        agent = next((x for x in replacements.agents if x.key == report.about), None)
        if report.secondhand or report.lasting or not agent:
            return False
        if obstacle:
            self._refuse(agent, obstacle)
            return False
        self._end_trials(but=known)
        is_sick = self.sick_machine(report) is not None
        replacements.give_up(now, agent, GivenUp(report, now, is_sick=is_sick))
        return True

    def _takes_on_member(
        self, now: float, own: Replacement, report: Failed, obstacle: str | None
    ) -> bool:
        """A replacement is itself replaced only if its machine is at fault. Any other failure,
        such as a result that differs, would come again."""
        assert report.about
        if report.secondhand and own.is_promoted and report.ends[1:2] == report.about[:1]:
            return False  # A peer's link to it has broken, and the cause may yet be reported.
        if MAYBE_FOR_MEMORY in report.reason:
            self._emit(do.Count("killed successors"))
        is_sick = self.sick_machine(report) is not None
        if (report.suspect == report.about[0] or is_sick) and not (report.secondhand or obstacle):
            self._end_trials(but=own)
            self._replacements.lose_member(now, own, GivenUp(report, now, is_sick=is_sick))
        else:
            self._replacements.abandon(own, report.reason, report.suspect)
        return True

    def _end_trials(self, but: Replacement | None) -> None:
        """A lost machine may need the spare that an optional replacement has."""
        self.notices.drop_optional(lambda *_: True)
        for own in self._replacements:
            if own.is_optional and own is not but:
                self._replacements.call_off(own)

    def _killed(self, report: Failed) -> AgentInfo | None:
        """Return the agent whose worker has been killed, if that is what the report says."""
        agents = self._replacements.agents if report.was_killed else ()
        return next((x for x in agents if x.key == report.about), None)

    def _refuse(self, agent: AgentInfo, obstacle: str) -> None:
        if agent.key not in self._refused:
            self._refused.add(agent.key)
            self._emit(do.Log(f"{describe(agent)} can have no successor: {obstacle}"))

    def _doubts(
        self, now: float, news: Heartbeat, epoch: Epoch | None
    ) -> dict[AgentKey, Suspect | Leaving]:
        """Return the verdicts on the agents that are silent or leaving."""
        suspects, retired = self._suspects(now, news), self._replacements.retired
        is_troubled, spurned = bool(suspects or news.leaving), self._replacements.spurned
        self.notices.drop_optional(lambda key, x: is_troubled or key in spurned or now > x.ends)
        self.notices.note(now, news.leaving, epoch)
        leaving = {key: x for key, x in self.notices.due(now).items() if key not in retired}
        return {**leaving, **dict.fromkeys(suspects, Suspect())}

    def _suspects(self, now: float, news: Heartbeat) -> set[AgentKey]:
        """Return the agents that are quiet, have a stopped worker, or are slow to answer a call."""
        stopped, agents = self._stopped, self._replacements.agents
        self._stopped = Counter({x.rank: stopped[x.rank] + 1 for x in news.readings if x.stopped})
        ranks = {rank for rank, ticks in self._stopped.items() if ticks >= _STOPPED_TICKS}
        suspects = {*news.quiet, *(x.key for x in agents if not ranks.isdisjoint(x.workers))}
        called = self._replacements.orphans.unanswered
        suspects |= {key for key, since in called.items() if now > since + QUIET}
        return suspects & {agent.key for agent in agents}

    def _ranks_in_doubt(self) -> set[int]:
        """Return the ranks of silent or lost machines, and the unheard ones below them."""
        replacements = self._replacements
        doubted = [x for x in replacements if isinstance(x.verdict, Suspect | GivenUp)]
        silent = [x.old for x in doubted if not x.is_promoted]
        called = replacements.orphans.unanswered
        silent += [x for x in replacements.agents if x.key in called]
        below = (ranks_from(x, self._start) for x in silent if not x.generation)
        return {rank for x in doubted for rank in x.old.workers}.union(*below)
