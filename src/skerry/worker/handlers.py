"""How a worker runs each kind of step. What depends only on the step is worked out once."""

import itertools
from collections.abc import Sequence
from functools import partial, singledispatch
from typing import Any

import numpy as np

from skerry.layout import MONOIDS
from skerry.layout.tiles import Box, inside, tiles
from skerry.net.mailbox import Slot
from skerry.plan import steps
from skerry.plan.bundles import Bundle
from skerry.plan.exchange import AllReduce, Exchange, TreeGather
from skerry.plan.instructions import Counters
from skerry.plan.kernel import ShapeDtype
from skerry.plan.stages import CombiningExchange, Halo, SlabExchange
from skerry.worker import bundles, memory, pieces, replicas
from skerry.worker.context import Worker
from skerry.worker.exchange import Exchanger
from skerry.worker.lazy import Generated, Local, read_contiguous
from skerry.worker.observing import checksumming
from skerry.worker.spill import failure_of, pages_of, spill
from skerry.worker.stages.fetching import Room
from skerry.worker.stages.producing import Handler
from skerry.worker.tree import Gatherer, Tree


@singledispatch
def prepare(step: steps.Step, worker: Worker) -> Handler:
    raise TypeError(f"no handler for {step}")


def _wanted(step: steps.Step, worker: Worker) -> list[ShapeDtype]:
    return [ShapeDtype(x.layout.local_shape(worker.rank), x.dtype) for x in step.results]


@prepare.register
def _compute(step: steps.Compute, worker: Worker) -> Handler:
    kernel, wanted = step.kernel, _wanted(step, worker)

    def run(shards: list[Any], arguments: tuple[Any, ...]) -> Sequence[Local]:
        shards += arguments
        return kernel(shards, wanted)

    return checksumming(step.grid)(run) if step.checksummed else run


@prepare.register
def _generate(step: steps.Generate, worker: Worker) -> Handler:
    layout, ((shape, dtype),) = step.results[0].layout, _wanted(step, worker)
    parts = [layout.part(d, worker.rank) for d in range(len(shape))]

    def run(_: list[Any], arguments: tuple[Any, ...]) -> Sequence[Local]:
        def make(box: Box) -> Any:
            sides = zip(layout.dims, parts, box, strict=True)
            return step.function([dim.positions(p, side) for dim, p, side in sides], *arguments)

        return [Generated(shape, dtype, make)]

    return run


@prepare.register
def _allocate(step: steps.Allocate, worker: Worker) -> Handler:
    wanted = _wanted(step, worker)
    (spec,) = step.results
    team = (
        replicas.Team(spec, worker) if not step.alone and replicas.has_teams(spec.layout) else None
    )

    def run(*_: object) -> Sequence[Local]:
        shared = team.allocate()[1] if team else None
        return [memory.empty(*wanted[0]) if shared is None else shared]

    return run


@prepare.register
def _upload(step: steps.Upload, worker: Worker) -> Handler:
    def run(shards: list[Any], _: tuple[Any, ...]) -> Sequence[Local]:
        if failure_of(shards[0]):  # It would be kept in memory, though nobody can read it.
            worker.reply = True
            return ()
        shards[0].flags.writeable = True
        for box, data in worker.payloads:
            with replicas.filling(shards[0]) as shard:  # A team's ranks all write the same bytes.
                into = inside(shard, box)
                tile = np.empty_like(into) if pages_of(into) else into
                if shard is not shards[0] and into.flags.c_contiguous:
                    memory.populate(into)
                if type(data) is not Slot:
                    tile[...] = data
                else:
                    worker.reply = data.read(tile)
            if tile is not into:
                spill.write(into, tile)
        shards[0].flags.writeable = False
        return ()

    return run


@prepare.register
def _download(step: steps.Download, worker: Worker) -> Handler:
    first_copy = step.source.layout.is_first_copy(worker.rank)

    def run(shards: list[Any], arguments: tuple[Any, ...]) -> Sequence[Local]:
        index, first = arguments
        for box in itertools.islice(tiles(shards[0].shape, step.tile), index, index + first_copy):
            tile = read_contiguous(shards[0], box)
            slot = first and first._replace(offset=worker.rank * step.tile * tile.itemsize)
            # The reply leaves after the batch, whose later steps may write over the shard.
            worker.reply = box, None if slot and slot.write(tile) else np.require(tile, None, "O")
        return ()

    return run


@prepare.register
def _task(step: steps.Task, worker: Worker) -> Handler:
    return lambda shards, arguments: step.function(worker, shards, *arguments) or ()


@prepare.register
def _report(step: steps.Report, worker: Worker) -> Handler:
    def run(*_: object) -> Sequence[np.ndarray]:
        memory.pool.clear()
        worker.reply = Counters(
            worker.bytes_moved,
            memory.usage.peak,
            memory.usage.held,
            worker.bytes_read,
            spill.nbytes,
        )
        return ()

    return run


@prepare.register
def _exchange(step: Exchange, worker: Worker) -> Handler:
    def run_and_forget(shards: list[Any], arguments: tuple[Any, ...]) -> list[Local]:
        """Its lists of pieces would otherwise stay, at 1 MiB for each shape on 512 workers."""
        exchanger = Exchanger(step, worker)
        pieces.forget()
        return exchanger.run(shards, arguments)

    if replicas.is_shared(step):
        return replicas.SharingExchanger(step, worker).run
    return run_and_forget if step.rounds.is_crowded else Exchanger(step, worker).run


@prepare.register
def _halo(step: Halo, worker: Worker) -> Handler:
    if step.hidden:
        return lambda shards, _: [Room.of(step, shards, worker.rank)]
    return Exchanger(step.exchange, worker).fetch_halo


@prepare.register
def _slab_exchange(step: SlabExchange, worker: Worker) -> Handler:
    return partial(Exchanger(step.exchange, worker).in_slabs, step)


@prepare.register
def _combining_exchange(step: CombiningExchange, worker: Worker) -> Handler:
    return partial(Exchanger(step.exchange, worker, step.order, step.mirrored).combining, step)


@prepare.register
def _all_reduce(step: AllReduce, worker: Worker) -> Handler:
    return Tree(worker, step.axes, MONOIDS[step.monoid].combine, step.to_all).run


@prepare.register
def _tree_gather(step: TreeGather, worker: Worker) -> Handler:
    return Gatherer(step, worker).run


@prepare.register
def _bundle(step: Bundle, worker: Worker) -> Handler:
    return bundles.runner(step, worker)
