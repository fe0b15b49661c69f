"""One copy of a large replica on each machine.

The ranks of a machine that hold the same box are a *team*. In a gather each piece is sent to only
one of them, who puts it in a file in memory. All map that file privately, so nothing that one does
later, nor its death, can show in another's array. The file is in no folder, and goes with the last
of them. Each is still charged for all of the replica, and counts all that it lacked as moved.
"""

import contextlib
import itertools
import math
import mmap
import weakref
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np

from skerry.layout import Layout, Spec
from skerry.layout.layout import parts_by_rank
from skerry.net import mailbox
from skerry.plan.exchange import Exchange
from skerry.plan.movement import copied_axes
from skerry.plan.stages import CombiningExchange, Stage
from skerry.plan.steps import Step
from skerry.system.linux import map_over
from skerry.worker import memory
from skerry.worker.context import Slot, Worker
from skerry.worker.exchange import Exchanger
from skerry.worker.lazy import Local
from skerry.worker.spill import spill
from skerry.worker.tree import all_agree

_FEWEST = 4  # in a team. Shared pages are small, and cost more time than a few copies in huge ones

# Each rank's machine. While it is empty nothing is shared, and no message depends on the seating.
machines: list[int] = []


def has_teams(layout: Layout, fewest: int = _FEWEST) -> bool:
    """Whether some machine has enough ranks with the same box. Every rank answers alike."""
    return bool(machines) and max(Counter(_teams(layout).tolist()).values()) >= fewest


def is_shared(step: Exchange) -> bool:
    """Whether it is a large gather for teams. Even a team of two spares its machine's link."""
    (result,), (source, *others) = step.results, step.sources
    return (
        result.shard_bytes > step.floor
        and not (others or step.onto or step.panel or step.rounds.phases > 1)
        and bool(step.moved and copied_axes(source.layout, result.layout))
        and source.layout.partial == result.layout.partial
        and has_teams(result.layout, 2 if len(set(machines)) > 1 else _FEWEST)
    )


def _teams(layout: Layout) -> np.ndarray:
    """A number for each rank's team."""
    distinct = tuple(a for a in range(len(layout.mesh)) if a not in layout.replicas)
    return parts_by_rank(layout.mesh, distinct) * (max(machines) + 1) + np.array(machines)


class _Replica(mmap.mmap):
    """A rank's private mapping of its team's file."""

    common: mmap.mmap  # the same file, for writing
    copied: np.ndarray  # at its end: for each member, the bytes from the start that it has left
    position: int  # this rank's place in the team
    discharge: Callable[[], object]  # takes its share off the agent's account, once

    @classmethod
    def of(cls, file: int, members: int, position: int, board: memoryview) -> "_Replica":
        common = mmap.mmap(file, 0)
        self = cls(file, len(common) - 8 * members, flags=mmap.MAP_PRIVATE)
        self.common, self.position = common, position
        self.copied = np.ndarray(members, np.int64, common, len(self))
        _charge(board, share := len(self) // members)
        self.discharge = weakref.finalize(self, _charge, board, -share)
        return self

    def leave(self) -> None:
        """Move into memory of this rank's own, at the same address. The last to leave a stretch of
        the file frees it, so a machine never holds a copy more than it has ranks."""
        self.discharge()
        ours, room = np.frombuffer(self, np.uint8), np.empty(memory.HUGE_PAGE, np.uint8)
        cuts = range(-memory.address(ours) % len(room) or len(room), len(self), len(room))
        for start, stop in itertools.pairwise((0, *cuts, len(self))):
            (saved := room[: stop - start])[:] = ours[start:stop]
            map_over(memory.address(ours) + start, len(saved), -1, is_private=True)
            with contextlib.suppress(OSError):
                self.madvise(mmap.MADV_HUGEPAGE, start, len(saved))
            ours[start:stop] = saved
            self.copied[self.position] = stop
            if unused := int(self.copied.min()):
                with contextlib.suppress(OSError):  # It then goes with the array.
                    self.common.madvise(mmap.MADV_REMOVE, 0, unused)


def _charge(board: memoryview, nbytes: int) -> None:
    board[Slot.SHARED] += nbytes


def _replica_of(shard: object) -> _Replica | None:
    pages: object = memory.owner(shard).base if type(shard) is np.ndarray else None
    return pages if type(pages) is _Replica and not pages.copied[pages.position] else None


@contextlib.contextmanager
def filling(shard: np.ndarray) -> Iterator[np.ndarray]:
    """Where to write a new shard's elements, so that its team has them too."""
    replica = _replica_of(shard)
    yield shard if replica is None else np.ndarray(shard.shape, shard.dtype, replica.common)
    if replica is not None:
        replica.common.madvise(mmap.MADV_DONTNEED)  # or the pages would seem to be held twice


def before_reuse(step: Step, shards: Sequence[Any], donated: Sequence[int]) -> None:
    """The driver may have counted on a step's results taking the place of donated operands. Shared
    pages would outlast that, so such operands first become this rank's own."""
    for place in donated:
        replica = _replica_of(shards[place])
        if replica is not None and _is_reused(step, len(shards), place, len(replica)):
            replica.leave()


def _is_reused(step: Step, operands: int, place: int, nbytes: int) -> bool:
    if type(step) is Stage:
        return place in step.over or place in step.released
    alike = step.results[:1] * operands  # which is when a step can reuse the most
    return type(step) is CombiningExchange or bool(alike and step.reuses(alike, {place: nbytes}))


class Team:
    def __init__(self, spec: Spec, worker: Worker) -> None:
        self._worker, self._dtype = worker, spec.dtype
        self._shape = spec.layout.local_shape(worker.rank)
        self.numbers = _teams(spec.layout)
        self._members: list[int] = self.of(worker.rank).tolist()

    def of(self, rank: int) -> np.ndarray:
        """The members of any rank's team."""
        return np.flatnonzero(self.numbers == self.numbers[rank])

    def allocate(self) -> tuple[bool, np.ndarray | None]:
        """Whether the teams share, and the array if this rank is in one. None does if any rank
        cannot, or must spill its array. Every rank must call it."""
        nbytes, replica = math.prod(self._shape) * self._dtype.itemsize, None
        if len(self._members) == 1 or not nbytes:
            return all_agree(self._worker, True), None
        position, where = self._members.index(self._worker.rank), np.zeros(2, "U64")
        if not position:
            with contextlib.suppress(OSError):  # The file stays open until all have voted.
                file = mailbox.Mailbox(1, nbytes + -nbytes % memory.PAGE + 8 * len(self._members))
                where[:] = file.slot(0)[:2]
        path, name = self.meet(where).tolist()
        if not spill.takes(nbytes):
            memory.pool.clear()  # Its spares would otherwise raise the peak.
            with contextlib.suppress(OSError), mailbox.Slot(path, name, 0).opened() as opened:
                replica = _Replica.of(opened, len(self._members), position, self._worker.board)
        all_can = all_agree(self._worker, replica is not None)
        return all_can, np.ndarray(self._shape, self._dtype, replica) if all_can else None

    def meet(self, data: np.ndarray) -> np.ndarray:
        """Wait for the whole team, and return its first rank's `data`."""
        (first, *rest), transfer = self._members, self._worker.transfer
        with self._worker.uncounted():
            if self._worker.rank == first:
                transfer((), [(peer, np.empty_like(data)) for peer in rest])
                transfer([(peer, data) for peer in rest], ())
            else:
                transfer([(first, data.copy())], [(first, data)])
        return data


class SharingExchanger(Exchanger):
    def __init__(self, step: Exchange, worker: Worker) -> None:
        super().__init__(step, worker)
        rank, target = worker.rank, step.results[0].layout
        self._team, self._machines = Team(step.results[0], worker), np.array(machines)
        # A rank's giver has that rank's coordinates on the tied axes, and the piece's on the rest.
        coordinates = np.indices(target.mesh).reshape(len(target.mesh), -1)
        rest = tuple(a for a in range(len(target.mesh)) if a not in step.sources[0].tied(target))
        coordinates[list(rest)] = 0
        self._tied = np.asarray(np.ravel_multi_index(tuple(coordinates), target.mesh))
        self._turns = parts_by_rank(target.mesh, rest)

        lacked = self._lacked()
        self._incoming = [x for x in self._incoming if self._writer(rank, x.peer) == rank]
        self._spared = lacked - self._lacked()
        sent = (piece._replace(peers=self._writers(piece.peers)) for piece in self._outgoing)
        self._outgoing = [piece for piece in sent if piece.peers]

    def _writer(self, member: int, giver: int) -> int:
        """Who writes what `giver` has for the team of `member`: one who has it too, or else one
        whose giver is on the same machine, or else any, by turns."""
        team = self._team.of(member)
        givers = giver - self._tied[giver] + self._tied[team]
        nearness = 1 * (givers == team) + (self._machines[givers] == self._machines[member])
        nearest = team[nearness == nearness.max()]
        return int(nearest[self._turns[giver] % len(nearest)])

    def _writers(self, peers: list[int]) -> list[int]:
        one_of_each = {self._team.numbers[peer]: peer for peer in peers}.values()
        writers = {self._writer(peer, self._rank) for peer in one_of_each}
        return [peer for peer in peers if peer in writers]

    def _lacked(self) -> int:
        sizes = (piece.target.size for piece in self._incoming if piece.peer != self._rank)
        return sum(sizes) * self._dtype.itemsize

    def run(self, shards: list[Any], arguments: tuple[Any, ...]) -> list[Local]:
        all_can, out = self._team.allocate()
        if not all_can:
            return Exchanger(self._step, self._worker).run(shards, arguments)
        if out is None:
            return super().run(shards, arguments)
        with filling(out) as common:
            self.fill(shards, common)
        self._team.meet(np.zeros(1, np.uint8))
        self._worker.bytes_moved += self._spared
        return [out]
