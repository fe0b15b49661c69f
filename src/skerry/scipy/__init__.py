"""SciPy's functions for arrays on a mesh: `from skerry.scipy import signal`.

Each module has all of SciPy's names. Those in its table work where the data lies, and any call
without one of our arrays is SciPy's own. `sk.compat.enable()` sends SciPy's names here.
"""

from importlib import import_module
from types import ModuleType

import skerry.integrations  # No array may be made without them.

try:
    import scipy.special  # before our module for it, which a patch to it would import
except ModuleNotFoundError as error:
    raise ModuleNotFoundError(
        "skerry.scipy needs SciPy: pip install scipy", name="scipy"
    ) from error

__all__ = ["interpolate", "linalg", "ndimage", "signal", "sparse", "special", "stats"]


def __getattr__(name: str) -> ModuleType:
    if name not in __all__:
        raise AttributeError(f"module 'skerry.scipy' has no attribute {name!r}")
    return import_module(f"skerry.scipy.{name}")
