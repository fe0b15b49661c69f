"""What a NetCDF file holds for some variables, in brief, to tell later if it has been written over.

The libraries replace a file by emptying it, so that keeps its inode. And its times also change when
a variable or a group is only added, which does a template no harm.
"""

import contextlib
import itertools
import re
import zlib
from collections.abc import Iterable, Iterator
from typing import Any, BinaryIO

import numpy as np

from skerry.io.formats.netcdf import classic
from skerry.io.formats.publishing import publish_steps
from skerry.system.signals import held_back
from skerry.units import MiB

_BLOCK = 4 * MiB
# h5py may be missing, and the rest are what a file that is half written raises.
_UNREADABLE = ImportError, OSError, RuntimeError, ValueError, LookupError
_OF_TIME = re.compile(r" since |'(day|hour|minute|(milli|micro|nano)?second)s'")  # within a repr
_Described = tuple[str, Any, Iterable[tuple[int, int]]]  # a path, a form, and its bytes


def digests(path: str, variables: Iterable[str]) -> dict[str, Any]:
    """Of the variables at these paths in the file, and of their coordinates. Those that cannot be
    read are left out. It goes round any library's open handle, which would answer from memory."""
    describe, found = _in_netcdf_3 if is_classic(path) else _in_hdf5, list[_Described]()
    with open(path, "rb") as file:
        # What a signal's handler raises must not be taken for a fault of the file.
        with held_back(), contextlib.suppress(*_UNREADABLE):
            found += describe(file, variables)
        return {name: (form, _checksum(file, spans)) for name, form, spans in found}


def chunks_of(path: str, variable: str) -> tuple[int, ...] | None:
    """Those of a variable of NetCDF 4, which may have none. None if it cannot be read."""
    with contextlib.suppress(*_UNREADABLE), open(path, "rb") as file:
        import h5py

        with h5py.File(file) as root:
            return tuple(getattr(root[variable], "chunks", None) or ())
    return None


def is_classic(path: str) -> bool:
    with open(path, "rb") as file:
        return file.read(4) in classic.MAGICS


def _in_netcdf_3(file: BinaryIO, variables: Iterable[str]) -> Iterator[_Described]:
    stored = classic.variables_in(file)
    names = [name for path in variables if (name := path.lstrip("/")) in stored]
    axes = {axis for name in names for axis in stored[name].dimensions if axis in stored}
    for name in sorted({*names, *axes}):
        x = stored[name]
        form = x.dimensions, x.size, _meaning(x.attributes, name in axes)
        yield f"/{name}", form, zip(x.starts, itertools.repeat(x.size))


def _in_hdf5(file: BinaryIO, variables: Iterable[str]) -> Iterator[_Described]:
    import h5py

    with h5py.File(file) as root:
        stored = {x: root[x] for x in variables if isinstance(root.get(x), h5py.Dataset)}
        axes = {axis.name: axis for x in stored.values() for dim in x.dims for axis in dim.values()}
        for name, x in (stored | axes).items():
            if x.dtype.kind != "O":  # Strings are pointers, which change as they are written again.
                yield name, (x.maxshape, x.dtype.str, _meaning(x.attrs, name in axes)), _spans_of(x)


def _meaning(attributes: Any, is_axis: bool) -> str:
    """The values that are yet to be written have already been encoded as the template says. Other
    units than those of time play no part in that, and a script may still correct them."""
    given = {name: _text_of(attributes.get(name)) for name in classic.MEANING}
    if is_axis:
        return repr([given["units"], given["calendar"]])
    if not _OF_TIME.search(given["units"]):
        del given["units"], given["calendar"]
    if "missing_value" not in attributes:  # For older readers, one may be added that is the same.
        given["missing_value"] = given["_FillValue"]
    return repr(given)


def _text_of(attribute: Any) -> str:
    """h5netcdf stores text as a string, and netCDF4 may write the same again as characters."""
    items = np.ravel(attribute).tolist()
    return repr([x.encode(errors="surrogateescape") if isinstance(x, str) else x for x in items])


def _spans_of(dataset: Any) -> list[tuple[int, int]]:
    """A variable that has yet to be written has none, so a large template costs nothing to read."""
    if not (size := dataset.id.get_storage_size()):
        return []
    if dataset.chunks is None:
        return [] if (start := dataset.id.get_offset()) is None else [(start, size)]
    chunks: list[Any] = []
    dataset.id.chunk_iter(chunks.append)
    return [(x.byte_offset, x.size) for x in sorted(chunks)]


def _checksum(file: BinaryIO, spans: Iterable[tuple[int, int]]) -> tuple[int, int]:
    total = checksum = 0
    for start, size in spans:
        file.seek(start)
        for done in range(0, size, _BLOCK):
            publish_steps.check_is_wanted()
            checksum = zlib.crc32(file.read(min(_BLOCK, size - done)), checksum)
        total += size
    return total, checksum
