"""What NumPy keeps in `numpy.lib`."""

from skerry.api.lib import stride_tricks as stride_tricks
