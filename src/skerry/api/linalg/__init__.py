"""Linear algebra. Small matrices are each handled whole, with their batch split. A matrix far
longer than it is wide, either way up, is factorised where it lies. So is a large square one, for
`cholesky`, `solve`, `inv` and determinants.
"""

from numpy.linalg import LinAlgError as LinAlgError

from skerry.api.calls import publish
from skerry.api.linalg import factorisations, norms, solving, tensors
from skerry.api.linalg.factorisations import *
from skerry.api.linalg.norms import *
from skerry.api.linalg.solving import *
from skerry.api.linalg.tensors import *

_sections = factorisations, norms, solving, tensors
publish(globals(), also=["LinAlgError", *(name for s in _sections for name in vars(s)["__all__"])])
