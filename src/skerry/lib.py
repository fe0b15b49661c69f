"""So that `import skerry.lib.stride_tricks` works, as it does for NumPy."""

import sys

import skerry.integrations  # noqa: F401  No array may be made without them.
from skerry.api import lib as _real
from skerry.api.lib import *  # noqa: F403  For type checkers.

sys.modules[__name__] = _real
sys.modules[f"{__name__}.stride_tricks"] = _real.stride_tricks
