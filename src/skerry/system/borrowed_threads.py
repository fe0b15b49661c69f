"""Taking turns at the threads of libraries, such as zarr's loop, which anyone in a process may use.

The kernel says which thread has used a file, but not for whom. So the worker's own writes, which go
on behind a user's function, keep off those threads while the function's files are being watched.
"""

import contextlib
import threading
from collections import Counter
from collections.abc import Iterator
from typing import Literal

_changed, _users = threading.Condition(), Counter[str]()


@contextlib.contextmanager
def turn_of(user: Literal["worker", "function", "engine"]) -> Iterator[None]:
    """Wait until no other kind of user has them. Any number of one kind may share a turn."""
    with _changed:
        _changed.wait_for(lambda: _users.total() == _users[user])
        _users[user] += 1
    try:
        yield
    finally:
        with _changed:
            _users[user] -= 1
            _changed.notify_all()
