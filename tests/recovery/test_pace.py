"""Who is a laggard and when to leave it, from made-up readings. No worker is started."""

import random

import pytest

from skerry.cluster.messages import Reading
from skerry.cluster.pace import (
    Costs,
    Laggard,
    Pace,
    Speed,
    best_of,
    pays,
    pays_at_once,
    seconds_to_move,
)

HEALTHY = Speed(1000.0, 1e9)
SPARE = Costs(crowding=1.0, workers=4, saved=0, loaded=0, replayed=0.0)


class Job:
    """Four machines of one rank each, which wait for the slowest and then for the network."""

    def __init__(self):
        self.pace = Pace([[rank] for rank in range(4)])
        self._readings = [Reading(rank, *[0] * 15) for rank in range(4)]
        self.pace.add(self._readings)

    def run(self, seconds, work=(1, 1, 1, 1), share=(1, 1, 1, 1), stall=0.05, received=0):
        """`work` is processor time, and `share` how much of a core each machine's worker gets."""
        for _ in range(seconds):
            times = [amount / part for amount, part in zip(work, share)]
            busy = [(1 - stall) * time / max(times) for time in times]
            self._readings = [
                x._replace(
                    busy=x.busy + own,
                    waited=x.waited + 1 - own,
                    ran=x.ran + own * part,
                    queued=x.queued + own * (1 - part),
                    received=x.received + received,
                )
                for x, own, part in zip(self._readings, busy, share)
            ]
            self.pace.add(self._readings)
        return self.pace


def speeds(**third):
    return dict.fromkeys(range(4), HEALTHY) | {2: HEALTHY._replace(**third)}


@pytest.mark.parametrize("seed", range(5))
def test_an_hour_of_noise_blames_nobody(seed):
    rng, job = random.Random(seed), Job()
    for _ in range(3600):
        work = [base * rng.lognormvariate(0, 0.2) for base in (1, 1.1, 1.4, 0.9)]
        pace = job.run(1, work, [rng.uniform(0.7, 1) for _ in range(4)])
        assert pace.starved() is None
    assert pace.judge(speeds(processor=700.0, link=0.7e9)) is None


def test_a_machine_with_larger_shards_is_suspected_and_cleared():
    pace = Job().run(60, work=(1, 1, 4, 1))
    assert pace.suspected()["processor"] > 30
    assert pace.starved() is None and pace.judge(speeds()) is None
    # Its own workers may be what it queues behind, if there are several to a core.
    assert Job().run(60, work=(1, 1, 4, 1), share=(1, 1, 0.25, 1)).starved() is None


def test_a_starved_machine_is_named_without_a_probe_and_forgiven_afterwards():
    job = Job()
    job.run(600)
    assert job.run(2, share=(1, 1, 0.25, 1)).starved() is None
    found = job.run(8, share=(1, 1, 0.25, 1)).starved()
    assert found[:2] == (2, "processor") and found.slowdown == pytest.approx(4, 0.01)
    assert found.lost == pytest.approx(10 * 0.95 * 0.75)
    assert job.run(3).starved() is None
    assert not job.run(40).suspected()["processor"]


def test_a_slow_processor_needs_both_the_job_and_the_probe():
    assert Job().run(60).judge(speeds(processor=250.0)) is None  # it has little to do, say
    found = Job().run(20, work=(1, 1, 4, 1)).judge(speeds(processor=250.0, link=0.3e9))
    assert found[:3] == (2, "processor", 4)


def test_a_slow_link_is_blamed_only_for_what_it_can_have_cost():
    slow = speeds(link=0.25e9)
    assert Job().run(20, stall=0.8, received=1000).judge(slow) is None
    found = Job().run(20, stall=0.8, received=200e6).judge(slow)
    assert found[:3] == (2, "link", 4) and found.lost == pytest.approx(12)

    job = Job()
    assert job.run(100, stall=0.8, received=200e6).judge(speeds()) is None
    assert job.run(20, stall=0.8, received=200e6).judge(slow).lost == pytest.approx(12)


def test_one_bad_probe_of_two_blames_nobody():
    pace, slow = Job().run(20, stall=0.8, received=200e6), speeds(link=0.25e9)
    assert pace.judge(best_of(slow, speeds(link=0.3e9))).slowdown == pytest.approx(1 / 0.3)
    assert pace.judge(best_of(slow, speeds())) is None


def test_a_move_waits_until_staying_has_cost_as_much_or_half_of_a_long_one():
    def after(seconds, slowdown=4):
        useful = seconds / slowdown
        return Laggard(2, "processor", slowdown, seconds - useful, useful)

    assert not pays(after(2), SPARE) and pays(after(8), SPARE)
    assert not pays(after(15), SPARE._replace(replayed=9.0))
    long_replay = SPARE._replace(replayed=90.0)
    assert not pays(after(60), long_replay) and pays(after(64), long_replay)
    assert not pays_at_once(after(120), long_replay) and pays_at_once(after(130), long_replay)
    doubled_up = SPARE._replace(crowding=2.0)
    assert pays(after(8), doubled_up) and not pays(after(1e6, slowdown=1.9), doubled_up)


def test_a_checkpoint_has_to_cross_the_slow_link():
    laggard = Laggard(2, "link", 80, lost=30, useful=5, link=12.5e6)
    checkpoint = SPARE._replace(saved=250_000_000, loaded=250_000_000)
    assert seconds_to_move(laggard, checkpoint) > 80 and not pays(laggard, checkpoint)
    assert pays(laggard, SPARE._replace(replayed=20.0))
