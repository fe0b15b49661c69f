"""Running one exchange: every collective, halo, slice and assignment comes through here."""

import contextlib
import itertools
from collections.abc import Collection, Iterable, Iterator, Sequence
from typing import Any, TypeVar

import numpy as np

from skerry.layout import MONOIDS
from skerry.layout.layout import parts_by_rank
from skerry.layout.tiles import Box, inside, tiles, whole
from skerry.plan.exchange import Exchange, Offset
from skerry.plan.kernel import ShapeDtype
from skerry.plan.stages import CombiningExchange, SlabExchange
from skerry.worker import memory, pieces
from skerry.worker.context import Worker
from skerry.worker.copying import assign, contiguous
from skerry.worker.lazy import Lazy, Local, read, writable
from skerry.worker.loops import trees
from skerry.worker.pieces import Incoming
from skerry.worker.release import Release, huge_page_overshoot, in_c_order, is_permuted
from skerry.worker.send_ahead import AHEAD, Outbox, make_links
from skerry.worker.spill import pages_of, spill
from skerry.worker.stages.views import halo_pieces

_T = TypeVar("_T")


class Exchanger:
    def __init__(
        self,
        step: Exchange,
        worker: Worker,
        order: tuple[int, ...] = (),
        mirrored: tuple[int, ...] = (),
    ) -> None:
        """Pieces are cut into chunks alike along two `mirrored` dimensions, or along their
        dimensions in that `order`, or else in C order."""
        self._order, self._mirrored = order or step.order, mirrored
        self._step, self._worker, self._rank = step, worker, worker.rank
        ((layout, self._dtype),) = step.results
        self._shape = layout.local_shape(worker.rank)
        self._incoming = pieces.incoming(step.sources, layout, worker.rank)
        self._outgoing = pieces.outgoing(step.sources, layout, worker.rank) if step.moved else []
        self._phase = (
            step.rounds.phase_by_peer(layout.mesh, worker.rank) if step.rounds.axes else []
        )
        is_to_one = all(len(x.peers) == 1 for x in self._outgoing)  # or it is packed once for all
        self._sends_ahead = is_to_one and step.rounds.total > 1 and not step.rounds.by_source
        self._lacks_links = bool(self._phase) and step.rounds.phases > AHEAD
        ways = [layout.mesh[axis] for axis in step.sources[0].folded(layout)]
        self._foldings = pieces.foldings(self._incoming, ways) if ways else []
        self._folded_into = {parent for parent, _ in self._foldings}
        embedded = step.sources[0].embedded(layout)
        self._is_identity = bool(parts_by_rank(layout.mesh, embedded)[worker.rank])

    def run(self, shards: list[Any], arguments: tuple[Any, ...]) -> list[Local]:
        return [(self._shifted(arguments) if type(arguments) is Offset else self).fill(shards)]

    def _shifted(self, offset: Offset) -> "Exchanger":
        """That of `step.shifted(offset)`, which has the same peers."""
        clone = object.__new__(Exchanger)
        vars(clone).update(vars(self))
        if self._step.onto:
            clone._incoming = [x._replace(target=x.target.shifted(offset)) for x in self._incoming]
        else:
            clone._incoming = [x._replace(source=x.source.shifted(offset)) for x in self._incoming]
            clone._outgoing = [x._replace(window=x.window.shifted(offset)) for x in self._outgoing]
        return clone

    def fill(self, shards: list[Any], given: np.ndarray | None = None) -> np.ndarray:
        """The result, which is made in the array that is `given`, if one is."""
        step = self._step
        donated: dict[int, list[int]] = {}  # the sources that are views of each buffer
        for index in range(len(step.sources)):
            if step.rounds.total > 1 and memory.is_donated(shards[index]):
                donated.setdefault(memory.address(memory.owner(shards[index])), []).append(index)
        releases = self._releases(shards, donated.values())
        growing = bool(donated) and not step.onto
        out = self._result(shards, growing) if given is None else given
        targets = [(piece, piece.target.of(out)) for piece in self._incoming]
        due = self._by_round(targets, [piece.operand for piece in self._incoming])
        small_pages = growing and self._needs_small_pages(due[0])
        if small_pages:
            memory.use_small_pages(out)
        outboxes = self._outboxes(shards)
        with memory.recycling() if step.rounds.total > 1 else contextlib.nullcontext():
            for index in range(step.rounds.total):
                written = self._round(index, shards, due[index], small_pages, outboxes)
                for part in self._chunk(out, index) if self._is_identity else ():
                    part[...] = MONOIDS[str(step.results[0].layout.monoid)].identity(self._dtype)
                    written += part.nbytes
                if growing:
                    memory.usage.adjust(out, written)
                for release, turn in releases[index]:
                    release.after_round(turn)
        return out

    def _rounds_of(self, operand: int) -> Sequence[int]:
        rounds = self._step.rounds
        return rounds.by_source[operand : operand + 1] or range(rounds.total)

    def _by_round(self, items: list[_T], operands: Iterable[int]) -> list[list[_T]]:
        """For each round, the items whose operands take part in it."""
        rounds = self._step.rounds
        if not rounds.by_source:
            return [items] * rounds.total
        found: list[list[_T]] = [[] for _ in range(rounds.total)]
        for item, operand in zip(items, operands, strict=True):
            found[rounds.by_source[operand]].append(item)
        return found

    def _releases(
        self, shards: list[Any], buffers: Collection[list[int]]
    ) -> list[list[tuple[Release, int]]]:
        """For each round, the releases of the buffers that it reads, and their own count of it."""
        found: list[list[tuple[Release, int]]] = [[] for _ in range(self._step.rounds.total)]
        given = self._given() if buffers else {}
        for sharing in buffers:
            reads: dict[int, list[tuple[int, pieces.Window]]] = {}
            for k in sharing:
                for index in self._rounds_of(k):
                    due = (x for peer, x in given.get(k, ()) if self._is_due(peer, index))
                    reads.setdefault(index, []).extend((k, window) for window in due)
            release = self._release(shards, sharing, sorted(reads.items()))
            for turn, index in enumerate(sorted(reads)):
                found[index].append((release, turn))
        return found

    def _release(
        self,
        shards: list[Any],
        sharing: list[int],
        reads: list[tuple[int, list[tuple[int, pieces.Window]]]],
    ) -> Release:
        operand = sharing[0]

        def views(index: int, windows: list[tuple[int, pieces.Window]]) -> Iterator[np.ndarray]:
            return (view for k, x in windows for view in self._chunk(x.of(shards[k]), index))

        def release() -> Release:
            return Release(shards[operand], list(itertools.starmap(views, reads)))

        first = release()
        if first.lags and is_permuted(shards[operand]) and sharing == [operand]:
            shards[operand] = in_c_order(shards[operand])
            return release()
        return first

    def _result(self, shards: list[Any], growing: bool) -> np.ndarray:
        if self._step.onto:
            out = writable(shards[-1])
        elif growing:
            out = memory.untouched(self._shape, self._dtype)
        else:
            out = memory.empty(self._shape, self._dtype)
        return out

    def _needs_small_pages(self, targets: list[tuple[Incoming, np.ndarray]]) -> bool:
        """Pieces that lie apart grow from their own fronts, and a huge page at each adds up.
        That counts the pieces of every phase, and not only those that are due first."""
        first = [part for piece, view in targets if not piece.term for part in self._chunk(view, 0)]
        ends = 2 * memory.HUGE_PAGE * (self._step.rounds.phases > 1)  # of what phases have filled
        return max(ends, huge_page_overshoot(first)) > self._step.results[0].shard_bytes // 5

    def fetch_halo(self, shards: list[Any], _: tuple[Any, ...]) -> list[Local]:
        """Receive only the pieces that lie elsewhere, end to end."""
        out = memory.empty((self._step.most_received // self._dtype.itemsize,), self._dtype)
        arrivals = halo_pieces(self._step, self._rank)
        targets = [(piece, out[place].reshape(piece.target.shape)) for piece, place in arrivals]
        for index, due in enumerate(self._by_round(targets, [x.operand for x, _ in targets])):
            self._round(index, shards, due)
        return [out]

    def in_slabs(self, step: SlabExchange, shards: list[Any], _: tuple[Any, ...]) -> list[Local]:
        """Both ends of a piece work out which of its rows lie in each slab of the source."""
        (source,), out, d = shards, memory.empty(self._shape, self._dtype), step.dim
        before, given = (slice(None),) * d, self._rows_given(d)

        def add(ends: tuple[int, int]) -> None:
            start, stop = (min(max(end, given.start), given.stop) for end in ends)
            rows = slice(start, stop)
            slab = read(source, (*whole(source.shape[:d]), rows, *whole(source.shape[d + 1 :])))
            for _operand, window, peers in self._outgoing:
                if (part := window.within(d, start, stop)[0]).size:
                    data = contiguous(part.of(slab))
                    sends.extend((peer, data) for peer in peers)
            for piece in self._incoming:
                theirs = (start, stop) if piece.peer == self._rank else ends
                part, taken = piece.source.within(d, *theirs)
                if not part.size:
                    continue
                into = piece.target.of(out)[(*before, taken)]
                if piece.peer == self._rank:
                    assign(into, part.of(slab))
                elif into.flags.c_contiguous and not pages_of(out):
                    receives.append((piece.peer, into))
                else:
                    receives.append((piece.peer, buffer := memory.empty(into.shape, into.dtype)))
                    arrivals.append((into, buffer))

        with memory.recycling():
            for slabs in step.slabs:
                sends: list[tuple[int, np.ndarray]] = []
                receives: list[tuple[int, np.ndarray]] = []
                arrivals: list[tuple[np.ndarray, np.ndarray]] = []
                for ends in slabs:
                    add(ends)
                self._worker.transfer(sends, receives)
                for into, data in arrivals:
                    assign(into, data)
        return [out]

    def combining(
        self, step: CombiningExchange, shards: list[Any], scalars: tuple[Any, ...]
    ) -> list[Local]:
        """Each chunk goes through the kernel, with the same chunk of the array that stays. But for
        a stack, a phase ends before the next begins, as only then are both uses of its blocks over.
        """
        (array,), phases = shards, 1 if step.is_stack else self._step.rounds.phases
        rounds = sorted(range(self._step.rounds.total), key=lambda index: index % phases)
        may_swap = step.swaps and not (spill.mapped or spill.is_taking)
        if may_swap and memory.reused(array, array.shape, self._dtype) is not None:
            return [self._swapping(step, array, scalars, rounds)]
        sent, beside = array.transpose(step.sent), array.transpose(step.beside)
        due, release = self._due, None
        if len(rounds) > 1 and memory.is_donated(array):
            reads = [[*self._reads(sent, k), *due(k, beside)] for k in rounds]
            release = Release(array, reads)
        out = (memory.untouched if release else memory.empty)(self._shape, step.results[0].dtype)
        if release and huge_page_overshoot([*due(0, out)]) > out.nbytes // (5 * phases):
            memory.use_small_pages(out)
        with memory.recycling():
            for turn, index in enumerate(rounds):
                spill.trim()
                chunks = zip(self._arrivals(index, sent), due(index, beside), strict=True)
                for into, (moved, own) in zip(due(index, out), chunks, strict=True):
                    _combine(step, [own, moved] if step.place else [moved, own], scalars, into)
                    memory.usage.adjust(out, into.nbytes if release else 0)
                if release:
                    release.after_round(turn)
        return [out]

    def _swapping(
        self,
        step: CombiningExchange,
        array: np.ndarray,
        scalars: tuple[Any, ...],
        rounds: list[int],
    ) -> np.ndarray:
        """A round's results wait for it to end, and then take the place of what it has read."""
        sent, beside = array.transpose(step.sent), array.transpose(step.beside)
        out = beside.view(step.results[0].dtype)

        def swap(index: int) -> None:
            chunks = zip(self._arrivals(index, sent), self._due(index, beside), strict=True)
            made = []
            for moved, own in chunks:
                room = self._buffer(moved) if np.may_share_memory(moved, array) else moved
                made.append(room.view(out.dtype))
                _combine(step, [own, moved] if step.place else [moved, own], scalars, made[-1])
            for into, result in zip(self._due(index, out), made, strict=True):
                assign(into, result)

        with memory.recycling():
            for index in rounds:
                swap(index)
        return in_c_order(out) if out.size and is_permuted(out) else out

    def _due(self, index: int, whole: np.ndarray) -> Iterator[np.ndarray]:
        """The chunks of an array like the result that one round makes."""
        for piece in self._incoming:
            if self._is_due(piece.peer, index):
                yield from self._chunk(piece.target.of(whole), index)

    def _arrivals(self, index: int, shard: np.ndarray) -> Iterator[np.ndarray]:
        """Trade one round's chunks, and give each that is for this rank where it lies."""
        chunks, receives = list[np.ndarray](), list[tuple[int, np.ndarray]]()
        for piece in (x for x in self._incoming if self._is_due(x.peer, index)):
            if piece.peer == self._rank:
                chunks += self._to_send(piece.source, shard, index)
            else:
                like = self._chunk(
                    np.broadcast_to(np.empty((), self._dtype), piece.target.shape), index
                )
                chunks += (buffers := list(map(self._buffer, like)))
                receives += [(piece.peer, buffer) for buffer in buffers]
        self._worker.transfer(self._sends(index, [shard]), receives)
        while chunks:
            yield chunks.pop(0)

    def _rows_given(self, d: int) -> range:
        """A panel's slabs span what any rank gives to it. To read the rest of them would go back
        and forth in a file, and decode its chunks again."""
        kept = (piece.source for piece in self._incoming if piece.peer == self._rank)
        sides = [window.sides[d] for window in (*(x.window for x in self._outgoing), *kept)]
        ends = [start + step * k for start, (step,), (n,) in sides if n for k in (0, n - 1)]
        return range(min(ends, default=0), max(ends, default=-1) + 1)

    def _round(
        self,
        index: int,
        shards: list[Any],
        targets: list[tuple[Incoming, np.ndarray]],
        populate: bool = False,
        outboxes: Sequence[Outbox] = (),
    ) -> int:
        """Send and receive one chunk of each piece that is due. Returns the bytes newly written."""
        spill.trim()
        sends = [x for box in outboxes for x in box.due(index)]
        sends, receives, terms = sends if outboxes else self._sends(index, shards), [], []
        copies: list[tuple[np.ndarray, np.ndarray]] = []
        for number, (piece, target) in enumerate(targets):
            if not self._is_due(piece.peer, index):
                continue
            intos = self._chunk(target, index)
            for into in intos if populate and not piece.term else ():
                if into.flags.c_contiguous:
                    memory.populate(into)
            if piece.peer == self._rank:
                data = self._to_send(piece.source, shards[piece.operand], index)
                if piece.term and number in self._folded_into:
                    data = [memory.usage.count(part.copy()) for part in data]
            else:
                data = [
                    into if not piece.term and into.flags.c_contiguous else self._buffer(into)
                    for into in intos
                ]
                receives += [(piece.peer, buffer) for buffer in data]
            terms.append(data if piece.term else intos)
            copies += () if piece.term else zip(intos, data, strict=True)
        self._worker.transfer(sends, receives)
        self._settle(copies, terms)
        return sum(into.nbytes for into, _ in copies)

    def _settle(self, copies: list[tuple[np.ndarray, np.ndarray]], terms: list[Any]) -> None:
        """Put what has arrived in its place, and add the other terms to it."""
        for into, part in copies:
            if part is not into:
                assign(into, part)
        for parent, child in self._foldings:
            for into, term in zip(terms[parent], terms[child], strict=True):
                _fold(str(self._step.sources[0].layout.monoid), into, term)

    def _outboxes(self, shards: list[Any]) -> list[Outbox]:
        """Make one for each peer, or none if nothing is to be sent ahead. Without phases, peers
        would be at different places in a source that is read from a file or from spill."""
        if not self._sends_ahead:
            return []
        if self._lacks_links:
            make_links(self._worker, self._step.rounds)
            self._lacks_links = False
        if not self._phase and any(isinstance(x, Lazy) or pages_of(x) for x in shards):
            return []
        windows, rounds = dict[int, list[tuple[int, pieces.Window]]](), self._step.rounds
        for operand, window, (peer,) in self._outgoing:
            windows.setdefault(peer, []).append((operand, window))

        def outbox(peer: int) -> Outbox:
            def views(index: int) -> Iterator[np.ndarray]:
                return (x for k, own in windows[peer] for x in self._to_send(own, shards[k], index))

            turns = range(self._phase[peer] if self._phase else 0, rounds.total, rounds.phases)
            return Outbox(self._worker, peer, turns, views, self._packed)

        return list(map(outbox, windows))

    def _sends(self, index: int, shards: list[Any]) -> list[tuple[int, np.ndarray]]:
        """Pack the chunks that are due in this round."""
        return [
            (peer, data)
            for operand, window, peers in self._outgoing
            if self._is_due(peers[0], index) and index in self._rounds_of(operand)
            for data in map(self._packed, self._to_send(window, shards[operand], index))
            for peer in peers
        ]

    def _packed(self, view: np.ndarray) -> np.ndarray:
        if view.flags.c_contiguous:
            return view
        assign(buffer := self._buffer(view), view)
        return buffer

    def _buffer(self, like: np.ndarray) -> np.ndarray:
        """Those of several rounds differ in size, which suits the allocator and not the pool."""
        allocate = np.empty if self._step.rounds.total > 1 else memory.empty
        return memory.usage.count(allocate(like.shape, like.dtype))

    def _to_send(self, window: pieces.Window, shard: Any, index: int) -> list[np.ndarray]:
        if isinstance(shard, Lazy) and self._step.rounds.slices > 1:  # compute only this chunk
            return [window.part(box).of(shard) for box in self._boxes(window.shape, index)]
        return self._chunk(window.of(shard), index)

    def _chunk(self, view: np.ndarray, index: int) -> list[np.ndarray]:
        if self._step.rounds.slices == 1:
            return [view]
        return [inside(view, box) for box in self._boxes(view.shape, index)]

    def _boxes(self, shape: tuple[int, ...], index: int) -> list[Box]:
        rounds = self._step.rounds
        if self._mirrored:
            return pieces.corner(shape, self._mirrored, index // rounds.phases, rounds.slices)
        if not self._order:
            return pieces.chunk(shape, index // rounds.phases, rounds.slices)
        turned = tuple(shape[d] for d in self._order)
        boxes = pieces.chunk(turned, index // rounds.phases, rounds.slices)
        sides = (dict(zip(self._order, box)) for box in boxes)
        return [tuple(x.get(d, slice(0, n)) for d, n in enumerate(shape)) for x in sides]

    def _is_due(self, peer: int, index: int) -> bool:
        return not self._phase or self._phase[peer] == index % self._step.rounds.phases

    def _given(self) -> dict[int, list[tuple[int, pieces.Window]]]:
        """For each operand, the windows that are sent or kept, each with a peer that takes it."""
        found: dict[int, list[tuple[int, pieces.Window]]] = {}
        for operand, window, peers in self._outgoing:
            found.setdefault(operand, []).append((peers[0], window))
        for piece in (x for x in self._incoming if x.peer == self._rank):
            found.setdefault(piece.operand, []).append((piece.peer, piece.source))
        return found

    def _reads(self, shard: np.ndarray, index: int) -> Iterator[np.ndarray]:
        for peer, window in self._given().get(0, ()):
            if self._is_due(peer, index):
                yield from self._chunk(window.of(shard), index)


def _combine(
    step: CombiningExchange, operands: list[np.ndarray], scalars: tuple[Any, ...], into: np.ndarray
) -> None:
    for box in tiles(into.shape):
        blocks, cell = [contiguous(inside(x, box)) for x in operands], inside(into, box)
        wanted = [ShapeDtype(cell.shape, cell.dtype)]
        (cell[...],) = step.compute.kernel([*blocks, *scalars], wanted)


def _fold(monoid: str, into: np.ndarray, term: np.ndarray) -> None:
    trees.fold(MONOIDS[monoid].combine, into, np.asarray(term, order="C"))
