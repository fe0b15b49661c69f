"""Liveness, and the one account of the memory that a batch takes.

Last uses are found here, and they alone say who owns a buffer: an operand is donated to the last
instruction that reads it, which may then write over it or release it as it is sent. Sizes are those
of each value's largest shard, so no worker holds more.
"""

from collections import Counter
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

from skerry.driver.passes import hiding
from skerry.driver.passes.batch import UNLIMITED, Batch, Pick
from skerry.driver.passes.fusion import Unit
from skerry.driver.passes.roots import Group
from skerry.driver.passes.terms import NARROW, Kind, Term
from skerry.driver.passes.tiling import Tiling
from skerry.plan.bundles import Bundle
from skerry.plan.exchange import Exchange
from skerry.plan.policy import Policy
from skerry.plan.slabs import Slabs
from skerry.plan.stages import Halo, Member, Patches, Sink, SlabExchange, Stage
from skerry.plan.steps import Compute, Reading, Step
from skerry.plan.views import Transpose
from skerry.units import MiB
from skerry.worker.chunked import Read

# What is spilled is written and read back, and each takes about as long as decoding it. The price
# is doubled, since a lab has less local disk than it has patience.
_SPILL_PRICE = 4
_SLAB = 4 * MiB  # of an exchange's source, at a time, unless one row has more

# Workers know a step again by its identity.
_stage = lru_cache(maxsize=1024)(Stage)
_slab_exchange = lru_cache(maxsize=256)(SlabExchange)
_halo = lru_cache(maxsize=256)(Halo)
_trailed = lru_cache(maxsize=256)(Read.trailed_by)
_along = lru_cache(maxsize=256)(Exchange.along)
_for_sockets = lru_cache(maxsize=256)(Exchange.for_sockets)


class Scheduled(NamedTuple):
    """One instruction, with slots where it will have names."""

    step: Step
    calls: tuple[int, ...]  # whose arguments and line each member has
    operands: tuple[int, ...]
    results: tuple[int, ...]
    donated: tuple[int, ...]  # places among the operands
    drops: tuple[int, ...]
    level: int  # the bytes that a worker holds while it runs, less what it held before the batch


class LiveRange(NamedTuple):
    """The units during which a value is in memory."""

    call: int
    nbytes: int
    start: int
    stop: int
    last_use: int
    is_cheap: bool  # its readers could compute it for themselves


class Schedule(NamedTuple):
    instructions: list[Scheduled]
    slots: int
    held: list[tuple[int, int]]  # the calls that the workers held before, and their slots
    kept: list[tuple[int, int]]  # those that they will hold as well
    spent: list[int]  # those that they will hold no longer
    passed: list[int]  # live calls that are computed, and not kept
    foreign: list[tuple[int, int]]  # calls that only their digests can tell were made as before
    checksummed: list[int]  # calls of users' functions that are computed, and not stored
    deferred: list[int]  # live calls that are left for a later batch to compute unasked
    leftovers: tuple[int, ...]  # slots that nothing reads
    heights: list[int]  # the level of each unit
    ranges: list[LiveRange]
    fullest: int  # the call at the peak
    spilled: frozenset[int]  # slots that go to disk: beforehand if they are held, or as results
    written: int  # the bytes of those, on all workers
    disk: int  # the most that they add to one worker's disk
    passes: float  # about how often its files are decoded
    traffic: float  # what decoding them, spilling and repeated calls cost one worker, in bytes
    steps_on_disk: bool  # it spills the next state of a loop, in place of the last

    @property
    def peak(self) -> int:
        return max(self.heights, default=0)


class Account:
    """A walk through the units in their order, with the values in `on_disk` spilled."""

    def __init__(
        self, batch: Batch, calls: Sequence[Term], units: list[Unit], on_disk: set[Term]
    ) -> None:
        self._batch, self._calls, self._units, self._on_disk = batch, calls, units, on_disk
        stored = {x for unit in units for x in unit.results}
        self._kept, self._staying = _kept(batch, calls, stored)
        self._lenders = {x: unit.inputs for unit in units for x in unit.results if x.step.borrows}
        self._last = {x: k for k, unit in enumerate(units) for x in self._needed_by(unit)}
        self._held = [x for x in self._last if x.kind is Kind.HELD]
        self._slots: dict[object, int] = {}
        self._instructions: list[Scheduled] = []
        self._unread: list[int] = []  # results that the next instruction drops
        self._streams: dict[object, int] = {}  # the scratch of the lazy operands that are set up
        self._last_panels: dict[object, Unit] = {
            (x, "panels"): unit for unit in units for x in unit.lazy if _is_panel(unit, x)
        }
        self._decoded = 0  # bytes of files on one worker, but for the few that halos take
        is_short = batch.lean or batch.spills or on_disk  # A slab's buffers might be too much.
        self._hidden = {} if is_short else hiding.choose(units, batch, _bare)

        moved = [x for x in self._held if x in on_disk and x.call not in batch.on_disk]
        self._spilled = set(map(self._slot, moved))
        self._written = sum(x.spec.all_bytes for x in moved)
        self._disk = self._most_disk = sum(x.nbytes for x in moved)
        self._level = -self._disk
        self.heights = [self._add(place, unit) for place, unit in enumerate(units)]

    @property
    def lives(self) -> dict[Term, slice]:
        """The units during which each value is in memory."""
        starts = dict.fromkeys(self._held, 0)
        starts |= {x: k for k, unit in enumerate(self._units) for x in unit.results if x.nbytes}
        return {
            x: slice(
                start, len(self._units) if x in self._staying else self._last.get(x, start) + 1
            )
            for x, start in starts.items()
            if x not in self._on_disk
        }

    def beside_unread(self, room: int) -> list[Term]:
        """The results of each step that passes `room` and has another result, which nobody reads.
        That one has no live range to be chosen by, and goes to disk only together with these."""
        return [
            x
            for unit, height in zip(self._units, self.heights, strict=True)
            if height > room and not unit.is_stage and self._on_disk.isdisjoint(unit.results)
            if len(unit.members[-1].results) > len(unit.results)
            for x in unit.results
        ]

    def schedule(self, cheap: set[Term]) -> Schedule:
        calls, units, slot = self._calls, self._units, self._slot
        computed = {x for unit in units for x in unit.computed}
        kept = set(self._kept)
        live = [k for k, call in enumerate(self._batch.calls) if call.live and k not in kept]
        owners = {calls[k]: k for k in self._kept}
        fullest = units[self.heights.index(max(self.heights))].members[-1].call if units else 0
        decoded, repeated = self._decoded, self._repeated()
        files = {x.call: calls[x.call].nbytes for x in computed if x.step.is_file}  # each whole
        return Schedule(
            instructions=self._instructions,
            held=[(x.call, slot(x)) for x in self._held],
            kept=[(k, slot(calls[k])) for k in self._kept],
            spent=[x.call for x in self._held if x not in self._staying],
            passed=[k for k in live if calls[k] in computed],
            foreign=[(k, slot(x)) for x, k in self._foreign(computed, owners).items()],
            checksummed=sorted({x.call for x in computed if x.step.checksummed}),
            deferred=[k for k in live if calls[k].is_deferred],
            leftovers=tuple(self._unread),
            slots=len(self._slots),
            heights=self.heights,
            ranges=[
                LiveRange(owners.get(x, x.call), x.nbytes, life.start, life.stop, last, x in cheap)
                for x, life in self.lives.items()
                for last in [self._last.get(x, life.start - 1)]
            ],
            fullest=fullest,
            spilled=frozenset(self._spilled),
            written=self._written,
            disk=self._most_disk,
            passes=decoded / max(1, sum(files.values())),
            traffic=decoded + repeated + _SPILL_PRICE * sum(x.nbytes for x in self._on_disk),
            steps_on_disk=any(x.is_next_state for x in self._on_disk),
        )

    def _repeated(self) -> float:
        """The bytes that users' functions make, where each block is computed for many tiles."""
        if self._batch.repeats:  # They have been accepted, and must not tip a choice towards disk.
            return 0
        tilings = [unit.tiling for unit in self._units if unit.is_stage]
        tilings += (tiles for unit in self._units for _, tiles in unit.lazy.values())
        return sum(x.nbytes * count for own in tilings for x, count in own.repeated.items())

    def _foreign(self, computed: set[Term], owners: dict[Term, int]) -> dict[Term, int]:
        """What a user's function made, or if that is not stored whole, what is kept of it."""
        stored, places = {x for unit in self._units for x in unit.results}, dict[Term, int]()
        tainted = set[Term]()
        if not any(x.step.foreign or x.digested for x in computed | stored):
            return places
        for k, term in enumerate(self._calls):
            places.setdefault(term, k)
        checked = {}
        for term in sorted(computed | stored, key=lambda x: x.index):
            is_picked = type(term.step) is Pick and term.operands[0].step.foreign
            has_slot = term in stored and len(term.results) == 1  # A call of several has none.
            if has_slot and term in places and (term.step.foreign or is_picked):
                checked[term] = places[term]
            elif term.step.foreign or not tainted.isdisjoint(term.operands):
                tainted.update([term] * (len(term.results) == 1))
            if term in owners and (term in tainted or term.digested):
                checked[term] = owners[term]
        return checked

    def _slot(self, key: object) -> int:
        return self._slots.setdefault(key, len(self._slots))

    def _needed_by(self, unit: Unit) -> list[Term]:
        """Its inputs, and the values whose memory those have borrowed."""
        return unit.inputs + [y for x in unit.inputs for y in self._lenders.get(x, ())]

    def _add(self, place: int, unit: Unit) -> int:
        """Emit a unit's instructions, and give the level while it runs."""
        on_disk, last, term = self._on_disk, self._last, unit.members[-1]
        self._decoded += unit.tiling.decoded if unit.is_stage else 0
        spills, needed = not on_disk.isdisjoint(unit.results), self._needed_by(unit)
        dying = [x for x in dict.fromkeys(needed) if last[x] == place and x not in self._staying]
        lent = needed if term.step.borrows else needed[len(unit.inputs) :]
        free = [x for x in dying if x.nbytes and x not in lent and (x in on_disk) == spills]
        drops, self._unread = [*self._unread, *map(self._slot, dying)], []
        is_stage = unit.is_stage and len(unit.members) + (not term.step.produces) > 1
        instruction, added, scratch = (self._stage if is_stage else self._whole)(unit, free)
        if spills:
            results = instruction.step.results
            self._spilled.update(instruction.results)
            self._written += sum(x.all_bytes for x in results)
            self._most_disk = max(self._most_disk, self._disk + sum(x.shard_bytes for x in results))
        height = self._level + scratch + sum(self._streams.values()) + (0 if spills else added)
        drops += instruction.drops
        self._instructions.append(instruction._replace(drops=tuple(drops), level=height))

        unused = [x for x in unit.results if x not in last and x not in self._staying and x.results]
        self._unread += map(self._slot, unused)
        for sign, terms in ((1, unit.results), (-1, dying + unused)):
            self._level += sign * sum(x.nbytes for x in terms if x not in on_disk)
            self._disk += sign * sum(x.nbytes for x in terms if x in on_disk)
        return height

    def _stage(self, unit: Unit, free: list[Term]) -> tuple[Scheduled, int, int]:
        """The instruction, the bytes that its results add, and its scratch."""
        is_spilled = not self._on_disk.isdisjoint(unit.results)
        free = [x for x in free if x not in self._hidden]
        aliases = _aliases(unit, free, self._batch.limit // 4 if is_spilled else UNLIMITED)
        over = tuple(unit.inputs.index(aliases[x]) if x in aliases else None for x in unit.results)
        rings = sum(unit.tiling.aliases[x][given] for x, given in aliases.items())
        released = () if is_spilled else _released(unit, free, aliases, self._batch.policy)
        fetches = tuple(self._hidden[x][unit] for x in unit.inputs if x in self._hidden)
        edges = sum(self._streams.pop((x, "edges"), 0) for x in unit.inputs)
        buffers = rings + sum(x.buffer for x in fetches)
        stage = _staged(
            unit.members, unit.inputs, unit.sinks, unit.tiling, over, buffers, released, fetches
        )
        instruction = Scheduled(
            stage,
            tuple(x.call for x in unit.members),
            tuple(map(self._slot, unit.inputs)),
            tuple(map(self._slot, unit.results)),
            (*(k for k in over if k is not None), *released),
            (),
            0,
        )
        added = sum(x.nbytes for x in unit.results if x not in aliases)
        return instruction, added, stage.scratch + edges

    def _whole(self, unit: Unit, free: list[Term]) -> tuple[Scheduled, int, int]:
        """Likewise. Each lazy operand is an instruction of its own, which only sets it up."""
        (term,), lazy = unit.members, unit.lazy
        step, operands, freed, drops, scratch = term.step, [], _freed(unit, free), list[int](), 0
        step = self._hide(term) if term in self._hidden else step
        if type(step) is Exchange and step.rounds.slices > 1 and not lazy:
            step = step if self._batch.is_one_machine else _for_sockets(step)
        for place, x in enumerate(term.operands):
            # The panels of one operand read it in turn, so a chunk between two is decoded once.
            key = x if x not in lazy else (x, "panels") if _is_panel(unit, x) else (term, place)
            operands.append(self._slot(key))
            if x in lazy:
                step = _along_files(_in_slabs(step, x, *lazy[x]), x, *lazy[x])
                if key not in self._streams:
                    self._streams[key] = self._set_up(x, *lazy[x], operands[-1])
                    self._decoded += lazy[x][1].decoded * (step.reading is not Reading.EDGES)
                if self._last_panels.get(key, unit) is unit:
                    drops.append(operands[-1])
                    scratch += self._streams.pop(key)
        results = self._results(unit)
        added = 0 if step.borrows else sum(x.shard_bytes for x in step.results)
        added -= step.reuses([None if x in lazy else x.spec for x in term.operands], freed)
        ends = tuple(operands), tuple(results), tuple(freed), tuple(drops)
        calls = tuple(x.call for x in (unit.roots if type(step) is Bundle else [term]))
        return Scheduled(step, calls, *ends, 0), added, scratch + self._scratch(unit, step)

    def _hide(self, halo: Term) -> Step:
        slabs = next(iter(self._hidden[halo].values()))
        self._streams[halo, "edges"] = slabs.copied
        return _halo(slabs.exchange, True, copies_edges=not slabs.sources)

    def _scratch(self, unit: Unit, step: Step) -> int:
        is_spilled = not self._on_disk.isdisjoint(unit.results)
        return step.scratch_when_spilled(self._batch.limit) if is_spilled else step.scratch

    def _set_up(self, term: Term, group: Group, tiles: Tiling, slot: int) -> int:
        """Emit a lazy operand, and give its scratch."""
        stage = _staged(group.members, group.inputs, [term], tiles, (None,), lazy=True)
        calls, given = tuple(x.call for x in group.members), tuple(map(self._slot, group.inputs))
        self._instructions.append(Scheduled(stage, calls, given, (slot,), (), (), self._level))
        return stage.scratch

    def _results(self, unit: Unit) -> list[int]:
        (term,) = unit.members
        if type(term.step) is Bundle:
            return [self._slot(x) for x in unit.results]
        if len(term.results) < 2:
            return [self._slot(term) for _ in term.results]
        picks = {x.step.index: x for x in unit.results if type(x.step) is Pick}
        slots = [self._slot(picks.get(k, (term, "result", k))) for k in range(len(term.results))]
        self._unread += [slot for k, slot in enumerate(slots) if k not in picks]
        return slots


def _freed(unit: Unit, dying: list[Term]) -> dict[int, int]:
    """The places of the operands that are donated to a whole step, and the bytes of each."""
    (term,), lazy, gone = unit.members, unit.lazy, set(dying)
    if not gone:
        return {}
    reads = [lazy[x][0].inputs if x in lazy else [x] for x in term.operands]
    bases = [x.base if x in lazy else x for x in term.operands]
    uses, step = Counter(x for inputs in reads for x in inputs), term.step
    views = Counter(base for base, inputs in zip(bases, reads) if inputs == [base])
    # Such an exchange releases a buffer once, for all the views of it that it sends.
    may_share = type(step) is Exchange and step.reading is Reading.SHARDS and not step.onto
    # If one of those goes another way, each page may be read late, and so be freed late.
    turned = {x.base for x in term.operands if may_share and x in lazy and _turns(x, lazy[x][0])}
    most = {base: term.nbytes // views[base] for base in turned if views[base] > 1}
    first = {inputs[0]: place for place, inputs in [*enumerate(reads)][::-1] if len(inputs) == 1}
    return {
        place: min(base.nbytes, most.get(base, base.nbytes)) * (first[base] == place)
        for place, (base, inputs) in enumerate(zip(bases, reads, strict=True))
        if inputs == [base] and base in gone and uses[base] == (views[base] if may_share else 1)
    }


def _turns(view: Term, group: Group) -> bool:
    """Whether a view goes backwards through its base's rows, or across them."""
    exchanges = (x.step.exchange for x in group.members if type(x.step) is Patches)
    maps = (m for x in exchanges for source in x.sources for m in source.maps[:-1] or source.maps)
    flips = any(segment.source.step < 0 for m in maps if m for segment in m.segments)
    kernels = (x.step.kernel for x in group.members if type(x.step) is Compute)
    return not view.base.dwarfs(view) and (flips or Transpose in map(type, kernels))


def _is_panel(unit: Unit, source: Term) -> bool:
    """Whether it sends the next stretch of a lazy operand."""
    step = unit.members[-1].step
    return (
        type(step) is Exchange
        and step.panel
        and _is_sent_in_slabs(step, source, unit.lazy[source][0])
    )


def _is_sent_in_slabs(step: Step, source: Term, group: Group) -> bool:
    is_computed = source.base in group.members and not source.base.step.uniform
    if not (is_computed and SlabExchange.suits(step)):
        return False
    return step.reading is Reading.SHARDS or (
        getattr(step, "panel", False) and source.rematerialised
    )


def _in_slabs(step: Step, source: Term, group: Group, tiles: Tiling) -> Step:
    """An exchange whose source is not stored sends a few turns of its outermost loop a round."""
    if type(step) is not Exchange or not _is_sent_in_slabs(step, source, group):
        return step
    dims, loops = source.spec.layout.dims, tiles.loops[source]
    d = tiles.outermost(source) if step.panel_dim is None else step.panel_dim
    extent = dims[d].longest if (loop := loops[d]) is None else tiles.extents[loop]
    extent = 1 if step.panel and tiles.is_free else extent
    # If only the result is cut along the loop, a slab goes to one rank while the others wait. So
    # each part gets a slab in every round, where the source can be computed in any order.
    in_order = step.panel or not tiles.is_free or any(x.step.is_file for x in group.members)
    is_turned = step.moved and dims[d].parts == 1 and not in_order
    lanes = step.results[0].layout.dims[d].parts if is_turned else 1
    turn = lanes * source.nbytes * extent // dims[d].longest
    rows = min(dims[d].longest, extent * max(1, _SLAB // max(1, turn)))
    return _slab_exchange(step, d, rows, lanes)


def _along_files(step: Step, source: Term, group: Group, tiles: Tiling) -> Step:
    """Rounds that take the edges of a file go the way that it is read, or each would decode it."""
    exchange = step.exchange if type(step) is Halo and not step.hidden else step
    if type(exchange) is not Exchange or step.reading is not Reading.EDGES:
        return step
    has_files = any(x.step.is_file for x in group.members)
    if not (has_files and exchange.rounds.slices > 1 and (d := tiles.outermost(source))):
        return step
    return _along(exchange, d) if step is exchange else _halo(_along(exchange, d))


def _kept(batch: Batch, calls: Sequence[Term], stored: set[Term]) -> tuple[list[int], set[Term]]:
    """The calls that are kept for the first time, and every term that outlives the batch. A live
    value that is not stored keeps the nearest that are."""
    kept, staying = [], set[Term]()
    needed = {k for k, call in enumerate(batch.calls) if call.live}
    needed.update(k for k in batch.required if calls[k].results)
    owners = {calls[k]: k for k in sorted(needed - batch.unkept)}
    for k in reversed(range(len(calls))):
        if k in needed:
            term = calls[k]
            is_owner = k not in batch.unkept and owners.setdefault(term, k) == k
            if is_owner and term.kind is Kind.HELD:
                staying.add(term)
            elif is_owner and term in stored and len(term.results) == 1:
                staying.add(term)
                kept.append(k)
            if term not in staying or not is_owner or term.step.borrows:
                needed.update(batch.calls[k].operands)
    return kept, staying


def _aliases(unit: Unit, dying: list[Term], most: int) -> dict[Term, Term]:
    """The input that each result is written over. An assignment goes over its own target if it can,
    as then only its window is written. What waits to be written may take at `most` these bytes."""
    free, chosen = list(dying), {}
    for sink in sorted(unit.results, key=lambda x: type(x.step) is not Patches):
        target, rings = sink, unit.tiling.aliases[sink]
        while type(target.step) is Patches and target in unit.members and target.data:
            target = target.data[-1]
        if able := [x for x in rings if x in free and rings[x] <= most]:
            chosen[sink] = target if target in able else min(able, key=rings.__getitem__)
            free.remove(chosen[sink])
    return chosen


def _released(
    unit: Unit, dying: list[Term], aliases: dict[Term, Term], policy: Policy
) -> tuple[int, ...]:
    """The places of the inputs that a stage frees as it goes. How soon their pages go depends on
    their strides, so the account takes no credit for them."""
    made = sum(x.nbytes for x in unit.results if x not in aliases)
    return tuple(
        unit.inputs.index(x)
        for x in dying
        if policy.is_worth_releasing(min(x.nbytes, made))
        and x.nbytes <= NARROW * made
        and x not in aliases.values()
        and (x.step.moved or _rearranges(unit.members, x))
    )


def _rearranges(members: list[Term], given: Term) -> bool:
    """False for a plain formula of an input, and for a stencil. Those are the bodies of loops, and
    are quicker with the pool's pages than with the fresh ones that releasing would need."""
    derived, rearranged = {given}, set[Term]()
    for term in members:
        if not (operands := derived.intersection(term.operands)):
            continue
        is_moved = not rearranged.isdisjoint(operands)
        if is_moved and len(operands) > 1 and term.kind is Kind.KERNEL:
            return False
        derived.add(term)
        if is_moved or not (term.is_pointwise or term.is_reduction):
            rearranged.add(term)
    return bool(rearranged)


def _bare(unit: Unit) -> Stage:
    """With its tiles, but nothing yet of what it does with memory."""
    return _staged(unit.members, unit.inputs, unit.sinks, unit.tiling, (None,) * len(unit.results))


def _staged(
    members: list[Term],
    inputs: list[Term],
    sinks: list[Term],
    tiles: Tiling,
    over: tuple[int | None, ...],
    buffers: int = 0,
    released: tuple[int, ...] = (),
    fetches: tuple[Slabs, ...] = (),
    lazy: bool = False,
) -> Stage:
    slots = {term: k for k, term in enumerate((*inputs, *members))}
    steps = {x: _trailed(x.step, trail) for x, trail in tiles.trails.items()}
    return _stage(
        tuple(x.spec for x in inputs),
        tuple(Member(steps.get(x, x.step), tuple(slots[y] for y in x.operands)) for x in members),
        tuple(Sink(slots[x], tiles.loops[x]) for x in sinks),
        tiles.extents,
        over,
        tiles.scratch + buffers,
        lazy,
        lazy and tiles.is_free,
        released,
        fetches,
    )
