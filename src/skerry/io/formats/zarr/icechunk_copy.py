"""Icechunk will not pickle a store that can be written, since a copy's writes would be lost."""

from typing import Any, Self

from icechunk import IcechunkStore


class IcechunkCopy(IcechunkStore):
    """Such a store as it was, with its uncommitted changes, for workers that only read it."""

    @classmethod
    def of(cls, store: Any) -> Self:
        clone = object.__new__(cls)
        clone.__setstate__(cls.__getstate__(store))
        return clone

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {"_store": self._store.as_bytes()}
