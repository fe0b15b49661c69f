"""Before any data moves, every rank learns what every other is about to do.

The whole mesh takes part, whatever the collective's axis: ranks that chose different axes could
otherwise wait for one another in a ring, with no two of them ever comparing notes.
"""

import contextlib
import dis
import functools
import itertools
import math
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from types import CodeType, FrameType
from typing import NamedTuple

import numpy as np

from skerry.errors import MeshError, misuse
from skerry.layout.folding import relatives
from skerry.net.transport import Message, Transfer, receive_messages, send_messages
from skerry.system.watchdog import Watchdog
from skerry.worker.context import Slot, Worker

TIMED_OUT = "local_map timed out"
_FAN_IN = 32
_SLACK = 1.5  # seconds more for ranks that cannot tell who is missing, so that one who can is first


class Call(NamedTuple):
    name: str
    axes: tuple[int, ...] = ()
    options: str = ""
    dtype: str = ""
    shape: tuple[int, ...] = ()
    place: str = ""  # the user's line. Ranks may differ in it
    stack: tuple[int, ...] = ()  # see `OrderCheck.stack_of`
    uses: tuple[tuple[int, int], ...] = ()  # see `OrderCheck.uses_of`
    is_blank: bool = False  # Its operand only fills a place, as that of a rank that listens does.

    def __str__(self) -> str:
        if not self.dtype:
            return self.name
        axis = self.axes[0] if len(self.axes) == 1 else self.axes
        operand = f"{self.dtype}{list(self.shape)}"
        return f"called {self.name}({operand}, axis={axis}, {self.options}) at {self.place}"


Calls = dict[Call, list[int]]  # and the ranks that made each


class _Tally(NamedTuple):
    calls: list[tuple[Call, list[int]]]


class CollectiveCheck:
    def __init__(self, worker: Worker) -> None:
        parent, levels = relatives([math.prod(worker.mesh)], worker.rank, _FAN_IN)
        self._worker, self._parent = worker, [] if parent is None else [parent]
        self._children = [child for level in levels for child in level]

    def take(self, intended: Call, timeout: float = math.inf) -> Calls:
        """Once `timeout` has passed, this fails whoever comes. But it may first listen for a little
        longer, so that the driver can tell a cut link from a late rank."""
        worker, watchdog, greeted = self._worker, Watchdog(timeout), False
        late: MeshError | None = None
        paused = worker.board[Slot.PAUSED]

        def on_wait(peer: int) -> None:
            nonlocal late
            watchdog.limit = timeout + (worker.board[Slot.PAUSED] - paused) / 1000
            if watchdog.expired() and not late:
                who = "some rank" if greeted else f"rank {peer}"
                late = misuse(
                    f"{TIMED_OUT}: rank {worker.rank} {intended}, and after {timeout:g} s "
                    f"{who} had not reached it. If that rank is only slow, raise timeout="
                )
                if not greeted and timeout < worker.time_to_doubt:  # No rank has got past it.
                    worker.tell_overdue(late)
            if late and watchdog.silence >= worker.time_to_doubt:
                raise late

        def transfer(sends: Sequence[Message], receives: Sequence[Message]) -> None:
            worker.transfer(sends, receives)
            if late:
                raise late

        worker.on_wait = on_wait
        with worker.uncounted(), contextlib.ExitStack() as stack:
            stack.callback(setattr, worker, "on_wait", None)
            # Until neighbours in the tree have greeted, a wait is for one who has not arrived.
            greetings = [(peer, np.zeros(1)) for peer in (*self._parent, *self._children)]
            transfer(greetings, [(peer, np.empty(1)) for peer, _ in greetings])
            greeted, calls = True, {intended: [worker.rank]}
            watchdog.slack = _SLACK
            for below in _receive(transfer, self._children):
                for call, ranks in below.items():
                    calls.setdefault(call, []).extend(ranks)
            _send(transfer, self._parent, calls)
            (calls,) = _receive(transfer, self._parent) or [calls]
            _send(transfer, self._children, calls)
            return calls


def _send(transfer: Transfer, peers: Sequence[int], calls: Calls) -> None:
    send_messages(transfer, peers, [_Tally(list(calls.items()))] * len(peers))


def _receive(transfer: Transfer, peers: Sequence[int]) -> list[Calls]:
    return [dict(tally.calls) for tally in receive_messages(transfer, peers, _Tally)]


class OrderCheck:
    """Finds ranks that make like calls in different orders, which would mix up their data.

    Ranks may call one collective from different lines, as in the branches of an `if`, and the role
    of a root may pass from rank to rank. But if the same ranks later come to the line that their
    partners were at, while those are elsewhere again, then the two have changed places. That is
    allowed only if they take turns as the root of a broadcast.
    """

    def __init__(self) -> None:
        # By the line that others were at, and the ranks that were with this one meanwhile.
        # Each has the first meeting with every line that these were at.
        self._apart: dict[tuple[int, frozenset[int]], dict[int, tuple[int, Calls]]] = {}

    @staticmethod
    def stack_of(frame: FrameType | None) -> tuple[int, ...]:
        """A digest of each of the user's lines that led to a call, the innermost first."""
        return tuple(_digest_of_line(x.f_code, x.f_lineno, x.f_lasti) for x in _users_frames(frame))

    @staticmethod
    def uses_of(frame: FrameType | None) -> tuple[tuple[int, int], ...]:
        """For each of those lines, digests of its function and of where it puts the result."""
        return tuple(_use_of_call(x.f_code, x.f_lasti) for x in _users_frames(frame))

    def note(self, number: int, own: Call, calls: Calls) -> None:
        """`calls` are those of the ranks that exchange data with this one."""
        company = frozenset(r for call in calls if call.stack == own.stack for r in calls[call])
        for stack in {call.stack for call in calls} - {own.stack}:
            pairs = itertools.zip_longest(own.stack, stack, fillvalue=0)
            ours, theirs = next(pair for pair in pairs if pair[0] != pair[1])
            meetings = self._apart.get((ours, company), {})
            earlier, before = meetings.get(theirs) or next(iter(meetings.values()), (number, calls))
            if earlier < number and not _take_turns(before, calls):
                raise misuse(
                    f"local_map: ranks disagree on the order of their collectives. In number "
                    f"{earlier}:{who_did_what(before.items())}\nand in number {number}:"
                    f"{who_did_what(calls.items())}\nIf they are meant to change places, choose "
                    f"the operand first, and then call the collective from one line"
                )
            self._apart.setdefault((theirs, company), {}).setdefault(ours, (number, calls))


def is_blank(data: np.ndarray) -> bool:
    """Whether it is all zeros, all NaN or all infinite."""
    fillers = (np.logical_not, np.isnan, np.isinf) if data.dtype.kind == "f" else (np.logical_not,)
    is_numeric = data.dtype.kind in "biufc"
    tests = (test for test in fillers if is_numeric and test(data.flat[:1]).all())
    parts = (data.flat[start : start + 2**16] for start in range(0, data.size, 2**16))
    return any(all(test(part).all() for part in parts) for test in tests)


def _take_turns(*collectives: Calls) -> bool:
    """Whether each one's calls are branches of one function that put the result in the same place,
    or nowhere, and only one of the branches has ever had anything to send."""
    senders = set()
    for calls in collectives:
        for uses in itertools.zip_longest(*(call.uses for call in calls), fillvalue=(0, 0)):
            if len({function for function, _ in uses}) > 1 or len({x for _, x in uses} - {0}) > 1:
                return False
        levels = enumerate(zip(*(call.stack for call in calls)))
        depths = [depth for depth, lines in levels if len(set(lines)) > 1]
        senders |= {tuple(x.stack[d] for d in depths) for x in calls if not x.is_blank}
    return len(senders) <= 1


def _users_frames(frame: FrameType | None) -> Iterator[FrameType]:
    while frame and not frame.f_globals.get("__name__", "").startswith("skerry."):
        yield frame
        frame = frame.f_back


@functools.lru_cache(maxsize=1024)
def _use_of_call(code: CodeType, offset: int) -> tuple[int, int]:
    """The second digest is of the line's words outside the call, and 0 if there are none."""
    line, last_line, start, end = (x or 0 for x in list(code.co_positions())[offset // 2])
    outside = [
        step
        for step in dis.get_instructions(code)
        if (at := step.positions) and at.lineno == line
        if not (line, start) <= (line, at.col_offset or 0) < (last_line, end)
    ]
    words = [] if _words_if_among_others(code, offset) else _words_of(outside)
    return _digest((code.co_qualname, code.co_firstlineno)), _digest(words) if words else 0


@functools.lru_cache(maxsize=1024)
def _digest_of_line(code: CodeType, line: int, offset: int) -> int:
    """It goes by names and constants, so that a line is known again in another branch."""
    steps = [x for x in dis.get_instructions(code) if x.positions and x.positions.lineno == line]
    return _digest(_words_if_among_others(code, offset) or _words_of(steps))


def _words_if_among_others(code: CodeType, offset: int) -> list[object]:
    """A call's own words, if its line also calls the same thing elsewhere. The calls of such a
    line, as in `mean = add(total) / add(count)`, each count as a line."""
    line, last_line, start, end = list(code.co_positions())[offset // 2]
    if line != last_line or start is None or end is None:
        return []
    steps = [
        (at.col_offset or 0, at.end_col_offset or 0, step)
        for step in _unfused(code)
        if (at := step.positions) and at.lineno == at.end_lineno == line
    ]

    def words(first: int, last: int) -> list[object]:
        return _words_of([step for left, right, step in steps if first <= left and right <= last])

    calls = [(left, right, x.offset) for left, right, x in steps if x.opname.startswith("CALL")]
    copies = [at for *span, at in calls if span == [start, end]]  # The compiler may repeat a call.
    beside = (
        words(left, right)
        for left, right, at in calls
        if right <= start or end <= left
        if any(_may_both_run(code, *sorted((at, copy))) for copy in copies)
    )
    own = words(start, end)
    return own if any(other[:1] == own[:1] for other in beside) else []


def _unfused(code: CodeType) -> Iterator[dis.Instruction]:
    """Python 3.13 joins the load of a name to the step before, and so loses its position."""
    for step, following in itertools.pairwise(dis.get_instructions(code)):
        if "_LOAD_FAST" in step.opname:
            yield step._replace(argval=step.argval[0])
            yield step._replace(argval=step.argval[1], positions=following.positions)
        else:
            yield step


def _may_both_run(code: CodeType, first: int, last: int) -> bool:
    """The two calls of `add(x) if is_root else add(zeros)` are one, with a choice of operands."""
    steps = list(dis.get_instructions(code))
    # From Python 3.12 a comprehension is a loop within its line, which goes on at the loop's end.
    loops = ((step.offset, step.argval) for step in steps if step.opname == "FOR_ITER")
    first = max((end for start, end in loops if start < first < end <= last), default=first)
    return not any(
        step.opname.startswith("RETURN")
        or (step.opname in ("JUMP_FORWARD", "JUMP_BACKWARD") and not first < step.argval <= last)
        for step in steps
        if first < step.offset < last
    )


def _digest(x: object) -> int:
    return zlib.crc32(repr(x).encode())


def _words_of(steps: list[dis.Instruction]) -> list[object]:
    kinds = {*dis.hasname, *dis.haslocal, *dis.hasfree, *dis.hasconst}
    kinds.add(dis.opmap.get("LOAD_SMALL_INT", -1))  # from Python 3.14
    values = (x.argval for x in steps if x.opcode in kinds)
    words = [word for x in values for word in (x if isinstance(x, tuple) else [x])]
    return [x for x in words if isinstance(x, (str, int, float))]


def require_same(calls: Calls, key: Callable[[Call], object], what: str) -> None:
    if len({key(call) for call in calls}) > 1:
        raise misuse(f"local_map: ranks disagree {what}:{who_did_what(calls.items())}")


def who_did_what(deeds: Iterable[tuple[object, Sequence[int]]]) -> str:
    """A line for each deed, the rarest first, as that is most likely the odd one out."""
    alike: dict[str, list[int]] = {}
    for deed, ranks in deeds:
        alike.setdefault(str(deed), []).extend(ranks)
    ordered = sorted(alike.items(), key=lambda deed: (len(deed[1]), min(deed[1])))
    lines = [f"\n  {_ranks(ranks)}: {deed}" for deed, ranks in ordered[:12]]
    return "".join(lines) + (f"\n  and {len(ordered) - 12} more" if ordered[12:] else "")


def _ranks(ranks: Sequence[int]) -> str:
    named = ", ".join(f"rank {rank}" for rank in sorted(ranks)[:8])
    return named + (f" and {len(ranks) - 8} more" if ranks[8:] else "")
