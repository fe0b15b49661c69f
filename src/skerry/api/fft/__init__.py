"""Fourier transforms, along split dimensions too."""

from skerry.api.fft import transforms
from skerry.api.fft.transforms import *

__all__ = transforms.__all__
