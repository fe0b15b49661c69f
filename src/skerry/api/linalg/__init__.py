"""Linear algebra. Small matrices are each handled whole, with their batch split. A matrix far
longer than it is wide, either way up, is factorised where it lies. A large square one is refused.
"""

from numpy.linalg import LinAlgError

from skerry.api.linalg import factorisations, norms, solving, tensors
from skerry.api.linalg.factorisations import *
from skerry.api.linalg.norms import *
from skerry.api.linalg.solving import *
from skerry.api.linalg.tensors import *

__all__ = [
    *factorisations.__all__,
    *norms.__all__,
    *solving.__all__,
    *tensors.__all__,
    "LinAlgError",
]
