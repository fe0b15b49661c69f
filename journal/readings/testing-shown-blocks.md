# A model's test of the blocks that a function gets

A model tester, who wrote none of the change, tried 45a9a79c against 23b8f574, NumPy and Dask.

## Finds

The states are those at the time of the test. [The design](../shown-blocks.md) and the entries of the bugs have the later fixes.

| Find | New | State |
|---|---|---|
| A static variable in the result of `xr.map_blocks` joins the chunks in silence (180 of 240 values). A scalar makes an archive one block, which no advice mends | Yes | Open |
| A large coordinate that is reduced over time is the first block's, if the first two agree | No | Open |
| A climatology among the arguments hid a reduction | No | Fixed |
| A count that overwrites a static variable, or is a coordinate, is one block's if the blocks are equal, as with Dask | No | Open, with no case |
| A trial overrules stated doubles, so `rankdata(method="min")` with a NaN is refused | Yes | Open |
| The same for `eigvals` and a stated `complex` | Yes | Fixed |
| `sk.apply_gufunc(axis=0)` advises cutting the core axis | Yes | Open |

## Packages

103 calls were planned in dry runs on a 5.6 GiB variable with a limit of 4 GiB, old against new. Some could not be judged, since they read values or were the tester's own mistakes.
xsdba's `acf`, its adjustments and `nbutils.quantile` are now refused there until they get chunks, as are `np.nanpercentile` and `gaussian_filter1d` with a positional argument. `xrft.detrend` along time was refused before too.
The advice worked for `acf`, quantile delta mapping, xrft and `gaussian_filter1d`. docs/xarray.md says that tested packages need no chunks, which is too strong.

13 real calls ran on 72 MiB, with `pure=True`. Twelve agreed with NumPy. `fire_season` with time in chunks did not, which docs/packages.md warns of.

## Altered tests

- `test_asked_chunks.py` keeps its bound on memory for a listed function, and for a user's after the advised chunks. It is as strict for the new rule.
- `cases_joined_large_files.py` keeps its values and limit, but no longer holds that a stencil over joined files runs with no new argument.
- `test_isolation.py` only gains tests.
- `tests/history` lost only the planner's role and its two plants. Other runs are still held to the same bits.

## Not tried

Faults during `map_blocks`, btrfs, `pure=False`, and quantile delta mapping on real data above 64 MiB. A small randomized EOF differed from NumPy's, and was not followed up.
