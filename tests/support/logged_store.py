"""A Zarr store that notes what every process reads and writes."""

import re
import sys
from pathlib import Path

import cloudpickle
from zarr.storage import LocalStore


class LoggedStore(LocalStore):
    async def get(self, key, *args, **kwargs):
        self._note("get", key)
        return await super().get(key, *args, **kwargs)

    async def set(self, key, *args, **kwargs):
        self._note("set", key)
        return await super().set(key, *args, **kwargs)

    def keys(self, verb: str) -> list[str]:
        log = Path(f"{self.root}.{verb}")
        return log.read_text().split() if log.exists() else []

    def chunks(self, verb: str) -> list[str]:
        keys = (re.sub(r"^\.skerry-draft-\w+/", "", key) for key in self.keys(verb))
        return [key for key in keys if key[0] in "c0123456789"]

    def _note(self, verb: str, key: str) -> None:
        with open(f"{self.root}.{verb}", "a") as log:
            log.write(key + "\n")


cloudpickle.register_pickle_by_value(sys.modules[__name__])  # workers lack `tests`
