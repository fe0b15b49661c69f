"""xhistogram loops over our chunks one by one, and flattens each, which moves it several times."""

from typing import Any

import numpy as np

from skerry.api.functions.histograms import counts_in_bins
from skerry.integrations.wrapping import Function, sk, wraps


@wraps("xhistogram.core:_bincount")
def _counts(original: Function, *given: Any, **options: Any) -> Any:
    """Each worker counts what it holds. The arrays have one shape, and any weights come last."""
    samples, bins = [sk.asarray(x) for x in given], [np.asarray(x) for x in options["bins"]]
    weights, dims = samples.pop() if options["weights"] else None, range(samples[0].ndim)
    axes = tuple(dims if options["axis"] is None else options["axis"])
    kept, dtype = tuple(d for d in dims if d not in axes), np.intp if weights is None else float
    return np.expand_dims(counts_in_bins(samples, bins, weights, np.dtype(dtype), kept), axes)
