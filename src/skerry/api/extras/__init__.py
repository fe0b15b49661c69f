"""What NumPy users reach for beyond the standard. Nearly all of it is built from the standard."""

from skerry.api.extras.applying import *
from skerry.api.extras.averages import *
from skerry.api.extras.calculus import *
from skerry.api.extras.comparing import *
from skerry.api.extras.contracting import *
from skerry.api.extras.diagonals import *
from skerry.api.extras.editing import *
from skerry.api.extras.making import *
from skerry.api.extras.nans import *
from skerry.api.extras.padding import *
from skerry.api.extras.polynomials import *
from skerry.api.extras.shaping import *
