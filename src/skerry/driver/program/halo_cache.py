"""Halos that outlive their instruction: those that are kept, and those that are sent ahead.

A loop asks again for the halo of an array that has not changed, so the second such halo is kept.
And the start of a hidden halo leaves while a stage makes its source. If the reader is in a later
batch, that is a guess: it is made once that stage's result has had that halo before, and is counted
as moved whether it comes true or not.

All this is done to a schedule that already fits, with the room that it leaves. So it is never why
anything is spilled or refused, and it can all be forgotten at any time.
"""

import itertools
from collections import ChainMap
from collections.abc import Sequence
from dataclasses import replace
from fractions import Fraction
from functools import lru_cache
from typing import NamedTuple, cast

from skerry.driver.passes import hiding
from skerry.driver.passes.liveness import Schedule, Scheduled
from skerry.plan.slabs import Slabs
from skerry.plan.stages import Halo, Stage

_Key = tuple[Halo, tuple[int, ...]]  # with the names of its sources
_Maker = tuple[Stage, int]  # and which of its results
_MOST_HABITS = 256

_halo = lru_cache(maxsize=256)(Halo)  # Workers know a step again by its identity.


class _Held(NamedTuple):
    name: int
    lacking: Fraction  # the share that has yet to come
    guess: _Maker | None = None


class _Habit(NamedTuple):
    halo: Halo
    ahead: Slabs


class HaloCache:
    """One that `keeps` nothing is for a replay, whose workers are handed to another program. To
    send ahead is worth its memory only between machines."""

    def __init__(self, keeps: bool = False, sends_ahead: bool = False) -> None:
        self._keeps, self._sends_ahead = keeps, sends_ahead
        self.held: dict[_Key, _Held] = {}
        self.seen: set[_Key] = set()
        self.makers: dict[int, _Maker] = {}  # of the values that are stored, by name
        self.habits: dict[_Maker, _Habit] = {}

    def blank(self) -> "HaloCache":
        return HaloCache(self._keeps, self._sends_ahead)

    def revise(
        self, planned: Schedule, names: list[int], first: int, room: float
    ) -> tuple[Schedule, list[int]]:
        """The schedule to run, and the names to drop beforehand. `names` has one for each slot,
        counted from `first` if it is new, and is edited. The peak may grow to `room`."""
        is_plain = not any(type(x.step) in (Halo, Stage) for x in planned.instructions)
        if not self._keeps or (is_plain and not self.held):
            return planned, []
        for sends_ahead in () if planned.spilled else dict.fromkeys([self._sends_ahead, False]):
            revision = _Revision(self, planned, list(names), first, sends_ahead)
            if (revised := revision.schedule()).peak <= room:
                names[:] = revision.names
                self.held, self.seen = revision.held, revision.seen
                self.makers |= revision.makers.maps[0]
                self.habits = dict(list(revision.habits.items())[-_MOST_HABITS:])
                return revised, []
        dropped, self.held = [x.name for x in self.held.values()], {}
        return planned, dropped

    def forget(self, names: Sequence[int]) -> list[int]:
        """These values are being dropped. Gives the halos that go with them."""
        for name in names if self.makers else ():
            self.makers.pop(name, None)
        if not (names and (self.held or self.seen)):
            return []
        gone = set(names)
        self.seen = {key for key in self.seen if gone.isdisjoint(key[1])}
        stale = [self.held.pop(key) for key in list(self.held) if not gone.isdisjoint(key[1])]
        self.habits = {k: x for k, x in self.habits.items() if all(k != y.guess for y in stale)}
        return [x.name for x in stale]


class _Revision:
    """One way to revise a schedule, and what the cache would then know."""

    def __init__(
        self, cache: HaloCache, planned: Schedule, names: list[int], first: int, sends_ahead: bool
    ) -> None:
        self._planned, self._first, self._sends_ahead = planned, first, sends_ahead
        self.names, self.held, self.seen = names, dict(cache.held), set(cache.seen)
        self.habits, self.makers = dict(cache.habits), ChainMap({}, cache.makers)
        spent, instructions = set(planned.spent), planned.instructions
        self._unchanged = {slot for k, slot in planned.held if k not in spent}
        # For each slot, the place of the stage that makes it, and of its last reader.
        self._made: dict[int, tuple[int, _Maker]] = {}
        self._last = {slot: k for k, x in enumerate(instructions) for slot in x.operands}
        # What becomes of each instruction, and how the bytes that are held beside it change there.
        self._lots, self._changes = [[x] for x in instructions], [0] * (len(instructions) + 1)
        self._kept: set[int] = set()
        self._leftovers = list(planned.leftovers)

    def schedule(self) -> Schedule:
        unused = dict(self.held)
        for place, (step, _, operands, results, *_) in enumerate(self._planned.instructions):
            if type(step) is Halo:
                key = step, tuple(self.names[slot] for slot in operands)
                self._revise(place, key, unused.pop(key, None))
            elif type(step) is Stage and not step.lazy:
                self._made |= {slot: (place, (step, k)) for k, slot in enumerate(results)}
        for slot in (slot for _, slot in self._planned.kept if slot in self._made):
            self._guess(slot, *self._made[slot])
        self._changes[0] += sum(_size(halo) for halo, _ in unused)
        instructions = [
            x._replace(level=x.level + more, drops=tuple(k for k in x.drops if k not in self._kept))
            if more or self._kept
            else x
            for lot, more in zip(self._lots, itertools.accumulate(self._changes))
            for x in lot
        ]
        return self._planned._replace(
            instructions=instructions,
            slots=len(self.names),
            heights=[x.level for x in instructions] or self._changes,
            leftovers=tuple(self._leftovers),
        )

    def _revise(self, place: int, key: _Key, held: _Held | None) -> None:
        halo, (_, _, sources, (slot,), *_) = key[0], self._planned.instructions[place]
        reader = self._planned.instructions[self._last[slot]]
        if held:
            self.names[slot] = self.held.pop(key).name
            self._hold(halo, 0, place)
            self._only_count(place, halo, held.lacking)
        elif halo.hidden and len(sources) == 1 and not halo.copies_edges:
            self._send_ahead(place, halo, reader)
        is_donated = any(reader.operands[k] == slot for k in reader.donated)
        if self._unchanged.issuperset(sources) and not is_donated:
            if key in self.seen and key not in self.held:
                self.held[key] = _Held(self.names[slot], Fraction(0))
                self._hold(halo, self._last[slot] + 1, len(self._lots))
                self._kept.add(slot)
            self.seen.add(key)

    def _only_count(self, place: int, halo: Halo, lacking: Fraction) -> None:
        """For a halo that is in its slot already, but for what its reader is still to fetch."""
        (old,), step = self._lots[place], _halo(halo.exchange, True, lacking)
        self._leftovers.append(unread := self._new_slot())
        self._lots[place] = [old._replace(step=step, results=(unread,))]

    def _send_ahead(self, place: int, halo: Halo, reader: Scheduled) -> None:
        """Within this batch, or else whenever the stage that made the source runs again."""
        _, _, (source,), (slot,), *_ = self._planned.instructions[place]
        made_at, maker = self._made.get(source) or (-1, self.makers.get(self.names[source]))
        stage = cast(Stage, reader.step)
        slabs = next(x for x in stage.fetches if reader.operands[x.place] == slot)
        if maker and (ahead := hiding.ahead(*maker, stage, slabs)):
            if made_at < 0:
                self.habits[maker] = _Habit(halo, ahead)
            elif self._can_send(made_at):
                self._only_count(place, halo, self._send(range(made_at, place), halo, ahead, slot))

    def _guess(self, slot: int, place: int, maker: _Maker) -> None:
        self.makers[name := self.names[slot]] = maker
        if (habit := self.habits.get(maker)) and self._can_send(place):
            lacking = self._send(range(place, len(self._lots)), *habit, room := self._new_slot())
            self.held[habit.halo, (name,)] = _Held(self.names[room], lacking, maker)

    def _can_send(self, place: int) -> bool:
        return self._sends_ahead and len(self._lots[place]) == 1

    def _send(self, places: range, halo: Halo, ahead: Slabs, slot: int) -> Fraction:
        """Have the stage at the first of these places send the start of a halo, which then waits in
        `slot` for the rest of them. Gives the share that is lacking."""
        (old,) = self._lots[places.start]
        assert ahead.only and type(old.step) is Stage
        d, rows = ahead.only
        share = Fraction(len(rows), halo.exchange.results[0].shape[d])
        room = Scheduled(_halo(halo.exchange, True, share), old.calls[-1:], (), (slot,), (), (), 0)
        sending = old._replace(step=_sending(old.step, ahead), operands=(*old.operands, slot))
        level = old.level + ahead.buffer
        self._lots[places.start] = [room._replace(level=level), sending._replace(level=level)]
        self._hold(halo, places.start, places.stop)
        return 1 - share

    def _new_slot(self) -> int:
        self.names.append(self._first + len(self.names))
        return len(self.names) - 1

    def _hold(self, halo: Halo, start: int, stop: int) -> None:
        self._changes[start] += _size(halo)
        self._changes[stop] -= _size(halo)


def _size(halo: Halo) -> int:
    return halo.results[0].shard_bytes


@lru_cache(maxsize=256)
def _sending(stage: Stage, ahead: Slabs) -> Stage:
    return replace(stage, sends=ahead, scratch=stage.scratch + ahead.buffer)
