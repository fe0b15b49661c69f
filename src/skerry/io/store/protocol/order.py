"""Where a save stands among those of its name that reached the store before it did.

It must outrank every save that had returned when it began, whatever the clocks say. But it may have
been slow to arrive, and then must not outrank one that began meanwhile. Each disk says how long ago
it first heard of a save and took its record, and the saver knows how long it has taken. Both are
spans of one steady clock, so no two machines need agree on the time.

A commit says how long its save took to reach the disks. So one whose stamp is higher only because
its clock is ahead can tell that it may have begun first.
"""

import secrets
import time
from collections.abc import Callable, Collection
from typing import NamedTuple

from skerry.io.store.protocol.terms import Document, counter_of, stamp
from skerry.io.store.protocol.voter import merged

HEARD, TOOK = "heard", "took"  # in a disk's answer: saves' counters, each with the seconds since
BEGAN = "began after", "began before"  # likewise: when the disk heard, less what it had waited


class Unordered(Exception):
    """A save has been committed that seems to have begun later, but no disk can vouch for that.
    Or it may have, and has the lower stamp by a clock that is behind."""


def steady_clock() -> float:
    """It also runs while the machine is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def _ages(entries: Collection[Document], event: str, counter: int) -> list[float]:
    return [age for entry in entries for whose, age in entry.get(event, ()) if whose == counter]


class Start(NamedTuple):
    """The moment at which a save was called."""

    stamp: str  # by its driver's clock
    waited: Callable[[], float]  # the seconds since
    found: str | None = None  # the version that a read has given since, if one was made

    @classmethod
    def now(cls) -> "Start":
        began = steady_clock()
        return cls(stamp(time.time_ns(), secrets.token_hex(4)), lambda: steady_clock() - began)

    def may_pass_a_later(self, entries: Collection[Document], majority: int, asked: float) -> bool:
        """Whether its stamp is above that of a committed save which may have begun after it, and
        whose clock is surely behind its own."""
        record = merged(entries)["record"]
        if not record or record["version"] > self.stamp:
            return False
        rival = counter_of(record["version"])
        most, least = (_ages(entries, event, rival) for event in BEGAN)
        if min(len(most), len(least)) < majority:  # A disk that was not waited for may hear late.
            return False
        by_the_clocks = asked + (counter_of(self.stamp) - rival) / 1e9
        return max(most) < by_the_clocks and max(least) < self.waited()

    def stays_below(self, entries: Collection[Document], majority: int, asked: float) -> bool:
        """Whether it keeps its stamp, though these entries show a higher one.

        They were `asked` for when it had waited so long. Raises `Unordered`.
        """
        known, waited = merged(entries), self.waited()
        version = known["record"]["version"] if known["record"] else ""
        is_committed = version > self.stamp
        if not is_committed and max(known["promised"], known["stamp"]) > self.stamp:
            return False  # No record so low can be taken any more.
        rival = counter_of(version if is_committed else known["reserved"])
        heard, took = (_ages(entries, event, rival) for event in (HEARD, TOOK))
        if any(age > waited for age in heard):
            return False
        if sum(age < asked for age in heard) >= majority:  # So it cannot have returned before.
            return True
        if not 0 <= (rival - counter_of(self.stamp)) / 1e9 < waited:  # The two clocks disagree.
            return False
        # A read of several disks may have missed the record of a save that had died.
        is_new = majority == 1 and self.found is not None and self.found < version
        if is_committed and not is_new and sum(age < asked for age in took) < majority:
            raise Unordered
        return True  # It had not returned, so to be wrong loses no confirmed save.
