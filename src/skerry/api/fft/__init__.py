"""Fourier transforms, along split dimensions too."""

from skerry.api.calls import publish
from skerry.api.fft import transforms
from skerry.api.fft.transforms import *

publish(globals(), also=vars(transforms)["__all__"])
