"""The dimensions and attributes of a saved dataset, which its manifest keeps beside its arrays."""

import json
from collections.abc import Mapping

import msgspec

from skerry.io.store.format.manifest import Saved
from skerry.units import MiB

MOST_ATTRIBUTES = MiB  # bytes in all of one version's Zarr metadata


class Variable(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The labels of one array."""

    dims: tuple[str, ...]
    attributes: str  # a JSON object, for Zarr's metadata
    is_coordinate: bool
    is_text: bool  # Its bytes are characters, and its last dimension runs along each string.
    is_for_driver: bool  # A load reads it at once, as a NumPy array.


class Labels(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The labels of one version."""

    attributes: str  # a JSON object, for the Zarr group's metadata
    variables: dict[str, Variable]
    xarray: str  # JSON with all else that xarray needs. The store does not read it.

    def check(self, arrays: Mapping[str | None, Saved]) -> None:
        """Raise `ValueError` unless these labels can describe `arrays`."""
        ranks = {label: len(saved.shape) for label, saved in arrays.items()}
        if ranks != {label: len(x.dims) for label, x in self.variables.items()}:
            raise ValueError("its labels do not fit its arrays")
        for text in (self.attributes, *(x.attributes for x in self.variables.values())):
            if not isinstance(json.loads(text), dict):
                raise ValueError("its attributes have no names")
