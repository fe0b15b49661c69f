# `~` refused a DataArray of booleans whose gaps had been filled

Kind: promise. State: fixed.

Found by a tester of the core.

## How it showed

`hot & ~hot.shift(time=1).fillna(False)` raised `TypeError`, though docs/xarray.md says that it works. 212931b does the same.

## Cause

Only `Variable`'s operators were wrapped, and a DataArray's unary ones go straight to the data.

## Fix

The same wrapper serves `DataArray.__invert__`.

## Cost

None.

## Tests

`tests/api/test_comparing_with_others.py`: `test_a_data_arrays_filled_booleans_can_be_inverted`.
