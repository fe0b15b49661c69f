# A second run ignored a patch of NumPy's that a first would have refused

Kind: wrong. State: fixed.

Found by a model developer, by reading. Another reproduced it.

## How it showed

A script gained `np.interp = mine` between two runs under `resume=`. Its `interpolate_na` summed to 221.17, as before, where plain xarray gave 4,321.17. A first run of that script raises in the audit.

## Cause

xarray's interpolations count as closed, so they have keys. A patch of NumPy's that the function does not name is not sent, and so was in no key.

## Fix

Such a call has no key while any callable in the modules or classes of NumPy, SciPy, pandas, xarray or flox comes from outside the listed packages. It is then computed and audited again.
To give these calls no key at all would bring back a regression that `rerun_skips_the_work_after_skerrys_own_filter` guards against.

## Cost

Under `resume=`, 0.2 s of the driver's time at the first such call and 13 ms at each later one, with every tested package imported. A script with a harmless patch does that work again.

## Tests

`tests/driver/recovery/cases_own_operations_and_stops.py`: `rerun_notices_a_patch_of_numpy_that_xarray_would_call`.
