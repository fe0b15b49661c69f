"""Taking a `Dataset` or `DataArray` apart for a save, and putting it together after a load.

This module imports xarray, so it is imported only when such an object is met.
"""

import json
from collections.abc import Mapping
from typing import Any

import numpy as np
import xarray as xr
from xarray.indexes import PandasIndex

from skerry.api import dtype_metadata
from skerry.api.array import Array
from skerry.api.datasets import attributes, elements
from skerry.api.time_array import in_native_order
from skerry.api.wrappers import is_dasks, refuse
from skerry.driver.data.labelled import Description
from skerry.io.store.format.labels import MOST_ATTRIBUTES, Labels, Variable
from skerry.io.store.format.zarr3 import member_name
from skerry.io.store.versions import Label
from skerry.units import format_bytes

# These encodings describe the file that a variable came from, and would be untrue of a save.
_OF_THE_SOURCE = {
    *("source", "original_shape", "preferred_chunks", "chunks", "shards", "chunksizes"),
    *("compressors", "filters", "serializer"),
}
# These decide the values that a later writer gives its file. Any other only advises it.
_OF_THE_VALUES = {"dtype", "_FillValue", "missing_value", "scale_factor", "add_offset"}
_OF_THE_VALUES |= {"units", "calendar", "_Unsigned", "_Encoding"}


def taken_apart(x: xr.Dataset | xr.DataArray) -> tuple[dict[str, Any], Description]:
    """Return the arrays of numbers or times to save, and the description of all else."""
    whole: dict[str, Any] = {"indexes": _indexed(x), "variables": {}}
    if isinstance(x, xr.DataArray):
        label = x.name if isinstance(x.name, str) else "data"
        while label in x.coords or label in x.dims:
            label += "_data"
        whole["array"] = label, attributes.exact(x.name)
        x = x.to_dataset(name=label)
    for name in (*x.variables, *x.dims):
        if not isinstance(name, str):
            raise TypeError(f"a save's variables and dimensions need strings for names: {name!r}")
    arrays, variables = dict[str, Any](), dict[str, Variable]()
    for name, variable in x.variables.items():
        name = str.__str__(name)
        try:
            arrays[name], variables[name], whole["variables"][name] = _encoded(x, name, variable)
        except (TypeError, elements.Altered) as error:
            kind = TypeError if isinstance(error, TypeError) else ValueError
            raise kind(f"cannot save the variable {name!r}: {error}") from None
    whole |= _metadata(x)
    shown = attributes.for_zarr(x.attrs)
    if others := [member_name(str(name)) for name in x.coords if name not in x.dims]:
        shown["coordinates"] = " ".join(others)
    labels = Labels(json.dumps(shown), variables, json.dumps(whole))
    _check_size(labels)
    held: Any = {name: arrays[name] for name, own in variables.items() if own.is_for_driver}
    return arrays, Description(labels, held)


def put_together(arrays: Mapping[Label, Array], description: Description) -> Any:
    """Return the object that was given to `taken_apart`, around its loaded arrays."""
    labels, held = description
    whole, variables, indexes = json.loads(labels.xarray), dict[Any, Any](), dict[Any, Any]()
    for name, own in whole["variables"].items():
        variables[name] = variable = _decoded(held[name] if name in held else arrays[name], own)
        if name in whole["indexes"]:
            indexes[name] = PandasIndex.from_variables({name: variable}, options={})
            variables |= indexes[name].create_variables({name: variable})
    coords = {name: variables.pop(name) for name, x in labels.variables.items() if x.is_coordinate}
    x = xr.Dataset(variables, xr.Coordinates(coords, indexes), attributes.restored(whole["attrs"]))
    x.encoding = attributes.restored(whole["encoding"])
    if "array" not in whole:
        return x
    array = x[whole["array"][0]]
    array.name = attributes.restored(whole["array"][1])
    return array


def _decoded(data: Any, own: Mapping[str, Any]) -> xr.Variable:
    """Return a variable, given its array and the labels that `_encoded` made for xarray."""
    if own["form"]:
        data = elements.decoded(data, own["form"])
    elif "metadata" in own:
        dtype = np.dtype(data.dtype.str, metadata=attributes.restored(own["metadata"]))
        data = dtype_metadata.given(data, dtype) if isinstance(data, Array) else data.view(dtype)
    metadata = (attributes.restored(own[x]) for x in ("attrs", "encoding"))
    return xr.Variable(own["dims"], data, *metadata)


def _indexed(x: xr.Dataset | xr.DataArray) -> list[Any]:
    """Return the coordinates that have indexes, if each can be made again from its values."""
    for name, index in x.xindexes.items():
        if type(index) is not PandasIndex:
            undo = "reset_index" if isinstance(index, PandasIndex) else "drop_indexes"
            raise TypeError(
                f"cannot save the {type(index).__name__} of {name!r}, since a save keeps only "
                f"plain indexes. Call {undo}({name!r}) first, and set the index again after loading"
            )
    return list(x.xindexes)


def _encoded(x: xr.Dataset, name: str, variable: Any) -> tuple[Any, Variable, dict[str, Any]]:
    """Return a variable's array, its labels for the store, and those that only xarray needs."""
    metadata, shown = _metadata(variable), attributes.for_zarr(variable.attrs)
    data, dtype, form = variable.data, variable.dtype, dict[str, Any]()
    refuse([data])
    if not (isinstance(dtype, np.dtype) or dtype.name in ("str", "string")):
        raise TypeError(f"a save cannot hold pandas' {dtype}. Convert it with astype(), or drop it")
    is_on_mesh = isinstance(data, Array) or is_dasks(data)
    if dtype.kind not in "biufcmM":
        data, more, form = elements.encoded(np.asarray(data))
        shown, is_on_mesh = shown | more, False
        shown.pop("_FillValue", None)
    elif "_FillValue" in shown:
        shown["_FillValue"] = attributes.fill_value_for_zarr(variable.attrs["_FillValue"], dtype)
    if dtype.kind in "biufc" and dtype.metadata:  # It may name the members of an enumeration.
        metadata["metadata"] = attributes.exact(dtype.metadata)
    if not (is_on_mesh or form) and dtype.kind in "biufc" and variable.ndim:
        is_on_mesh = name not in x.coords
    data = in_native_order(data if is_on_mesh else np.asarray(data))
    # A dimension's coordinate must have the same name in the Zarr group as the dimension.
    dims = [member_name(dim) if dim in x.variables else str.__str__(dim) for dim in variable.dims]
    if is_text := "text" in form:
        dims.append(f"{member_name(name)}.characters")
    own = Variable(tuple(dims), json.dumps(shown), name in x.coords, is_text, not is_on_mesh)
    return data, own, {"dims": variable.dims, "form": form, **metadata}


def _metadata(x: Any) -> dict[str, Any]:
    """Return the attributes and encoding of a dataset or a variable. Advice to a later writer that
    JSON cannot hold, such as a compressor, is left out."""

    def can_hold(value: Any, place: str, is_needed: bool) -> bool:
        try:
            attributes.exact(value)
        except TypeError as error:
            if is_needed:
                raise TypeError(
                    f"{error}, in the {place}. Make it a string or a number, or delete it"
                ) from None
            return False
        return True

    encoding: dict[Any, Any] = {}
    for key, value in x.encoding.items():
        if isinstance(value, type) and issubclass(value, np.generic):
            value = np.dtype(value)
        if key not in _OF_THE_SOURCE and can_hold(
            value, f"encoding {key!r}", key in _OF_THE_VALUES
        ):
            encoding[key] = value
    for key, value in x.attrs.items():
        can_hold(value, f"attribute {key!r}", is_needed=True)
    return {"attrs": attributes.exact(x.attrs), "encoding": attributes.exact(encoding)}


def _check_size(labels: Labels) -> None:
    texts = labels.attributes, *(x.attributes for x in labels.variables.values())
    size = sum(len(json.dumps([json.loads(text)], indent=2)) for text in texts)  # as Zarr writes it
    if size > MOST_ATTRIBUTES:
        raise ValueError(
            f"the attributes take {format_bytes(size)}, and a save holds "
            f"{format_bytes(MOST_ATTRIBUTES)} of them. Make variables of the large ones"
        )
