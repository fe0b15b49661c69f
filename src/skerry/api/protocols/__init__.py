"""NumPy's own functions and ufuncs, called on our arrays. None of them gathers."""

from skerry.api.protocols.functions import array_function
from skerry.api.protocols.ufuncs import array_ufunc
