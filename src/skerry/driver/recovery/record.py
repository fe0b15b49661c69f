"""What has been sent to the workers, and which part of it the live values need."""

import itertools
import pickle
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import TYPE_CHECKING

from skerry.driver.stream.outbox import Pending
from skerry.driver.value import Value
from skerry.layout import Spec
from skerry.plan.instructions import Batch
from skerry.plan.steps import Step, Store
from skerry.units import MiB

if TYPE_CHECKING:
    from skerry.driver.program import Program

MOST_BYTES = 256 * MiB
MOST_INSTRUCTIONS = 100_000
_PICKLED_INSTRUCTION = 32  # bytes, about
_DEEPEST_VIEW = 200

Fetch = Callable[["Program"], Value]  # it raises if what it reads has gone or changed


@dataclass(eq=False)
class Source:
    """A way to get one value's shards, bit for bit, without working them out."""

    fetch: Fetch
    nbytes: int = 0  # that it keeps on the driver
    name: str | None = None  # of the saved array that it reads, which anyone may replace
    discard: Callable[[], None] | None = None  # frees what only it uses


@dataclass
class Script:
    """Enough to make the live values, in the order of the first run."""

    instructions: list[Pending]
    given: set[int]  # values that are needed, and that no instruction here makes
    question: Pending | None  # the instruction whose replies are wanted


class Record:
    """Batches are kept as they were sent, which costs nothing, and are unpacked only when needed.

    A value may have sources. It is *cut* if they are the only way to it, and so lost with them.
    """

    def __init__(self) -> None:
        self.live: dict[int, Spec] = {}  # as far as batches have been unpacked
        self.sites: dict[int, int] = {}  # of the live and the cut
        self.sources: dict[int, list[Source]] = {}  # the best first
        self.unused: list[Callable[[], None]] = []  # the `discard` of each forgotten source
        self.nbytes = self.length = 0
        self._compacted = 0, 0  # those two, after the last `compact`
        self._cut: set[int] = set()
        self._batches: list[bytes] = []
        self._instructions: list[Pending] = []
        self._steps: dict[int, Step] = {}
        self._step_bytes: dict[Step, int] = {}
        self._views: dict[int, tuple[int, ...]] = {}  # unstored values, and their operands

    @property
    def fullness(self) -> float:
        return max(self.nbytes / MOST_BYTES, self.length / MOST_INSTRUCTIONS)

    @property
    def has_grown(self) -> bool:
        """Whether to compact. Dead uploads are looked for early, as that is cheap for its gain."""
        nbytes, length = self._compacted
        return self.nbytes > max(MOST_BYTES / 4, 1.25 * nbytes) or self.length > max(
            MOST_INSTRUCTIONS, 1.25 * length
        )

    def add(self, batch: bytes) -> None:
        self._batches.append(batch)
        self.nbytes += len(batch)
        self.length += 1 + len(batch) // _PICKLED_INSTRUCTION

    def offer(self, name: int, source: Source) -> None:
        """Prefer `source` to the instructions, which stay as a fallback."""
        self.sources.setdefault(name, []).insert(0, source)
        self.nbytes += source.nbytes

    def cut(self, name: int, source: Source | None) -> None:
        """Forget every other way to a value."""
        self._cut.add(name)
        self._release(name)
        if source:
            self.offer(name, source)

    def relying_on(self, saved: str, besides: set[int]) -> set[int]:
        """The values that a replay would get from one saved array, were `besides` at hand."""
        found = {x for x, own in self.sources.items() if all(s.name == saved for s in own)}
        if found := found - besides:
            for step, operands, first, _, _ in self.script(besides | {*self.sources}).instructions:
                if not found.isdisjoint(operands):
                    found.update(range(first, first + step.outputs))
        return found

    def withdraw(self, saved: str) -> None:
        for name, sources in list(self.sources.items()):
            sources[:] = [source for source in sources if source.name != saved]
            if not sources:
                del self.sources[name]

    def cut_all_offered(self) -> None:
        self._cut.update(self.sources)

    def unpack(self) -> None:
        steps, live, sites, views = self._steps, self.live, self.sites, self._views
        batches, self._batches = self._batches, []
        try:
            while batches:
                batch: Batch = pickle.loads(batches[0])
                for key, blob in batch.steps.items():
                    steps[key] = pickle.loads(blob)
                    self._step_bytes[steps[key]] = len(blob)
                found, dropped = [], list(batch.drops)
                for key, operands, first, arguments, site, drops in batch.instructions:
                    step = steps[key]
                    found.append((step, operands, first, arguments, site))
                    dropped += drops
                    for name, spec in enumerate(step.results, first):
                        live[name], sites[name] = spec, site
                    if step.lazy or step.view:
                        views[first] = operands
                    elif type(step) is Store:
                        views.pop(first, None)
                for name in dropped:
                    live.pop(name, None)
                self._instructions += found
                del batches[0]
        finally:  # all of the above may be done twice, so Ctrl-C loses nothing
            self._batches[:0] = batches

    def question(self, last_batch: bytes) -> Pending | None:
        """The instruction whose replies that batch was to bring, if there is one."""
        self.unpack()
        # It need not be the last: formulas are stored as a batch leaves.
        count = len(pickle.loads(last_batch).instructions)
        newest = itertools.islice(reversed(self._instructions), count)
        return next((instruction for instruction in newest if instruction[0].replies), None)

    def script(self, given: set[int], question: Pending | None = None) -> Script:
        """What makes the live values and asks `question`, if the `given` values are at hand.

        Any other step without results is left out. So none may write to an operand, unless that
        operand is then cut, and one that acts on the world must reply.
        """
        self.unpack()
        given = given | self._cut
        wanted, made, backwards = set(self.live), set[int](), []
        for instruction in reversed(self._instructions):
            step, operands, first, _, _ = instruction
            names = (first,) if step.outputs == 1 else range(first, first + step.outputs)
            if type(step) is Store:
                backwards.append(instruction)
            elif instruction is question or (
                not wanted.isdisjoint(names) and not given >= wanted.intersection(names)
            ):
                backwards.append(instruction)
                wanted.update(operands)
                made.update(names)
        # A value is stored where it was the first time, which keeps memory and speed as they were.
        kept = [p for p in reversed(backwards) if type(p[0]) is not Store or p[2] in made]
        return Script(kept, wanted - made, question)

    def compact(self) -> None:
        """Forget what no live value can need."""
        script = self.script(set())
        kept = self._instructions = script.instructions
        needed = script.given.union(self.live, *[p[1] for p in kept])
        for name in self.sources.keys() - needed:
            self._release(name)
        self._cut &= needed
        self._views = {name: x for name, x in self._views.items() if name in needed}
        self.sites = {name: x for name, x in self.sites.items() if name in needed}
        steps, sizes = {p[0] for p in kept}, self._step_bytes
        self._step_bytes = {step: sizes[step] for step in steps.union(self._steps.values())}
        self.length = len(kept)
        self.nbytes = (
            len(pickle.dumps([p[3] for p in kept if p[3]], 5))
            + sum(sizes[step] for step in steps)
            + sum(source.nbytes for sources in self.sources.values() for source in sources)
        )
        self._compacted = min(self.nbytes, MOST_BYTES), min(self.length, MOST_INSTRUCTIONS)

    def stored(self) -> Iterator[int]:
        """The live values that hold memory. The rest are views and formulas of these."""
        self.unpack()
        known: dict[int, bool] = {}

        def is_view(name: int, depth: int) -> bool:
            if name not in known:
                known[name] = (
                    name in self._views
                    and name not in self._cut
                    and depth < _DEEPEST_VIEW
                    and all(x in self.live or is_view(x, depth + 1) for x in self._views[name])
                )
            return known[name]

        return (name for name in list(self.live) if not is_view(name, 0))

    def _release(self, name: int) -> None:
        for source in self.sources.pop(name, ()):
            self.nbytes -= source.nbytes
            if source.discard:
                self.unused.append(source.discard)
