"""Another library's lazy array, such as one of Dask's, which workers read by slicing it."""

import io
import pickle
import sys
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from typing import Any

import numpy as np

from skerry.io.formats.base import ANYWHERE, File, Key
from skerry.io.formats.reading import packing
from skerry.io.formats.versions import NoVersion
from skerry.io.formats.zarr import stores
from skerry.io.formats.zarr.arrays import Snapshot

_MOST_CHUNKS = 2**18  # whose tasks are looked through
_GRAPHS = "dask._task_spec", "dask.blockwise", "dask.highlevelgraph"  # modules
# An adapter adds a context here, in which its library's reads are checked during `read_whole`.
# It is given the objects in Dask's graph.
checks: list[Callable[[list[Any]], AbstractContextManager[None]]] = []


class Sliced(File):
    """Nothing tells which files it reads, so it has no version. Times are read as their counts."""

    locations: tuple[str, ...] = (ANYWHERE,)
    is_relative = True

    def __init__(self, array: Any, grain: tuple[int, ...]) -> None:
        self.array, self.grain, self.shape = array, grain, tuple(array.shape)
        self.dtype = np.dtype(np.int64 if array.dtype.kind in "mM" else array.dtype)
        self.name = type(array).__name__

    def read(self, key: Key) -> np.ndarray:
        return numbers_of(self.array, key)

    def file_version(self, part: tuple[int, ...]) -> int:
        raise NoVersion(f"{self.name} has no version")


def numbers_of(array: Any, key: Key) -> np.ndarray:
    elements, dtype = _unmasked(array[key]), array.dtype
    if dtype.kind in "mM":
        return _as_numbers(elements.copy(), dtype)
    declared = elements.astype(dtype)
    if np.can_cast(elements.dtype, dtype) or np.array_equal(declared, elements, dtype.kind in "fc"):
        return declared
    raise TypeError(
        f"a lazy array says that it holds {dtype}, but gives {elements.dtype} values which that "
        f"cannot hold. Give it its true dtype"
    )


def _unmasked(elements: Any) -> np.ndarray:
    if np.ma.is_masked(elements):
        raise TypeError("a mask would be lost on the mesh; pass dask.array.ma.filled(x, np.nan)")
    return np.asarray(elements)


def read_whole(array: Any, compute: Callable[[Any], Any]) -> np.ndarray:
    """`compute` is for one of Dask's."""
    if _is_dasks(array):
        return _as_numbers(_unmasked(compute(array)), array.dtype)
    with _checked([array]):
        return _as_numbers(_unmasked(array), array.dtype)


def computed(arrays: list[Any], scheduler: str | None) -> Any:
    """Dask's graphs run together. With no `scheduler` a client has them, whose reads are unseen."""
    with _checked(arrays) as ready:
        return sys.modules["dask"].compute(*(ready if scheduler else arrays), scheduler=scheduler)


@contextmanager
def _checked(arrays: list[Any]) -> Iterator[list[Any]]:
    with ExitStack() as stack:
        pairs = [stack.enter_context(watched(array)) for array in arrays]
        for check in checks:
            stack.enter_context(check([x for _, held in pairs for x in held]))
        yield [array for array, _ in pairs]


@contextmanager
def watched(array: Any) -> Iterator[tuple[Any, list[Any]]]:
    """For a block that reads all of a lazy array, and must raise if a Zarr array behind it changes.
    It gives the array to read, and the objects in Dask's graph. Any parts that a Dask `Client`
    already holds are fetched from it."""
    held, snapshots = list[Any](), dict[int, Snapshot]()
    if _is_dasks(array):
        graph = array.dask
        layers = {name: _with_snapshots(x, held, snapshots) for name, x in graph.layers.items()}
        graph = type(graph)(layers, graph.dependencies)
        if futures := _futures_of(array):
            graph = dict(graph) | {x.key: (x.result,) for x in futures}
        array = type(array)(graph, array.name, array.chunks, meta=array._meta)
    yield array, held
    for snapshot in snapshots.values():
        stores.check_is_current(snapshot.opened)  # Dask decodes it as it was when it was opened.
        snapshot.check()


def objects_in(array: Any) -> list[Any]:
    """Those that the tasks of a Dask array hold, such as the arrays that they read."""
    held = list[Any]()
    for layer in array.dask.layers.values():
        _without_objects(layer, held)
    return list({id(x): x for x in held}.values())


def reads_files(array: Any) -> bool:
    """Whether a Dask array's tasks hold a lazy array of zarr's or xarray's, which can change."""
    kinds = {type(x) for x in objects_in(array) if hasattr(type(x), "__array__")}
    return any(kind.__module__ in ("zarr.core.array", "xarray.core.indexing") for kind in kinds)


def has_separate_chunks(array: Any) -> bool:
    """Whether workers can share out a Dask array's chunks, and still run each task once."""
    from dask.core import flatten, get_dependencies, istask

    is_even = all(set(x[:-1]) <= {max(x)} for x in array.chunks)
    if not is_even or array.npartitions > _MOST_CHUNKS or _futures_of(array):
        return False
    graph, owners = dict(array.dask), dict[Any, Any]()
    for chunk in flatten(array.__dask_keys__()):  # type: ignore[no-untyped-call]
        needed = [chunk]
        while needed:
            if (key := needed.pop()) in owners and istask(graph[key]):  # type: ignore[no-untyped-call]
                if owners[key] != chunk:
                    return False
            else:
                owners[key] = chunk
                needed += get_dependencies(graph, key)
    return True


def _is_dasks(array: Any) -> bool:
    return isinstance(array, getattr(sys.modules.get("dask.array"), "Array", ()))


def _futures_of(array: Any) -> list[Any]:
    distributed = sys.modules.get("distributed")
    return distributed.futures_of(array) if distributed else []


def _without_objects(layer: Any, held: list[Any]) -> bytes:
    """A pickle of a layer of a graph, whose objects go into `held`. Pickling finds them wherever
    Dask has put them, and copies only Dask's structure."""

    class Pickler(pickle.Pickler):
        def persistent_id(self, x: Any) -> int | None:
            if type(x) in (tuple, list, dict, str, int) or str(type(x).__module__) in _GRAPHS:
                return None
            held.append(x)
            return len(held) - 1

    Pickler(pickled := io.BytesIO(), pickle.HIGHEST_PROTOCOL).dump(layer)
    return pickled.getvalue()


def _with_snapshots(layer: Any, held: list[Any], snapshots: dict[int, Snapshot]) -> Any:
    """A layer, with zarr's own arrays read beneath their caches. Its objects go into `held`."""
    start, zarr = len(held), sys.modules.get("zarr")

    class Unpickler(pickle.Unpickler):
        def persistent_load(self, number: int) -> Any:
            return snapshots[id(x)].array if id(x := held[number]) in snapshots else x

    pickled = _without_objects(layer, held)
    found = {id(x): x for x in held[start:] if zarr and type(x) is zarr.Array}
    snapshots.update({key: Snapshot(x) for key, x in found.items() if key not in snapshots})
    return Unpickler(io.BytesIO(pickled)).load() if found else layer


def _as_numbers(elements: np.ndarray, dtype: np.dtype) -> np.ndarray:
    if dtype.kind in "mM":
        return packing.exact_times(elements, dtype).view(np.int64)
    return elements
