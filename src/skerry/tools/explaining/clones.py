"""Stand-ins on a dry-run mesh for real arrays, which are only ever read here."""

import copy
import sys
import weakref
from collections.abc import Iterator
from typing import Any

from skerry.api import chunks
from skerry.api.array import Array
from skerry.api.handle import Family, Handle
from skerry.api.random.generator import Generator
from skerry.api.time_array import TimeArray, with_dtype
from skerry.driver.data.sources import Opened
from skerry.driver.mesh import Mesh
from skerry.driver.program.graph import Node, Value
from skerry.driver.program.program import Program
from skerry.driver.unfinished import copy_to
from skerry.tools.explaining.recorder import Recorder


class Clones:
    """A clone has its original's layout, views and pending steps, so it plans the same."""

    def __init__(self) -> None:
        self.recorders: dict[Program, Recorder] = {}
        self._arrays: dict[int, tuple[Handle, Handle]] = {}
        self._values = weakref.WeakKeyDictionary[Value, weakref.ref[Value]]()
        self._nodes: dict[Node, Node] = {}
        self._generators: dict[Generator, Generator] = {}
        self._objects: dict[int, Any] = {}  # copies of xarray's
        self._files: dict[Opened, Opened] = {}

    def of(self, x: Any) -> Any:
        """`x`, with every array and mesh in it replaced."""
        if isinstance(x, TimeArray):
            return with_dtype(self.of(x.ticks), x.dtype)
        if isinstance(x, Generator):  # a draw would use up one of its keys
            return self._generators.setdefault(x, copy.deepcopy(x))
        if isinstance(x, Handle) and not _is_standing_in(x._program):
            if id(x) not in self._arrays:
                with x._program.lock:
                    self._add_family(x)
            return self._arrays[id(x)][1]
        if isinstance(x, Mesh):
            return self.program(x._program).owner
        if type(x) in (list, tuple):
            return type(x)(map(self.of, x))
        if type(x) is dict:
            return {key: self.of(item) for key, item in x.items()}
        return self._of_subclass(x) if isinstance(x, (list, tuple, dict)) else x

    def of_argument(self, x: Any) -> Any:
        """The function may also assign to the variables of xarray's objects, so it gets copies."""
        xarray = sys.modules.get("xarray")
        kinds = (xarray.Dataset, xarray.DataArray, xarray.DataTree) if xarray else ()
        if isinstance(x, kinds):
            return self._objects.setdefault(id(x), x.copy(deep=False))
        if type(x) in (list, tuple):
            return type(x)(map(self.of_argument, x))
        if type(x) is dict:
            return {key: self.of_argument(item) for key, item in x.items()}
        return self.of(x)

    def _of_subclass(self, x: Any) -> Any:
        """Its constructor may take anything, so that is not called."""
        items = list(x.items() if isinstance(x, dict) else enumerate(x))
        clones = [self.of(item) for _, item in items]
        if all(clone is item for clone, (_, item) in zip(clones, items, strict=True)):
            return x
        if isinstance(x, tuple):
            return tuple.__new__(type(x), clones)
        container = copy.copy(x)
        for (key, _), clone in zip(items, clones, strict=True):
            container[key] = clone
        return container

    def program(self, real: Program) -> Recorder:
        if isinstance(real, Recorder) and _is_standing_in(real):
            return real
        if real not in self.recorders:
            mesh = Mesh(real.mesh, dry_run=True, sandbox=False)
            mesh._program = self.recorders[real] = Recorder(real)
            mesh._program.owner, mesh._store = mesh, real.owner._store
            mesh._owns_store, mesh._declared = False, real.owner._declared
        return self.recorders[real]

    def _add_family(self, x: Handle) -> None:
        family = Family(self._value(x._family.root)) if x._family else None
        for member in x._relatives() or [x]:
            clone = Array.__new__(Array)
            for slot in set(Handle.__slots__) - {"__weakref__"}:
                setattr(clone, slot, getattr(member, slot))
            chunks.alike(clone, member)
            clone._program, clone._family, clone._copies = self.program(x._program), None, None
            if member._value is not None:
                clone._value = self._value(member._value)
            if family and x._family:
                family.join(clone)
                family.doubtful = x._family.doubtful
            self._arrays[id(member)] = member, clone

    def _value(self, real: Value) -> Value:
        if real in self._values and (known := self._values[real]()):
            return known
        program = self.program(real.program)
        clone = Value(program, copy_to(program, real.node, self._nodes))
        self._values[real] = weakref.ref(clone)
        clone.origin, clone.other_way = real.origin, self._part(real.other_way)
        if real.deferred:
            clone.deferred = copy.copy(real.deferred)
            vars(clone.deferred).update({k: self._part(x) for k, x in vars(real.deferred).items()})
        program.has_deferred |= real.program.has_deferred
        return clone

    def _part(self, x: Any) -> Any:
        """Something that a deferred value keeps."""
        if isinstance(x, Value):
            return self._value(x)
        if isinstance(x, Opened):
            if x not in self._files:
                clone = self._files[x] = copy.copy(x)
                clone.program, clone.kept = self.program(x.program), self._part(x.kept)
                clone.held = weakref.WeakValueDictionary()
            return self._files[x]
        return tuple(map(self._part, x)) if type(x) is tuple else x


def _is_standing_in(program: Program) -> bool:
    """One that a job has kept from an earlier explanation gets a clone, as a real one does."""
    return isinstance(program, Recorder) and not program.has_ended


def arrays_in(x: Any) -> Iterator[Handle]:
    if isinstance(x, Handle):
        yield x
    elif isinstance(x, (list, tuple, dict)):
        for item in x.values() if isinstance(x, dict) else x:
            yield from arrays_in(item)
