"""Writing a value into a Zarr array, with exactly one writer for each chunk file."""

import math
from dataclasses import dataclass
from typing import Any

import cloudpickle

from skerry.driver import operations
from skerry.driver.graph import Value
from skerry.io.formats import blocks, zarrs
from skerry.layout import Spec, chunks
from skerry.plan.steps import Task
from skerry.units import MiB
from skerry.worker.chunked import BLOCK
from skerry.worker.shards import CHECK

_CHUNK = 8 * MiB


@dataclass(eq=False)
class Write(Task):
    in_order: bool = False
    reads_lazy = True


def default_chunks(spec: Spec) -> tuple[int, ...]:
    """Chunks that workers can mostly write from where the elements already lie."""
    layout = spec.layout.with_partial(())
    if spec.nbytes <= MiB:
        return tuple(max(1, size) for size in spec.shape)
    return chunks.fitting_chunks(layout, _CHUNK // spec.dtype.itemsize)


def write(value: Value, target: Any, region: tuple[range, ...]) -> None:
    """`target[region] = value`. It returns once all is written. In a dry run it only plans."""
    program, grain = value.program, target.shards or target.chunks
    value = operations.resolve(value)
    layout = value.layout
    if not layout.plain or chunks.visits(layout, region, grain) > 1:
        layout = chunks.owned(layout.rebalanced(), region, grain)
        value = operations.align(value, layout)
    block = max(math.prod(grain) * value.dtype.itemsize, min(BLOCK, value.spec.shard_bytes))
    rows = all(side >= dim.longest for side, dim in zip(grain[1:], layout.dims[1:]))
    step = Write(
        blocks.write_shard,
        scratch=3 * block,
        may_fault=True,
        alone=True,
        replies=bool(program.session),
        in_order=rows or grain[0] == 1,
    )
    arguments = value.spec, cloudpickle.dumps(zarrs.portable(target)), region
    (program.ask if program.session else program.tell)(step, [value], arguments)


def confirm(value: Value) -> None:
    """Work `value` out, and raise any error that it carries."""
    program = value.program
    program.compute([value])
    if program.session:
        program.ask(CHECK, [value])
