"""Singles that are stated for Dask's sake should cause no trial, and round nothing."""

import subprocess
import sys

import numpy as np
import xarray as xr
from numpy.testing import assert_array_equal

import skerry as sk
from tests.support.cases import TRIGGER, case, main

OPENING = f"""
import ctypes, os, numpy as np, skerry as sk, xarray as xr
depth = 10.0 * np.arange(30)
values = np.tile(25 - depth / 15, (4, 1)).astype("f4" if {TRIGGER} else "f8")
whole = xr.DataArray(values, {{"x": range(4), "z": depth}})
def check(function, dtype=values.dtype, pure=None):
    with sk.Mesh(1, pure=pure):
        x = whole.chunk(x=2, chunked_array_type="skerry")
        found = x.map_blocks(function, template=x.astype(dtype)).values
    print("computed")
    return found
"""


def _run(job):
    script = [sys.executable, "-W", "ignore", "-c", OPENING + job]
    done = subprocess.run(script, capture_output=True, text=True, check=False)
    assert done.returncode == 0, f"status {done.returncode}: {done.stderr[-500:]}"
    assert "computed" in done.stdout


@case("hang")
def iteration_with_a_template_of_singles_ends():
    """It would not on the empty arrays of a trial, whose mean is NaN."""
    _run("""
def relax(block):
    while True:
        new = (block + block.mean()) / 2
        if abs(new - block).mean() < 1e-3:
            return new
        block = new
check(relax)
""")


@case("wrong")
def weights_that_a_function_keeps_in_a_file_come_from_real_blocks():
    """A trial on empty arrays would make the file first."""
    _run("""
def weigh(block):
    if not os.path.exists("total.npy"):
        np.save("total.npy", block.z.values.sum().astype("f4"))
    return block * np.load("total.npy")
np.testing.assert_allclose(check(weigh, pure=False), values * depth.sum(), 1e-5)
""")


@case("crash")
def routine_that_stops_on_no_levels_may_have_a_template_of_singles():
    """As Fortran's `if (nz < 2) stop` does, which in a trial would end the script."""
    _run("""
def mix(block):
    if block.sizes["z"] < 2:
        ctypes.CDLL(None).exit(0)
    return 2 * block
check(mix)
""")


@case("promise")
def filter_of_scipys_is_told_which_template_it_needs():
    """`template=` is given just when a function fails on empty arrays. It returns doubles."""
    _run("""
from scipy import signal
def smooth(block):
    return block.copy(data=signal.filtfilt(*signal.butter(2, 0.2), block.values))
try:
    found = check(smooth)
except TypeError as refusal:
    assert "state float64 as its dtype, output_dtypes or template" in str(refusal)
    found = check(smooth, "f8")
np.testing.assert_array_equal(found, smooth(whole).values, strict=True)
""")


def _has_numpys_values(step, may_refuse=False):
    values = np.linspace(1, 2, 48, dtype="f4" if TRIGGER else "f8").reshape(8, 6)
    whole = xr.DataArray(values, {"z": np.arange(6)}, ("t", "z"), "v")
    with sk.Mesh(1):
        try:
            found = step(whole.chunk(t=3, chunked_array_type="skerry")).values
        except TypeError as refusal:
            assert may_refuse and TRIGGER and "state float64 as its" in str(refusal), refusal
            return
    assert_array_equal(found, step(whole).values)


def _density(x):
    return x + np.float64(1027)


@case("wrong")
def doubles_are_not_rounded_to_output_dtypes():
    """Nor are they with NumPy or Dask."""
    _has_numpys_values(
        lambda x: xr.apply_ufunc(_density, x, dask="parallelized", output_dtypes=[x.dtype]),
        may_refuse=True,
    )


@case("wrong")
def doubles_are_not_rounded_to_a_template():
    """Likewise."""
    _has_numpys_values(lambda x: x.map_blocks(_density, template=x), may_refuse=True)


@case("wrong", seconds=240, long=True)
def doubles_of_xgcms_transform_are_not_rounded():
    """It states its input's dtype, though levels that are doubles give doubles."""
    import xgcm

    def transform(x):
        grid = xgcm.Grid(x.to_dataset(), coords={"Z": {"center": "z"}}, autoparse_metadata=False)
        return grid.transform(x**2, "Z", np.arange(1, 2, 0.03), target_data=x)

    sk.compat.enable()
    _has_numpys_values(transform)


if __name__ == "__main__":
    main()
