# `DataArray(integers * masked)` stayed integer

Kind: wrong. State: fixed.

Found by a model tester, as a lead.

## How it showed

xarray makes floats of NumPy's. Ours could wrap round in a later product.

## Cause

They were widened only if they had an array for a mask.

## Fix

They are widened with `nomask` too.

Truth values stay so, since `&` of floats would raise. So do integers after a step such as `cumsum`, where we cannot tell whether NumPy's would be masked.

## Cost

Such integers are floats, as NumPy's are.

## Tests

In `tests/api/cases_beside_other_packages.py`: `xarray_widens_integers_that_have_met_a_masked_array`, and for what is left, `xarray_widens_masked_truths_and_running_totals`.

## Since then

Masks are no longer tracked: [a masked array is refused as an operand](../masks.md), so this cannot arise. The tests of what was tracked have gone, and `tests/api/test_masked.py` holds the refusal.
