"""The driver's part of a checkpoint. Others may write to the store, so it is no pickle."""

import io
from collections.abc import Mapping
from typing import NamedTuple, Self

import numpy as np

from skerry.driver.recovery.resuming.keys import LENGTH


class Record(NamedTuple):
    root: bytes  # the digest of the mesh and the software, which is part of every key
    calls: bytes  # the first bytes of each call's key. They only say what need not be started
    reads: Mapping[bytes, bytes]  # the elements of each read, and the version of each save
    small: Mapping[bytes, bytes]  # the shards of each small live value

    def encoded(self) -> np.ndarray:
        parts = [self.root, self.calls]
        for table in self.reads, self.small:
            sizes = np.array(list(map(len, table.values())), "<u8")
            parts += b"".join(table), sizes.tobytes(), b"".join(table.values())
        sized = (x for part in parts for x in (len(part).to_bytes(8, "little"), part))
        return np.frombuffer(b"".join(sized), np.uint8)

    @classmethod
    def decoded(cls, data: np.ndarray, root: bytes) -> Self | None:
        """None if it has another root. Only that is sure to lie where it does in every release."""
        file = io.BytesIO(data.data)

        def part() -> bytes:
            return file.read(int.from_bytes(file.read(8), "little"))

        def table() -> dict[bytes, bytes]:
            keys, sizes, items = io.BytesIO(part()), part(), io.BytesIO(part())
            return {keys.read(LENGTH): items.read(n) for n in np.frombuffer(sizes, "<u8").tolist()}

        if part() != root:
            return None
        return cls(root, part(), table(), table())
