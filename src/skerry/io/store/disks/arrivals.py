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

_MOST = 15  # saves in one entry
_EVENTS = HEARD, TOOK, *BEGAN  # A save's row has its counter, a clock, and these times so far.


def noted(old: Document, changes: Document) -> Document:
    """The times for an entry that is being changed."""
    rows = {counter: row for counter, *row in old.get(TIMES, ())}
    now, current = round(steady_clock(), 6), counter_of((old["record"] or NOTHING)["version"])
    if changes.get("reserved", "") > old["stamp"]:
        rows.setdefault(counter_of(changes["reserved"]), [_clock(), now])
    if changes.get("stamp", "") > old["stamp"]:
        match rows.get(current := counter_of(changes["record"]["version"])):
            case [clock, heard] if clock == _clock():
                waits = reversed(changes.get(WAITED) or ())
                rows[current] += [now, *(round(heard - waited, 6) for waited in waits)]
    kept = sorted([counter, *row] for counter, row in rows.items() if counter >= current)
    del kept[1 : 1 - _MOST]  # Only the current save and the latest are ever asked about.
    return {TIMES: kept} if kept else {}


def ages(entry: Document) -> Document:
    """For each event, the counters of the saves whose time is known, with the seconds since."""
    now, rows = steady_clock(), [row for row in entry.get(TIMES, ()) if row[1] == _clock()]
    return {
        event: [(row[0], now - row[column]) for row in rows if column < len(row)]
        for column, event in enumerate(_EVENTS, 2)
    }


@cache
def _clock() -> str:
    """It is the same for two processes only if their steady clocks are."""
    shift = ""
    with contextlib.suppress(FileNotFoundError):
        shift = Path("/proc/self/timens_offsets").read_text()
    return hashlib.sha256((boot_id() + shift).encode()).hexdigest()[:12]
