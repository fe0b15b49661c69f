# A gap under an integer `scale_factor` read as 0

Kind: wrong. State: fixed.

Found by a model that compared 180 combinations of dtype, scale, offset and fill value with xarray's decoding.

## How it showed, and why

A variable had a fill value, an integer `scale_factor` and no `add_offset`. Opened by xarray with Skerry's chunks, its missing values were 0, where xarray alone raises.
xarray decodes such a variable to the scale's own type. Our copy of its masking cast NaN to that integer.

## Fix

A gap that the decoded type cannot hold raises when it is read, and says what to do. A variable with no gaps reads as before, and nothing else does more work.

`sk.open_netcdf` and `sk.open_zarr` give floats with NaN for such a variable. That differs from xarray on purpose: it turns 30,000 times 10 into -27,680, and 1.5 times 10 into 10.

## Tests

`test_a_gap_under_an_integer_scale_is_never_a_number`, in `tests/io/formats/test_unpacked_dtypes.py`.
