"""When a name's latest saves reached one disk; see protocol/order.py.

The times are kept in the name's entry, since a folder or a bucket has no server to remember them.
Each is by a steady clock, and so means something only until that machine is restarted.
"""

import contextlib
import hashlib
from functools import cache
from pathlib import Path

from skerry.io.store.disks.keys import boot_id
from skerry.io.store.protocol.order import BEGAN, HEARD, TOOK, steady_clock
from skerry.io.store.protocol.records import NOTHING
from skerry.io.store.protocol.terms import Document, counter_of
from skerry.io.store.protocol.voter import TIMES, WAITED

_MOST = 18  # times in one entry


def noted(old: Document, changes: Document) -> Document:
    """The times for an entry that is being changed."""
    times = {(counter, event): (clock, at) for counter, event, clock, at in old.get(TIMES, ())}
    now = _clock(), round(steady_clock(), 6)
    current = counter_of((old["record"] or NOTHING)["version"])
    if changes.get("reserved", "") > old["stamp"]:
        times.setdefault((counter_of(changes["reserved"]), HEARD), now)
    if changes.get("stamp", "") > old["stamp"]:
        current = counter_of(changes["record"]["version"])
        clock, heard = times.get((current, HEARD), ("", 0))
        if clock == _clock():
            times.setdefault((current, TOOK), now)
            for event, waited in zip(reversed(BEGAN), changes.get(WAITED) or ()):
                times.setdefault((current, event), (clock, round(heard - waited, 6)))
    kept = sorted([*key, *time] for key, time in times.items() if key[0] >= current)
    del kept[4 : 4 - _MOST]  # Only the current save and the latest are ever asked about.
    return {TIMES: kept} if kept else {}


def ages(entry: Document) -> Document:
    """For each event, the counters of the saves whose time is known, with the seconds since."""
    now, times = steady_clock(), [x for x in entry.get(TIMES, ()) if x[2] == _clock()]
    return {
        event: [(counter, now - at) for counter, kind, _, at in times if kind == event]
        for event in (*BEGAN, HEARD, TOOK)
    }


@cache
def _clock() -> str:
    """It is the same for two processes only if their steady clocks are."""
    shift = ""
    with contextlib.suppress(FileNotFoundError):
        shift = Path("/proc/self/timens_offsets").read_text()
    return hashlib.sha256((boot_id() + shift).encode()).hexdigest()[:12]
