"""Skerry: NumPy code on arrays spread over a mesh of worker processes. `import skerry as sk`.

The public names load on first use, so that a worker imports only what it runs.
"""

import os as _os
from importlib import import_module
from typing import TYPE_CHECKING

__version__ = "0.1.0"

if TYPE_CHECKING:
    from skerry import compat as compat
    from skerry import testing as testing
    from skerry.api import *
    from skerry.api import fft as fft
    from skerry.api import lib as lib
    from skerry.api import linalg as linalg
    from skerry.api import random as random
    from skerry.api.namespace import __array_api_version__ as __array_api_version__
    from skerry.api.namespace import __array_namespace_info__ as __array_namespace_info__
    from skerry.tools.public import *
else:

    def __getattr__(name):
        if name in ("compat", "testing"):
            return import_module(f"skerry.{name}")
        public = _public()
        globals().update(public, __all__=list(public))
        if name not in globals():
            raise AttributeError(f"module 'skerry' has no attribute {name!r}")
        return globals()[name]

    def __dir__():
        return list(_public())

    def _public():
        packages = map(import_module, ("skerry.api", "skerry.tools.public"))
        return {name: getattr(package, name) for package in packages for name in package.__all__}

    def _is_in_a_look():
        """See `driver.looks`, which is too slow to import for nothing."""
        try:
            with open("/proc/self/timerslack_ns") as slack:
                return "SKERRY_LOOKING" in _os.environ or 50_731 <= int(slack.read()) <= 50_733
        except OSError:
            return "SKERRY_LOOKING" in _os.environ

    if _is_in_a_look():  # A look's child may write before it uses any of our names.
        import_module("skerry.api.adapters").guard_writers()
