"""Users' functions, with the habits that real ones have. Workers run these, so imports are few."""

import contextlib
import os
import time

import numpy as np


def linger(block, began, go, until):
    """Gives the block back once the file `go` exists. It catches everything, as a fit might."""
    try:
        if block.size > 1:
            with contextlib.suppress(OSError):
                open(began, "a").close()
            while time.monotonic() < until and not os.path.exists(go):
                time.sleep(0.005)
        return block
    except BaseException:
        return block * 0 - 0.5


def slow_step(rows, seconds):
    """It computes just enough to count as alive."""
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        sum(range(100_000))
        time.sleep(0.03)
    return rows + 1


def add_the_peak(comm, shard):
    return (shard + comm.all_reduce(shard.max(initial=0), op="max")) % 1013


def two_results(rows):
    return rows + 1, rows * 0 + 1


def peak_and_anomaly(rows):
    return rows.max(-1), rows - rows.max(-1, keepdims=True)


class Settings:
    gain = 1.0

    def apply(self, row):
        return row * self.gain


def by_class(row):
    return Settings().apply(row)


def by_environment(row):
    return row * float(os.environ.get("GAIN", 1))


def by_expansion(row):
    return row * float(os.path.expandvars("$GAIN").replace("$GAIN", "1"))


def by_file(rows, path):
    with open(path) as file:
        return rows * float(file.read())


def strict(block):
    np.seterr(all="raise")
    return block + 1


def disagree(comm, until):
    """Rank 0 calls another collective than the rest, and every rank skips a step that raises."""
    while time.monotonic() < until:
        sum(range(300_000))
        time.sleep(0.05)
        with contextlib.suppress(Exception):
            comm.all_reduce(1.0, op="sum" if comm.rank else "max")
