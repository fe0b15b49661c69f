"""So that `import skerry.random` works, as `import numpy.random` does."""

import sys

from skerry.api import random

sys.modules[__name__] = random
