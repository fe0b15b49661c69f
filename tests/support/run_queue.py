"""Cores for each part of a fault test, and a record of how long its processes waited for them.

A part that is starved recovers slowly, which looks like a hang. The record tells the two apart,
and excuses nothing.
"""

import contextlib
import itertools
import os
import threading
import time
from pathlib import Path

PERIOD = 2  # The seconds between two samples.


def pinned(weights):
    """For each weight, the words that run a command on that share of this process's cores.

    The shares overlap only if one would otherwise be empty.
    """
    cores = sorted(os.sched_getaffinity(0))
    ends = [len(cores) * x // sum(weights) for x in itertools.accumulate(weights, initial=0)]
    shares = (cores[start : max(stop, start + 1)] for start, stop in itertools.pairwise(ends))
    return [("taskset", "-c", ",".join(map(str, share))) for share in shares]


def _totals():
    """For each visible process's first thread: nanoseconds run, nanoseconds queued, and turns."""
    found = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, ValueError):
            ran, waited, turns = map(int, Path("/proc", pid, "schedstat").read_text().split())
            found[pid] = ran, waited, turns
    return found


def watch(note):
    """Calls `note` with each period's figures, from a thread that lasts as long as the process."""

    def sample():
        before = _totals()
        while True:
            time.sleep(PERIOD)
            now = _totals()
            gains = [[a - b for a, b in zip(now[x], before.get(x, (0, 0, 0)))] for x in now]
            ran, waited, turns = map(sum, zip(*(x for x in gains if min(x) >= 0)))
            cores, before = len(os.sched_getaffinity(0)), now
            note(ran=ran / 1e9, waited=waited / 1e9, turns=turns, cores=cores)

    threading.Thread(target=sample, daemon=True).start()


def summary(samples):
    if not (samples := [x for x in samples if x["turns"]]):
        return "not recorded"
    ran, waited, turns = (sum(x[key] for x in samples) for key in ("ran", "waited", "turns"))
    worst = max(x["waited"] / x["turns"] for x in samples)
    return (
        f"{1000 * waited / turns:.1f} ms a turn on {samples[0]['cores']} cores, and"
        f" {1000 * worst:.1f} in the worst {PERIOD} s; {waited / ran:.1f} s queued for each run"
    )
