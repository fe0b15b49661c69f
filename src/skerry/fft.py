"""So that `import skerry.fft` works, as `import numpy.fft` does."""

import sys

import skerry.integrations  # noqa: F401  No array may be made without them.
from skerry.api import fft as _real
from skerry.api.fft import *  # noqa: F403  For type checkers.

sys.modules[__name__] = _real
