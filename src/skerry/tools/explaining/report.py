"""An explanation, as figures and as text."""

import itertools
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cache

from skerry.driver.display.forms.text import brief, grid, placed, table
from skerry.driver.program import sites
from skerry.tools.explaining.alternatives import packed, table_of
from skerry.tools.explaining.recorder import Entry
from skerry.units import format_bytes

_KEY = "S(d): Shard(d).  R: Replicate().  P(op): Partial(op).  Fused results are never stored."
_HEADINGS = ["operation", "in", "out", "collectives", "moved", "link", "peak"]


@dataclass
class Line:
    """One of the user's lines, with every pass through it."""

    filename: str
    number: int
    operations: list[Entry]
    heading: str
    choices: list[bytes | str]  # between plans; see `alternatives.packed`

    @property
    def bytes_moved(self) -> int:
        return sum(entry.bytes_moved for entry in self.operations)

    @property
    def link_bytes(self) -> int:
        return sum(entry.link_bytes for entry in self.operations)

    @property
    def peak_bytes(self) -> int:
        return max(entry.peak_bytes for entry in self.operations)


class Explanation:
    """`bytes_moved` is between all workers, and `link_bytes` through the busiest link of each
    collective. `peak_bytes` is on one worker, and counts every array that the function touches, but
    not the mesh's others."""

    stopped = False  # the function did not get to its end, and `notes` says why
    refused = False  # some operation has no plan, or the peak is over the memory_limit
    bytes_read = bytes_spilled = 0  # by all workers: decoded from files, and written to disk
    schedule = ""  # the stages and collectives that would run, in the scheduler's printed form
    passes = 0.0  # how often each byte of those files is decoded, on average

    def __init__(
        self, mesh: tuple[int, ...], operations: list[Entry], notes: list[str], by_cost: bool
    ) -> None:
        self._mesh, self.operations, self.notes = mesh, operations, notes
        by_site: dict[int, list[Entry]] = {}
        for entry in operations:
            by_site.setdefault(entry.site, []).append(entry)
        pack = cache(packed)  # The plans themselves cannot leave the sandbox.
        self.lines = [
            Line(*sites.place_of(site), entries, sites.brief(site), _choices(entries, pack))
            for site, entries in by_site.items()
        ]
        for entry in operations:
            entry.plans = []
        if by_cost:
            self.lines.sort(key=lambda line: (-line.bytes_moved, -line.peak_bytes))
        self.bytes_moved = sum(line.bytes_moved for line in self.lines)
        self.link_bytes = sum(line.link_bytes for line in self.lines)
        self.peak_bytes = max((line.peak_bytes for line in self.lines), default=0)
        self.upper_bound = any(entry.upper_bound for entry in operations)

    def why(self, line: int) -> str:
        """For each operation on the line with this number, the plans that lost, and why."""
        chosen = [x for x in self.lines if x.number == line]
        if not chosen:
            known = ", ".join(map(str, sorted({x.number for x in self.lines})))
            raise ValueError(f"line {line} has no operation; these lines do: {known or 'none'}")
        return "\n\n".join(_alternatives(x) for x in chosen)

    def text(self, top: int | None = None) -> str:
        """The table, of only the first `top` lines if that is given."""
        lines = self.lines[:top]
        groups = [list(_rows(line)) for line in lines]
        rendered = table(_HEADINGS, list(itertools.chain(*groups)), {4, 5, 6}, "    ")
        parts = [self._summary(), _KEY, "", next(rendered)]
        for line, rows in zip(lines, groups, strict=True):
            parts += [line.heading, *itertools.islice(rendered, len(rows))]
        if rest := len(self.lines) - len(lines):
            parts.append(f"and {rest} more lines")
        if len(self.operations) == 1 and not self.stopped:
            parts += ["", _alternatives(self.lines[0])]
        return "\n".join(parts + [""] * bool(self.notes) + self.notes)

    __str__ = text

    def __repr__(self) -> str:
        return f"<{self._summary()}>"

    def _summary(self) -> str:
        count, bound = len(self.operations), "at most " * self.upper_bound
        passes = f"{self.passes:.2g} pass{'es' * (self.passes != 1)}"
        return (
            f"{count} operation{'s' * (count != 1)} on a mesh of {grid(self._mesh)}: "
            f"{bound}{format_bytes(self.bytes_moved)} moved, and a peak of "
            f"{format_bytes(self.peak_bytes)} on one worker"
            + f"; {format_bytes(self.bytes_read)} read, in {passes}" * bool(self.bytes_read)
            + f"; {format_bytes(self.bytes_spilled)} spilled" * bool(self.bytes_spilled)
        )


def _rows(line: Line) -> Iterator[list[str]]:
    """Passes of a loop that look alike share a row, which has their total."""
    alike: dict[tuple[str, ...], list[Entry]] = {}
    for entry in line.operations:
        out = ", ".join(map(brief, entry.results[:2])) + ", ..." * (len(entry.results) > 2)
        names = ", ".join(entry.collectives) or ("none, fused" if entry.fused else "none")
        alike.setdefault((entry.name, placed(entry.operands), out, names), []).append(entry)
    for (name, *rest), entries in alike.items():
        bound = "<= " * any(entry.upper_bound for entry in entries)
        yield [
            name + (f" x{len(entries)}" if len(entries) > 1 else ""),
            *rest,
            bound + format_bytes(sum(entry.bytes_moved for entry in entries)),
            format_bytes(sum(entry.link_bytes for entry in entries)),
            format_bytes(max(entry.peak_bytes for entry in entries)),
        ]


def _choices(entries: list[Entry], pack: Callable[..., bytes | str]) -> list[bytes | str]:
    plans = {plan: entry.policy for entry in entries for plan in entry.plans}
    telling = [plan for plan in plans if not all(call.step.view for call in plan.calls)]
    return [pack(plan, plans[plan]) for plan in telling or plans]


def _alternatives(line: Line) -> str:
    tables = map(table_of, line.choices)
    return "\n\n".join(tables) or "No plans lost: the placements leave only one way to do this."
