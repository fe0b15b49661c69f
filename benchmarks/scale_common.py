"""What the runs on many machines share."""

import json
import math
import time
from collections.abc import Callable

import numpy as np

import skerry as sk
from skerry.cluster.remote.finding import Finder


def log(event: str, **details: object) -> None:
    """One line of JSON, with a Unix time to set against the times of faults."""
    print(json.dumps({"time": round(time.time(), 2), "event": event, **details}), flush=True)


def addresses(cluster: str) -> dict[str, str]:
    """Of the machines that answer, by name."""
    return {m.name: m.address for m in Finder(cluster).status(60).machines if not m.silent}


def grid(most: int) -> tuple[int, int]:
    """The largest mesh of at most so many workers that is at most twice as long as it is wide."""
    shapes = [(rows, min(2 * rows, most // rows)) for rows in range(math.isqrt(most), 0, -1)]
    return max(shapes, key=math.prod)


def on_each_rank(mesh: sk.Mesh, function: Callable[..., object], *arrays: sk.Array) -> np.ndarray:
    """The number that `function(comm, *shards)` returns on each rank."""
    placements = tuple(map(sk.Shard, range(mesh.ndim)))

    def boxed(comm: object, _: np.ndarray, *shards: np.ndarray) -> np.ndarray:
        return np.full((1,) * len(placements), function(comm, *shards))

    seats = sk.zeros(mesh.shape, placements=placements)
    return (
        sk.local_map(boxed, seats, *arrays, placements=placements, timeout=300).to_numpy().ravel()
    )


def memory(mesh: sk.Mesh, field: str, reset: bool = False) -> np.ndarray:
    """Each worker's "VmRSS" or "VmHWM", in bytes. `reset` first restarts the peak from now."""

    def read(_: object) -> int:
        if reset:
            with open("/proc/self/clear_refs", "w") as file:
                file.write("5")
        with open("/proc/self/status") as file:
            words = file.read().split()
        return 1024 * int(words[words.index(field + ":") + 1])

    return on_each_rank(mesh, read)
