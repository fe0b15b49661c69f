"""What must change no bit: compiling, threads, a lack of memory, and the loss of a worker."""

import contextlib
import os
import random
import signal
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple
from unittest import mock

import skerry as sk
from skerry.plan.policy import Policy
from tests.support.loops import compiled_loops, threads
from tests.support.programs.running import Bits, assert_same_bits
from tests.support.programs.writing import Program

Between = Callable[[Any], None]  # is called after each line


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

    try:
        with contextlib.ExitStack() as stack:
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
def limited(mesh: sk.Mesh, limit: int | None, spill: bool = True) -> Iterator[None]:
    """The limit outlasts a recovery, though new workers bring their machine's own."""
    ledger, start = mesh._program.ledger, mesh._supervisor._start
    limit, disk = limit or ledger.limit, ledger.disk if spill else None

    def restart() -> Any:
        session = start()
        ledger.limit, ledger.disk = limit, disk
        return session

    with (
        mock.patch.multiple(ledger, limit=limit, disk=disk),
        mock.patch.object(mesh._supervisor, "_start", restart),
    ):
        yield
