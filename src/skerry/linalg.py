"""So that `import skerry.linalg` works, as `import numpy.linalg` does."""

import sys

from skerry.api import linalg

sys.modules[__name__] = linalg
