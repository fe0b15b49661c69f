"""So that `import skerry.fft` works, as `import numpy.fft` does."""

import sys

from skerry.api import fft

sys.modules[__name__] = fft
