"""New chunks of one Zarr array, which wait in a *staged write* until the driver publishes them.

The staged write is a folder within the array's, with a name that no other write has. Workers write
only there, so one that is slow, or wakes after it was given up, can spoil nothing.
"""

import asyncio
import contextlib
import io
import itertools
import posixpath
import re
import time
from bisect import bisect_left
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any, BinaryIO

import numpy as np
import zarr
from zarr.storage import LocalStore, MemoryStore, StorePath

from skerry.errors import StoreError
from skerry.io.formats.base import span
from skerry.io.formats.publishing import folders, publish_steps
from skerry.io.formats.publishing.folders import NEW, RECEIPTS, STAGED_WRITE, UNTOUCHED, WHOLE
from skerry.io.formats.zarr import filters, stores
from skerry.io.formats.zarr.publish.disk_tree import Disk, named_when_whole
from skerry.io.formats.zarr.publish.tree import Tree, buffer_of, in_threads, join
from skerry.io.formats.zarr.revalidating import RevalidatingStore
from skerry.system import borrowed_threads
from skerry.units import MiB

Region = tuple[range, ...]
Index = tuple[int, ...]

# In a staged write: its chunks, and an empty file for each chunk that is to be deleted.
_CHUNKS, _ABSENT = "chunks", "absent"
_MOST_COMPARED = 128 * MiB  # The driver reads it twice, while other writers wait.


class SyncedStore(RevalidatingStore):
    """Each file is synced by the process that wrote it, as no other machine could do that.

    It is for writing within a `staged_write`. A process that can see the staged write shares the
    driver's store.
    """

    def __init__(self, store: Any, staged_write: str) -> None:
        super().__init__(stores.portable_store(store))
        self.probe, self._root = join(staged_write, UNTOUCHED), stores.local_root(store)
        self._is_abandoned, self._writing = False, 0
        self._unsynced, self._is_in_batches = deque[str](), False

    async def set(self, key: str, value: Any) -> None:
        """The thread that writes a file cannot be cancelled. Its folder must stay open until it
        has ended, or the descriptor in its path might come to mean another."""
        write = self._write(key, value)
        await (write if self._root is None else asyncio.shield(write))

    async def _write(self, key: str, value: Any) -> None:
        """It runs on zarr's own thread, which goes on after its caller has been interrupted."""
        self._writing += 1
        try:
            if self._is_abandoned:
                raise StoreError(f"the write to {self._store} has been given up")
            if self._root is None:
                await self._store.set(key, value)
                return
            with publish_steps.moving(len(value)), contextlib.ExitStack() as stack:
                entry = Disk(self._store, self._root).entry(key)
                store, name, folder = await asyncio.to_thread(stack.enter_context, entry)
                await store.set(name, value)
                if len(value) and self._is_in_batches:
                    self._unsynced.append(join(self._root, key))
                elif len(value):
                    await asyncio.to_thread(folders.sync_path, posixpath.basename(key), folder)
        finally:
            self._writing -= 1

    async def delete(self, key: str) -> None:
        if self._root is None:
            await stores.delete_key(self._store, key)
        else:
            above, name = posixpath.split(key)
            await asyncio.to_thread(Disk(self._store, self._root).delete, above, [name])

    def put_all(self, files: Mapping[str, Any]) -> None:
        """Set some keys, and delete those whose bytes are None. The caller must then `sync`.
        Plain files are written by the caller's thread, and not through zarr's loop."""

        def by_zarr(key: str) -> None:
            is_gone = files[key] is None
            with borrowed_threads.turn_of("worker"):
                stores.sync(self.delete(key) if is_gone else self.set(key, buffer_of(files[key])))

        plain = {self._place_of(key): x for key, x in files.items() if x is not None}
        if not (plain and self._root and type(self._store) is LocalStore):
            in_threads(by_zarr, files)
            return
        Disk(self._store, self._root).write_unsynced(plain)
        self._unsynced.extend([join(self._root, key) for key in plain])
        in_threads(by_zarr, (key for key, x in files.items() if x is None))

    def put_stream(self, key: str, fill: Callable[[BinaryIO], bool]) -> None:
        """As `put_all`, for one key. `fill` writes its bytes, and says whether it is to exist.
        Any store but a plain folder must be given them all at once."""
        if not (self._root and type(self._store) is LocalStore):
            held = io.BytesIO()
            self.put_all({key: held.getbuffer() if fill(held) else None})
            return
        above, name = posixpath.split(place := self._place_of(key))
        with (
            Disk(self._store, self._root).opened(above, make=True) as folder,
            named_when_whole(folder, name) as file,
        ):
            is_kept = fill(file)
        if is_kept:
            self._unsynced.append(join(self._root, place))
        else:
            self.put_all({key: None})

    def _place_of(self, key: str) -> str:
        return key

    def sync_in_batches(self) -> None:
        """From now on, files are synced only by `sync`. That is quicker than one at a time."""
        self._is_in_batches = True

    def sync(self, fewest: int = 0) -> None:
        """If at least so many files await that. Several threads may call it at once."""
        if len(self._unsynced) < fewest:
            return
        paths = []
        with contextlib.suppress(IndexError):
            while self._unsynced:
                paths.append(self._unsynced.popleft())
        in_threads(_sync_if_there, paths)

    def abandon(self) -> None:
        """This process writes no more through it."""
        self._is_abandoned = True
        while self._writing:
            time.sleep(0.001)


class StagedStore(SyncedStore):
    """Whoever writes an array's chunks through it sees them in place. Nobody else does."""

    def __init__(self, store: Any, folder: str, staged_write: str, is_new: bool) -> None:
        super().__init__(store, staged_write)
        self._skip, self._staged_write, self._is_new = len(join(folder, "")), staged_write, is_new
        # Old chunks that the driver found absent. It could not tell that one had come and gone.
        self.taken_for_absent: set[str] = set()

    def _staged(self, part: str, key: str) -> str:
        return join(self._staged_write, part, key[self._skip :])

    async def get(self, key: str, prototype: Any, byte_range: Any = None) -> Any:
        """What a new array's folder may hold was left by a write that failed."""
        staged = await super().get(self._staged(_CHUNKS, key), prototype, byte_range)
        if (
            staged is not None
            or self._is_new
            or key[self._skip :] in self.taken_for_absent
            or await super().exists(self._staged(_ABSENT, key))
        ):
            return staged
        return await super().get(key, prototype, byte_range)

    def _place_of(self, key: str) -> str:
        return self._staged(_CHUNKS, key)

    async def set(self, key: str, value: Any) -> None:
        await super().set(self._place_of(key), value)

    async def delete(self, key: str) -> None:
        """Zarr deletes a chunk that holds only the fill value."""
        await super().set(self._staged(_ABSENT, key), buffer_of(b""))
        await super().delete(self._staged(_CHUNKS, key))


class ChunkStagedWrite:
    """The driver's side of one array's staged write. `old_shape` is None if the array is new."""

    def __init__(
        self, tree: Tree, array: Any, old_shape: Sequence[int] | None, run: str = ""
    ) -> None:
        self._tree, self._folder, self._old_shape = tree, array.path, old_shape
        self._grain = tuple(array.shards or array.chunks)
        self.key = tree.begin_staged_write(array.path, old_shape is not None, run)
        tree.refuse_a_cache(self.key)
        self._store = StagedStore(tree.store, array.path, self.key, old_shape is None)
        self.array = stores.placed_at(array, StorePath(self._store, array.path))
        self.regions: list[Region] = []
        self.finished = 0  # of those, how many had only writers that are known to have stopped
        self._has_only_chunks = False
        self._versions: dict[Index, object] = {}  # of the old chunks that are only partly written
        self._relied_on: dict[Index, object] = {}  # the same of those that are written whole
        self._chunks, self._absent, self._is_only_copy = set[str](), set[str](), False

    def stage(self, array: Any, region: Region) -> Any:
        """An array through which `region` may now be written."""
        self.regions.append(region)
        if self._old_shape is not None:
            cut = (x for x in self._cut_by(region, array.shape) if x not in self._versions)
            versions = {index: self._version(index) for index in cut}
            self._versions |= versions
            absent = (index for index, version in versions.items() if version is None)
            self._store.taken_for_absent.update(map(self.array.metadata.encode_chunk_key, absent))
            self._tree.outwait(versions.values(), self.key)
        return stores.placed_at(array, self.array.store_path)

    def rely_on_all(self) -> None:
        """Note the versions of all the old chunks, for `would_undo_a_change`."""
        if self._old_shape is not None:
            indices = itertools.product(*map(_chunks_of, map(range, self._old_shape), self._grain))
            self._relied_on = self._versions_of(indices)
            self._tree.outwait(self._relied_on.values(), self.key)

    def would_undo_a_change(self) -> bool:
        """Whether somebody has since written those, with other values than ours."""
        return self._versions_of(self._relied_on) != self._relied_on and self.has_other_values()

    def _versions_of(self, indices: Iterable[Index]) -> dict[Index, object]:
        found: dict[Index, object] = {}
        in_threads(lambda index: found.setdefault(index, self._version(index)), indices)
        return found

    def _version(self, index: Index) -> object:
        return self._tree.version(join(self._folder, self.array.metadata.encode_chunk_key(index)))

    def _index_of(self, key: str) -> Index | None:
        """None unless the key is a chunk's."""
        index = tuple(map(int, re.findall(r"\d+", key)))[: self.array.ndim]
        is_whole = len(index) == self.array.ndim
        return index if is_whole and self.array.metadata.encode_chunk_key(index) == key else None

    def _box(self, index: Index, shape: Sequence[int]) -> Region:
        sides = zip(index, self._grain, shape, strict=True)
        return tuple(range(k * side, min((k + 1) * side, size)) for k, side, size in sides)

    def _cut_by(self, region: Region, shape: Sequence[int]) -> Iterator[Index]:
        """The chunks of which `region` has some elements, but not all."""
        filled, cut = [], []
        for positions, side, size in zip(region, self._grain, shape, strict=True):
            reached = range(positions[0] // side, positions[-1] // side + 1) if positions else ()
            boxes = {k: range(k * side, min((k + 1) * side, size)) for k in reached}
            counts = {k: len(_common(positions, box)) for k, box in boxes.items()}
            filled.append([k for k, count in counts.items() if count == len(boxes[k])])
            cut.append([k for k, count in counts.items() if 0 < count < len(boxes[k])])
        for d in range(len(region)):
            later = (a + b for a, b in zip(filled[d + 1 :], cut[d + 1 :], strict=True))
            yield from itertools.product(*filled[:d], cut[d], *later)

    def merge(self, shape: Sequence[int]) -> None:
        """Keep what other jobs have published meanwhile in the rest of our chunks. The array may
        have grown to `shape`."""
        if self._old_shape is None:
            return
        self._store.taken_for_absent.clear()
        metadata = self.array.metadata.update_shape(tuple(shape))
        array = zarr.Array(zarr.AsyncArray(metadata, self.array.store_path, self.array.config))
        for index in {index for region in self.regions for index in self._cut_by(region, shape)}:
            if index in self._versions and self._versions[index] == self._version(index):
                continue
            box = self._box(index, shape)
            parts = (tuple(map(_common, region, box)) for region in self.regions)
            keys = [tuple(map(span, part)) for part in parts if all(part)]
            ours = [array[key] for key in keys]
            name = metadata.encode_chunk_key(index)
            self._tree.delete(self.key, [join(_CHUNKS, name), join(_ABSENT, name)])
            for key, values in zip(keys, ours, strict=True):
                filters.assign(array, key, values)

    def blank_beyond(self, old_shape: Sequence[int] | None) -> None:
        """Stage the fill value wherever a write that failed may have left values beyond the end."""
        array, blank = self.array, stores.placed_at(self.array, StorePath(MemoryStore()))
        for key in self._tree.keys(self._folder):
            if (index := self._index_of(key)) is None:
                continue
            box = self._box(index, array.shape)
            if old_shape is None or any(side.start >= end for side, end in zip(box, old_shape)):
                stores.sync((array.store_path / key).delete())
                continue
            for d, end in enumerate(old_shape):
                if all(part := (*box[:d], range(end, box[d].stop), *box[d + 1 :])):
                    array[tuple(map(span, part))] = blank[tuple(map(span, part))]

    @property
    def overwrites(self) -> bool:
        """Whether any element that the array already had is written."""
        return self._old_shape is not None and any(
            all(side and side[0] < end for side, end in zip(region, self._old_shape))
            for region in self.regions
        )

    def has_other_values(self) -> bool:
        """Whether any element that is staged differs from the one that is in place."""
        stored = stores.placed_at(self.array, StorePath(self._tree.reader, self._folder))
        for region in self.regions:
            for index in itertools.product(*map(_chunks_of, region, self._grain)):
                part = map(_common, region, self._box(index, self.array.shape))
                key = tuple(map(span, part))
                ours, theirs = np.asarray(self.array[key]), np.asarray(stored[key])
                if not np.array_equal(ours, theirs, equal_nan=ours.dtype.kind in "fcmM"):
                    return True
        return False

    def keep(self) -> None:
        """From now on the staged write may have the only copy of values that came from the
        array."""
        if self.overwrites:
            self._tree.write(join(self.key, WHOLE), b"")
            self.key = self._tree.kept(self.key)

    def begin_overwriting(self) -> None:
        self._is_only_copy = self.overwrites

    def check_is_whole(self) -> None:
        """A listing may be short, or somebody may have begun to delete the staged write as litter.
        And what is not a chunk may be a file that a colleague has moved there, to have it
        published."""
        listed = [set(self._tree.keys(join(self.key, part))) for part in (_CHUNKS, _ABSENT)]
        wanted = set[str]()
        for region in self.regions:
            for index in itertools.product(*map(_chunks_of, region, self._grain)):
                wanted.add(key := self.array.metadata.encode_chunk_key(index))
                if not any(key in keys for keys in listed):
                    staged_write = self._tree.name_of(self.key)
                    raise StoreError(
                        f"{key} is missing from {staged_write}, so nothing was written"
                    )
        self._chunks, self._absent = (
            {key for key in keys if key in wanted or self._index_of(key) is not None}
            for keys in listed
        )
        self._has_only_chunks = self._chunks == listed[0]
        self._tree.check_may_publish(self._folder, self._chunks)

    def changes_nothing(self) -> bool:
        """Whether all that `check_is_whole` has found is known to be in place, byte for byte."""
        if self.array.nbytes > _MOST_COMPARED:
            return False
        keys, same = self._chunks | self._absent, set[str]()

        def compare(key: str) -> None:
            ours = self._tree.read(join(self.key, _CHUNKS, key))
            is_as_listed = (ours is not None) == (key in self._chunks)
            if is_as_listed and ours == self._tree.read(join(self._folder, key)):
                same.add(key)

        with contextlib.suppress(PermissionError):
            in_threads(compare, keys)
        return same == keys

    def publish(self) -> None:
        """Of what `check_is_whole` has found."""
        what = join(self.key, _CHUNKS), self._folder, sorted(self._chunks)
        is_still = self._has_only_chunks and self.finished == len(self.regions)
        if not (is_still and self._old_shape is None and self._tree.publish_at_once(*what)):
            self._tree.publish(*what)
        self._tree.delete(self._folder, self._absent - self._chunks)
        self._tree.delete(self.key, [WHOLE] if self._is_only_copy else [])
        self._is_only_copy = False

    @property
    def only_copy(self) -> str | None:
        """Where the chunks are that have yet to be published, if others have been."""
        return self._tree.name_of(join(self.key, _CHUNKS)) if self._is_only_copy else None

    def remove_earlier_runs(self, run: str) -> None:
        """Remove the staged writes that this job's earlier runs left in the array. It must be
        called under the claim, so that a run which was only paused cannot be publishing one.

        Those with receipts stay in an older array, as they may serve a write of another region.
        """
        tree, job = self._tree, run.partition(" ")[0]
        for name in (x for x in tree.names(self._folder) if x.startswith(STAGED_WRITE)):
            with contextlib.suppress(OSError):  # It may be a colleague's.
                mark = tree.read(join(key := join(self._folder, name), UNTOUCHED)) or b""
                may_serve = self._old_shape is not None and tree.names(join(key, RECEIPTS))
                if mark.startswith(f"{job} ".encode()) and mark < run.encode() and not may_serve:
                    tree.remove(key)

    def discard(self) -> None:
        self._store.abandon()
        if not self._is_only_copy:
            with contextlib.suppress(OSError):
                self._tree.remove(self.key)
            if self._old_shape is None and self._folder:
                self._tree.remove_if_empty(self._folder)


def refuse_if_half_published(tree: Tree, folder: str) -> None:
    """For a write whose values come from the array. It must be called under the claim."""
    for name in tree.names(folder):
        if name.startswith(NEW) and tree.version(join(folder, name, WHOLE)) is not None:
            staged_write = tree.name_of(join(folder, name))
            raise StoreError(
                f"an earlier write to {tree.name_of(folder)} was cut off, so some chunks are old "
                f"and some new. Unless they have been written again since, finish it: copy the "
                f"files in {staged_write}/{_CHUNKS} over the array's, and delete those that "
                f"{staged_write}/{_ABSENT} names. In either case, then delete {staged_write}"
            )


def _sync_if_there(path: str) -> None:
    """A staged write that has been taken away is noticed by the driver, which says so."""
    with contextlib.suppress(FileNotFoundError):
        folders.sync_path(path)


def _common(positions: range, box: range) -> range:
    return positions[bisect_left(positions, box.start) : bisect_left(positions, box.stop)]


def _chunks_of(positions: range, side: int) -> Sequence[int]:
    if positions and positions.step <= side:
        return range(positions[0] // side, positions[-1] // side + 1)
    return [position // side for position in positions]
