"""What the standard lets other libraries ask of this one."""

from typing import Any

import numpy as np

from skerry.driver.mesh import Mesh, default_mesh

_NUMPY = np.__array_namespace_info__()


class NamespaceInfo:
    """A device is a mesh. Every mesh has NumPy's dtypes."""

    def capabilities(self) -> dict[str, Any]:
        return {"boolean indexing": True, "data-dependent shapes": True, "max dimensions": 32}

    def default_device(self) -> Mesh:
        return default_mesh()

    def devices(self) -> list[Mesh]:
        return [default_mesh()]

    def default_dtypes(self, *, device: Mesh | None = None) -> Any:
        return _NUMPY.default_dtypes()

    def dtypes(self, *, device: Mesh | None = None, kind: Any = None) -> Any:
        return _NUMPY.dtypes(kind=kind)


def __array_namespace_info__() -> NamespaceInfo:
    """The Array API's account of capabilities, devices and dtypes."""
    return NamespaceInfo()
