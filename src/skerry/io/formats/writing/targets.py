"""What workers write into: a Zarr array, an Icechunk session, or the bytes of a NetCDF file."""

import contextlib
import hashlib
import math
import os
import secrets
import threading
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING, Any

import numpy as np

from skerry.errors import StoreError
from skerry.io.formats import codecs
from skerry.io.formats.base import Key, Part, chunks_in, padded
from skerry.io.formats.netcdf.extents import Extent
from skerry.io.formats.netcdf.hdf5_chunks import Encoding, Spool
from skerry.io.formats.zarr import plain, stores, streaming
from skerry.io.formats.zarr.encodings import Strips, encoding_of
from skerry.layout.tiles import relative
from skerry.system import nfs
from skerry.units import MiB
from skerry.worker.spill import spill

if TYPE_CHECKING:
    from skerry.io.formats.zarr.publish.receipts import Order, Receipts

_MOST_UNSYNCED = 512  # files. A file system commits its journal once for all of them.
# Bytes of a worker's blocks. A trial costs as much as two chunks, which a short write never repays.
_FIRST_TUNED, _TUNED_EVERY = 8 * MiB, 256 * MiB
_RUN = 4 * MiB  # for each write to a plain file


class NotShared(StoreError):
    """Some worker does not see the target that the driver does. Nothing has been written."""


class Target(ABC):
    """It is pickled to the workers. Each opens it, and fills blocks of it from several threads."""

    location: str  # see `zarrs.location`
    grain: tuple[int, ...]  # the shape of the least that only one worker may write
    can_be_reopened = False  # so that several steps may each write a part
    cores = threading.Semaphore()  # A thread holds one while it encodes. A worker gives its own.
    rank = 0  # of the worker that has opened it

    @abstractmethod
    def open(self) -> None:
        """Raises `NotShared` if what this worker would write to is not what the driver sees."""

    @abstractmethod
    def write(self, key: Key, block: np.ndarray) -> None: ...

    def foresee(self, key: Key, block: np.ndarray) -> None:  # noqa: B027
        """One thread tells of each block before it is written, in an order that a rerun repeats."""

    @contextlib.contextmanager
    def resuming(self, digest: bytes) -> Iterator[None]:
        """For the driver, around a write whose values are the same in any run with this digest."""
        yield

    def was_written(self, key: Key) -> bool:
        """Whether an earlier run seems to have left this block."""
        return False

    def take_over(self, key: Key) -> bool:
        """Write a block that `was_written`, from what is left. Returns whether that was sound."""
        raise NotImplementedError

    def unit_for(self, region: Sequence[range]) -> tuple[int, ...] | None:
        """If a region's chunks can be written in strips, the shape of the least strip."""
        return None

    def write_strips(self, corner: Sequence[int], strips: Strips) -> None:
        """The whole chunk that begins at `corner`."""
        raise NotImplementedError

    def receipt(self) -> Any:
        """Finish this worker's part. It returns what the driver must be told, as plain data."""
        return None


class ZarrTarget(Target):
    """The array is one that `MetadataLast.stage` gave, so its chunks go to a staged write."""

    can_be_reopened = True
    _order: "Order | None" = None
    _receipts: "Receipts | None" = None

    def __init__(self, array: Any) -> None:
        self._array, self.grain = array, tuple(array.shards or array.chunks)
        self.location, self._encoding = stores.location(array.store_path), encoding_of(array)
        self._until_tuned, self._tuned = _FIRST_TUNED, self._encoding
        self._encodings: dict[Part, Any] = {}

    def open(self) -> None:
        store = self._array.store
        if not stores.sync(store.exists(store.probe)):
            raise NotShared(
                f"{self.location} is not the same place for the workers as for this program, or "
                f"another program has replaced it, so nothing was written. Use a folder that all "
                f"machines share, or an object store"
            )
        store.sync_in_batches()
        if self._order:
            from skerry.io.formats.zarr.publish.receipts import receipts_for

            self._receipts = receipts_for(self._order, self.rank)

    @contextlib.contextmanager
    def resuming(self, digest: bytes) -> Iterator[None]:
        from skerry.io.formats.zarr.publish import receipts

        array, hashed = self._array, hashlib.sha256(digest)
        hashed.update(repr(array.metadata.update_attributes({}).to_dict()).encode())
        self._order = receipts.begin(array.store, hashed.hexdigest()[:48])
        yield
        receipts.end(array.store, self._order)

    def was_written(self, key: Key) -> bool:
        return bool(self._receipts and self._receipts.has_all(self._array.store, self._files(key)))

    def take_over(self, key: Key) -> bool:
        assert self._receipts
        is_whole = all(self._receipts.take_over(self._array.store, x) for x in self._files(key))
        self._array.store.sync(_MOST_UNSYNCED)
        return is_whole

    def _files(self, key: Key) -> list[str]:
        return [plain.file_key(self._array, part) for part, _, _ in chunks_in(key, self.grain)]

    def foresee(self, key: Key, block: np.ndarray) -> None:
        self._until_tuned -= block.nbytes
        if self._encoding and self._until_tuned <= 0:
            self._until_tuned, self._tuned = _TUNED_EVERY, self._encoding.tuned_to(block)
        self._encodings[tuple(side.start for side in key)] = self._tuned

    def write(self, key: Key, block: np.ndarray) -> None:
        encoding = self._encodings.pop(tuple(side.start for side in key), self._encoding)
        files = plain.assign(self._array, encoding, key, block, self.cores)
        if self._receipts and not spill.mapped:  # Damage to spill may be found only afterwards.
            self._receipts.note(self._array.store, files)
        self._array.store.sync(_MOST_UNSYNCED)

    def unit_for(self, region: Sequence[range]) -> tuple[int, ...] | None:
        sides = zip(region, self.grain, self._array.shape, strict=True)
        cuts = any(
            x.step != 1 or x.start % n or (x.stop % n and x.stop < end) for x, n, end in sides
        )
        return streaming.unit_of(self._encoding) if self._encoding and not cuts else None

    def write_strips(self, corner: Sequence[int], strips: Strips) -> None:
        assert self._encoding
        index = tuple(start // n for start, n in zip(corner, self.grain, strict=True))
        streaming.assign(self._array, self._encoding, index, strips)

    def receipt(self) -> None:
        self._array.store.sync()


class IcechunkTarget(Target):
    """Each worker writes through its own fork of a session, whose changes are its receipt. Sessions
    travel as their bytes, so that the driver unpickles nothing from a worker."""

    def __init__(self, array: Any, session: bytes) -> None:
        self._path, self._session = array.path, session
        self.location, self.grain = f"icechunk:{array.path}/", tuple(array.shards or array.chunks)

    @staticmethod
    def fork(session: bytes) -> Any:
        import icechunk.session

        fork = object.__new__(icechunk.session.ForkSession)
        fork.__setstate__({"_session": session})
        return fork

    def can_read(self, *indices: tuple[int, ...], changes: Sequence[bytes] = ()) -> bool:
        """Whether a copy of the session works here: its data is not in another's memory or disk."""
        import icechunk
        import zarr

        try:
            own = self.fork(self._session)
            own.merge(*map(self.fork, changes))
            array = zarr.open_array(own.store, path=self._path, mode="r+")
            for index in indices:
                array[index]
        except (icechunk.IcechunkError, FileNotFoundError):
            return False
        return True

    def can_read_back(self, receipts: Sequence[tuple[bytes, tuple[int, ...]]]) -> bool:
        """Only the changes are taken from a worker's session. It also says where its storage is,
        and may hold a pickled function for credentials, which Icechunk would load to read."""
        return self.can_read(*(x for _, x in receipts), changes=[x for x, _ in receipts])

    def open(self) -> None:
        import zarr

        if not self.can_read():  # Its path may be relative.
            raise NotShared(f"{self.location} is not in a repository that every worker can read")
        self._fork = self.fork(self._session)
        self._array = zarr.open_array(self._fork.store, path=self._path, mode="r+")

    def write(self, key: Key, block: np.ndarray) -> None:
        plain.assign_each(self._array, key, block)
        self._written = tuple(int(side.start) for side in key)

    def receipt(self) -> tuple[bytes, tuple[int, ...]]:
        return bytes(self._fork.__getstate__()["_session"]), self._written


class NetcdfTarget(Target):
    """A variable with no chunks is one run of bytes, or in NetCDF 3 one for each record. The file
    is a staged write, whose name no other write has. A colleague may give that name to another
    file, so its `inode` must not be found by it."""

    def __init__(self, path: str, inode: int, extent: Extent, shape: tuple[int, ...]) -> None:
        self.location, self._inode = os.path.abspath(path), inode
        self._extent, self._shape, room = extent, shape, _RUN // extent.dtype.itemsize
        rows = [math.prod(shape[d + 1 :]) for d in range(len(shape))]
        self.grain = tuple(min(size, max(1, room // row)) for size, row in zip(shape, rows))
        self._strides = [extent.stride, *(row * extent.dtype.itemsize for row in rows[1:])]

    def open(self) -> None:
        _check_is_shared(self.location, self._inode)

    def write(self, key: Key, block: np.ndarray) -> None:
        cut = (d for d, size in enumerate(self._shape) if block.shape[d] < size)
        depth = max([*cut, 0 if self._extent.is_one_run(self._shape) else 1])
        corner = self._extent.start + sum(side.start * n for side, n in zip(key, self._strides))
        with nfs.open_to_share(self.location) as file:
            if os.fstat(file.fileno()).st_ino != self._inode:
                raise StoreError(f"{self.location} was replaced by another program meanwhile")
            for index in np.ndindex(block.shape[:depth]):
                file.seek(corner + sum(k * stride for k, stride in zip(index, self._strides)))
                file.write(np.ascontiguousarray(block[index], self._extent.dtype).data)
            file.flush()
            os.fdatasync(file.fileno())  # the driver's own sync does not reach other machines


class SpoolTarget(Target):
    """All of a NetCDF 4 variable that has chunks, in a staged write. No two workers write to one
    file."""

    def __init__(self, path: str, inode: int, encoding: Encoding) -> None:
        self.location, self._inode = os.path.abspath(path), inode
        self._encoding, self.grain = encoding, encoding.grain

    def open(self) -> None:
        _check_is_shared(self.location, self._inode)
        name = f"spool-{secrets.token_hex(8)}"
        self._spool = Spool(os.path.join(os.path.dirname(self.location), name))
        self._lock = threading.Lock()

    def write(self, key: Key, block: np.ndarray) -> None:
        grain, dtype, fill, pipeline = self._encoding
        for _, box, common in chunks_in(key, grain):
            own = block[relative(common, key)]
            with self.cores:
                encoded = codecs.encode(pipeline, padded(np.asarray(own, dtype), grain, fill))
            with self._lock:
                self._spool.add([side.start for side in box], encoded)

    def receipt(self) -> str:
        return self._spool.path


def _check_is_shared(path: str, inode: int) -> None:
    nfs.revalidate(path)
    if not os.access(path, os.W_OK) or os.stat(path).st_ino != inode:
        raise NotShared(f"{path} is not a file that every worker can write")
