"""So that `import skerry.random` works, as `import numpy.random` does."""

import sys

import skerry.integrations  # noqa: F401  No array may be made without them.
from skerry.api import random as _real
from skerry.api.random import *  # noqa: F403  For type checkers.

sys.modules[__name__] = _real
