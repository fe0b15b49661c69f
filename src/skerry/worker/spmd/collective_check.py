"""Before any data moves, every rank learns what every other is about to do.

The whole mesh takes part, whatever the collective's axis: ranks that chose different axes could
otherwise wait for one another in a ring, with no two of them ever comparing notes.
"""

import contextlib
import math
from collections.abc import Callable, Iterable, Sequence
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
    site: int = 0  # a digest of the user's calls that led to it
    label: str = ""  # the `repr` of the user's `name=`

    def __str__(self) -> str:
        if not self.dtype:
            return self.name
        axis = self.axes[0] if len(self.axes) == 1 else self.axes
        operand = f"{self.dtype}{list(self.shape)}"
        options = self.options + (f", name={self.label}" if self.label else "")
        return f"called {self.name}({operand}, axis={axis}, {options}) at {self.place}"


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
    """Refuses collectives that ranks could have swapped unnoticed, mixing up their data.

    Calls are *alike* if they have one kind, axis, options, dtype and label. Two such calls can be
    told apart only if each has a site of its own, at which all its members are.
    """

    def __init__(self) -> None:
        self._sites: dict[tuple[object, ...], set[int]] = {}  # of earlier calls that were alike
        self._branched: set[tuple[object, ...]] = set()  # whose members were at several sites

    def note(self, number: int, own: Call, calls: Calls) -> None:
        """`calls` are those of the ranks that exchange data with this one."""
        require_same(calls, lambda call: call.label, f"on the name of collective number {number}")
        key, sites = (*own[:4], own.label), {call.site for call in calls}
        earlier = self._sites.setdefault(key, set())
        if len(sites) > 1:
            self._branched.add(key)
        if earlier and (own.site in earlier or key in self._branched):
            raise misuse(
                f"local_map: ranks could differ unnoticed in the order of their collectives, as "
                f"number {number} cannot be told from an earlier one:"
                f"{who_did_what(calls.items())}\nIn a loop or in branches, give each a name of its "
                f"own that says what it carries, such as name=step or name=(step, field)"
            )
        earlier |= sites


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
