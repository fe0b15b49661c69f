# xarray's `interp` takes about 200 MiB a worker that no plan counts

Kind: promise. State: open.

Found by a tester of the core.

## How it showed

Under a limit of 200 MiB, `interp(method="nearest")` and interpolation along a track took 380. `rolling_exp` and `interpolate_na` passed the limit too, once each. 212931b does the same.

## Cause

All but the plain linear case are run by xarray's own function, so each worker imports xarray, pandas and SciPy.

## Fix

None was tried. To count those imports, as flox's are, would refuse these calls under every limit below about 200 MiB, where they run today. It is a fixed amount, and matters only to very small workers.

## Cost

None.

## Tests

Expected to fail, in `tests/plan/cases_bounds.py`: `interpolation_by_scipy_keeps_to_the_limit`.
