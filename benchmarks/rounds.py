"""Dependent rounds of messages, and each rank's peers, in one cycle of the main job.

    python benchmarks/rounds.py --size tidewell --mesh 16x32

The job is planned by a dry run. Each small step is then run for every rank by the workers' own
code, on zeros and with no network, and its messages are noted. A large exchange is read from its
pieces. A step's rounds are its longest chain of messages of which each waits for the one before.
A halo that is hidden behind the arithmetic counts as one, since only its first slab is waited for.
"""

import argparse
import contextlib
import math
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from typing import Any
from unittest import mock

import numpy as np
import reanalysis
from main_job import shape_of

import skerry as sk
from skerry.driver.passes.batch import Placeholder
from skerry.layout import Spec
from skerry.plan.exchange import Exchange
from skerry.plan.steps import Step
from skerry.worker import pieces
from skerry.worker.context import Slot, Worker
from skerry.worker.handlers import prepare

Transfer = tuple[list[int], list[int]]  # the ranks that are sent to, and those that are heard from
Moving = tuple[Step, list[Spec]]  # with its operands
Count = tuple[int, int, list[set[int]]]  # rounds, messages, and each rank's peers


class Listener(Worker):
    def __init__(self, rank: int, mesh: tuple[int, ...]) -> None:
        super().__init__(rank, mesh, memoryview(np.zeros(len(Slot), np.int64)))
        self.transfers: list[Transfer] = []

    def transfer(self, sends: Any, receives: Any) -> None:
        self.transfers.append(([peer for peer, _ in sends], [peer for peer, _ in receives]))


def transfers(step: Step, operands: list[Spec], rank: int) -> list[Transfer]:
    mesh = step.results[0].layout.mesh
    if type(exchange := getattr(step, "exchange", step)) is not Exchange:
        shards = [np.zeros(x.layout.local_shape(rank), x.dtype) for x in operands]
        prepare(step, worker := Listener(rank, mesh))(shards, ())
        return worker.transfers
    ends, rounds = (exchange.sources, exchange.results[0].layout, rank), exchange.rounds
    sent = [peer for piece in pieces.outgoing(*ends) for peer in piece.peers]
    heard = [piece.peer for piece in pieces.incoming(*ends) if piece.peer != rank]
    if getattr(step, "hidden", False):
        return [(sent, heard)]
    phase = rounds.phase_by_peer(mesh, rank)
    return [
        ([x for x in sent if phase[x] == k], [x for x in heard if phase[x] == k])
        for k in range(rounds.phases)
    ] * rounds.slices


def longest_chain(by_rank: list[list[Transfer]]) -> int:
    clocks, left = [0] * len(by_rank), [deque(own) for own in by_rank]
    under_way = defaultdict[tuple[int, int], deque[int]](deque)
    while any(left):
        for rank, own in enumerate(left):
            while own:
                sent, heard = own.popleft()
                for peer in sent:
                    under_way[rank, peer].append(clocks[rank] + 1)
                waiting = []
                for peer in heard:
                    if queue := under_way[peer, rank]:
                        clocks[rank] = max(clocks[rank], queue.popleft())
                    else:
                        waiting.append(peer)
                if waiting:
                    own.appendleft(([], waiting))
                    break
    return max(clocks)


def count(step: Step, operands: list[Spec]) -> Count:
    with np.errstate(all="ignore"):  # Nothing arrives, so the terms are whatever was in memory.
        ranks = range(math.prod(step.results[0].layout.mesh))
        by_rank = [transfers(step, operands, rank) for rank in ranks]
    messages = sum(len(sent) for own in by_rank for sent, _ in own)
    met = [{x for sent, heard in own for x in sent + heard} for own in by_rank]
    return longest_chain(by_rank), messages, met


def totals(counts: list[Count]) -> tuple[int, int, int, int]:
    """Rounds, messages, the most peers of any rank, and links."""
    chains, messages, met = zip(*counts, strict=True)
    peers = [len(set().union(*own)) for own in zip(*met, strict=True)]
    return sum(chains), sum(messages), max(peers), sum(peers) // 2


def report(title: str, steps: list[Moving]) -> None:
    counts, row = [count(*x) for x in steps], "{:8} {:9} {:6} {:7}".format
    print(f"{title}\n  rounds  messages  peers   links  kB a rank")
    for (step, _), own in zip(steps, counts, strict=True):
        print(f"{row(*totals([own]))} {step.moved / len(own[2]) / 1e3:10.1f}  {step.name}")
    print(f"{row(*totals(counts))}  in all\n")


@contextlib.contextmanager
def watching(mesh: sk.Mesh) -> Iterator[Callable[[], list[Moving]]]:
    """Gives a function that waits, and returns the steps that have moved something since."""
    steps: list[Moving] = []

    def counted(nodes: list[Any], planned: Any) -> None:
        specs = {slot: nodes[k].spec for k, slot in planned.held}
        for step, calls, operands, results, *_ in planned.instructions:
            step = nodes[calls[0]].step if type(step) is Placeholder else step
            specs.update(zip(results, step.results, strict=True))
            if step.moved:
                steps.append((step, [specs[k] for k in operands]))

    def take() -> list[Moving]:
        mesh.wait()
        taken, steps[:] = steps[:], []
        return taken

    with mock.patch.object(mesh._program, "counted", counted):
        yield take


def cycles(state: dict[str, Any]) -> Iterator[Any]:
    """`reanalysis.run`, with a pause after each cycle."""
    for cycle in range(reanalysis.CYCLES):
        t, u, v, ocean = (state.pop("ensemble"), *(state[k] for k in ("u", "v", "ocean")))
        for _ in range(3):
            t = reanalysis.forecast(sk, t, u, v, ocean)
        t = reanalysis.analysis(sk, t, state["observed"][cycle, ...], state["precision"])
        state["ensemble"] = t
        yield reanalysis.diagnose(sk, t, state["area"], state["basis_y"], state["basis_x"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--size", default="tidewell", help="a name, or MxDxYxX")
    parser.add_argument("--mesh", default="16x32", help="RxC")
    options = parser.parse_args()
    with (
        sk.Mesh(shape_of(options.mesh), dry_run=True, sandbox=False) as mesh,
        watching(mesh) as take,
    ):
        made = reanalysis.inputs(sk, shape_of(options.size), 0)
        # They are stored, and lie as they do when they are loaded.
        state = {name: sk.empty(x.shape, dtype=x.dtype) for name, x in made.items()}
        for x in state.values():
            x[(0,) * x.ndim] = 1
        del made, x
        take()
        history = []
        for _, diagnostics in zip(range(3), cycles(state), strict=False):
            history.append(diagnostics)
            steps = take()
        report("The third cycle", steps)
        history.append(sk.sort(sk.mean(state["ensemble"], axis=0), axis=2))
        report("The sort", take())


if __name__ == "__main__":
    main()
