"""Taking turns at the threads of libraries, such as zarr's loop, which anyone in a process may use.

The kernel says which thread has used a file, but not for whom. So while the worker's own reads and
writes have those threads on loan, they are not watched, and a function that needs one must wait.
"""

import contextlib
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from typing import Literal

_changed, _users = threading.Condition(), Counter[str]()
_report: Callable[[int], object] = bool


def report_loans(report: Callable[[int], object]) -> None:
    """Have `report` told how many turns the worker has, now and at each change."""
    global _report
    with _changed:
        _report = report
        report(_users["worker"])


@contextlib.contextmanager
def turn_of(user: Literal["worker", "function"]) -> Iterator[None]:
    """Wait until no other kind of user has them. Any number of one kind may share a turn."""
    with _changed:
        _changed.wait_for(lambda: _users.total() == _users[user])
        _users[user] += 1
        _report(_users["worker"])
    try:
        yield
    finally:
        with _changed:
            _users[user] -= 1
            _report(_users["worker"])
            _changed.notify_all()
