"""Judging on the driver whether what a function has read is as it was when that was applied."""

import contextlib
import os
from collections import Counter
from collections.abc import Iterable, Iterator

from skerry.shipping.checks.files.log import (
    CONTENTS,
    ENTRIES,
    EXISTENCE,
    NEVER,
    Entries,
    Log,
    State,
    checksum_of,
    ctime_of,
)
from skerry.shipping.checks.files.moment import Moment, latest_meant_by, listing_of
from skerry.shipping.checks.files.waits import Span, this_thread
from skerry.system.linux import birth_of


class History:
    """All that one application has found and changed, in all its reads and on every worker.

    A version that a result needs must have been there since before the call, but for the function's
    own changes. One sighting that shows this is enough for all the others. A lost worker's changes
    are not counted as its own, since they may hide the script's, and its log has gone with it.
    """

    def __init__(self, moment: Moment) -> None:
        self._moment, self.log, self._proven = moment, Log(), set[State]()
        self._waits, self._sent = this_thread.waits, NEVER  # the first sending since a verdict
        # When the script was waiting for workers that were then lost with their logs.
        self._lost_in_waits = list[Span]()
        self._entries: dict[str, Entries] = {}  # the oldest that workers have seen, by folder

    def note_sending(self) -> None:
        self._sent = min(self._sent, self._waits.mark())

    def note_entries(self, entries: Entries) -> None:
        folder = os.fsdecode(entries.folder)
        self._entries[folder] = min(entries, self._entries.get(folder, entries))

    def note_workers(self, began: int) -> None:
        """Note when the newest of those that have run it began. It may have replaced another."""
        if self._sent < began:
            self._lost_in_waits += self._waits.between(self._sent, began)
        self._sent = NEVER

    def changed(self, logs: Iterable[tuple[Log, int]], persisted: int | None) -> str | None:
        """Add the workers' logs, and return a path that is not as it was, if there is one.

        Each comes with how far its machine's clock is ahead. `persisted` is when the script began
        to wait in `persist()`, if it has. What may have changed only since then gets the benefit of
        any doubt, as NumPy too would have been running.
        """
        logs, again = list(logs), Log()
        # A worker may still have one open from an earlier read.
        again.observe_again(x for x in self.log.needed if os.path.lexists(x[0]))
        self._claim_writes_through_maps(logs)
        logs.append((again, 0))
        for log, _ in logs:
            self.log.add(log)
        self.log.held.clear()
        doubted = self._prove(logs, persisted)
        needed = self.log.needed.intersection(x for log, _ in logs for x in log.needed)
        seen, used = (Counter(x[:2] for x in y) for y in (self.log.since, self.log.needed))
        for state in sorted(needed - self._proven):
            was_awaited = state[1] == EXISTENCE and seen[state[:2]] > 1
            if used[state[:2]] > 1 or not (was_awaited or state in doubted):
                return state[0]
            self._proven.add(state)
        return None

    def outdated_in(self, logs: Iterable[tuple[Log, int]], counts_new: bool) -> str | None:
        """Return a file that another application has read, and that has changed since this call."""
        logs = list(logs)
        for log, skew in logs:
            for state in log.needed - self._proven:
                path, asked, version = state
                if asked != CONTENTS or not version or any(path in x.changes for x, _ in logs):
                    continue
                if log.since[state] >= (mark := self._moment.mark_of(path, skew)):
                    folder, name = os.path.split(path)
                    then = self._moment.listings.get(folder)
                    if counts_new or (then.inode_of(name) if then else birth_of(path) < mark):
                        return path
        return None

    def add_unused(self, logs: Iterable[Log]) -> None:
        """Add the logs of blocks whose results have gone, as after a cancellation."""
        for log in logs:
            log.needed.clear()
            self.log.add(log)

    @contextlib.contextmanager
    def auditing(self) -> Iterator[None]:
        """The script runs the function too, and so changes what that has changed on the workers."""
        before = {path: ctime_of(path) for path in self.log.changes}
        try:
            yield
        finally:
            for path, then in before.items():
                if (now := ctime_of(path)) > then:
                    self.log.changes[path].append((then, now, then))

    def _prove(self, logs: list[tuple[Log, int]], persisted: int | None) -> set[State]:
        """Note the states that date from the call. Return those that pass if no other is needed."""
        doubted = set[State]()
        for log, skew in logs:
            for state in log.since.keys() - self._proven:
                mark = self._moment.mark_of(state[0], skew)
                since = self._before_own_changes(state, log.since[state], mark)
                is_as_listed = self._is_as_listed(state, since < mark)
                if is_as_listed or (is_as_listed is None and latest_meant_by(since) < mark):
                    self._proven.add(state)
                elif is_as_listed is None and self._is_a_lost_workers_mark(state, since, mark):
                    doubted.add(state)
                elif persisted and is_as_listed is None:
                    is_unsure = since < mark or _is_of_its_folder(state)
                    if is_unsure and latest_meant_by(since) - mark >= persisted - self._moment.mark:
                        doubted.add(state)
        return doubted

    def _claim_writes_through_maps(self, logs: list[tuple[Log, int]]) -> None:
        """Take a file's changes for the function's own if every block that held it has met one.

        The kernel reports no write through a map. The script must have been waiting throughout.
        """
        paths = {path for log, _ in logs for path in log.held}
        waits = self._waits.between(self._moment.mark, NEVER) if paths else []
        for path in paths:
            each = [(*x, skew) for log, skew in logs for x in log.held.get(path, ())]
            ahead = {skew: self._moment.mark_of(path, skew) - self._moment.mark for _, skew in logs}
            if all(
                before < after and _are_within(waits, opened - skew, after - ahead[skew])
                for before, after, opened, skew in each
            ):
                self.log.changes.setdefault(path, []).extend((a, b, a) for a, b, _, _ in each)

    def _is_a_lost_workers_mark(self, state: State, since: int, mark: int) -> bool:
        """Whether the function only asked if a file is there, and a lost worker may have made it.

        It was made while the script waited, so none of the script's lines did that. Its contents
        get no such excuse, as they may have come from a file that the script has changed.
        """
        path, asked, version = state
        if not (self._lost_in_waits and version and asked == EXISTENCE):
            return False
        ahead, born = mark - self._moment.mark, min(since, birth_of(path))
        return _are_within(self._lost_in_waits, born - ahead, latest_meant_by(since) - ahead)

    def _before_own_changes(self, state: State, since: int, mark: int) -> int:
        """Return since when the state has held, if the function's own changes count for nothing."""
        path, asked, version = state
        changes = self.log.changes
        if since < mark:
            return since
        if (asked == EXISTENCE or not version) and self._has_made(path):
            return 0
        folder, name = os.path.split(path)
        if not version and (then := self._entries.get(folder)) and then.since < mark:
            return NEVER if checksum_of(name) in then.names else then.since
        own = list(changes.get(path if version else folder, ()))
        while path := path.rpartition("/")[0]:  # It may have come in a folder that was moved there.
            own += (x for x in changes.get(path, ()) if not x[0])
        for before, after, base in sorted(own, key=lambda x: -x[0]):
            if before < since <= after and since >= mark:
                since = base
        return since

    def _has_made(self, path: str) -> bool:
        """Whether the function itself has made, replaced or removed it."""
        return any(not base for _, _, base in self.log.changes.get(path, ()))

    def _is_as_listed(self, state: State, is_old: bool) -> bool | None:
        """Whether the listings that were made at the call agree, or None if they cannot tell."""
        path, asked, version = state
        folder, name = (path, "") if asked == ENTRIES and version else os.path.split(path)
        if not (then := self._moment.listings.get(folder)) or (asked == CONTENTS and version):
            return None
        if not name:
            return then.version == version or None
        if not version:
            return None if is_old else not then.inode_of(name)
        if self._has_made(path) or not (is_old and (now := listing_of(folder))):
            return None
        # A folder's own times hide a move, once its entries have changed again.
        has_moved = now.inode_of(name) + 1 == version and then.inode_of(name) + 1 != version
        return False if has_moved else None


def _are_within(spans: Iterable[Span], first: int, last: int) -> bool:
    return any(a <= first and last <= b for a, b in spans)


def _is_of_its_folder(state: State) -> bool:
    """Whether only a folder's ctime dates it, which any other entry may have moved."""
    return not state[2] or state[1] == ENTRIES
