"""Plug-ins for other libraries. None of them imports its library before the user does."""

import importlib
import sys
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any

# Each library, and the modules here that adapt it.
_ADAPTERS = {
    "xarray": ("xarray_adjustments", "xarray_blocks"),
    "dask.array": ("for_dask",),
    "flox": ("for_flox",),
    "icechunk.xarray": ("for_icechunk",),
    "pint": ("for_pint",),
    "scipy.linalg": ("for_scipy_linalg",),
    "scipy.sparse": ("for_scipy_sparse",),
    "sparse": ("for_sparse",),
    "xarray_regrid": ("for_regrid",),
    "xclim": ("for_xclim",),
    "xeofs": ("for_xeofs",),
    "xgcm": ("for_xgcm",),
    "xskillscore": ("for_xskillscore",),
    "xrft": ("for_xrft",),
    "zarr": ("for_zarr",),
}


def install() -> None:
    """Adapt each library now if it has been imported, and otherwise as soon as it is.

    It is called again as data is opened, in case another import hook has got ahead of ours.
    """
    if not any(isinstance(finder, _AfterImport) for finder in sys.meta_path):
        sys.meta_path.insert(0, _AfterImport())
    for library in _ADAPTERS:
        if sys.modules.get(library):
            _adapt(library)


def _adapt(library: str) -> None:
    for name in _ADAPTERS[library]:
        importlib.import_module(f"{__name__}.{name}")


class _AfterImport:
    def find_spec(self, name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        if name not in _ADAPTERS:
            return None
        others = (finder for finder in sys.meta_path if finder is not self)
        spec: Any = next(filter(None, (own.find_spec(name, path, target) for own in others)), None)
        if spec and spec.loader:
            spec.loader = _ThenAdapt(spec.loader)
        return spec


class _ThenAdapt:
    """Stands in for a loader until the module runs. The loader itself may serve other modules."""

    def __init__(self, loader: Any) -> None:
        self._loader = loader

    def __getattr__(self, name: str) -> Any:
        return getattr(self._loader, name)

    def exec_module(self, module: ModuleType) -> None:
        assert module.__spec__
        module.__loader__ = module.__spec__.loader = self._loader
        self._loader.exec_module(module)
        _adapt(module.__spec__.name)
