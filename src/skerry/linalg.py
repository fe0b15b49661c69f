"""So that `import skerry.linalg` works, as `import numpy.linalg` does."""

import sys

from skerry.api import linalg as _real
from skerry.api.linalg import *  # noqa: F403  For type checkers.

sys.modules[__name__] = _real
