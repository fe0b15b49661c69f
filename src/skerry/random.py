"""So that `import skerry.random` works, as `import numpy.random` does."""

import sys

from skerry.api import random as _real
from skerry.api.random import *  # noqa: F403  For type checkers.

sys.modules[__name__] = _real
