"""One object for each distinct value, so that comparing and hashing cost a pointer."""

import os
import threading
from typing import Any, Self
from weakref import WeakValueDictionary

_instances: WeakValueDictionary[tuple[Any, ...], Any] = WeakValueDictionary()
_lock = threading.RLock()


def _after_fork() -> None:
    """The thread that held the lock is not in the child."""
    global _lock
    _lock = threading.RLock()


os.register_at_fork(after_in_child=_after_fork)


class Interned:
    """Subclasses call `_intern` from `__new__`, with their constructor's arguments in order."""

    _fields: tuple[Any, ...]

    @classmethod
    def _intern(cls, **fields: Any) -> Self:
        key = (cls, *fields.values())
        with _lock:
            instance: Self | None = _instances.get(key)
            if instance is None:
                instance = object.__new__(cls)
                vars(instance).update(fields, _fields=key[1:])
                _instances[key] = instance
        return instance

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), self._fields
