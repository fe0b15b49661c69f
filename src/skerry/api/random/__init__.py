"""Random arrays. A seed gives the same ones on every mesh and placement, though not NumPy's."""

from skerry.api.random.generator import *
