"""datashader, and so `hvplot(rasterize=True)`, takes any array with chunks for Dask's."""

from typing import Any

from skerry.integrations.wrapping import Function, mesh_of, wraps


@wraps(
    "datashader:Canvas.raster", "datashader:Canvas.quadmesh", "datashader.transfer_functions:shade"
)
def _read_first(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    """Each draws one map, which is read, unless the driver cannot hold it."""

    def read(x: Any) -> Any:
        return x.compute() if mesh_of(x) else x

    return original(*map(read, args), **{name: read(x) for name, x in kwargs.items()})
