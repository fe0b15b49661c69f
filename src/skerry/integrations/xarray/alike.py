"""`open_mfdataset` of NetCDF files that are alike, as an archive's are.

xarray takes milliseconds over each file, on the driver. So it opens only the first of each kind,
the *model*. The workers read every header, and each other file's dataset is a copy of its model's,
with what differs put in. See journal/opening-many-files.md.
"""

import contextlib
import itertools
import math
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from contextvars import ContextVar
from copy import deepcopy
from typing import Any, NamedTuple

from xarray import Dataset, IndexVariable, Variable, conventions
from xarray.indexes import PandasIndex

from skerry.api import files
from skerry.api.array import Array
from skerry.api.chunks import labels_of, set_labels
from skerry.api.lazy import marked
from skerry.io.formats import versions
from skerry.io.formats.base import File
from skerry.io.formats.netcdf.headers import Header, Question, entry_in
from skerry.io.formats.netcdf.reader import NetcdfFile
from skerry.io.formats.zarr.stores import DECODING
from skerry.net import values

FEWEST = 8  # files
_LOT = 256  # headers that each worker reads at a time
_TELLING = frozenset(
    {*DECODING, *conventions.CF_RELATED_DATA}
    | {"_Encoding", "coordinates", "dtype", "least_significant_digit"}
)
_DECODERS = "mask_and_scale", "decode_times", "decode_timedelta", "concat_characters", "use_cftime"
_OPTIONS = {
    *_DECODERS,
    *("cache", "chunked_array_type", "chunks", "decode_cf", "decode_coords", "drop_variables"),
    *("engine", "from_array_kwargs", "inline_array", "lock"),
}


class _Model(NamedTuple):
    dataset: Any
    header: Header
    files: dict[str, NetcdfFile]  # behind the variables that are on the mesh


class Opening:
    """One call of `open_mfdataset`, which opens `paths` in order, and all in the same way."""

    def __init__(self, paths: Sequence[str]) -> None:
        self._left = deque(paths)
        self._headers: dict[str, Header | None] = {}
        self._models: dict[bytes, _Model] = {}  # by kind
        self._asking: tuple[Question, Any] | None = None  # and of which mesh
        self._files: dict[str, NetcdfFile] = {}
        self._being_written = versions.being_written()

    def note(self, file: File) -> None:
        """The file that xarray is opening has this variable, which goes to a mesh whole."""
        if isinstance(file, NetcdfFile):
            self._files[file.variable] = file

    def open(self, path: Any, options: Mapping[str, Any], by_xarray: Callable[[], Any]) -> Any:
        """`preprocess` comes after the last path, and may open any of them in another way."""
        is_next = isinstance(path, str) and self._left and self._left[0] == path
        if not (is_next and self._left.popleft() and options.keys() <= _OPTIONS):
            return by_xarray()
        if versions.is_among(path, self._being_written):
            return by_xarray()
        header = self._header_of(path)
        if header and (model := self._models.get(header.kind)):
            with contextlib.suppress(_Unlike):
                return _copy_of(model, header, path, options)
        self._files = {}
        opened = by_xarray()
        if isinstance(opened, Dataset) and self._files and _on_mesh(opened) == set(self._files):
            self._consider(opened, path)
        return opened

    def _header_of(self, path: str) -> Header | None:
        if self._asking and path not in self._headers:
            question, mesh = self._asking
            lot = [path, *itertools.islice(self._left, _LOT * math.prod(mesh.shape) - 1)]
            self._headers = dict.fromkeys(lot) | files.read_headers(lot, question, mesh)
        return self._headers.get(path)

    def _consider(self, opened: Any, path: str) -> None:
        """Take it for a model, if its header is of the very file that xarray has described."""
        name, file = next(iter(self._files.items()))
        question = Question(frozenset(opened.variables.keys() - self._files.keys()), _TELLING)
        self._asking = self._asking or (question, opened.variables[name].data.mesh)
        header = self._header_of(path)
        if not header or question != self._asking[0] or file.survey().item() != header.version:
            return
        if all(_is_understood(opened, name, header) for name in header.variables):
            self._models.setdefault(header.kind, _Model(_apart(opened), header, self._files))


current: ContextVar[Opening | None] = ContextVar("opening", default=None)


class _Unlike(Exception):
    """xarray must open this file itself."""


def _on_mesh(dataset: Dataset) -> set[Any]:
    return {name for name, x in dataset.variables.items() if isinstance(x._data, Array)}


def _apart(dataset: Any) -> Any:
    """A copy that shares nothing which `preprocess` could change in place."""
    copy = dataset.copy()
    for x in (copy, *copy.variables.values()):
        x.attrs, x.encoding = deepcopy(x.attrs), deepcopy(x.encoding)
    for name in copy.variables.keys() - _on_mesh(copy) - copy.xindexes.keys():
        copy.variables[name]._data = copy.variables[name].values.copy()
    return copy


def _is_understood(opened: Dataset, name: str, header: Header) -> bool:
    """Whether we know of all that this variable's attributes have done to the dataset."""
    stored = entry_in(header.variables[name]).attributes.keys()
    if name not in opened.variables:  # It was dropped, but its bounds would still take its units.
        return "bounds" not in stored
    shown = opened.variables[name].attrs.keys()
    return shown <= stored <= _TELLING | shown  # Bounds may show the units of their dates.


def _copy_of(model: _Model, header: Header, path: str, options: Mapping[str, Any]) -> Any:
    given, entries = model.dataset.variables, header.variables
    changed = {name for name in given if entries[name] != model.header.variables[name]}
    decoded = _decoded(model, header, changed - model.files.keys(), options)
    arrays = _arrays(model, header, path, options.get("from_array_kwargs") or {})
    variables, indexes = {}, dict(model.dataset._indexes)
    for name, like in given.items():
        attributes, encoding = deepcopy((like.attrs, like.encoding | {"source": path}))
        data: Any = arrays.get(name, like._data)
        if name in decoded:
            own = decoded[name]
            attributes, encoding = _updated(attributes, own.attrs), _updated(encoding, own.encoding)
            data = own._data
        elif name in changed:
            attributes = _updated(attributes, entry_in(entries[name]).attributes)
        elif name not in arrays and name not in indexes:
            data = like.values.copy()  # `preprocess` may write to it.
        variables[name] = type(like)(like.dims, data, attributes, encoding, fastpath=True)
        if name in decoded and name in indexes:
            indexes[name] = PandasIndex(data.array, name, data.dtype)
            variables |= indexes[name].create_variables({name: variables[name]})
    attributes = _updated(model.dataset.attrs, values.decode(header.attributes))
    encoding = deepcopy(model.dataset.encoding) | {"source": path}
    copy = model.dataset._replace(variables, attrs=attributes, indexes=indexes, encoding=encoding)
    copy.set_close(bool)  # It has no file open, but `open_mfdataset` will call this.
    return copy


def _updated(old: Mapping[Any, Any], new: Mapping[Any, Any]) -> dict[Any, Any]:
    return {name: deepcopy(new.get(name, x)) for name, x in old.items()}


def _decoded(
    model: _Model, header: Header, names: set[str], options: Mapping[str, Any]
) -> dict[Any, Any]:
    """Some variables that stay on the driver. Dates go with their bounds, which share units."""
    given = model.dataset.variables
    for name in given.keys() - model.files.keys():
        bounds = given[name].attrs.get("bounds", given[name].encoding.get("bounds"))
        if isinstance(bounds, str) and bounds in given and names & {name, bounds}:
            names = (names | {name, bounds}) - model.files.keys()
    decoders = {name: options[name] for name in _DECODERS if options.get(name) is not None}
    if options.get("decode_cf") is False:
        decoders = dict.fromkeys(_DECODERS, False)
    try:
        raw = {name: Variable(*entry_in(header.variables[name])) for name in names}
        lazy, *_ = conventions.decode_cf_variables(raw, {}, decode_coords=False, **decoders)
        decoded = {
            name: x.to_index_variable() if isinstance(given[name], IndexVariable) else x.load()
            for name, x in lazy.items()
        }
    except Exception:  # xarray will say so in its own words.
        raise _Unlike from None
    if any((x.dims, x.dtype) != (given[k].dims, given[k].dtype) for k, x in decoded.items()):
        raise _Unlike
    return decoded


def _arrays(model: _Model, header: Header, path: str, how: Mapping[str, Any]) -> dict[str, Array]:
    arrays = {}
    for name, file in model.files.items():
        like, clone = model.dataset.variables[name]._data, file.clone(path, *header[:2])
        array = files.from_file(clone, how.get("placements"), like.mesh)
        arrays[name] = marked(
            set_labels(array, labels) if any(labels := labels_of(like)) else array
        )
    return arrays
