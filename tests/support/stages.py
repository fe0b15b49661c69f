"""A stage must be right however it is cut, and whichever input a result is written over.

The driver asks for few of those ways. Here the workers run each stage again in ways that are drawn
at random, and compare the bytes.
"""

import contextlib
import dataclasses
import random
from collections.abc import Iterator
from typing import Any
from unittest import mock

import numpy as np

import skerry as sk
from skerry.plan.stages import Sink, Stage
from skerry.plan.steps import Task
from skerry.worker.handlers import prepare
from skerry.worker.stages import forms, reducing, sweeps, untiled
from skerry.worker.stages.boxes import Boxes
from skerry.worker.stages.running import StageRunner

_store = StageRunner.store
_ALONE = {"fetches": (), "sends": None}


@contextlib.contextmanager
def recut(mesh: sk.Mesh, times: int, seed: int = 0) -> Iterator[list[int]]:
    """Gives a list, which ends up with how many results each worker wrote over an input."""
    written_over: list[int] = []
    with mesh._program.lock:
        mesh._program.ask(_RECUT, (), (times, seed))
        try:
            yield written_over
            mesh.wait()
        finally:
            with contextlib.suppress(sk.MeshError):
                written_over += mesh._program.ask(_RECUT, (), (0, 0)).values()


def _recut(worker: Any, _: object, times: int, seed: int) -> None:
    worker.reply, rng = getattr(StageRunner.store, "written_over", 0), random.Random(seed)

    def store(runner: StageRunner, shards: list[np.ndarray], *given: Any) -> Any:
        if any(step.is_file or step.foreign for step, _ in runner.stage.members):
            return _store(runner, shards, *given)
        saved = [np.array(x) for x in shards[: len(runner.stage.inputs)]]
        want, errors = _store(runner, shards, *given)
        for slabs in runner.stage.fetches:  # The variants are given the halos that it has fetched.
            saved[slabs.place] = shards[slabs.place]
        for _ in range(0 if errors else times):
            stage = _variant(runner.stage, worker.rank, rng)
            with (
                mock.patch.object(worker, "cores", rng.choice([1, 1, 2, 3])),
                mock.patch.object(untiled, "MOST_TILES", 0),
                mock.patch.object(reducing, "FEW_PARTIALS", rng.choice([0, 2**21])),
                mock.patch.object(forms, "WORTH_A_THREAD", 1),
                mock.patch.object(sweeps, "WINDOW_BYTES", rng.choice([8, 64, 256, 2048])),
                mock.patch.object(sweeps, "LEAST_STRIP", rng.choice([1, 4, 16])),
            ):
                variant = StageRunner(stage, worker, prepare)
                got, errors = _store(variant, [x.copy() for x in saved], *given)
            assert not errors, errors
            for a, b in zip(got, want, strict=True):
                assert a.tobytes() == b.tobytes(), (stage.sinks, stage.extents, stage.over)
            store.written_over += sum(k is not None for k in stage.over)
        return want, errors

    store.written_over = 0
    StageRunner.store = store if times else _store


def _variant(stage: Stage, rank: int, rng: random.Random) -> Stage:
    boxes = Boxes(stage, rank, stage.extents)
    sinks, count = stage.sinks, len(stage.extents)
    if len(sinks) == 1 and not any(step.may_raise for step, _ in stage.members):
        # Dimensions are added to those that the driver cuts, and the loops are nested in any order.
        ((slot, loops),) = sinks
        lengths = boxes.domain(slot)
        cut = [d for d, k in enumerate(loops) if k is not None or lengths[d] > 1]
        free = [d for d in cut if d < len(boxes.shapes[slot])]
        rng.shuffle(free)
        order = free + [d for d in cut if d not in free]
        loops = tuple(order.index(d) if d in order else None for d in range(len(loops)))
        sinks, count = (Sink(slot, loops),), len(order)
    longest = [1] * count
    for slot, loops in sinks:
        for length, k in zip(boxes.domain(slot), loops, strict=True):
            if k is not None:
                longest[k] = max(longest[k], length)
    extents = tuple(-(-n // rng.choice([1, 2, 3, 5])) for n in longest)
    places, over = list(range(len(stage.inputs))), []
    for result in stage.results:
        alike = [k for k in places if stage.inputs[k] == result]
        over.append(rng.choice(alike) if alike and rng.random() < 0.8 else None)
        places = [k for k in places if k != over[-1]]
    # The driver never has a stage release an input that a result is written over.
    uses = {"over": tuple(over), "released": tuple(k for k in stage.released if k not in over)}
    return dataclasses.replace(stage, sinks=sinks, extents=extents, **uses, **_ALONE)


_RECUT = Task(_recut, replies=True)
