# A gap under an integer `scale_factor` read as 0

Kind: wrong. State: fixed.

Found by a model that compared 180 combinations of dtype, scale, offset and fill value with xarray's decoding.

## How it showed, and why

A variable had a fill value, an integer `scale_factor` and no `add_offset`. Opened by xarray with Skerry's chunks, its missing values were 0, where xarray alone raises.
xarray decodes such a variable to the scale's own type. Our copy of its masking cast NaN to that integer.

## Fix

A gap that the decoded type cannot hold raises when it is read, and says what to do. A variable with no gaps reads as before, and nothing else does more work.

The first fix looked for gaps after the cast. A model tester showed that it missed every fill that the scale's type cannot hold: 1e20 read as -9.2e18 or 0, and -999.9 as -999. It also let 1.5 read as 1.
Gaps are now sought before the cast, and a value that the cast would change raises too. xarray alone raises for all of these.

`sk.open_netcdf` and `sk.open_zarr` give floats with NaN for such a variable. That differs from xarray on purpose: it turns 30,000 times 10 into -27,680, and 1.5 times 10 into 10.

## Tests

`test_a_gap_under_an_integer_scale_is_never_a_number` and `test_nor_is_what_the_scales_type_cannot_hold`, in `tests/io/formats/test_unpacked_dtypes.py`.
