"""The base of our stores that stand in front of another.

zarr's `WrapperStore` hands every method to the store within, and zarr gains methods. One that we
had not heard of would go round our `get` and `set`, with their staged writes, syncs and checks.
"""

import asyncio
import operator
from collections.abc import Iterable
from typing import Any

from zarr.abc.store import Store
from zarr.storage import WrapperStore

# Only these are handed on. A subclass overrides those that concern it.
PASSED_ON = {
    *("get", "exists", "is_empty", "list", "list_dir", "list_prefix"),
    *("set", "set_if_not_exists", "delete", "delete_dir", "clear"),
    *("open", "close", "_open", "_ensure_open", "_is_open", "_with_store"),
    *("read_only", "with_read_only", "_check_writable"),
    *("supports_deletes", "supports_listing", "supports_writes"),
}


class Wrapper(WrapperStore[Any]):
    """Any other method is `Store`'s own, which is built on those, or else is absent."""

    async def get_partial_values(
        self, prototype: Any, key_ranges: Iterable[tuple[str, Any]]
    ) -> list[Any]:
        return await asyncio.gather(*(self.get(key, prototype, part) for key, part in key_ranges))


for _name in vars(WrapperStore).keys() - vars(Wrapper).keys() - PASSED_ON:
    if not _name.startswith("__"):
        setattr(Wrapper, _name, vars(Store).get(_name))  # To zarr's protocols, None is absent.


class Unsent(Wrapper):
    """A wrapper that stays in this process. It is pickled, and named, as the store within it."""

    def __reduce__(self) -> Any:
        return operator.getitem, ([self._store], 0)

    def __str__(self) -> str:
        return str(self._store)


class Holding(Unsent):
    """A wrapper whose `set` holds changes in memory. Every other way to set a key calls that."""

    async def set_if_not_exists(self, key: str, value: Any) -> None:
        if not await self.exists(key):
            await self.set(key, value)

    async def _set_many(self, values: Iterable[tuple[str, Any]]) -> None:
        for key, value in values:
            await self.set(key, value)
