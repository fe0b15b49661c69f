"""Panels that are a stretch of the dimension along which files are read, which is mostly time.

A writer or a reduction takes a formula as it is computed, but what comes through an exchange has to
be stored. The climatology that a daily anomaly subtracts is as large as the archive, once each day
has its copy, and so is an archive that has moved for a long running mean. So the work before such
an *end* is copied for each stretch, back to where the values are small.

A stretch is a few rows of every worker's part. But a window would need a halo for each of those.
A stretch is then one run of the record, which all the workers decode between them.
"""

import itertools
from bisect import bisect_left, bisect_right
from collections.abc import Collection, Sequence

from skerry.driver.passes.batch import Batch
from skerry.driver.passes.panels import copying, totals
from skerry.driver.passes.panels.copying import Division, Panel, Side, is_independent, source
from skerry.driver.passes.terms import Kind, Term
from skerry.io.formats.writing.writers import Write
from skerry.layout import Dim
from skerry.plan.exchange import Exchange
from skerry.worker.chunked import Read

_SHARES = 8  # of the limit. A value that takes more than one is large, and its stretch takes one
_MOST_SHARES = 4  # or up to so many, for the sake of being...
_OVERLAP = 8  # ...this many times as long as the rows that two stretches both read


def are_possible(batch: Batch) -> bool:
    steps = [call.step for call in batch.calls]
    exchanges = (x for x in steps if type(x) is Exchange and (x.moved or x.unpanelled))
    largest = max((x.results[0].shard_bytes for x in exchanges), default=0)
    has_use = any((type(x) is Write and x.grids) or type(x) is Read for x in steps)
    return batch.fuse and has_use and _SHARES * largest > batch.limit


def choose(terms: Sequence[Term], batch: Batch) -> list[Division]:
    """Ends share a division if they are cut alike, and none has to wait for another."""
    groups: dict[object, list[Term]] = {}
    waits: dict[Term, int] = {}  # the most ends that lie on a way to each term
    ends, moved = set[Term](), set[Term]()  # and all that follows from a large move
    for term in terms:
        waits[term] = max((waits[x] + (x in ends) for x in term.operands), default=0)
        if _is_large_move(term, batch.limit) or not moved.isdisjoint(term.operands):
            moved.add(term)
        if term not in moved or not _places_of(term, batch.limit):
            continue
        if (work := _Work(terms, [term], batch.limit)).suits:
            groups.setdefault((waits[term], work.kind), []).append(term)
            ends.add(term)
    works = [_Work(terms, x, batch.limit, ends) for x in groups.values()]
    divisions = (x.division() for x in sorted(works, key=lambda x: waits[x.ends[0]]) if x.suits)
    return [x for x in divisions if len(x.panels) > 1]


def _is_large_move(term: Term, limit: int) -> bool:
    return bool(term.step.moved) and _SHARES * term.nbytes > limit


def _places_of(end: Term, limit: int) -> dict[Term, int]:
    """Return where a reduction's map, or each operand of a write, has the dimension to be cut.
    There are none if the term cannot be an end."""
    if type(end.step) is Write:
        places = {x: _flow(x) for x in end.operands if x.spec.shape}
        is_alike = len({x.spec.layout.dims[d] for x, d in places.items()}) == 1
        return places if end.step.grids and is_alike and places.keys() == {*end.operands} else {}
    if not (end.is_reduction and _SHARES * (terms := end.operands[0]).nbytes > limit):
        return {}
    for k in end.map.operands[0].relations[d := _flow(terms)].dims[:1]:
        is_joined = _SHARES * end.nbytes <= limit and is_independent(end, k) and not end.digested
        if is_joined or (totals.dimension(end) == d and terms.spec.layout.dims[d].plain):
            return {end: k}
    return {}


def _flow(term: Term) -> int:
    """Return the dimension along which a value's files are read, or else its first split one."""
    places: dict[Term, copying.Places] = {term: tuple(range(len(term.spec.shape)))}
    left = [term]
    while left:
        if (x := left.pop()).step.is_file and x.step.flow in places[x]:
            return places[x].index(x.step.flow)
        for y, own in zip(x.operands, x.map.operands) if x.indexing else ():
            if (y not in places and not x.dwarfs(y)) or y.step.is_file:
                places[y] = tuple(source(own.relations, k) for k in places[x])
                left.append(y)
    return next((d for d, dim in enumerate(term.spec.layout.dims) if dim.parts > 1), 0)


class _Work:
    """The terms that a stretch of some ends needs only in part, and where each has that stretch."""

    def __init__(
        self, terms: Sequence[Term], ends: list[Term], limit: int, others: Collection[Term] = ()
    ) -> None:
        self.ends, self._limit = ends, limit
        self._write = ends[0].step if type(ends[0].step) is Write else None
        self._places = {x: k for end in ends for x, k in _places_of(end, limit).items()}
        x, k = next(iter(self._places.items()))
        self._is_total = k >= len(x.spec.shape)
        self._cut = x.map.domain[k] if self._is_total else x.spec.layout.dims[k]
        self._blocks = totals.blocks(x) if self._is_total else ()
        self.kind = self._write, self._is_total, self._cut, self._blocks
        self._copied, self._whole, first = list[Term](), set[Term](), set(self._places)
        for term in reversed(terms):
            if term not in self._places or term in self._whole:
                continue
            is_wanted = term in first or term.step.uniform or _SHARES * term.nbytes > limit
            if term in ends or (is_wanted and term not in others and self._can_be_copied(term)):
                self._copied.insert(0, term)
                for x, own in zip(term.operands, term.map.operands, strict=True):
                    d = source(own.relations, self._places[term])
                    if d is None or self._places.setdefault(x, d) != d:
                        self._whole.add(x)
        self._is_complete = first <= set(self._copied)
        self._moved = sum(x.nbytes for x in self._copied if x.step.moved)

    def _can_be_copied(self, term: Term) -> bool:
        step, d = term.step, self._places[term]
        by_position = step.produces and not (step.uniform or step.is_file)
        if by_position or term.is_output or term.digested or step.foreign or not term.indexing:
            return False
        # A worker's own total must be of its own terms, so those cannot be spread anew.
        may_shift = not self._is_total or self._cut.parts == 1
        return is_independent(term, d) or (may_shift and copying.is_shifted(term, d))

    def _dim(self, term: Term) -> Dim:
        return term.map.domain[self._places[term]]

    @property
    def _is_one_run(self) -> bool:
        inner = (x for x in self._copied if x not in self.ends)
        shifts = not all(is_independent(x, self._places[x]) for x in inner)
        return shifts or self._cut.parts == 1

    @property
    def suits(self) -> bool:
        files = [x for x in self._copied if x.step.is_file]
        if not (self._is_complete and self._moved and (files or self._write)):
            return False
        # A stretch across a file's chunks would have all of it decoded for each.
        if any(x.step.flow != self._places[x] for x in files):
            return False
        if not self._is_one_run:
            return True
        if not all(copying.can_be_spread(x, self._places[x]) for x in self._copied):
            return False
        # One run of an array that cannot be read anew would all be sent by a few workers.
        sliced = self._places.keys() - {x for x in self._copied if not x.step.is_file}
        return not any(
            type(x.step) is not Read and (x in files or _SHARES * x.nbytes > self._limit)
            for x in sliced
            if x.spec.layout.dims[self._places[x]].parts > 1
        )

    def division(self) -> Division:
        places = {x: (self._places[x],) for x in self._copied}
        # Several totals or moves would each decode a stretch that was not stored.
        is_streamed = bool(self._write) and not self._is_one_run
        division = Division([], places, self._copied, self.ends, is_streamed)
        panels = self._panels(division)
        for x in self._whole if panels else ():  # or else every stretch would compute all of it
            x.ends_block |= x.base.kind is Kind.KERNEL and not x.base.is_output
        return division._replace(panels=panels)

    def _panels(self, division: Division) -> list[Panel]:
        cut, count = self._cut, -(-_SHARES * self._moved // self._limit)
        most = copying.most_panels(len(self._copied))
        if self._is_one_run:
            middle = range(cut.size // 2, cut.size // 2 + 1)
            needed = copying.parts_needed(division, (Side((middle,), True),))
            most = copying.most_panels(sum(map(len, needed.values())))
            reach = max(len(side.runs[0]) for x in needed.values() for (side,) in x) - 1
            count = max(-(-count // _MOST_SHARES), min(count, cut.size // (_OVERLAP * reach + 1)))
        if min(count, most) < 2:
            return []
        if self._blocks:
            each = -(-min(count, most) // len(self._blocks))
            ends = ([x.start + k * len(x) // each for k in range(each + 1)] for x in self._blocks)
            runs = (range(*pair) for own in ends for pair in itertools.pairwise(own))
            return [(Side((x,), True),) for x in runs if x]
        if not self._write:
            return _branches(Dim.whole(cut.size) if self._is_one_run else cut, count, most)
        edges = (self._write.edges(k, self._places[x]) for k, x in enumerate(self.ends[0].operands))
        common = sorted(set.intersection(*edges))
        if self._is_one_run:
            return _runs(common, cut.parts, count, most)
        dims = {dim for x in self._copied if (dim := self._dim(x)).parts == cut.parts}
        return _stretches(dims, common, min(count, most))


def _branches(cut: Dim, count: int, most: int) -> list[Panel]:
    """Return stretches that take the same power of two of each part's terms."""
    length = 1 << max(1, cut.longest // count).bit_length() - 1
    length = max(length, 1 << (-(-cut.longest // most) - 1).bit_length())
    parts = list(itertools.starmap(range, itertools.pairwise(cut.cuts)))
    starts = range(0, cut.longest, length)
    runs = (tuple(filter(None, (x[k : k + length] for x in parts))) for k in starts)
    return [(Side(x, cut.parts == 1),) for x in runs]


def _runs(edges: list[int], parts: int, count: int, most: int) -> list[Panel]:
    """Return single runs of the target's chunks, with as many for each writer if that can be."""
    chunks = len(edges) - 1
    length = max(1, chunks // count)
    length = max(length - length % parts or length, -(-chunks // most))
    own = (edges[k : k + length + 1] for k in range(0, chunks, length))
    return [(Side((range(x[0], x[-1]),), True, tuple(e - x[0] for e in x)),) for x in own]


def _stretches(dims: Collection[Dim], edges: list[int], count: int) -> list[Panel]:
    """Runs of whole chunks of the target. A panel has only one for each worker, in any of the ways
    that `dims` are cut, as a file is decoded from the first row that is needed to the last."""
    cuts = list(zip(*(dim.cuts for dim in dims), strict=True))
    borders = [(bisect_right(edges, min(x)) - 1, bisect_left(edges, max(x))) for x in cuts]
    parts = [(a, b) for (_, a), (b, _) in itertools.pairwise(borders)]
    if any(a > b for a, b in parts):
        return []
    ends = [[a + k * (b - a) // count for a, b in parts] for k in range(count + 1)]
    panels = [*(list(zip(*x)) for x in itertools.pairwise(ends)), borders[::2], borders[1::2]]
    runs = (tuple(range(edges[a], edges[b]) for a, b in x if a < b) for x in panels)
    return [(Side(x, False),) for x in runs if x]
