"""Which machine holds a mesh up, by how much, and whether leaving it would pay. All of it is pure.

A machine that computes for longer than the others may only have larger shards, and ranks that all
wait may only be running a job that sends much. So the job's own figures give a suspicion, and the
seconds lost. A verdict needs evidence that does not depend on the job: the kernel's count of how
long workers queued for a core, or a probe, in which every machine is given the same work.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from statistics import median_high, median_low
from typing import Literal, NamedTuple

from skerry.cluster.messages import Reading

Part = Literal["processor", "link"]

# Healthy machines differ by their clocks, and by what runs on a core's other hardware thread.
SLOW = 1.75
_UNEVEN = 1.3  # of a machine's computing to the median's; less than this starts no streak
_MEMORY = 8.0  # seconds of excess, so that a streak ends soon after its cause
_SUSTAINED = 3.0  # seconds that must have been lost before anyone is blamed
_STALLED = 0.1  # the share of its time for which a mesh must stall, for a link to be suspected
_LASTING = 15.0  # seconds lost, after which a cause is expected to last twice as long again
_RESTART = 3.0  # seconds to end the workers and start others
_DISK_RATE = 150e6  # bytes a second that one worker is taken to save, or load


class Speed(NamedTuple):
    """What a probe found of one machine."""

    processor: float  # turns of a fixed loop a second, on its slowest worker
    link: float  # bytes a second, each way


class Laggard(NamedTuple):
    machine: int
    part: Part
    slowdown: float  # how many times slower that part is than the median machine's
    lost: float  # seconds that it has cost the job
    useful: float  # seconds that the job would have taken meanwhile without it
    link: float = float("inf")  # the bytes a second that its link can carry, if that is known


class Costs(NamedTuple):
    """What a move would take. Bytes are for each worker."""

    crowding: float  # how many times as many workers a core would have: 1 with a spare
    workers: int  # on the laggard
    saved: int  # bytes to checkpoint first
    loaded: int  # bytes to read back
    replayed: float  # seconds of work to do again


@dataclass
class _Streak:
    """One machine's seconds since it began to compute for longer than the median machine."""

    excess: float = 0.0  # a cumulative sum, which ends the streak when it falls to 0
    busy: float = 0.0
    usual: float = 0.0  # the median machine's
    ran: float = 0.0  # on a core
    usual_ran: float = 0.0
    stretch: float = 1.0  # how much queueing for cores slows it now, against the median machine


class Pace:
    """One generation of workers, as their readings show them about once a tick."""

    def __init__(self, ranks_by_machine: Sequence[Sequence[int]]) -> None:
        self._machines = ranks_by_machine
        self._last: dict[int, Reading] = {}
        self._streaks = [_Streak() for _ in ranks_by_machine]
        self.active = 0.0  # seconds for which some rank has been computing or waiting
        self.computed = 0.0  # and for which the median machine has been computing
        # These count from when the links were last found healthy. In a stall, nobody computes.
        self._active = self._stalled = 0.0
        self._received = [0.0] * len(ranks_by_machine)

    def add(self, readings: Sequence[Reading]) -> None:
        last, self._last = self._last, {own.rank: own for own in readings}
        if not all(rank in last and rank in self._last for own in self._machines for rank in own):
            return

        def gains(field: str) -> list[list[float]]:
            return [
                [max(0, getattr(self._last[r], field) - getattr(last[r], field)) for r in ranks]
                for ranks in self._machines
            ]

        by_rank, on_cores = gains("busy"), gains("ran")
        busy, ran = list(map(max, by_rank)), list(map(max, on_cores))
        active = max(
            b + w for own, waits in zip(by_rank, gains("waited")) for b, w in zip(own, waits)
        )
        stretches = [
            1 + sum(queued) / max(sum(own), 1e-2) for own, queued in zip(on_cores, gains("queued"))
        ]
        usual, usual_ran, usual_stretch = map(median_low, (busy, ran, stretches))
        self.active, self.computed = self.active + active, self.computed + usual
        self._active, self._stalled = self._active + active, self._stalled + active - max(busy)
        self._received = [a + sum(b) for a, b in zip(self._received, gains("received"))]
        for k, streak in enumerate(self._streaks):
            streak.excess = min(_MEMORY, streak.excess + busy[k] - _UNEVEN * usual)
            if streak.excess <= 0:
                self._streaks[k] = _Streak()
                continue
            streak.busy, streak.usual = streak.busy + busy[k], streak.usual + usual
            streak.ran, streak.usual_ran = streak.ran + ran[k], streak.usual_ran + usual_ran
            streak.stretch = (streak.stretch + stretches[k] / usual_stretch) / 2

    def suspected(self) -> dict[Part, float]:
        """The seconds that a slow processor, or a slow link, might have cost."""
        uneven = max(own.busy - own.usual for own in self._streaks)
        stalls = self._stalled > _STALLED * self._active
        return {"processor": uneven, "link": self._stalled * stalls}

    def starved(self) -> Laggard | None:
        """A machine whose cores are taken by others. It has no more work, and takes longer."""
        found = []
        for k, own in enumerate(self._streaks):
            if own.stretch >= SLOW and own.ran < SLOW * own.usual_ran:
                lost = own.busy - max(own.usual, own.ran)
                found.append(Laggard(k, "processor", own.stretch, lost, own.busy - lost))
        return _worst(found)

    def judge(self, speeds: Mapping[int, Speed]) -> Laggard | None:
        """A machine that is slow in a probe, and for which the job has waited."""
        processor, link = (median_high(own) for own in zip(*speeds.values(), strict=True))
        found = []
        for k, own in speeds.items():
            streak = self._streaks[k]
            # A slow processor is also slow to encrypt, so it is asked about first.
            if (slowdown := processor / own.processor) >= SLOW:
                lost = min(streak.busy - streak.usual, streak.busy * (1 - 1 / slowdown))
                found.append(Laggard(k, "processor", slowdown, lost, streak.busy - lost, link))
            elif (slowdown := link / own.link) >= SLOW:
                # A job of many small messages stalls too, and would on any link.
                lost = min(self._stalled, 2 * self._received[k] / own.link) * (1 - 1 / slowdown)
                found.append(Laggard(k, "link", slowdown, lost, self._active - lost, own.link))
        if all(own.part != "link" for own in found):
            self._active = self._stalled = 0.0
            self._received = [0.0] * len(self._machines)
        return _worst(found)


def best_of(first: Mapping[int, Speed], second: Mapping[int, Speed]) -> dict[int, Speed]:
    """Chance can make a healthy machine slow in a probe, but cannot make a slow one fast."""
    return {k: Speed(*map(max, own, second[k])) for k, own in first.items()}


def seconds_to_move(laggard: Laggard, costs: Costs) -> float:
    """The laggard has to write its own part of a checkpoint, and send a second copy of it."""
    slowdown = laggard.slowdown if laggard.part == "processor" else 1.0
    saving = costs.saved * max(slowdown / _DISK_RATE, costs.workers / laggard.link)
    return saving + _RESTART + (costs.loaded / _DISK_RATE + costs.replayed) * costs.crowding


def shortfall(laggard: Laggard, costs: Costs) -> float:
    """How many more seconds the laggard must cost before it is left.

    Nobody knows how long the job will go on. So it moves once staying has cost as much as moving
    would, or half as much if the cause has proved lasting. If the estimates are right, that loses
    at most three times what hindsight would have.
    """
    price = seconds_to_move(laggard, costs)
    return min(price, max(_LASTING, price / 2)) - _gain(laggard, costs)


def pays(laggard: Laggard, costs: Costs) -> bool:
    return shortfall(laggard, costs) <= 0


def pays_at_once(laggard: Laggard, replay: Costs) -> bool:
    """Whether to cut a wait short. A cheaper move may be near, by a checkpoint after this wait or
    by one that is under way, so the replay must have been paid for in full."""
    return _gain(laggard, replay) >= seconds_to_move(laggard, replay)


def _gain(laggard: Laggard, costs: Costs) -> float:
    return laggard.lost - (costs.crowding - 1) * laggard.useful


def _worst(found: Sequence[Laggard]) -> Laggard | None:
    return max((x for x in found if x.lost >= _SUSTAINED), key=lambda x: x.lost, default=None)
