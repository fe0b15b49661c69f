"""Saving arrays in the mesh's store, and loading them again on any mesh."""

import contextlib
import os
import sys
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from typing import Any, Protocol, SupportsIndex, TypeGuard, cast

import msgspec
import numpy as np

from skerry.api import foreign_arrays
from skerry.api.array import Array, Loaded
from skerry.api.calls import operation, program_among, publish, running, value_of
from skerry.api.functions.creation import asarray
from skerry.api.placing import Placements, layout_for
from skerry.api.time_array import in_native_order, ticks_of, time_dtype, with_dtype
from skerry.api.wrappers import is_dasks
from skerry.driver import current, dry_run, operations
from skerry.driver.data import saving
from skerry.driver.data.labelled import Description
from skerry.driver.mesh import Mesh
from skerry.io.store.cluster import store_at
from skerry.io.store.format.labels import Labels
from skerry.io.store.knowledge import Call, telling_refusals
from skerry.layout import Layout


class _Labelled(Protocol):
    """xarray's `Dataset` or `DataArray`."""

    @property
    def coords(self) -> Any: ...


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


def save(
    x: Array | Mapping[str, Array] | _Labelled, name: str, *, copies: int | None = None
) -> None:
    """Save an array, a dict of arrays, a `Dataset` or a `DataArray`, as one unit under a name.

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
    call, description = _call(x, name), None
    if _is_labelled(x):
        from skerry.api.datasets import conversion

        x, description = conversion.taken_apart(x)
    items = (x, *x.values()) if isinstance(x, Mapping) else (x,)
    for item in items:
        _refuse_labels(item)  # here, since an operation is given only a DataArray's data
    if isinstance(x, Mapping) and None in x:
        raise TypeError("the keys of a saved dict must be strings; got None")
    given: Mapping[Any, Any] = x if isinstance(x, Mapping) else {None: x}
    arrays = {_plain(label): _bare(array) for label, array in given.items()}
    with telling_refusals():
        _save(arrays, name, call, copies, description)


def _is_labelled(x: object) -> TypeGuard[Any]:
    xarray = sys.modules.get("xarray")
    return xarray is not None and isinstance(x, (xarray.Dataset, xarray.DataArray))


def _call(x: Any, name: str) -> Call | None:
    """Take a save's place in the order. That must come before anything is read or computed for it,
    and before the mesh's lock, which a recovery holds."""
    if _is_labelled(x):
        parts = x.variables if hasattr(type(x), "data_vars") else {None: x, **x.coords.variables}
    else:
        parts = x if isinstance(x, Mapping) else {None: x}
    program = program_among(map(foreign_arrays.held_by, parts.values()))
    mesh = program.owner if program else current.innermost() or current.newest()
    return (
        mesh._store.call(_plain(name)) if mesh and mesh._store and isinstance(name, str) else None
    )


@operation
def _save(
    arrays: dict[Any, Any],
    name: str,
    call: Call | None,
    copies: int | None,
    description: Description | None,
) -> None:
    # Only now have other libraries' arrays been computed, perhaps in other dtypes than they stated.
    arrays = {k: in_native_order(asarray(x) if is_dasks(x) else x) for k, x in arrays.items()}
    times = {label: dtype for label, x in arrays.items() if (dtype := time_dtype(x))}
    values = {label: value_of(ticks_of(x)) for label, x in arrays.items()}
    if values:
        operations.program_of(list(values.values()))
    program, name = running(), _plain(name)
    if (store := program.owner._store) and not (call and call.knowledge is store.knowledge):
        call = store.call(name)  # The default mesh has changed since the call.
    save = partial(saving.save, program, name, values, times, call, copies, description)
    if program.job and not dry_run.here():
        labels = msgspec.json.encode(description.labels if description else None)
        program.job.save(name, values, (times, copies, labels), save)
    else:
        save()


def _bare(x: Any) -> Any:
    """The array in one of xarray's, and times in this machine's byte order."""
    return in_native_order(x.data if hasattr(type(x), "dims") else x)


def _refuse_labels(x: Any) -> None:
    """Refuse a tree, a bare variable or a dict's entry that has labels, which would be lost."""
    if not any(kind.__module__.startswith("xarray.") for kind in type(x).__mro__):
        return
    lost = [name for name in ("coords", "attrs", "children") if getattr(x, name, None)]
    if lost := lost or ["dimensions"] * hasattr(x, "children"):
        raise TypeError(
            f"the {' and '.join(lost)} of this {type(x).__name__} would be lost, since sk.save "
            f"keeps those only of one Dataset or DataArray. Make one, as with "
            f"xr.Dataset({{'sst': sst, ...}}), or write a tree with its to_zarr()"
        )


def load(
    name: str,
    *,
    placements: Placements | Mapping[str, Placements] = None,
    device: Mesh | None = None,
) -> Loaded:
    """The array, dict, `Dataset` or `DataArray` that was last saved under `name`.

    On machines' own disks, `"~ann/name"` is one that Ann has shared with you.

    Parameters
    ----------
    name
        The name in the mesh's store, such as "run-7/analysis".
    placements
        For a dict or a dataset, either those of every array but the coordinates, or a dict with
        some of their names.
    device
        The mesh to use, in place of the default one.
    """
    arrays, description, note_seen = _load(name, placements=placements, device=device)
    if description is None:
        loaded = arrays.get(None, arrays)
    else:
        from skerry.api.datasets import conversion

        loaded = conversion.put_together(arrays, description)
    note_seen()
    return cast(Loaded, loaded)


@operation
def _load(
    name: str, *, placements: Placements | Mapping[str, Placements], device: Mesh | None
) -> tuple[dict[Any, Array], Description | None, Callable[[], object]]:
    def choose(labels: Labels | None, key: Any, shape: tuple[int, ...], dtype: np.dtype) -> Layout:
        if isinstance(placements, Mapping):
            return layout_for(shape, dtype, placements.get(key))
        own = labels.variables[key] if labels else None
        is_data = not (own and (own.is_coordinate or own.is_for_driver))
        return layout_for(shape, dtype, placements if is_data else None)

    name = _plain(name)
    loaded, description, note_seen = saving.load(running(), name, lambda x: partial(choose, x))
    arrays = {label: with_dtype(Array(value), dtype) for label, (value, dtype) in loaded.items()}
    if isinstance(placements, Mapping) and (unknown := placements.keys() - arrays.keys()):
        raise KeyError(f"{name!r} has no arrays called {sorted(unknown)}")
    return arrays, description, note_seen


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
