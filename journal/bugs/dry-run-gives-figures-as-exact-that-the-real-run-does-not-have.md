# Dry run gives figures as exact that the real run does not have

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P42: `bytes_moved` equals a real run's unless it is marked as an upper bound, and
`peak_bytes` is never lower. Plain use.

For `maximum_filter` of 72 MB of floats it says 108 MB moved, where 96 KB are. For `to_netcdf`
of 115 MB it says that nothing moves, where 58 MB do, and gives too low a peak. Neither is
marked.

Cause: `has_gaps` in scipy/_samples.py, as scipy/_extremes.py calls it, takes a dry run's data
to have NaN without counting a bound. `_count_pass` in integrations/xarray/dry_writing.py leaves
out the move to the file's chunks. The other branches on `mesh.dry_run` deserve a look: those of
`histogram` and `einsum` leave a few bytes out, and `apply_along_axis` takes a shape from
made-up data.

## Fix

`has_gaps` counts a bound. For `to_netcdf`, `dry_netcdf.py` encodes each variable, defines it in a file in memory to learn the chunks that the library would choose, and plans the workers' write.
It takes the variable to be new. One that an append writes over keeps its old chunks, and one that the library rounds or enumerates goes through the driver, so those figures can still differ. Nor were the other branches looked at.

## Tests

`tests/tools/cases_dry_runs.py`: `dry_run_gives_figures_as_exact_that_the_real_run_does_not_have`. `tests/io/formats/test_dry_netcdf.py`.
