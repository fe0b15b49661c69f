"""Skerry: NumPy code on arrays spread over a mesh of worker processes. `import skerry as sk`.

The public names load on first use, so that a worker imports only what it runs.
"""

import sys
from importlib import import_module
from typing import TYPE_CHECKING

__version__ = "0.1.0"

if TYPE_CHECKING:
    from skerry import compat as compat
    from skerry import scipy as scipy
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
        if name in ("booting", "compat", "scipy", "testing"):
            return import_module(f"skerry.{name}")
        public = _public()
        globals().update(public, __all__=list(public))
        if name not in globals():
            raise AttributeError(f"module 'skerry' has no attribute {name!r}")
        return globals()[name]

    def __dir__():
        return list(_public())

    def _public():
        booting = import_module("skerry.booting")
        if "skerry.api" not in sys.modules and sys.platform == "linux" and not booting.is_worker:
            import_module("skerry.cluster.agent_process").start_early("skerry.driver.data.saving")
        with booting.no_collections():
            import_module("skerry.integrations")
        packages = map(import_module, ("skerry.api", "skerry.tools.public"))
        return {name: getattr(package, name) for package in packages for name in package.__all__}
