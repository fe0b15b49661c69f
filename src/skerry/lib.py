"""So that `import skerry.lib.stride_tricks` works, as it does for NumPy."""

import sys

from skerry.api import lib

sys.modules[__name__] = lib
sys.modules[f"{__name__}.stride_tricks"] = lib.stride_tricks
