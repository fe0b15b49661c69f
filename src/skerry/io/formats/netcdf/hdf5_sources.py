"""The other files that an HDF5 file takes values from, by virtual datasets, links or raw storage.

HDF5 gives the fill value for a virtual dataset whose source it cannot open, and does not say so.
"""

import contextlib
import fcntl
import functools
import itertools
import os
from collections.abc import Iterator, Sequence
from typing import Any

from skerry.errors import StoreError
from skerry.io.formats import versions
from skerry.io.formats.base import absolute, opening
from skerry.io.formats.reading import reader_process
from skerry.system.signals import held_back

# Each kind of reference is known by the environment variable that lists folders to seek it in.
_VIRTUAL, _LINK, _RAW = "HDF5_VDS_PREFIX", "HDF5_EXT_PREFIX", "HDF5_EXTFILE_PREFIX"
_HEAD = 24  # bytes of a superblock
_Reference = tuple[str, str, str]  # the kind, the file's name, and the place within that file


def sources_of(path: str) -> tuple[str, ...]:
    """Every other path at which a change would change this file's values. That includes those at
    which HDF5 seeks a source in vain before it finds it. Raises if a source is absent."""
    files, paths = [path], dict[str, None]()
    seen = {os.path.realpath(path)}
    for file in files:
        for kind, name, place in _references(file, versions.of_path(file)):
            for candidate in _candidates(kind, name, file):
                paths[candidate] = None
                if version := versions.of_path(candidate):
                    break
            if not version or (kind != _RAW and not _has(candidate, version, place)):
                raise StoreError(
                    f"{path} takes values from {name}:{place}, which cannot be found. Restore it, "
                    f"or pass unchanging=True to read whatever HDF5 gives in its place"
                )
            if kind != _RAW and (real := os.path.realpath(candidate)) not in seen:
                seen.add(real)
                files.append(candidate)
    return tuple(x for x in paths if x != path)


def refuse_to_write_through(staged_write: str, name: object) -> None:
    """Raise if a staged write refers to other files. HDF5 would seek those from the staged write's
    folder, and would change them at once, even if the write then failed."""
    others = []
    # With no h5py, or if the file is damaged, it is left to the library that is to write it.
    with held_back(), contextlib.suppress(ImportError, OSError, RuntimeError, LookupError):
        references = list_references(staged_write) if has_signature(staged_write) else []
        others = [file for _, file, _ in references if file != "."]
    if others:
        raise StoreError(
            f"{name} cannot be changed, as it takes values from {others[0]}, by an HDF5 link, a "
            f"virtual dataset or external storage. Write to the file that holds the values, or to "
            f"a new one, or call compute() on the data first"
        )


@contextlib.contextmanager
def within_reach(sources: Sequence[str]) -> Iterator[None]:
    """For a block in which HDF5 reads. It raises if a source is there, but could not be opened."""
    _try_to_open(sources)
    yield
    _try_to_open(sources)


def _try_to_open(sources: Sequence[str]) -> None:
    for path in sources:
        with contextlib.suppress(FileNotFoundError, NotADirectoryError), open(path, "rb") as file:
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                if os.environ.get("HDF5_USE_FILE_LOCKING") not in ("FALSE", "0"):
                    raise StoreError(f"{path} cannot be read while it is being written") from None
            except OSError:  # HDF5 does without locks where a file system has none.
                pass


def _candidates(kind: str, name: str, parent: str) -> list[str]:
    """The paths that HDF5 tries, in its order."""
    if name == ".":
        return [parent]
    folder = os.path.dirname(parent)
    listed = os.environ.get(kind, "").replace("${ORIGIN}", folder)
    if kind == _RAW:
        return [str(absolute(os.path.join(listed, name)))]
    first, name = ([name], os.path.basename(name)) if os.path.isabs(name) else ([], name)
    real_folder = os.path.dirname(os.path.realpath(parent))
    folders = *filter(None, listed.split(":")), folder, "", real_folder
    return [*first, *(os.path.join(absolute(x), name) for x in folders)]


def has_signature(path: str) -> bool:
    """Whether it is an HDF5 file."""
    with open(path, "rb", buffering=0) as file:
        return bool(_superblock(file.fileno()))


def is_marked_as_open(file: int) -> bool:
    """HDF5 notes in a file that it has it open for writing, whether or not it takes a lock."""
    block = _superblock(file).ljust(_HEAD, b"\0")
    is_early = block[8] < 2  # by its version. HDF5 1.6 left 3 there in a closed file.
    return block[20] == 1 if is_early else bool(block[11] & 1)


def _superblock(file: int) -> bytes:
    """Its start, if it has one. A block of the user's, of 512 bytes doubled, may come first."""
    starts = itertools.chain([0], (512 << k for k in itertools.count()))
    found = itertools.takewhile(bool, (os.pread(file, _HEAD, start) for start in starts))
    return next((x for x in found if x.startswith(b"\x89HDF\r\n\x1a\n")), b"")


@functools.lru_cache(4096)
def _references(path: str, version: int) -> list[_Reference]:
    with opening(path):  # A failure is no answer, and so is not remembered.
        is_hdf5 = version and has_signature(path)
        return reader_process.call(list_references, path) if is_hdf5 else []


@functools.lru_cache(4096)
def _has(path: str, version: int, place: str) -> bool:
    with opening(path):
        return reader_process.call(_contains, path, place)


def _contains(path: str, place: str) -> bool:
    import h5py

    with h5py.File(path) as file:
        return place in file


def list_references(path: str) -> list[_Reference]:
    import h5py

    with open(path, "rb") as raw, h5py.File(raw) as file:  # A file object takes no lock.
        names: list[bytes] = []
        file.id.links.visit(names.append)
        return list(dict.fromkeys(x for name in names for x in _references_at(file.id, name)))


def _references_at(file: Any, name: bytes) -> Iterator[_Reference]:
    from h5py import h5d, h5l, h5o

    if (kind := file.links.get_info(name).type) == h5l.TYPE_EXTERNAL:
        target, place = map(os.fsdecode, file.links.get_val(name))
        yield _LINK, target, place
    elif kind == h5l.TYPE_HARD and isinstance(node := h5o.open(file, name), h5d.DatasetID):
        how = node.get_create_plist()
        for k in range(how.get_external_count()):
            yield _RAW, os.fsdecode(how.get_external(k)[0]), ""
        for k in range(how.get_virtual_count() if how.get_layout() == h5d.VIRTUAL else 0):
            yield _VIRTUAL, how.get_virtual_filename(k), how.get_virtual_dsetname(k)
