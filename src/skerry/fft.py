"""So that `import skerry.fft` works, as `import numpy.fft` does."""

import sys

from skerry.api import fft as _real
from skerry.api.fft import *  # noqa: F403  For type checkers.

sys.modules[__name__] = _real
