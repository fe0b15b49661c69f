"""xarray persists only the variables that have chunks. The others must outlast their files too."""

from contextlib import nullcontext
from typing import Any

from xarray import Dataset, DataTree, Variable
from xarray.backends import BackendArray

from skerry.errors import MeshError
from skerry.integrations.wrapping import mesh_of
from skerry.integrations.xarray.layers import innermost, unscrambled
from skerry.integrations.xarray.on_driver import OnDriver
from skerry.integrations.xarray.records import loading
from skerry.units import MiB

_MOST_ON_DRIVER = 256 * MiB  # of one dataset


def take_unchunked_variables(whole: Dataset | DataTree) -> None:
    """Read the smaller ones on the driver. Move the rest to the mesh, to be persisted there."""
    nodes: list[Any] = list(whole.subtree) if isinstance(whole, DataTree) else [whole]
    named = [item for node in nodes for item in node.variables.items()]
    backends = [innermost(variable._data) for _, variable in named]
    mesh, room = mesh_of(backends), _MOST_ON_DRIVER
    is_ours = mesh is not None or any(isinstance(x, OnDriver) for x in backends)
    for name, variable in sorted(named, key=lambda item: item[1].size):
        # Nothing tells whose a dataset of scalars is, but reading those harms nobody.
        if isinstance(innermost(variable._data), BackendArray) and (is_ours or not variable.ndim):
            room -= variable.nbytes
            try:
                with loading(nodes) if is_ours else nullcontext():
                    _take(variable, mesh, fits_driver=room >= 0)
            except MeshError:
                raise
            except Exception as error:
                error.add_note(f"persist() could not read {name!r}. Use drop_vars({name!r}) first")
                if room < 0 and not isinstance(error, OSError):
                    error.add_note("or load() that variable, if the driver has room for it")
                raise


def _take(variable: Variable, mesh: Any, fits_driver: bool) -> None:
    if not fits_driver and variable.dtype.kind in "biufcmM":  # A mesh cannot hold text or objects.
        options: Any = {"chunked_array_type": "skerry", "from_array_kwargs": {"mesh": mesh}}
        variable._data = variable.chunk("auto", **options)._data
    if isinstance(innermost(variable._data), BackendArray):  # Nor does it take a few dates.
        variable._data = variable.copy(data=unscrambled(variable._data)).load()._data
