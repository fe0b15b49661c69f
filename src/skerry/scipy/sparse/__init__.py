"""`scipy.sparse`. Its matrices are SciPy's own, which multiply arrays on a mesh as they are."""

import importlib
from typing import Any


def __getattr__(name: str) -> Any:
    if name == "linalg":
        return importlib.import_module("skerry.scipy.sparse.linalg")
    if name.startswith("__") and name != "__all__":
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(importlib.import_module("scipy.sparse"), name)
