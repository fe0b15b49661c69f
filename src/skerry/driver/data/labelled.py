"""The part of a saved dataset that the driver holds: its labels, and arrays such as its indexes."""

from collections.abc import Callable, Mapping
from functools import partial
from typing import NamedTuple

import numpy as np

from skerry.io.store.format import frames
from skerry.io.store.format.labels import Labels
from skerry.io.store.reading import Reader, Source
from skerry.io.store.versions import Label
from skerry.layout.tiles import Box, whole
from skerry.system.threads import attended


class Description(NamedTuple):
    labels: Labels
    elements: Mapping[Label, np.ndarray]  # of the variables that are for the driver

    def copy(self) -> "Description":
        return self._replace(elements={label: x.copy() for label, x in self.elements.items()})


def read(
    labels: Labels | None, sources: Mapping[Label, Source], check: Callable[[], None]
) -> Description | None:
    """Read a version's description. It needs no worker, so a dry run has true coordinates too."""
    if labels is None:
        return None
    own = (label for label, x in labels.variables.items() if x.is_for_driver)
    return Description(labels, {x: attended(partial(_elements, sources[x]), check) for x in own})


def _elements(source: Source) -> np.ndarray:
    def place(box: Box, chunk: frames.Decoded) -> None:
        out[box] = frames.elements(chunk, whole(out[box].shape))  # It may reach beyond the array.

    saved, reader = source.saved, Reader(source)
    out, everything = np.empty(saved.shape, saved.dtype), tuple(slice(0, n) for n in saved.shape)
    for index in saved.indices():
        for piece in reader.pieces(index, everything):
            reader.read(piece, place)
    return out.view(saved.times or saved.dtype)
