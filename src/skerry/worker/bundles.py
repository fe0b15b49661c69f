"""Running a bundle of small collectives."""

from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

from skerry.layout import MONOIDS
from skerry.plan.bundles import Bundle, Part
from skerry.plan.exchange import AllReduce, Exchange, TreeGather
from skerry.plan.forwarding import Forwarding
from skerry.worker import memory, pieces
from skerry.worker.context import Worker
from skerry.worker.exchange import Exchanger
from skerry.worker.forwarding import ForwardingExchanger
from skerry.worker.lockstep import Rounds, together
from skerry.worker.parcels import SmallExchange, forwarded
from skerry.worker.stages.producing import Handler
from skerry.worker.tree import Gatherer, Tree


def runner(step: Bundle, worker: Worker) -> Handler:
    exchange, _, _, forwarding, in_rounds, legs = step.parts[0]
    if legs:
        return partial(_in_two_legs, legs, worker)
    if in_rounds and forwarding and isinstance(exchange, Exchange):
        return partial(_in_rounds, exchange, forwarding, worker)
    parts = [(_prepared(part, worker), own) for part, own in zip(step.parts, step.operands)]

    def run(shards: list[Any], _: tuple[Any, ...]) -> list[np.ndarray]:
        collectives = [rounds(shards[own]) for rounds, own in parts]
        shards.clear()  # Each frees its own operands once it has done with them.
        return together(worker, collectives)

    return run


def _in_rounds(
    step: Exchange, forwarding: Forwarding, worker: Worker, shards: list[Any], _: tuple[Any, ...]
) -> list[Any]:
    """Its lists of pieces are too long to keep."""
    exchanger = ForwardingExchanger(step, forwarding, worker)
    pieces.forget()
    return exchanger.run(shards, ())


def _in_two_legs(
    legs: tuple[Exchange, ...], worker: Worker, shards: list[Any], _: tuple[Any, ...]
) -> list[Any]:
    first, second = (Exchanger(leg, worker) for leg in legs)
    pieces.forget()
    ((layout, dtype),) = legs[0].results
    memory.pool.clear()
    stop = np.empty(layout.local_shape(worker.rank), dtype)  # It never spills.
    shards[:] = [first.fill(shards, stop)]
    memory.usage.count(stop)
    memory.pool.clear()
    return second.run(shards, ())


def _prepared(part: Part, worker: Worker) -> Callable[[list[Any]], Rounds]:
    step, _, fan_in, forwarding, *_ = part
    if isinstance(step, AllReduce):
        return Tree(worker, step.axes, MONOIDS[step.monoid].combine, step.to_all, fan_in).rounds
    if isinstance(step, TreeGather):
        return Gatherer(step, worker, fan_in).rounds
    if forwarding:
        return lambda shards: forwarded(step, forwarding, worker.rank).rounds(shards)
    return SmallExchange(step, None, worker.rank).rounds
