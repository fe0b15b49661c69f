"""Other packages' functions that are known to treat each line alone, whatever block they get.

Only these may be given other blocks than `chunks` shows. `tests/compat/test_line_functions.py`
runs every one of them on cut blocks, and an entry is added only together with its test there.
"""

import functools
import sys
from collections.abc import Mapping
from types import FunctionType
from typing import Any

import numpy as np

# These work along the `axis` that they are given, and that must be among the core dimensions.
ALONG_AN_AXIS = {
    "numpy": """argmax argmin argsort cumsum max mean median min nanargmax nanargmin nancumsum
        nanmax nanmean nanmedian nanmin nanpercentile nanquantile nanstd nansum nanvar percentile
        quantile sort std sum var""",
    "numpy.fft": "fft ifft irfft rfft",
    "numbagg": """move_exp_nancorr move_exp_nancov move_exp_nanmean move_exp_nanstd move_exp_nansum
        move_exp_nanvar""",
    "scipy.ndimage": "gaussian_filter1d uniform_filter1d",
    "scipy.signal": "detrend hilbert",
    "scipy.stats": "rankdata",
}
# Their own packages call these, with the core dimensions that they need.
IN_PACKAGES = {
    "gcm_filters.filter": """_create_filter_func.<locals>.filter_func
        _create_filter_func_vec.<locals>.filter_func_vec""",
    "properscoring": "crps_ensemble threshold_brier_score",
    "xarray.core.duck_array_ops": "cross",
    "xclim.compute._agro": "_chill_portion_one_season",
    "xclim.compute.fire._cffwis": "_fire_weather_calc",
    "xclim.compute.fire._ffdi": """
        griffiths_drought_factor.<locals>._griffiths_drought_factor_pass
        keetch_byram_drought_index.<locals>._keetch_byram_drought_index_pass""",
    "xclim.compute.run_length": "_cumsum_reset_np",
    "xclim.core.utils": """calc_perc lazy_indexing.<locals>._index_from_1d_array
        lazy_indexing.<locals>._index_from_nd_array""",
    "xrft.xrft": "_binned_agg",
    "xskillscore.core.np_deterministic": """_effective_sample_size _linslope _mae _mape _me
        _median_absolute_error _mse _pearson_r _pearson_r_eff_p_value _pearson_r_p_value _r2 _rmse
        _smape _spearman_r _spearman_r_eff_p_value _spearman_r_p_value""",
    "xskillscore.core.probabilistic": "rank_histogram.<locals>._rank_first",
}
_LAST_BY_DEFAULT = """argsort detrend fft gaussian_filter1d hilbert ifft irfft rfft sort
    uniform_filter1d"""


def treats_lines_alone(func: Any, kwargs: Mapping[str, Any], depth: int) -> bool:
    """Whether `func(*blocks, **kwargs)` gives each place in the batch the same values however that
    is cut. The last `depth` dimensions of every block are whole."""
    while type(func) is functools.partial and not func.args:
        func, kwargs = func.func, {**func.keywords, **kwargs}
    if entry_of(func, IN_PACKAGES):
        return True
    if not (entry := entry_of(func, ALONG_AN_AXIS)):
        return False
    options = dict(kwargs)
    axis = options.pop("axis", -1 if entry[1] in _LAST_BY_DEFAULT.split() else None)
    are_cores = axis is not None and all(-depth <= d < 0 for d in np.ravel(axis))
    return are_cores and all(x is None or np.isscalar(x) for x in options.values())


def entry_of(func: Any, table: Mapping[str, str]) -> tuple[str, str] | None:
    """A function that is made anew at each call is known by where it is defined. Its `__name__`
    would not do, since a user's wrapper may have copied that."""
    if type(func) is FunctionType and "<locals>" in (name := func.__code__.co_qualname):
        home = func.__globals__.get("__name__", "")
        if name in table.get(home, "").split():
            return home, name
    for home, names in table.items():
        members = vars(sys.modules[home]) if home in sys.modules else {}
        if found := [name for name in names.split() if name in members and members[name] is func]:
            return home, found[0]
    return None
