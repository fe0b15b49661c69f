"""Plug-ins for other libraries. None of them imports its library before the user does."""

import importlib
import sys
from importlib.machinery import ModuleSpec, PathFinder
from types import ModuleType
from typing import Any

_ADJUSTMENTS = "skerry.api.adapters.xarray_adjustments"


def adjust_xarray() -> None:
    """Now if xarray has been imported, and otherwise as soon as it is."""
    if "xarray" in sys.modules:
        importlib.import_module(_ADJUSTMENTS)
    else:
        sys.meta_path.insert(0, _AfterXarray())


class _AfterXarray:
    def find_spec(self, name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        spec: Any = PathFinder.find_spec(name, path) if name == "xarray" else None
        if spec and spec.loader:
            execute = spec.loader.exec_module

            def then_adjust(module: ModuleType) -> None:
                execute(module)
                importlib.import_module(_ADJUSTMENTS)

            spec.loader.exec_module = then_adjust
        return spec
