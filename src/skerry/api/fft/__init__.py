"""Fourier transforms, along split dimensions too."""

from skerry.api.fft import transforms
from skerry.api.fft.transforms import *

globals()["__all__"] = vars(transforms)["__all__"]
