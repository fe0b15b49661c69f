"""The few of xskillscore's functions that need help."""

from typing import Any

import numpy as np
import xarray as xr

from skerry.integrations.wrapping import Function, mesh_of, setting, sk, wraps
from skerry.integrations.xarray.adjustments import dask_mode

# It assigns our arrays into one of NumPy's.
wraps("xskillscore:Contingency.gerrity_score", always=True)(setting(dask_mode, "parallelized"))
# It squeezes its blocks, and so fails on any that has a side of length one.
wraps("xskillscore.core.resampling:resample_iterations_idx")(setting(dask_mode, "allowed"))


@wraps("xskillscore.core.probabilistic:rank_histogram")
def _ranks(
    original: Function,
    observations: Any,
    forecasts: Any,
    dim: Any = None,
    member_dim: str = "member",
    random_for_tied: bool = True,
    **options: Any,
) -> Any:
    """It breaks ties with NumPy's global generator, which would be alike on every worker.

    Only order matters. So the observation becomes a random number, as does each member that is
    tied with it, and the other members go below or above all of those.
    """
    mesh = mesh_of(observations, forecasts)

    def untied(observed: Any, members: Any) -> Any:
        rng = sk.random.default_rng(np.random.randint(2**31))
        observed, members = (sk.asarray(x, device=mesh) for x in (observed, members))
        gap = sk.where(members == observed[..., None], 0, members * 1.0 - observed[..., None])
        drawn = sk.where(gap == 0, rng.random(gap.shape), 2 * sk.sign(gap))
        return rng.random(gap.shape[:-1]), drawn

    if random_for_tied:
        cores: Any = {"input_core_dims": [[], [member_dim]], "output_core_dims": [[], [member_dim]]}
        with mesh.as_default():
            pair = xr.apply_ufunc(untied, observations, forecasts, **cores, dask="allowed")
        observations, forecasts = map(_dressed_as, pair, (observations, forecasts))
    return original(observations, forecasts, dim, member_dim, False, **options)


def _dressed_as(x: Any, like: Any) -> Any:
    x.attrs = like.attrs
    if isinstance(x, xr.DataArray):
        return x.rename(like.name)
    return x.map(lambda part: part.assign_attrs(getattr(like.get(part.name), "attrs", {})))
