"""Skerry: NumPy code on arrays spread over a mesh of worker processes. `import skerry as sk`.

The public names load on first use, so that a worker imports only what it runs.
"""

from importlib import import_module
from typing import TYPE_CHECKING

__version__ = "0.1.0"

if TYPE_CHECKING:
    from skerry.api import *
else:

    def __getattr__(name):
        api = import_module("skerry.api")
        if "__all__" not in globals():
            import_module("skerry.interop").adjust_xarray()
        globals().update({key: getattr(api, key) for key in api.__all__}, __all__=api.__all__)
        if name not in globals():
            raise AttributeError(f"module 'skerry' has no attribute {name!r}")
        return globals()[name]

    def __dir__():
        return import_module("skerry.api").__all__
