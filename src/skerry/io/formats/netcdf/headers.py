"""The headers of many NetCDF files, which the workers read side by side.

An archive repeats nearly all of its header in each file. So a variable's entry stays encoded: equal
ones are sent once, and the driver compares bytes.
"""

import contextlib
import hashlib
import math
from collections.abc import Collection, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from skerry.errors import StoreError
from skerry.io.formats import versions
from skerry.io.formats.base import location_of_file
from skerry.io.formats.netcdf import classic, hdf5_sources, reader
from skerry.io.formats.reading import reader_process, timeouts
from skerry.net import values
from skerry.plan.steps import Task, acting
from skerry.units import MiB
from skerry.worker.context import Worker

_MOST_VALUES = 2**20  # of one variable
_LONGEST_REPLY = 4 * MiB  # A worker reads no more files once it has this much.


class Question(NamedTuple):
    with_values: frozenset[str]  # the variables whose elements are wanted too
    telling: frozenset[str]  # the attributes that say how to decode a variable


class Header(NamedTuple):
    """Files of one `kind` differ only in their values, in attributes that are not `telling`, and in
    the dates from which the variables `with_values` count."""

    version: int
    location: str
    kind: bytes
    attributes: bytes
    variables: dict[str, bytes]


class Entry(NamedTuple):
    dims: tuple[str, ...]
    elements: np.ndarray | None
    attributes: dict[str, Any]


def entry_in(encoded: bytes) -> Entry:
    return Entry(*values.decode(encoded))


@acting
def _read_share(worker: Worker, _: object, paths: Sequence[str], question: Question) -> None:
    """A file that is unusual in any way is left out, for the driver to open as it would alone."""
    numbers, headers, nbytes = dict[bytes, int](), {}, 0
    for path in paths[worker.rank :: math.prod(worker.mesh)]:
        worker.cancellation_point()
        worker.note_work()
        try:
            found = timeouts.unless_silent(
                path, partial(_steadily, path, question), worker.note_work
            )
        except StoreError as silence:
            worker.reply = str(silence)
            return
        if found:
            version, kind, attributes, variables = found
            nbytes += len(attributes) + sum(len(x) for x in variables.values() if x not in numbers)
            if nbytes > _LONGEST_REPLY:
                break
            brief = {name: numbers.setdefault(x, len(numbers)) for name, x in variables.items()}
            headers[path] = version, kind, attributes, brief
    worker.reply = list(numbers), headers


def _steadily(path: str, question: Question) -> tuple[int, bytes, bytes, dict[str, bytes]] | None:
    with contextlib.suppress(Exception):
        version = versions.of_path(path)
        if (found := reader_process.call(_read, path, question)) and version == versions.of_path(
            path
        ):
            return version, *found
    return None


READ = Task(_read_share, replies=True, alone=True)


def look_at(paths: Sequence[str]) -> dict[str, tuple[int, str]]:
    """The version and the location of each that this process can see."""
    seen = {}
    for path in paths:
        with contextlib.suppress(OSError, ValueError):
            if (version := versions.of_path(path)) > versions.EMPTY:
                seen[path] = version, location_of_file(path)
    return seen


def headers_in(replies: Collection[Any], seen: dict[str, tuple[int, str]]) -> dict[str, Header]:
    """Of the files that were the same for a worker as for `look_at`."""
    if silence := next((x for x in replies if isinstance(x, str)), None):
        raise StoreError(silence)
    return {
        path: Header(*seen[path], kind, attributes, {name: table[k] for name, k in brief.items()})
        for table, headers in replies
        for path, (version, kind, attributes, brief) in headers.items()
        if version == seen[path][0]
    }


def _read(path: str, question: Question) -> tuple[bytes, bytes, dict[str, bytes]] | None:
    classic.check_length(path)
    if hdf5_sources.has_signature(path) and hdf5_sources.list_references(path):
        return None
    with reader.open_raw(path) as file:
        file.set_auto_chartostring(False)
        sizes = [(name, len(dim), dim.isunlimited()) for name, dim in file.dimensions.items()]
        shared, variables = vars(file), {}
        kind: list[Any] = [file.data_model, sizes, _outline(shared, question.telling)]
        for name, x in file.variables.items():
            is_wanted, attributes, dims = name in question.with_values, vars(x), x.dimensions
            if not isinstance(x.datatype, np.dtype) or (is_wanted and x.size > _MOST_VALUES):
                return None
            outline, elements = _outline(attributes, question.telling), None
            if is_wanted:
                elements = reader.elements(x, tuple(slice(0, size, 1) for size in x.shape))
                if isinstance(units := outline.get("units"), str) and " since " in units:
                    outline["units"] = ("since",)
            kind.append((name, dims, x.dtype.str, x.chunking(), repr(x.filters()), outline))
            variables[name] = values.encode((dims, elements, attributes))
        return hashlib.sha256(values.encode(kind)).digest(), values.encode(shared), variables


def _outline(attributes: dict[str, Any], telling: Collection[str]) -> dict[str, Any]:
    return {name: x if name in telling else None for name, x in attributes.items()}
