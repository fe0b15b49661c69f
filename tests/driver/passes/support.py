"""Small programs for the passes. A dry run plans the same graph, so no worker starts."""

import contextlib
import math
from collections.abc import Iterator
from pathlib import Path

import zarr

import skerry as sk
from skerry.driver.passes import schedule
from skerry.driver.passes.batch import Batch
from skerry.driver.passes.liveness import Schedule
from skerry.driver.program import graph

SHAPE = 4096, 2048
SHARD = math.prod(SHAPE) * 8 // 4


def stored(mesh: sk.Mesh) -> sk.Array:
    x = sk.random.default_rng(0).random(SHAPE).redistribute((sk.Shard(0),))
    mesh.wait()
    return x


def batch_of(mesh: sk.Mesh, *required: sk.Array) -> Batch:
    """All that is pending, as it would leave for a read of `required`."""
    program, wanted = mesh._program, [x._value.node for x in required]
    program.graph.collect()
    nodes, calls = graph.extract([*program.graph.pending], program.policy.tile, math.inf)
    return Batch(calls, frozenset(map(nodes.index, wanted)), program.policy, True, False)


def planned(mesh: sk.Mesh, *required: sk.Array) -> Schedule:
    return schedule.schedule(batch_of(mesh, *required))


def steps(found: Schedule, kind: type) -> list:
    return [order.step for order in found.instructions if type(order.step) is kind]


def archive(folder: Path, shape: tuple[int, ...], chunks: tuple[int, ...]) -> sk.Array:
    """A Zarr array with no chunk files, which is all that planning needs."""
    zarr.create_array(folder / "archive", shape=shape, chunks=chunks, dtype="f4", overwrite=True)
    return sk.open_zarr(folder / "archive")


@contextlib.contextmanager
def watching(mesh: sk.Mesh) -> Iterator[list[Schedule]]:
    """Collects the schedules of the batches that leave."""
    seen: list[Schedule] = []
    mesh._program.counted = lambda _, planned: seen.append(planned)
    try:
        yield seen
    finally:
        del mesh._program.counted
