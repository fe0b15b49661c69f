"""The loops around every compiled pass, and the tables that tell them where to go.

No size or address is compiled in, so all ranks and all sizes share one piece of code. A pass's
domain is cut into *regions*, in each of which every operand is one strided block, so a halo or the
seam of a roll is read where it lies. A pass is called with four things:

- Its table, the same for every tile. That has a `Header`, and then for each region a box, and for
  each operand an `Entry` and the bytes from one index to the next along each loop.
- The tile's frame, a row of numbers. A box is the start and the stop of each loop.
- The addresses of the blocks of memory in use.
- The number of the step, if it is swept. It then takes only that step's window of one loop.
"""

import contextlib
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

from skerry.worker.loops.codegen import Writer


class Header(NamedTuple):
    regions: Any
    box: Any  # the column of the frame at which the tile's box starts
    step: Any = 0  # how much of the swept loop a window has
    lag: Any = 0  # how far the first window starts before the tile's box


class Entry(NamedTuple):
    """The block's address, the frame's `shift` and `offset` add up to the address of index 0.

    A folded operand is a ring. Index i of the swept loop is at its row `i + row - frame[first]`,
    less the bits of that number that are in `turns`.
    """

    block: Any
    shift: Any = 0
    offset: Any = 0
    ahead: Any = 0  # bytes from an element to one that is worth prefetching
    row: Any = 0
    first: Any = 0
    turns: Any = 0
    back: Any = 0  # bytes from one row to the one before
    seam: Any = 0  # the index of the innermost loop at which it lies, if the operand is a `Seam`


class Seam(NamedTuple):
    """One more operand, which stands in for a leaf at the start or at the end of each row."""

    leaf: int
    is_start: bool


class Stream(NamedTuple):
    """An operand, as the generated code knows it within one region."""

    start: str
    strides: list[str]
    entry: Entry


class Region(NamedTuple):
    starts: list[str]
    lengths: list[str]
    streams: list[Stream]


class Loops(NamedTuple):
    # How each operand goes along the innermost loop: by "u"nit steps, by "z"ero, by any ("g"ather),
    # or it is "c"onstant.
    walks: str
    depth: int
    swept: int | None = None  # the loop
    folded: tuple[int, ...] = ()  # operands
    fetched: tuple[int, ...] = ()
    once: int = 0  # so many of the first loops never go round again
    level: tuple[int, ...] = ()  # those that stand still along the last loop but one
    seams: tuple[Seam, ...] = ()  # the last operands
    is_near: bool = False  # what it prefetches is read within a few rows

    @property
    def beyond(self) -> dict[Seam, int]:
        """The operand that each seam is."""
        return {seam: k for k, seam in enumerate(self.seams, len(self.walks) - len(self.seams))}

    @contextlib.contextmanager
    def regions(self, w: Writer) -> Iterator[Region]:
        """Goes through the parts of the regions that lie in this tile and this window."""
        head, ends = Header(*w.words("%table", len(Header._fields))), 2 * self.depth
        box = w.words(w.offset("%a", head.box, 8), ends)
        if self.swept is not None:
            k, step = 2 * self.swept, w.let("ptrtoint ptr %c to i64")
            start = w.integer("sub", w.integer("mul", step, head.step), head.lag)
            start = w.integer("add", start, box[k])
            box[k + 1] = w.integer("smin", box[k + 1], w.integer("add", start, head.step))
            box[k] = w.integer("smax", box[k], start)
        fields = len(Entry._fields)
        width = ends + len(self.walks) * (fields + self.depth)
        with w.loop(0, head.regions) as number:
            row = w.offset(w.offset("%table", len(head), 8), number, 8 * width)
            sides = w.words(row, ends)
            starts = [w.integer("smax", a, b) for a, b in zip(box[::2], sides[::2])]
            stops = [w.integer("smin", a, b) for a, b in zip(box[1::2], sides[1::2])]
            lengths = [w.integer("sub", b, a) for a, b in zip(starts, stops)]
            shortest = lengths[0]
            for length in lengths[1:]:
                shortest = w.integer("smin", shortest, length)
            with w.only_if(w.let(f"icmp sgt i64 {shortest}, 0")):
                streams: list[Stream] = []
                for place in range(ends, width, fields + self.depth):
                    words = w.words(w.offset(row, place, 8), fields + self.depth)
                    entry, strides = Entry(*words[:fields]), words[fields:]
                    block = w.let(f"inttoptr i64 {w.word('%b', entry.block)} to ptr")
                    start = w.offset(w.offset(block, w.word("%a", entry.shift)), entry.offset)
                    is_constant = self.walks[len(streams)] == "c"
                    for index, stride in () if is_constant else zip(starts, strides):
                        start = w.offset(start, index, stride)
                    first = w.integer("sub", entry.row, w.word("%a", entry.first))
                    streams.append(Stream(start, strides, entry._replace(row=first)))
                yield Region(starts, lengths, streams)

    @contextlib.contextmanager
    def outer_loops(self, w: Writer, region: Region, inner: int) -> Iterator[list[Stream]]:
        """Goes through all but the `inner` last loops. A ring must not wrap within those."""
        starts, position = (
            [stream.start for stream in region.streams],
            region.starts[self.swept or 0],
        )
        with contextlib.ExitStack() as loops:
            for k in range(self.once, self.depth - inner):
                index = loops.enter_context(w.loop(0, region.lengths[k]))
                starts = [
                    w.offset(at, index, x.strides[k]) for at, x in zip(starts, region.streams)
                ]
                position = w.integer("add", position, index) if k == self.swept else position
            for k in self.folded:
                entry = region.streams[k].entry
                turns = w.integer("and", w.integer("add", position, entry.row), entry.turns)
                starts[k] = w.offset(starts[k], turns, entry.back)
            yield [stream._replace(start=at) for stream, at in zip(region.streams, starts)]

    def place(
        self, w: Writer, streams: list[Stream], k: int, index: str | int, dtype: str
    ) -> tuple[str, str | None]:
        """The address of an element of the innermost loop, and its stride if that is not known."""
        stride = None if self.walks[k] == "u" else streams[k].strides[-1]
        step = stride or np.dtype(dtype).itemsize
        if k in self.fetched:
            ahead = w.offset(streams[k].start, streams[k].entry.ahead)
            w.prefetch(w.offset(ahead, index, step), self.is_near)
        return w.offset(streams[k].start, index, step), stride if w.lanes > 1 else None


def plain_table(lengths: Sequence[int], *strides: Sequence[int]) -> tuple[bytes, np.ndarray]:
    """The table and the frame of a pass over whole arrays, each of which is a block."""
    box = [end for length in lengths for end in (0, length)]
    entries = [word for k, steps in enumerate(strides) for word in (*Entry(k), *steps)]
    return np.array([*Header(1, 1), *box, *entries]).tobytes(), np.array([0, *box])


class Tiles(NamedTuple):
    """The loop over tiles, which calls compiled passes with no Python between them.

    Its table has the number of sweeps, the words in a frame, and then for each sweep its steps
    and passes, and for each pass the addresses of its code and table. It is given the first
    tile's frame, the addresses of the blocks, and the number of tiles.
    """

    def assembly(self) -> str:
        w = Writer(1)
        sweeps, frame_words = w.words("%table", 2)
        with w.loop(0, w.let("ptrtoint ptr %c to i64")) as tile:
            frame = w.offset("%a", tile, w.integer("mul", frame_words, 8))
            cursor = [["i64", "2"]]
            with w.loop(0, sweeps, carried=cursor):
                sweep = w.offset("%table", cursor[0][1], 8)
                steps, passes = w.words(sweep, 2)
                with w.loop(0, steps) as step, w.loop(0, passes) as k:
                    words = (*w.words(w.offset(w.offset(sweep, 16), k, 16), 2), step)
                    code, table, number = (w.let(f"inttoptr i64 {x} to ptr") for x in words)
                    w.do(f"call void {code}(ptr {table}, ptr {frame}, ptr %b, ptr {number})")
                size = w.integer("add", w.integer("mul", passes, 2), 2)
                cursor[0][1] = w.integer("add", cursor[0][1], size)
        return w.text()
