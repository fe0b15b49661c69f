"""What must change no bit: compiling, threads, a lack of memory, and the loss of a worker."""

import contextlib
import gc
import os
import random
import signal
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple
from unittest import mock

import skerry as sk
from skerry.driver.ledger import Ledger
from skerry.driver.passes.spilling import SLACK
from skerry.io.formats.writing.writers import Write
from skerry.plan.policy import Policy
from skerry.plan.steps import Step
from skerry.worker.chunked import Read
from tests.support.loops import compiled_loops, threads
from tests.support.programs.accidents import chunk_sizes
from tests.support.programs.running import Bits, assert_same_bits
from tests.support.programs.writing import Program

Between = Callable[[Any], None]  # is called after each line
_COPIES = 4  # of a chunk of doubles, which reading or writing it may take
_SPOIL_FILES = ("failed_write", "swapped_file")


class Conditions(NamedTuple):
    compiled: bool | None  # None leaves it to the workers, and lets idle batches leave too
    threads: int
    limit: int | None
    kill_after: int | None = None  # lines


def conditions_for(program: Program, tenth: int, other_limit: int | None) -> list[Conditions]:
    """Every program meets each condition, and its seed says which of them come together."""
    rng = random.Random(program.seed)
    compiled, counts = rng.sample([True, False], 2), rng.sample([1, rng.choice([2, 3])], 2)
    return [
        Conditions(None, 1, other_limit),  # A stage's first run may take a way of its own.
        *map(Conditions, compiled, counts, [None, tenth]),
        Conditions(None, 1, other_limit, rng.randrange(max(1, len(program.lines)))),
    ]


def assert_unmoved(
    want: Bits, run: Callable[[Between], Bits], mesh: sk.Mesh, program: Program, under: Conditions
) -> None:
    """The mesh must recover by itself."""
    lines_run = iter(range(len(program.lines)))

    def between(_: Any) -> None:
        if next(lines_run) == under.kill_after and mesh.workers:
            os.kill(mesh.workers[program.seed % mesh.size].pid, signal.SIGKILL)
            # An accident spoils a file on purpose, and a recovery would rightly refuse to read it.
            later = program.lines[under.kill_after + 1 :]
            if any(name in line.text for line in later for name in _SPOIL_FILES):
                mesh.wait()

    try:
        with unless_indivisible(), contextlib.ExitStack() as stack:
            if under.compiled is not None:
                stack.enter_context(
                    compiled_loops(mesh, under.compiled, program.policy != Policy())
                )
                stack.enter_context(threads(mesh, under.threads))
            stack.enter_context(limited(mesh, under.limit))
            got = run(between)
            mesh.wait()  # which notices a kill after the last read
            assert_same_bits(want, got, nan_payloads=True)
    except Exception as error:
        error.add_note(f"under {under}")
        raise


@contextlib.contextmanager
def unless_indivisible() -> Iterator[None]:
    """Excuses one kind of refusal, which docs/memory.md describes: that of a step which must have a
    whole chunk or a whole line in memory, if that alone is too far over the limit."""
    with refusals() as refused:
        try:
            yield
        except sk.PlanError:
            if not refused:
                raise
            step, limit = refused[-1]
            # The step's own figure is not enough, as it may have chosen a chunk that no file has.
            is_coarse = _COPIES * 8 * max(chunk_sizes, default=0) > limit + SLACK
            is_chunk = type(step) in (Read, Write) and is_coarse
            is_whole = is_transform(step) or step.foreign or is_chunk
            # A chunk cannot be decoded into a result that is smaller than itself.
            is_thin = type(step) is Read and step.results[0].shard_bytes < step.placed
            buffers = step.scratch if is_thin else step.scratch_when_spilled(limit)
            if not (is_whole and buffers > limit + SLACK):
                raise
    if refused:
        gc.collect()  # the error's frames hold the program's arrays


def is_transform(step: Step) -> bool:
    return "fft" in repr(getattr(getattr(step, "kernel", None), "function", None))


@contextlib.contextmanager
def refusals() -> Iterator[list[tuple[Step, int]]]:
    """Gives a list, which gains each step that is refused for memory, with the limit."""
    refusal, refused = Ledger.refusal, []

    def noted(ledger: Ledger, step: Step, *sizes: int) -> sk.PlanError:
        refused.append((step, ledger.limit))
        return refusal(ledger, step, *sizes)

    with mock.patch.object(Ledger, "refusal", noted):
        yield refused


@contextlib.contextmanager
def limited(mesh: sk.Mesh, limit: int | None, spill: bool = True) -> Iterator[None]:
    """The limit outlasts a recovery, though new workers bring their machine's own."""
    ledger, start = mesh._program.ledger, mesh._supervisor._start
    limit, disk = limit or ledger.limit, ledger.disk if spill else None

    def restart() -> Any:
        session = start()
        ledger.limit, ledger.disk = limit, disk
        return session

    with (
        mock.patch.multiple(ledger, _granted=limit, disk=disk),
        mock.patch.object(mesh._supervisor, "_start", restart),
    ):
        yield
