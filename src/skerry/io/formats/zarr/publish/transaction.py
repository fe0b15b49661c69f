"""One attempt to change a Zarr store, of which nobody else sees anything until it is committed.

xarray creates or lengthens every array first and fills it afterwards, so a write that failed would
open as if it were whole. Through this store, metadata is held in the driver's memory, and chunks go
to a staged write for each array. To commit, the driver takes a *claim*, which keeps other writers
out. It checks what they have done meanwhile, moves the chunks into place, and writes the metadata
last.
"""

import contextlib
import itertools
import json
import operator
import posixpath
import warnings
from collections.abc import AsyncIterator, Callable, Container, Iterator, Sequence
from functools import partial
from typing import Any

import zarr
from zarr.buffer import default_buffer_prototype
from zarr.storage import StorePath

from skerry.errors import StoreError
from skerry.io.formats.base import Run, span
from skerry.io.formats.publishing import publish_steps
from skerry.io.formats.publishing.folders import UNDO, planted_link
from skerry.io.formats.zarr import groups, metadata_access, stores
from skerry.io.formats.zarr.publish import identity, leases, staging, trees
from skerry.io.formats.zarr.publish.disk_tree import Disk
from skerry.io.formats.zarr.publish.staging import ChunkStagedWrite, Region, SyncedStore
from skerry.io.formats.zarr.publish.tree import Tree, buffer_of, chain_to, is_ours, join
from skerry.io.formats.zarr.stores import METADATA, metadata_in_order
from skerry.io.formats.zarr.wrapper import Holding

_OF_ARRAYS = ".zarray", "zarr.json"
_OF_NODES = *_OF_ARRAYS, ".zgroup"
_COPIES = "consolidated_metadata"
Changes = dict[str, tuple[bytes | None, bytes]]  # the old and the new content, by key


class MetadataLast(Holding):
    """Jobs that add different variables may all write the `shared` ones, if they write them alike.

    Once it has been committed, it is only another name for the store within it. `run` is that of
    a job with `resume=`, and marks its staged writes, so that a later run can remove them.
    """

    def __init__(self, store: Any, shared: Container[str] = (), run: Run | None = None) -> None:
        super().__init__(store)
        self.tree, self._shared, self._run = trees.tree_of(store), shared, run
        self.is_holding = True
        self.coordinates: Container[str] = ()  # the names of arrays that label others' values too
        self.is_template = False  # the values of chunked arrays come after the commit
        self.reads_itself = False  # some of the values come from the arrays that are written
        self.own_node: str | None = None  # one that we have written by other means
        self.absent: str | None = None  # the location of a node that no listing is to show
        self.vacant: str | None = None  # a folder that counts as empty, though it has litter
        self._held: dict[str, bytes | None] = {}
        self._seen: dict[str, bytes | None] = {}  # metadata, as it was when we first looked
        self._seen_chunks: dict[tuple[str, str], Any] = {}  # likewise, by key and range of bytes
        self._labels: list[tuple[Any, range, object]] = []  # by which a region was found
        self._members: dict[str, Container[str]] = {}  # of each group, when we first listed it
        self._is_publishing = False
        self._staged_writes: dict[str, ChunkStagedWrite] = {}  # by their arrays' folders
        self.awaits_dask = False  # which is to fill more of a template, after our workers
        self.unfilled: list[tuple[Any, Region]] = []  # what a template leaves for later
        self._identities: list[list[object]] = []  # of those, once it has been committed
        self._marks: list[str] = []  # in those, until they are filled
        self.fills: list[MetadataLast] = []  # the templates that this attempt is to fill
        self._replacement: tuple[str, str, SyncedStore] | None = None

    def with_read_only(self, read_only: bool = False) -> Any:
        return self if self.is_holding else self._store.with_read_only(read_only)

    def write_within(self, staged_write: str) -> None:
        """All will be written in the staged write of a whole node, which needs no other staged
        writes within it. The old node is hidden from us, as zarr makes nothing in an array."""
        folder = posixpath.dirname(staged_write)
        self._replacement = staged_write, folder, SyncedStore(self._store, staged_write)
        self._held |= {join(folder, name): None for name in METADATA}

    def stage(self, array: Any, region: Region) -> Any:
        """An array through which any process may write this region of `array`."""
        if self._replacement:
            return stores.placed_at(array, StorePath(self._replacement[2], array.path))
        if array.path not in self._staged_writes:
            key = _key_of(array)
            if key not in self._seen:
                self._seen[key] = self.tree.read(key)
                _check_is_current(self.tree, array, self._seen[key])
            shape, mark = _shape(key, self._seen[key]), self._run.mark if self._run else ""
            begin = partial(ChunkStagedWrite, self.tree, array, shape, mark)
            self.tree.attend(lambda: self._staged_writes.setdefault(array.path, begin()))
            if array.basename in self.coordinates and region == tuple(map(range, array.shape)):
                self.tree.attend(self._staged_writes[array.path].rely_on_all)
        return self._staged_writes[array.path].stage(array, region)

    def note_finished(self, array: Any) -> None:
        """Every process that was given a region of this staged array has stopped writing it."""
        if staged_write := self._staged_writes.get(array.path):
            staged_write.finished += 1

    def rely_on_labels(self, group: Any, region: dict[str, slice]) -> None:
        """Where xarray has read a coordinate of `group` to find the region, nothing is published
        unless that part of the coordinate is still as it was read."""
        for dim, side in region.items():
            if any(key.startswith(join(group.path, str(dim), "")) for key, _ in self._seen_chunks):
                array = group[dim]
                if array.ndim == 1 and (positions := range(array.shape[0])[side]):
                    values = array[...][span(positions)]  # by the same reads as xarray's
                    self._labels.append((array, positions, identity.of_labels(array, values)))

    def _check_labels(self) -> None:
        identities = identity.Identities(self.tree)
        for array, positions, labels in self._labels:
            group, dim = posixpath.split(array.path)
            if identities.coordinate(group, dim, positions, array.metadata.zarr_format) != labels:
                raise StoreError(
                    f"{_overtaken(self.tree, array.path)}. If its attributes were edited earlier, "
                    f"first call zarr.consolidate_metadata on the store"
                )

    def changed(self) -> list[str]:
        """The locations of all the arrays that a commit will write to."""
        return [stores.location(x.array.store_path) for x in self._staged_writes.values()]

    def overwritten(self) -> list[str]:
        """The locations of the arrays, other than coordinates, whose old elements will change."""
        staged_writes = (
            x for x in self._staged_writes.values() if x.overwrites and not _is_coordinate(x.array)
        )
        return [stores.location(x.array.store_path) for x in staged_writes if x.has_other_values()]

    def hold_metadata_of(self, array: Any) -> None:
        """Only the array's own, where zarr would also make a group of every folder above it."""
        for name, content in array.metadata.to_buffer_dict(default_buffer_prototype()).items():
            self._held[join(array.path, name)] = content.to_bytes()

    def settled(self, array: Any) -> Any:
        """Where an array that was made through this store is, once that has been committed."""
        path = array.path
        if self._replacement:
            staged_write, folder, _ = self._replacement
            path = join(folder, path.removeprefix(staged_write).lstrip("/"))
        return stores.placed_at(array, StorePath(self._store, path))

    def note_template(self) -> None:
        """It has just been published, and the caller still has any claim."""
        if self.unfilled:
            self._marks = identity.mark(self.tree, {self.settled(x).path for x, _ in self.unfilled})
            self._identities = self._identify()
            for lease in leases.held():  # after a pause, those may have been another's arrays
                lease.keep()

    def note_filled(self) -> None:
        marks, self._marks = self._marks, []
        identity.unmark(marks)

    def check_template(self) -> None:
        """For a write that fills it."""
        if self._identities:
            with contextlib.suppress(FileNotFoundError):
                now = self.tree.attend(self._identify)
                pairs = (zip(*x, strict=True) for x in zip(self._identities, now, strict=True))
                is_marked = identity.has_marks(self.tree, self._marks)
                if is_marked and all(old in (None, new) for pair in pairs for old, new in pair):
                    return
            raise StoreError(
                f"another program has replaced the template in {self.tree.name_of('')}, or changed "
                f"its coordinates, so nothing was written. Write it anew"
            )

    def _identify(self) -> list[list[object]]:
        identities = identity.Identities(self.tree)
        return [identities.of(self.settled(array), region) for array, region in self.unfilled]

    async def _answer(self, call: Any) -> Any:
        return await (call if isinstance(self.tree, Disk) else stores.answered(call, self._store))

    async def get(self, key: str, prototype: Any, byte_range: Any = None) -> Any:
        """Until we publish, metadata stays as we first saw it, or xarray would find an array in
        the way that it had just found absent. So do the few chunks that it reads."""
        if key in self._held:
            return None if (held := self._held[key]) is None else buffer_of(held)
        if not self.is_holding:
            return await self._store.get(key, prototype, byte_range)
        if posixpath.basename(key) not in METADATA:
            if (part := (key, repr(byte_range))) not in self._seen_chunks:
                self._seen_chunks[part] = await self.tree.reader.get(key, prototype, byte_range)
            return self._seen_chunks[part]
        content = await self._answer(self.tree.reader.get(key, prototype, byte_range))
        group, name = posixpath.split(posixpath.dirname(key))
        is_later = bool(name) and name not in self._members.get(group, {name})
        seen = self._seen.setdefault(
            key, None if content is None or is_later else content.to_bytes()
        )
        if self._is_publishing:
            return content
        return None if seen is None else buffer_of(seen)

    async def exists(self, key: str) -> bool:
        if self.is_holding and posixpath.basename(key) in METADATA:
            return await self.get(key, default_buffer_prototype()) is not None
        return bool(await self._answer(self.tree.reader.exists(key)))

    async def is_empty(self, prefix: str) -> bool:
        return prefix.strip("/") == self.vacant or await super().is_empty(prefix)

    async def set(self, key: str, value: Any) -> None:
        if not self.is_holding:
            return await super().set(key, value)
        self._check_writable()
        if posixpath.basename(key) not in METADATA:
            raise _unknown_change(key)
        if key not in self._seen:
            await self.get(key, default_buffer_prototype())
        self._held[key] = value.to_bytes()
        return None

    async def delete(self, key: str) -> None:
        if self.is_holding:
            raise _unknown_change(key)
        await self._store.delete(key)

    async def delete_dir(self, prefix: str) -> None:
        if self.is_holding:
            raise _unknown_change(prefix)
        await self._store.delete_dir(prefix)

    async def list_dir(self, prefix: str) -> AsyncIterator[str]:
        """Zarr would warn of our own names. And what it finds through a planted link, it would
        copy into the consolidated metadata, for the link's owner to read."""

        async def stored() -> list[str]:
            if prefix.strip("/") == self.vacant and not self._is_publishing:
                return []
            return [name async for name in self.tree.reader.list_dir(prefix)]

        depth = len(prefix.strip("/").split("/")) if prefix else 0
        held = [key.split("/")[depth] for key in self._held_under(prefix)]
        self._members.setdefault(prefix.strip("/"), set(names := await self._answer(stored())))
        for name in dict.fromkeys([*held, *names]):
            key = join(prefix, name)
            is_absent = self.absent and self.absent == stores.location(StorePath(self._store, key))
            if not (is_ours(name) or is_absent or self.tree.has_planted_link(key)):
                yield name

    def _held_under(self, prefix: str) -> dict[str, bytes]:
        held = self._held.items()
        return {key: x for key, x in held if x is not None and key.startswith(join(prefix, ""))}

    def commit(self, prefix: str = "") -> None:
        """Publish all. Given the staged write of a whole node, it only completes that staged
        write."""
        self.tree.attend(partial(self._commit, prefix))
        self._held.clear()
        self._seen_chunks.clear()
        self.is_holding = False
        self._discard_staged_writes()

    def _commit(self, prefix: str) -> None:
        if prefix:
            held = self._held_under(prefix)
            for key in metadata_in_order(held):
                self.tree.write(key, self._discreet(key, None, held[key]))
        elif nodes := [*self._staged_writes, *map(posixpath.dirname, self._held)]:
            # The claim would make a missing one's folder again.
            for staged_write in self._staged_writes.values():
                self.tree.check_is_untouched(staged_write.key)
            # Down to the arrays' own group, which another job may have as the root of its store.
            # That suffices in an object store, where a lease on a group above would block more.
            outer = groups.outside(self._store) if isinstance(self.tree, Disk) else []
            with trees.claimed(self.tree, [*self._staged_writes] or nodes, outer):
                undo_cut_off_append(self.tree, posixpath.commonpath(nodes))
                for template in self.fills:  # a replacement may have been under way until now
                    template.check_template()
                self._check_labels()
                self._publish()
                self.note_template()
                if (run := self._run) and run.is_rerun:
                    for staged_write in self._staged_writes.values():
                        with contextlib.suppress(OSError):  # All has been published.
                            staged_write.remove_earlier_runs(run.mark)
        else:  # as for a region of a template, which changes nothing yet
            self.note_template()
            try:  # With no claim, only this order shows that we have noted the right template.
                self._check_labels()
            except StoreError:
                self.note_filled()
                raise

    def _publish(self) -> None:
        self._is_publishing = True
        for folder, staged_write in self._staged_writes.items():
            self.tree.check_is_untouched(staged_write.key)
            if self.reads_itself:
                staging.refuse_if_half_published(self.tree, folder)
        grown = self._catch_up()
        if self._held and (root := groups.group_at(StorePath(self))) is not None:
            _consolidate_if_it_was(root)  # again, since other jobs may have added arrays
        changes = self._changes()
        for folder in grown.keys() - self._staged_writes.keys():  # the arrays of a template
            self._staged_writes[folder] = self._blanking(folder, grown[folder])
        staged_writes = list(self._staged_writes.values())
        is_append = any(x is not None for x in grown.values())
        with _prepared(self.tree, changes, is_append) as write:
            for staged_write in staged_writes:
                staged_write.check_is_whole()
            if is_append:  # xarray writes the other arrays again, which would fail their readers.
                staged_writes = [
                    x for x in staged_writes if x.array.path in grown or not x.changes_nothing()
                ]
            publish_steps.begin_publishing()
            self._move_in(staged_writes, write, grown)

    def _move_in(
        self,
        staged_writes: list[ChunkStagedWrite],
        write_metadata: Callable[[], None],
        grown: dict[str, Any],
    ) -> None:
        for staged_write in staged_writes:
            staged_write.keep()
        for staged_write in staged_writes:
            staged_write.begin_overwriting()
        try:
            for staged_write in staged_writes:
                staged_write.publish()
            write_metadata()
        except Exception as error:
            self._take_back(grown)
            message = f"{self} cannot be written: {error!r}"
            if rest := [
                staged_write.only_copy for staged_write in staged_writes if staged_write.only_copy
            ]:
                message += f". The chunks that are not yet in place are in {', '.join(rest)}"
            raise StoreError(message) from None

    def _blanking(self, folder: str, old_shape: Sequence[int] | None) -> ChunkStagedWrite:
        staged_write = ChunkStagedWrite(
            self.tree, zarr.open_array(StorePath(self, folder), mode="r+"), old_shape
        )
        staged_write.blank_beyond(old_shape)
        return staged_write

    def _take_back(self, grown: dict[str, Any]) -> None:
        """Chunks beyond the end would become data if another program lengthened the array."""
        if not isinstance(self.tree, Disk):  # which may be the one that has stopped answering
            return
        for folder, old_shape in grown.items():
            with contextlib.suppress(Exception):
                key = _key_of(self._staged_writes[folder].array)
                if _shape(key, self.tree.read(key)) == old_shape:
                    staged_write = self._blanking(folder, old_shape)
                    try:
                        staged_write.check_is_whole()
                        staged_write.publish()
                    finally:
                        staged_write.discard()

    def _catch_up(self) -> dict[str, Any]:
        """Take in what others have published since we began, or raise if it cannot stand beside
        ours. It gives the present shapes of the arrays that we lengthen, and None for new ones."""
        grown = {}
        for key, ours in self._held_under("").items():
            folder, name = posixpath.split(key)
            before, now = self._seen[key], self.tree.read(key)
            if before is None and name in _OF_NODES:
                self._refuse_another_kind(folder, name)
            if (shape := _shape(key, ours)) is not None and shape != _shape(key, now):
                grown[folder] = _shape(key, now)
                if now is None:
                    refuse_if_half_replaced(self.tree, folder)
            if now != before and name != ".zmetadata":
                self._held[key] = self._merged(key, before, now, ours)
                have_both_added = _shape(key, now) != _shape(key, before)  # or both made it
                staged_write = self._staged_writes.get(folder)
                if have_both_added and staged_write and staged_write.has_other_values():
                    raise _overtaken(self.tree, folder)
        for folder, staged_write in self._staged_writes.items():
            key = _key_of(staged_write.array)
            now = self._held.get(key) or self.tree.read(key)
            if key not in self._held and not _has_only_grown(self._seen[key], now):
                raise _overtaken(self.tree, folder)
            if (
                grown
                and key not in self._held
                and _shape(key, now) != list(staged_write.array.shape)
            ):
                raise _overtaken(self.tree, folder)  # our new arrays would be too short
            if staged_write.would_undo_a_change():
                raise _overtaken(self.tree, folder)
            self._check_is_decoded_alike(staged_write.array)
            staged_write.merge(_shape(key, now))
        self._check_lengths(grown)
        return grown

    def _check_lengths(self, grown: dict[str, Any]) -> None:
        """xarray opens no group with two lengths for one dimension. So of two jobs, one may not add
        an array while the other adds or lengthens its neighbours to another length."""
        ours = {k: x for k, x in self._held_under("").items() if posixpath.dirname(k) in grown}
        made, lengthened = dict[tuple[str, str], int](), dict[tuple[str, str], int]()
        for key, content in ours.items():
            lengths = self._lengths(key, content)
            if grown[posixpath.dirname(key)] is None:
                made |= lengths
            else:
                lengthened |= lengths.items() - self._lengths(key, self._seen[key]).items()
        files = {posixpath.basename(key) for key in ours} & {*_OF_ARRAYS}
        for group in {group for group, _ in made | lengthened} & self._members.keys():
            for name, file in itertools.product(self.tree.names(group), files):
                if is_ours(name) or name in METADATA or (key := join(group, name, file)) in ours:
                    continue
                is_new = name not in self._members[group] or self._seen.get(key, b"") is None
                if not (is_new or (made and key in self._seen)):
                    continue
                own = made | lengthened if is_new else made
                now, before = self.tree.read(key), self._seen.get(key)
                changed = self._lengths(key, now).items() - self._lengths(key, before).items()
                if any(own.get(dim, length) != length for dim, length in changed):
                    raise _overtaken(self.tree, join(group, name))

    def _lengths(self, key: str, content: bytes | None) -> dict[tuple[str, str], int]:
        """By group and dimension, if this file of metadata is an array's."""
        if content is None or not (shape := _shape(key, content)):
            return {}
        folder, names = posixpath.dirname(key), json.loads(content).get("dimension_names")
        if key.endswith(".zarray"):
            attributes = self._held.get(other := join(folder, ".zattrs")) or self.tree.read(other)
            names = json.loads(attributes or b"{}").get("_ARRAY_DIMENSIONS")
        return {(posixpath.dirname(folder), x): n for x, n in zip(names or (), shape) if x}

    def _check_is_decoded_alike(self, array: Any) -> None:
        """Our values were packed for the attributes that we saw, or that we are about to write."""
        key = join(array.path, ".zattrs" if array.metadata.zarr_format == 2 else "zarr.json")

        def attributes(content: bytes | None) -> Any:
            document = json.loads(content or b"{}")
            return document if key.endswith(".zattrs") else document.get("attributes", {})

        if self.tree.version(_key_of(array)) is not None:
            known = [array.attrs, *([attributes(self._seen[key])] if key in self._held else [])]
            now = identity.decoding(attributes(self.tree.read(key)))
            if not any(_same(now, identity.decoding(x)) for x in known):
                raise _overtaken(self.tree, array.path)

    def _refuse_another_kind(self, folder: str, name: str) -> None:
        """One that was made meanwhile in Zarr's other version would hide ours, or be hidden."""
        for key in (join(folder, other) for other in _OF_NODES if other != name):
            if self._seen.get(key) is None and self.tree.version(key) is not None:
                raise _overtaken(self.tree, folder)

    def _merged(self, key: str, before: bytes | None, now: bytes | None, ours: bytes) -> bytes:
        """Of our attributes, it has those that we have changed and nobody else has."""
        folder, name = posixpath.split(key)
        if now is None:
            raise _overtaken(self.tree, folder)
        old, theirs, new = (json.loads(x or b"{}") for x in (before, now, ours))
        is_array = "shape" in new if name != ".zattrs" else join(folder, ".zarray") in self._held
        if is_array and before is None:  # both have made it
            is_sound = posixpath.basename(folder) in self._shared and _same(theirs, new)
        elif name == ".zattrs" or _same(_layout(theirs), _layout(old)):
            is_sound = True
        else:
            may_both = not is_array or posixpath.basename(folder) in self._shared
            is_sound = may_both and _same(_layout(theirs), _layout(new))
        if not is_sound:
            raise _overtaken(self.tree, folder)
        if name == ".zattrs":
            new = _merged_attributes(old, theirs, new)
        elif name == "zarr.json":
            versions = (x.get("attributes", {}) for x in (old, theirs, new))
            new["attributes"] = _merged_attributes(*versions)
            if theirs.get(_COPIES):
                new[_COPIES] = theirs[_COPIES]
        return json.dumps(new, indent=2).encode()

    def _changes(self) -> Changes:
        changes: Changes = {}
        for key, content in self._held_under("").items():
            old = self.tree.read(key)
            if old != (new := self._discreet(key, old, content)):
                if self.tree.has_planted_link(key):  # our new file would tell what it leads to
                    raise planted_link(self.tree.name_of(key))
                changes[key] = old, new
        return changes

    def _discreet(self, key: str, old: bytes | None, new: bytes) -> bytes:
        """All the metadata that we write comes through here."""
        if not isinstance(self.tree, Disk) or not metadata_access.may_list_members(key, new):
            return new
        group, own = posixpath.dirname(key), self.own_node
        nodes = {*map(posixpath.dirname, self._held), own or ""}
        written = {above for node in nodes for above in chain_to(node)}

        def is_ours(member: str) -> bool:
            node = join(group, member).rstrip("/")
            return node in written or own in chain_to(node)

        held = {join(self.tree.root, x) for x in self._held}
        return metadata_access.without_secrets(join(self.tree.root, key), old, new, is_ours, held)

    @contextlib.contextmanager
    def abandoned_on_error(self) -> Iterator[None]:
        try:
            yield
        except BaseException:
            self._discard_staged_writes()
            raise

    def _discard_staged_writes(self) -> None:
        def discard() -> None:
            staged_writes, self._staged_writes = self._staged_writes, {}
            if self._replacement:
                self._replacement[2].abandon()
            for staged_write in staged_writes.values():
                staged_write.discard()

        self.tree.clear_up(discard)


def consolidate(
    place: Any, written: Any = None, zarr_format: Any = None, is_absent: bool = False
) -> None:
    """Bring a group's copy of its members' metadata up to date, after a write to the place
    `written`. If that `is_absent`, it is left out. Given the `zarr_format`, it makes a copy if
    there is none. Like `make_parents`, it must be called under the claim."""
    store = MetadataLast(place.store)
    if written is not None and written.store is place.store:
        store.own_node = written.path
    if is_absent:
        store.absent = stores.location(written)
    if zarr_format:
        zarr.consolidate_metadata(StorePath(store, place.path), zarr_format=zarr_format)
    elif (group := groups.group_at(StorePath(store, place.path))) is not None:
        _consolidate_if_it_was(group)
    with _prepared(store.tree, store._changes()) as write:
        write()


def make_parents(place: Any, zarr_format: Any) -> None:
    """Make a group of each folder above `place` in its store that is not one yet."""
    store = MetadataLast(place.store)
    for folder in chain_to(place.path)[:-1]:
        if groups.group_at(parent := StorePath(store, folder)) is None:
            zarr.create_group(parent, zarr_format=zarr_format)
    with _prepared(store.tree, store._changes()) as write:
        write()


def _consolidate_if_it_was(group: Any) -> None:
    """Readers believe a group's consolidated copy of its arrays' metadata, if it has one."""
    if group.metadata.consolidated_metadata is not None:
        with warnings.catch_warnings(action="ignore"):  # that version 3 has no standard for it
            zarr.consolidate_metadata(group.store_path, zarr_format=group.metadata.zarr_format)


@contextlib.contextmanager
def _prepared(tree: Tree, changes: Changes, is_append: bool = False) -> Iterator[Any]:
    """It gives a function that makes all the changes, or none.

    They are first written to a staged write, so that a full disk stops them before any is made. The
    arrays of an append must keep one length, so it also leaves a record by which the next can undo
    it.
    """
    if not changes:
        yield lambda: None
        return
    top = posixpath.commonpath([posixpath.dirname(key) for key in changes])
    within = {key[len(join(top, "")) :]: versions for key, versions in changes.items()}
    record = {key: [old.decode(), new.decode()] for key, (old, new) in within.items() if old}
    staged_write = tree.begin_staged_write(top, may_be_kept=False)

    def write() -> None:
        begun = []
        try:
            tree.publish(staged_write, top, [UNDO] if is_append else [])
            for key in metadata_in_order(within):
                begun.append(key)
                tree.publish(join(staged_write, "new"), top, [key])
        except Exception:
            for key in reversed(begun):
                if within[key][0] is None:
                    tree.delete(top, [key])
                else:
                    tree.publish(join(staged_write, "old"), top, [key])
            tree.delete(top, [UNDO])
            raise
        with contextlib.suppress(OSError):  # the record of a finished append undoes nothing
            tree.delete(top, [UNDO] if is_append else [])

    try:
        try:
            for key, (old, new) in within.items():
                tree.write(join(staged_write, "new", key), new)
                if old is not None:
                    tree.write(join(staged_write, "old", key), old)
            if is_append:
                tree.write(join(staged_write, UNDO), json.dumps(record).encode())
        except OSError as error:
            raise StoreError(f"{tree.name_of(top)} cannot be written: {error!r}") from None
        yield write
    finally:
        tree.clear_up(lambda: tree.remove(staged_write))


def has_cut_off_append(tree: Tree, folder: str) -> bool:
    """Or one that is being committed now."""
    return any(tree.version(join(top, UNDO)) is not None for top in chain_to(folder))


def undo_cut_off_append(tree: Tree, folder: str) -> None:
    """Put back the old lengths, if a writer died with only some changed. It needs the claim."""
    for top in chain_to(folder):
        if (record := tree.read(join(top, UNDO))) is None:
            continue
        versions = {
            join(top, key): (old.encode(), new.encode())
            for key, (old, new) in json.loads(record).items()
            if posixpath.basename(key) in METADATA and not {"", ".."} & set(key.split("/"))
        }
        now = {key: tree.read(key) for key in versions}
        changed = {key: (new, old) for key, (old, new) in versions.items() if now[key] == new}
        if len(changed) < len(versions) and all(now[key] in versions[key] for key in versions):
            with _prepared(tree, dict(changed)) as write:
                write()
        tree.delete(top, [UNDO])


def refuse_if_half_replaced(tree: Tree, folder: str) -> None:
    """For a write that would take a node for absent, whose replacement was cut off."""
    if groups.has_metadata(names := tree.names(folder)):
        return
    for name in filter(is_ours, sorted(names, reverse=True)):
        if groups.has_metadata(tree.names(join(folder, name))):
            raise StoreError(
                f"another program is replacing {tree.name_of(folder)}, or was cut off as it did. "
                f"In that case there is a copy in {tree.name_of(join(folder, name))}. Move that "
                f"into its place, or replace it again"
            )


def _is_coordinate(array: Any) -> bool:
    return array.basename in stores.dimensions_of(array)


def _key_of(array: Any) -> str:
    return join(array.path, _OF_ARRAYS[array.metadata.zarr_format - 2])


def _shape(key: str, content: bytes | None) -> Any:
    """None unless this file of metadata is an array's."""
    if content is None or posixpath.basename(key) not in _OF_ARRAYS:
        return None
    return json.loads(content).get("shape")


def _layout(document: dict[str, Any], *but: str) -> dict[str, Any]:
    return {name: x for name, x in document.items() if name not in ("attributes", _COPIES, *but)}


def _same(one: Any, other: Any) -> bool:
    """As text, in which NaN is equal to itself."""
    return json.dumps(one, sort_keys=True) == json.dumps(other, sort_keys=True)


def _has_only_grown(before: bytes | None, now: bytes | None) -> bool:
    if before is None or now is None:
        return False
    old, new = json.loads(before), json.loads(now)
    is_alike = _same(_layout(old, "shape"), _layout(new, "shape"))
    return is_alike and all(a <= b for a, b in zip(old["shape"], new["shape"], strict=True))


def _check_is_current(tree: Tree, array: Any, stored: bytes | None) -> None:
    """An array that was opened long ago, or through stale consolidated metadata, may have been
    replaced by one that its chunks would not suit."""
    if stored is not None:
        now = zarr.AsyncArray(json.loads(stored), array.store_path)
        fits = now.ndim == array.ndim and all(map(operator.le, array.shape, now.shape))
        if fits and _same(_encoding(now), _encoding(array)):
            return
    raise _overtaken(tree, array.path)


def _encoding(array: Any) -> dict[str, Any]:
    """All that says how its chunks are named and written."""
    files = array.metadata.to_buffer_dict(default_buffer_prototype())
    document = json.loads(files[posixpath.basename(_key_of(array))].to_bytes())
    return _layout(document, "shape", "dimension_names")


def _merged_attributes(old: Any, theirs: Any, ours: Any) -> dict[str, Any]:
    def entry(attributes: Any, name: str) -> list[Any]:
        return [attributes[name]] if name in attributes else []

    merged = {}
    for name in theirs | ours:
        source = ours if _same(entry(old, name), entry(theirs, name)) else theirs
        if name in source:
            merged[name] = source[name]
    return merged


def _overtaken(tree: Tree, folder: str) -> StoreError:
    return StoreError(
        f"another program has changed {tree.name_of(folder)} meanwhile, so this write was given "
        f"up, and has changed nothing. Write again"
    )


def _unknown_change(key: str) -> StoreError:
    return StoreError(
        f"{key} was to be changed in a way that Skerry cannot make safe, so nothing was written. "
        f"Install the xarray and zarr that are listed in Skerry's page on other packages"
    )
