"""What xarray learnt of a source as it opened it, and the check that this still holds.

xarray reads metadata and coordinates first, and workers read the values later. The two belong
together if, once the versions of the values have been noted, the source is still as it was
described. For a file that is so if it has the version that was noted before it was opened. A Zarr
store has no one version, so each read that xarray made is recorded, and is then made again.
"""

import contextlib
import copy
import hashlib
import itertools
import pickle
import threading
import warnings
import weakref
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextvars import ContextVar
from dataclasses import dataclass, field, replace
from functools import cached_property, partial
from typing import Any, NamedTuple

import numpy as np

from skerry.driver import hooks
from skerry.errors import MeshError, StoreError
from skerry.integrations.xarray import layers, notes, unrecorded
from skerry.io.formats import versions
from skerry.io.formats.netcdf import hdf5_sources
from skerry.io.formats.netcdf import reader as netcdf
from skerry.io.formats.reading import reader_process, web, working_folder
from skerry.io.formats.reading.timeouts import unless_silent
from skerry.io.formats.versions import REPLACED, Changed, NoVersion
from skerry.io.formats.zarr import listing, stores
from skerry.io.formats.zarr.arrays import Snapshot
from skerry.shipping import current_folder

_TOO_EARLY = (
    "{} was opened before any mesh was, and may have been replaced since it was opened. Open it "
    'after the mesh, or pass from_array_kwargs={{"unchanging": True}} to say that it has not been'
)
_clock = itertools.count(1)
_EARLIER = -1  # than any time by that clock
_records: dict[int, "Record"] = {}  # by the identity of what `layers.handle_of` gives


class _Read(NamedTuple):
    place: Any  # a Zarr array's path, or a NetCDF variable's group and name
    key: Any
    digest: str

    @property
    def identity(self) -> tuple[Any, str, str]:
        return self.place, repr(self.key), self.digest


class _Outline(NamedTuple):
    """A NetCDF variable or group, with its attributes as text."""

    shape: tuple[int, ...]
    decoding: str
    attributes: str


@dataclass
class Record:
    """One file or Zarr group. It holds none of xarray's objects, which would keep a file open."""

    made_at: int = 0  # by `_clock`, or 0 if the source was opened before our wrappers were on
    unchanging: bool = False
    path: str | None = None  # of a local file
    version: int | None = None  # of the file, if that is known to be the one that was described
    nodes: dict[Any, Any] = field(default_factory=dict)  # zarr's nodes or outlines, by their places
    reads: list[_Read] = field(default_factory=list)
    labels: set[Any] = field(default_factory=set)  # the places of its coordinates and scalars
    looks: dict[Any, _Read] = field(default_factory=dict)  # the script's own reads of those
    folder: str | None = None  # the working one, if another engine was given a relative path
    others: Collection[str] = ()  # the places of the Zarr arrays that a note's `nodes` leave out


class _Use(NamedTuple):
    record: Record
    backends: dict[Any, Any]  # by their places
    reads: list[_Read]


@dataclass
class Scope:
    """One call that opens or chunks. The sources that it has used are checked together."""

    unchanging: bool = False
    is_opening: bool = False
    noted: dict[str, int] = field(default_factory=dict)  # versions from before the call, by path
    inspections: dict[tuple[str, bool], netcdf.Inspection] = field(default_factory=dict)
    uses: dict[int, _Use] = field(default_factory=dict)
    is_wrapped: bool = True  # whether the call began after our wrappers were on
    loading_since: int = 0  # by `_clock`, while a source with no version is being read whole
    snapshots: dict[int, Snapshot] = field(default_factory=dict)  # of the Zarr arrays so read
    holders: list[Any] = field(default_factory=list)  # the datasets that its arrays belong to
    unproved: dict[Any, unrecorded.Group] = field(default_factory=dict)
    in_graph: dict[int, Any] = field(default_factory=dict)  # Dask's lazy arrays, by their backends
    is_proved: bool = False  # whether another scope has just compared those datasets
    selected: set[int] = field(default_factory=set)  # backends whose positions are known in order
    listings: list[listing.Late] = field(default_factory=list)  # of the large Zarr arrays in it
    lock: threading.Lock = field(default_factory=threading.Lock)  # Dask reads in many threads.

    def describe(self, store: Any, variables: Mapping[Any, Any], attributes: Any) -> None:
        """Record the variables and attributes that one of xarray's stores has just given."""
        backends = [x for x in map(layers.backend_of, variables.values()) if layers.is_known(x)]
        record = Record(next(_clock), self.unchanging)
        if hasattr(store, "zarr_group"):
            arrays = (x.get_array() for x in backends)
            record.nodes = {x.path: stores.placed_at(x, x.store_path) for x in arrays}
            record.nodes[store.zarr_group.path] = store.zarr_group
            for backend in backends:
                attach(layers.handle_of(backend), record)
        elif hasattr(store, "_manager"):
            record.path = layers.path_of(store)
            record.version = self.noted.get(record.path or "", _version_as_opened(store))
            record = _records.get(id(store._manager), record)  # The groups of a tree share one.
            attach(store._manager, record)
            record.nodes |= _outlines(getattr(store, "_group", None), variables, attributes)
        self.uses.setdefault(id(record), _Use(record, {}, record.reads)).backends.update(
            {layers.place_of(x): x for x in backends}
        )

    def describe_foreign(self, backend: Any, is_relative: bool) -> None:
        """Of another engine's array we know only the file that the engine was given."""
        path, version = next(iter(self.noted.items()), (None, None))
        folder = working_folder.current() if is_relative else None
        attach(backend, Record(next(_clock), self.unchanging, path, version, folder=folder))

    @cached_property
    def being_written(self) -> set[tuple[int, int]]:
        return versions.being_written()

    def use(self, backend: Any) -> _Use:
        record = record_of(backend)
        use = self.uses.setdefault(
            id(record), _Use(record, {}, [*record.reads, *record.looks.copy().values()])
        )
        use.backends[layers.place_of(backend)] = backend
        return use

    def take(self, data: Any, key: Any = None) -> None:
        """Note the use of a lazy array whose source has no record from its opening. With a `key`,
        only those elements of its backend are used."""
        path, name = unrecorded.group_and_name(backend := layers.innermost(data))
        handle = layers.handle_of(backend)
        owner = handle.store if layers.is_zarrs(backend) else handle
        group = self.unproved.setdefault((id(owner), path), unrecorded.Group())
        group.arrays[name] = data
        group.taken.append((name, data, key))

    def _load(self, backend: Any, key: Any, getitem: Any) -> Any:
        with self.lock:
            record = record_of(backend)
        # A file that a task of Dask's opens for itself is that task's own affair.
        if record.made_at >= self.loading_since or record.unchanging or self.unchanging:
            return getitem(key)
        self.use(backend)
        if _needs_proof(backend) and id(backend) not in self.selected:
            self.take(self.in_graph.get(id(backend), backend), key)
        if not layers.is_zarrs(backend):
            return getitem(key)
        with self.lock:
            if id(array := backend.get_array()) not in self.snapshots:
                self.snapshots[id(array)] = Snapshot(array)
        with hooks.setting(current, None):
            return type(backend)(self.snapshots[id(array)].array)[key]

    def read(self, backend: Any, key: Any, getitem: Any) -> Any:
        if self.loading_since:
            return self._load(backend, key, getitem)
        reads, elements = self.use(backend).reads, getitem(key)
        reads.append(
            _Read(layers.place_of(backend), _bounded(key, backend.shape), _digest(elements))
        )
        return elements

    def check(self) -> None:
        if self.unchanging:
            return
        with hooks.setting(current, None):
            for path, version in self.noted.items():
                if versions.of_path(path) != version:
                    raise Changed(
                        f"{REPLACED.format(path)}, or pass unchanging=True if its values are steady"
                    )
            for use in self.uses.values():
                if use.backends and not use.record.unchanging:
                    backend = next(iter(use.backends.values()))
                    check = _check_store if layers.is_zarrs(backend) else _check_file
                    call = partial(check, use, backend, self.is_opening)
                    unless_silent(layers.name_of(backend), call, lambda: None)
            for snapshot in self.snapshots.values():
                snapshot.check()
            if self.unproved and not self.is_proved:
                unless_silent("a file that xarray has opened", self._prove, lambda: None)

    def check_decoding(self) -> None:
        """The part of `check` that needs no dataset."""
        replace(self, is_proved=True).check()
        for group in self.unproved.values():
            call = partial(unrecorded.check_decoding, group)
            unless_silent(layers.name_of(group.backend), call, lambda: None)

    def _prove(self) -> None:
        with hooks.setting(current, again := Scope()):
            left = unrecorded.without_proof(self.unproved.values(), self.holders, self.is_opening)
        if left:
            raise StoreError(_TOO_EARLY.format(layers.name_of(left[0].backend)))
        if self.is_opening:
            self._record_opening(again)

    def _record_opening(self, again: "Scope") -> None:
        """What has been read `again`, to prove a whole opening, is its record from now on."""
        uses = *self.uses.values(), *again.uses.values()
        nodes = {place: x for use in uses for place, x in use.record.nodes.items()}
        reads = [read for use in uses for read in use.reads]
        for use in self.uses.values():
            backend = next(iter(use.backends.values()))
            if not _needs_proof(backend):
                continue
            use.record.made_at, use.record.reads = next(_clock), use.reads
            if layers.is_zarrs(backend):
                use.record.nodes, use.record.reads = nodes, reads
                continue
            with hooks.setting(current, Scope()):  # A file's proof was read by another process.
                variables, _ = backend.datastore.load()
                for name, _ in unrecorded.held_by(self.holders):
                    if name in variables:
                        variables[name].load()

    @contextlib.contextmanager
    def checked(self) -> Iterator[None]:
        """A change is reported in place of any other error, which it may well have caused."""
        with hooks.setting(current, self), listing.one_opening(self.listings, lambda: None):
            try:
                yield
            except (MeshError, StoreError):
                raise
            except Exception:
                self.check()
                raise
        self.check()


current: ContextVar[Scope | None] = layers.recorder


def note_labels(group: Any) -> None:
    """Of a dataset, or a tree's node, that has just been opened."""
    for name, variable in group.variables.items():
        backend = layers.backend_of(variable)
        if (name in group.coords or not variable.dims) and layers.is_known(backend):
            record_of(backend).labels.add(layers.place_of(backend))


def leave_notes(backends: Iterable[Any]) -> None:
    """Let the records of an opening go with any pickle or deep copy of these arrays."""
    made: dict[int, Any] = {}
    for backend in backends:
        if record := _records.get(id(handle := layers.handle_of(backend))):
            with contextlib.suppress(pickle.PicklingError, TypeError, AttributeError):
                if id(record) not in made:
                    made[id(record)] = notes.make(_contents_of(record, backend), handle)
                notes.leave(made[id(record)], handle)


def _contents_of(record: Record, backend: Any) -> bytes:
    """A Zarr array carries its own metadata, so only that of groups and labels is kept."""
    if layers.is_zarrs(backend):
        kept = {*_groups_among(record.nodes), *record.labels, *(x.place for x in record.reads)}
        nodes = {place: stores.own_metadata(record.nodes[place]) for place in sorted(kept)}
    else:
        nodes = {place: tuple(x) for place, x in record.nodes.items()}
    fields = {x: getattr(record, x) for x in ("unchanging", "path", "version", "labels", "folder")}
    fields["others"] = [place for place in record.nodes if place not in nodes]
    return pickle.dumps((fields, nodes, list(map(tuple, record.reads))))


def _groups_among(nodes: Mapping[str, Any]) -> set[str]:
    return {place for place, x in nodes.items() if not hasattr(x, "shape")}


def _noted_record(backend: Any) -> Record | None:
    """Return the record of its opening, if it is a copy that has a note of that."""
    if (note := notes.found_on(layers.handle_of(backend))) is None:
        return None
    if id(note) not in _records:
        fields, nodes, reads = pickle.loads(note.contents)
        if layers.is_zarrs(backend):
            store = backend.get_array().store
            nodes = {place: stores.node_with(x, store, place) for place, x in nodes.items()}
        else:
            nodes = {place: _Outline(*x) for place, x in nodes.items()}
        record = Record(_EARLIER, nodes=nodes, reads=[_Read(*x) for x in reads], **fields)
        record.looks = {x.identity: x for x in map(_Read._make, note.looks)}
        attach(note, record)
    return _records[id(note)]


def note_look(backend: Any, key: Any, elements: Any) -> None:
    """The script has read from a dataset. xarray may keep a label, and give it to later values."""
    record = _records.get(id(handle := layers.handle_of(backend))) or _noted_record(backend)
    if record and (place := layers.place_of(backend)) in record.labels:
        read = _Read(place, _bounded(key, backend.shape), _digest(elements))
        is_new = record.looks.setdefault(read.identity, read) is read
        if is_new and (note := notes.found_on(handle)) is not None:
            note.looks.append(tuple(read))


def checking(unchanging: bool = False, **known: Any) -> contextlib.AbstractContextManager[None]:
    """For a block that takes data from xarray's sources. It joins any such block around it."""
    return contextlib.nullcontext() if current.get() else Scope(unchanging, **known).checked()


@contextlib.contextmanager
def loading(holders: Iterable[Any] = (), in_graph: Iterable[Any] = ()) -> Iterator[None]:
    """For a block that reads a source whole. Those reads are too large to be made twice."""
    with checking(holders=list(holders)):
        scope = copy.copy(current.get())
        assert scope
        scope.loading_since = next(_clock)
        scope.in_graph = {id(layers.innermost(x)): x for x in in_graph if layers.is_lazy_array(x)}
        with hooks.setting(current, scope):
            for data in scope.in_graph.values():  # Another engine's reads are not seen.
                if layers.is_unguarded(x := layers.innermost(data)) and not layers.is_known(x):
                    use(data)
            yield


def use(data: Any) -> bool:
    """Have the source of a lazy array checked. Returns whether the user has vouched for it."""
    scope, backend = current.get(), layers.innermost(data)
    assert scope, "only inside `checking`"
    if scope.use(backend).record.unchanging or scope.unchanging:
        return True
    if scope.is_opening and scope.is_wrapped and not layers.is_known(backend):
        return False  # The scope has noted its file.
    if _needs_proof(data):
        scope.take(data)
        scope.selected.add(id(backend))
    return False


def in_folder_of(data: Any) -> contextlib.AbstractContextManager[None]:
    """For a block in which another engine may open a relative path again."""
    backend = layers.innermost(data)
    record = _records.get(id(backend)) or _noted_record(backend)
    if record and record.folder and record.folder != working_folder.current():
        return working_folder.visiting(record.folder)
    return contextlib.nullcontext()


def is_being_written(path: str) -> bool:
    """Whether this process has the file open for writing. It is asked once for each opening."""
    scope = current.get()
    return versions.is_among(path, scope.being_written if scope else versions.being_written())


def inspection_of(path: str, variable: str, unchanging: bool) -> netcdf.Inspection | None:
    """The variables of a file that is being opened share one look at it. That comes after the file
    was described and before the opening's check, as a look for each of them would."""
    if not (scope := current.get()) or path not in scope.noted:
        return None
    if (path, unchanging) not in scope.inspections:
        call = partial(netcdf.inspect, path, variable, unchanging)
        scope.inspections[path, unchanging] = unless_silent(
            f"{path}:{variable}", call, lambda: None
        )
    return scope.inspections[path, unchanging]


def use_all(dataset: Any) -> None:
    """The same for each of a dataset's lazy variables, if its opening was not recorded."""
    for variable in dataset.variables.values():
        if _needs_proof(variable._data):
            use(variable._data)


def _needs_proof(data: Any) -> bool:
    """A remote file object tells the version that it was opened at, and bytes cannot change."""
    backend = layers.innermost(data)
    if not layers.is_unguarded(backend) or (record := record_of(backend)).made_at:
        return False
    if not layers.is_known(backend):
        return layers.is_from_an_opener(data)
    has_own_version = record.version is not None and not record.path
    return layers.is_zarrs(backend) or (layers.can_reopen(backend) and not has_own_version)


def _version_as_opened(store: Any) -> int | None:
    if remote := layers.remote_file_of(store):
        with contextlib.suppress(NoVersion):
            return layers.pinned_version(remote) or versions.of_entry(remote._details or {})
    return None


def attach(handle: Any, record: Record) -> None:
    """Keep a record for as long as a handle lives, unless that allows no weak reference."""
    with contextlib.suppress(TypeError):
        if id(handle) not in _records:
            weakref.finalize(handle, _records.pop, id(handle), None)
        _records[id(handle)] = record


def record_of(backend: Any) -> Record:
    """A file that was opened before our wrappers were on gets its record now. Its present version
    does not count if xarray has another file open, which had its name."""
    if record := _records.get(id(handle := layers.handle_of(backend))) or _noted_record(backend):
        return record
    record = Record(path=layers.path_behind(backend) if layers.is_known(backend) else None)
    if path := record.path:
        version, is_open = versions.of_path(path), layers.is_open(backend)
        if versions.is_older_than_process(path) or not is_open or versions.is_held_open(path):
            record.version = version
    elif layers.is_known(backend):
        record.version = _version_as_opened(getattr(backend, "datastore", None))
    attach(handle, record)
    return record


def _check_store(use: _Use, backend: Any, is_opening: bool) -> None:
    """An append does no harm. It may bring new attributes, with which an opening starts again."""
    stored = stores.Stored(backend.get_array().store)
    nodes = use.record.nodes | {place: x.get_array() for place, x in use.backends.items()}
    groups = _groups_among(nodes)
    used = [nodes[x] for x in {*groups, *use.backends, *(read.place for read in use.reads)}]

    def is_repeated(read: _Read) -> bool:
        with contextlib.suppress(ValueError, RuntimeError):  # Another codec has written the chunk.
            return _digest(type(backend)(stored.array(nodes[read.place]))[read.key]) == read.digest
        return False

    is_alike = all(stores.ask_together(is_repeated, use.reads))
    if is_alike and not all(stores.ask_together(partial(stored.has, exactly=True), used)):
        is_later = not (is_opening and use.record.made_at)
        may_differ = is_later and stored.has_grown(nodes, use.record.others)
        is_alike = may_differ and all(map(stored.has, used))
    if not is_alike:
        raise stored.refusal()


def _check_file(use: _Use, backend: Any, is_opening: bool) -> None:
    """A file that has another version is let pass only if it has been appended to."""
    record, name = use.record, use.record.path or layers.name_of(backend)
    if record.version is not None:
        now = versions.of_path(record.path) if record.path else layers.remote_version(backend)
        if now == record.version and not (record.nodes and _has_other_sources(record.path)):
            return
        if not now and record.path and layers.is_open(backend):
            return  # It has no name now, so all that was taken from it came by xarray's handle.
        has_changed = now is not None and now != record.version
    elif record.path and not record.made_at:
        raise StoreError(_TOO_EARLY.format(name))
    elif not record.nodes or not layers.can_reopen(backend):
        return
    elif is_opening and not record.path and layers.remote_version(backend) is None:
        return  # It has no version, so it has been read whole within this call.
    else:
        has_changed = False
    if not record.nodes or not _is_as_recorded(use, backend, must_have_grown=has_changed):
        raise Changed(REPLACED.format(name))
    if has_changed and record.path:
        backend.datastore.close()  # xarray's handle may be of the file that has been replaced.


def _has_other_sources(path: str | None) -> bool:
    """Their versions were noted only after the file had been described."""
    return bool(path and hdf5_sources.sources_of(path))


def _is_as_recorded(use: _Use, backend: Any, must_have_grown: bool) -> bool:
    """A path is opened by the reader process, since HDF5 here would answer from its cache."""
    before, store = use.record.nodes, backend.datastore
    reads = [(read.place, read.key) for read in use.reads]
    try:
        asked = current_folder.pickled(store), list(before), reads
    except Exception as error:
        raise StoreError(
            f"{layers.name_of(backend)} cannot be checked for changes, as its "
            f"{type(store).__name__} cannot be pickled. Open it by its path, or pass "
            f"unchanging=True"
        ) from error
    try:
        if isinstance(layers.opened_by(store), str):
            *found, count = reader_process.call(_open_again, *asked)
        else:
            *found, count = _open_again(*asked)
    except Exception:  # Its replacement may lack a variable, or be no NetCDF file at all.
        return False
    pairs = [(old, _Outline(*new)) for old, new in zip(before.values(), found[0], strict=True)]
    if found[1] != [read.digest for read in use.reads] or any(
        old.decoding != new.decoding or netcdf.has_shrunk(old.shape, new.shape)
        for old, new in pairs
    ):
        return False
    has_grown = count > len(before) or any(old.shape != new.shape for old, new in pairs)
    return has_grown or (not must_have_grown and all(old == new for old, new in pairs))


def _open_again(pickled: bytes, places: list[Any], reads: Any) -> tuple[list[Any], list[Any], int]:
    """The outlines at these places, the digests of these reads, and how many places there are."""
    store, outlines, arrays = pickle.loads(pickled), dict[Any, _Outline](), dict[Any, Any]()
    store._manager._mode = "r"
    heard = web.heard(layers.opened_by(store))
    with heard, contextlib.closing(store), warnings.catch_warnings(action="ignore"):
        for group in {group for group, _ in places}:
            own = copy.copy(store)
            if hasattr(own, "_group"):
                own._group = group
            variables, attributes = own.load()
            outlines |= _outlines(group, variables, attributes)
            arrays |= {(group, name): layers.backend_of(x) for name, x in variables.items()}
        digests = [_digest(arrays[place][key]) for place, key in reads]
    return [tuple(outlines[place]) for place in places], digests, len(outlines)


def _outlines(group: Any, variables: Mapping[Any, Any], attributes: Any) -> dict[Any, _Outline]:
    def text(found: Mapping[Any, Any]) -> str:
        return repr({name: np.asarray(x).tolist() for name, x in found.items()})

    outlines = {(group, None): _Outline((), "", text(attributes))}
    for name, x in variables.items():
        decoding = text({key: x.attrs[key] for key in stores.DECODING if key in x.attrs})
        outlines[group, name] = _Outline(x.shape, f"{x.dims}{x.dtype.str}{decoding}", text(x.attrs))
    return outlines


def _bounded(key: Any, shape: tuple[int, ...]) -> Any:
    """The same index, but one that will take no more once the array has grown."""

    def bounded(side: slice, size: int) -> slice:
        start, stop, step = side.indices(size)
        return slice(start, stop if stop >= 0 else None, step) if start >= 0 else slice(0)

    sides = zip(key.tuple, shape, strict=True)
    return type(key)(tuple(bounded(x, n) if isinstance(x, slice) else x for x, n in sides))


def _digest(elements: Any) -> str:
    x = np.asarray(elements)
    content = x.tobytes() if x.dtype.kind in "biufcmMSU" else ascii(x.tolist()).encode()
    return hashlib.sha256(content).hexdigest()
