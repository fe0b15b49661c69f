"""Patches that let packages which expect Dask's arrays take ours. They are off until asked for.

xarray needs none of them. `integrations/patches.toml` lists each, with what would retire it.
"""

import sys

from skerry.integrations import for_xarray
from skerry.integrations.patching import Switch

__all__ = ["disable", "enable"]

# These patches let Dask's functions and the packages below take our arrays. That gain is not one of
# speed, and was not measured. They are off since they change other people's packages for the whole
# process: when all patches went in on import, xarray's `isel` took 20.7 microseconds against 10.3.
# Call `enable()` in a script that gives our arrays to one of these packages. See
# journal/patches-on-request.md.
_switch = Switch(
    "skerry.integrations",
    {
        "dask": ("dask.compute",),
        "dask.array": ("dask.arrays",),
        "datashader": ("for_datashader",),
        "icechunk.xarray": ("for_icechunk",),
        "sparse": ("for_sparse",),
        "xclim": ("for_xclim",),
        "xeofs": ("for_xeofs",),
        "xgcm": ("for_xgcm",),
        "xhistogram": ("for_xhistogram",),
        "xrft": ("for_xrft",),
        "xskillscore": ("for_xskillscore",),
    },
)
# These send SciPy's names to `skerry.scipy`, which relies only on their documented arguments.
_for_scipy = Switch(
    "skerry.scipy",
    {
        f"scipy.{name}": (name,)
        for name in (
            "interpolate",
            "linalg",
            "ndimage",
            "signal",
            "sparse.linalg",
            "special",
            "stats",
        )
    },
    suit_any_version=True,
)


def enable() -> None:
    """Let SciPy, Dask's functions, flox, xgcm, xrft, xeofs, xclim and their like take our arrays.

    Each package is patched now if it has been imported, and otherwise as soon as it is. A patch
    acts only on calls that involve our arrays. A function that is already imported by name, as in
    ``from xrft import detrend``, is patched only in the module that calls this.

    Warns
    -----
    RuntimeWarning
        If a package has changed a function since its patch was tested.

    Notes
    -----
    It changes only this process, and places and moves nothing.

    Examples
    --------
    >>> import dask.array
    >>> import skerry as sk
    >>> sk.compat.enable()
    >>> dask.array.mean(sk.arange(5)).item()
    2.0
    >>> sk.compat.disable()
    """
    module = sys.modules.get(sys._getframe(1).f_globals.get("__name__", ""))
    for switch in (for_xarray, _switch, _for_scipy):
        switch.turn_on()
        if module:
            switch.rebind_in(module)


def disable() -> None:
    """Put back the functions that `enable` replaced.

    Once a mesh has opened, xarray keeps the patches that it needs for our arrays.

    Notes
    -----
    It changes only this process, and places and moves nothing.

    Examples
    --------
    >>> import skerry as sk
    >>> sk.compat.enable()
    >>> sk.compat.disable()
    """
    _for_scipy.turn_off()
    _switch.turn_off()
    for_xarray.turn_off()
