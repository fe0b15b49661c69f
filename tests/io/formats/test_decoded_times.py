"""Times are those that xarray decodes, or are refused. None wraps round or is cut short."""

import re

import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_array_equal

import skerry as sk

pytestmark = pytest.mark.filterwarnings("ignore::xarray.SerializationWarning")

SKERRY = {"chunked_array_type": "skerry"}
IN_SECONDS = {"decode_times": xr.coders.CFDatetimeCoder(time_unit="s")}
# The attributes, the one number that does not fit, and how the file is opened.
MISFITS = {
    "after 2262": ({"units": "days since 1950-01-01"}, 150_000, {}),
    "a fraction": ({"units": "seconds since 2020-01-01"}, 0.75, IN_SECONDS),
    "a duration": ({"units": "seconds", "dtype": "timedelta64[s]"}, 0.75, {}),
}


@pytest.mark.parametrize("way", ["contiguous", "in chunks", "decode_cf"])
@pytest.mark.parametrize("misfit", MISFITS)
def test_a_time_that_does_not_fit_is_refused_and_the_advice_works(mesh, tmp_path, misfit, way):
    def opened(options):
        if way == "decode_cf":
            return xr.decode_cf(raw.chunk(**SKERRY), **options).v
        return xr.open_dataset(path, chunks={}, **SKERRY, **options).v

    attributes, number, options = MISFITS[misfit]
    numbers = np.arange(1000 if way == "decode_cf" else 2**20) % 1000.0
    numbers[500] = number
    raw = xr.Dataset({"v": ("obs", numbers, attributes)})
    encoding = {"v": {"chunksizes": (2**16,)} if way == "in chunks" else {}}
    raw.to_netcdf(path := tmp_path / "casts.nc", encoding=encoding)
    with pytest.raises(ValueError if way == "decode_cf" else sk.StoreError, match="not fit") as e:
        opened(options).to_numpy()
    option, coder, unit = re.search(
        r'(\w+)=xr.coders.(\w+)\(time_unit="(\w+)', str(e.value)
    ).groups()
    advised = {option: getattr(xr.coders, coder)(time_unit=unit)}
    assert_array_equal(opened(advised).values, xr.decode_cf(raw, **advised).v.values)


def test_a_block_in_another_unit_is_kept_if_no_time_changes(mesh):
    seconds = np.r_[0.75, np.nan, np.arange(2**20), 0.75]
    raw = xr.Dataset({"v": ("obs", seconds, {"units": "seconds since 2020-01-01"})})
    decoded = xr.decode_cf(raw.chunk(**SKERRY), **IN_SECONDS).v
    assert_array_equal(decoded.values, xr.decode_cf(raw, **IN_SECONDS).v.values)
