"""Saving arrays in the mesh's store, and loading them again on any mesh."""

import contextlib
import os
from collections.abc import Iterable, Mapping
from functools import partial
from typing import Any, SupportsIndex, cast

import numpy as np

from skerry.api.array import Array, Loaded
from skerry.api.calls import operation, program_among, publish, running, value_of
from skerry.api.placing import Placements, layout_for
from skerry.api.time_array import in_native_order, ticks_of, time_dtype, with_dtype
from skerry.driver import dry_run, operations
from skerry.driver.data import saving
from skerry.driver.mesh import Mesh
from skerry.io.store.cluster import store_at
from skerry.io.store.knowledge import Call
from skerry.layout import Layout


def init_store(path: str | os.PathLike[str]) -> None:
    """Begin a store in a folder, so that `sk.Mesh(store=path)` can save there.

    A folder needs this once, or `skerry store init`, since an empty one may only be a drive that is
    not mounted. Missing folders are made. A store that is there already is left as it is, and a dry
    run begins none.

    Parameters
    ----------
    path
        A folder or a URL, as `sk.Mesh` takes it for `store`.
    """
    with contextlib.closing(store_at(path, idle=True)) as store:
        if scope := dry_run.here():
            saving.imagine_begun(scope, store)
        else:
            store.begin()


def save(x: Array | Mapping[str, Array], name: str, *, copies: int | None = None) -> None:
    """Save an array, or a dict of arrays as one unit, in place of what had this name.

    It replaces a version that was there when the mesh opened, or that the mesh has saved or loaded.
    If another script has saved the name since, it raises `StoreError`, and keeps the arrays under a
    name that the error gives.

    When it returns, the data is synced to disk, on two machines if the store is their own disks.
    If it does not return, `load` gives the old version or the new one, whole.

    With `copies=3` it is on three machines, and outlives the loss of any two.
    """
    if copies is not None:
        if isinstance(copies, bool) or not isinstance(copies, SupportsIndex):
            raise TypeError(f"copies must be 2 or 3; got {copies!r}")
        copies = int(copies)
    items = (x, *x.values()) if isinstance(x, Mapping) else (x,)
    for item in items:
        _refuse_labels(item)  # here, since an operation is given only a DataArray's data
    if isinstance(x, Mapping) and None in x:
        raise TypeError("the keys of a saved dict must be strings; got None")
    given: Mapping[Any, Any] = x if isinstance(x, Mapping) else {None: x}
    arrays = {_plain(label): _bare(array) for label, array in given.items()}
    times = {label: dtype for label, array in arrays.items() if (dtype := time_dtype(array))}
    program, call = program_among(items), None
    if program and isinstance(name, str) and (store := program.owner._store):
        call = store.call(_plain(name))  # before the lock, which a recovery holds
    _save({label: ticks_of(array) for label, array in arrays.items()}, name, times, call, copies)


@operation
def _save(
    arrays: dict[Any, Any], name: str, times: saving.Times, call: Call | None, copies: int | None
) -> None:
    values = {label: value_of(array) for label, array in arrays.items()}
    if values:
        operations.program_of(list(values.values()))
    program, name = running(), _plain(name)
    if not (values and call) and (store := program.owner._store):  # No array has named the mesh.
        call = store.call(name)
    save = partial(saving.save, program, name, values, times, call, copies)
    if program.job and not dry_run.here():
        program.job.save(name, values, (times, copies), save)
    else:
        save()


def _bare(x: Any) -> Any:
    """The array in one of xarray's, and times in this machine's byte order."""
    return in_native_order(x.data if hasattr(type(x), "dims") else x)


def _refuse_labels(x: Any) -> None:
    """A save keeps only elements, and a dataset would pass for a dict of its data variables."""
    if not any(kind.__module__.startswith("xarray.") for kind in type(x).__mro__):
        return
    if lost := [name for name in ("coords", "attrs", "children") if getattr(x, name, None)]:
        raise TypeError(
            f"sk.save keeps only arrays, so the {' and '.join(lost)} of this {type(x).__name__} "
            f"would be lost. Write it with its to_zarr(), or save the arrays that you want, as "
            f"sk.save(ds.sst.data, name) or sk.save({{'sst': ds.sst.data, ...}}, name)"
        )


@operation
def load(
    name: str,
    *,
    placements: Placements | Mapping[str, Placements] = None,
    device: Mesh | None = None,
) -> Loaded:
    """The array, or dict of arrays, that was last saved under `name`.

    On machines' own disks, `"~ann/name"` is one that Ann has shared with you.

    Parameters
    ----------
    name
        The name in the mesh's store, such as "run-7/analysis".
    placements
        For a dict, either those of every array, or a dict with some of its keys.
    device
        The mesh to use, in place of the default one.
    """

    def choose(label: Any, shape: tuple[int, ...], dtype: np.dtype) -> Layout:
        asked = placements.get(label) if isinstance(placements, Mapping) else placements
        return layout_for(shape, dtype, asked)

    name = _plain(name)
    loaded = saving.load(running(), name, choose)
    arrays = {label: with_dtype(Array(value), dtype) for label, (value, dtype) in loaded.items()}
    if isinstance(placements, Mapping) and (unknown := placements.keys() - arrays.keys()):
        raise KeyError(f"{name!r} has no arrays called {sorted(unknown)}")
    return cast(Loaded, arrays.get(None, arrays))


@operation
def share(name: str, readers: str | Iterable[str], *, device: Mesh | None = None) -> None:
    """Let other people load one of your names, which they call `"~you/name"`.

    It holds for later saves under that name too. Only machines' own disks need it: in a folder or a
    bucket, the file permissions say who may read.

    Parameters
    ----------
    name
        The name in the mesh's store, such as "run-7/analysis".
    readers
        A user's name or several, in place of any before. `"*"` is everyone, and an empty list makes
        it private again.
    device
        The mesh to use, in place of the default one.
    """
    program, names = running(), [readers] if isinstance(readers, str) else list(readers)
    dry_run.check_write(program)
    if not program.owner.dry_run:
        saving.store_of(program).share(_plain(name), list(map(_plain, names)))
    dry_run.end_write(program)


def _plain(text: Any) -> Any:
    """NumPy's strings and an enum's members are strings too, but no message can hold them."""
    return str.__str__(text) if isinstance(text, str) else text


publish(globals())
