# xarray's `interp` takes about 200 MiB a worker that no plan counts

Kind: promise. State: fixed.

Found by a tester of the core.

## How it showed

Under a limit of 200 MiB, `interp(method="nearest")` and interpolation along a track took 380. `rolling_exp` and `interpolate_na` passed the limit too, once each. 212931b does the same.

## Cause

All but the plain linear case are run by xarray's own function, so each worker imports xarray, pandas and SciPy.

## Fix

`nearest` along one dimension is now an index. xarray's own function chooses it in the script, so ties fall as they would, and workers import nothing.

The other imports are taken from the limit, as flox's are. The rest of each fits in the margin of 64 MiB.

| Call | A worker grew by | Counted |
|---|---|---|
| `interp`, linear or nearest, by SciPy. xarray indexes the block, and so imports Dask, Pint and sparse if they are there | 181 MiB | 128 |
| `rolling_exp` | 131 | 80 |
| Other methods of `interp`, and of `interpolate_na` | 113 | 64 |
| `interpolate_na`, linear | 74 | 32 |

A linear `interp` with a `fill_value`, of 75 MiB under a limit of 200, grew a worker by 352 MiB, and now by 247.

## Cost

Such a call is refused under a limit that is less than what is counted. It used to run, and to pass that limit. Libraries that two kinds of call share are counted for each.

## Tests

`interpolation_by_scipy_keeps_to_the_limit` in `tests/plan/cases_bounds.py`, and `tests/integrations/test_interpolation.py`.
