"""No method of zarr's reaches a store by going round one of our wrappers."""

import importlib.util
import pkgutil

from zarr.abc.store import RangeByteRequest
from zarr.core.buffer import default_buffer_prototype
from zarr.core.sync import sync
from zarr.storage import MemoryStore, WrapperStore

import skerry.io.formats
from skerry.io.formats.zarr.wrapper import PASSED_ON, Wrapper

WITHHELD = {
    *("get_partial_values", "get_ranges", "_get_many", "_set_many"),
    *("get_sync", "set_sync", "delete_sync", "_supports_sync_io"),
}


def test_zarr_has_gained_no_method_that_we_have_not_considered():
    """A new one is withheld. See whether zarr does without it, and add it to one of the lists."""
    names = {x for x in vars(WrapperStore) if not x.startswith(("__", "_abc"))}
    assert names - PASSED_ON - WITHHELD == set()
    assert [x for x in names & WITHHELD if vars(Wrapper)[x] is vars(WrapperStore)[x]] == []


def test_all_our_wrappers_have_one_base():
    for module in pkgutil.walk_packages(skerry.io.formats.__path__, "skerry.io.formats."):
        if "icechunk" not in module.name or importlib.util.find_spec("icechunk"):
            importlib.import_module(module.name)
    assert [x for x in WrapperStore.__subclasses__() if "skerry." in x.__module__] == [Wrapper]


def test_parts_are_read_through_the_wrappers_own_get():
    class Redirected(Wrapper):
        async def get(self, key, prototype, byte_range=None):
            return await super().get("draft", prototype, byte_range)

    prototype = default_buffer_prototype()
    held = {"chunk": b"old", "draft": b"new"}
    store = Redirected(MemoryStore({k: prototype.buffer.from_bytes(x) for k, x in held.items()}))
    (part,) = sync(store.get_partial_values(prototype, [("chunk", RangeByteRequest(0, 2))]))
    assert part.to_bytes() == b"ne"
