"""So that `import skerry.linalg` works, as `import numpy.linalg` does."""

import sys

import skerry.integrations  # noqa: F401  No array may be made without them.
from skerry.api import linalg as _real
from skerry.api.linalg import *  # noqa: F403  For type checkers.

sys.modules[__name__] = _real
