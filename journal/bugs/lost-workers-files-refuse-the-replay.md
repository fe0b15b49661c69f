# What a lost worker's blocks wrote has their replay refused

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

With `on_failure="recover"`, a function writes one NetCDF file or Zarr store for each block, or makes a cache of weights. One worker is killed. The mesh recovers, and the read then raises that the function has read a changed file.
It does so under `persist()`, which the error advises. All three gave the right answer at 12385896. A scratch file that `np.save` writes still does.

The function's own changes reach the driver only with a verdict, so they are lost with the workers. The writers look at an old output before they replace it, and that then passes for another's change.

## The fix

A change [is taken for the lost worker's](../files-of-functions.md#changes-that-no-log-shows) if the script was waiting, or if the function replaces that file anyway.

## Tests

In `tests/shipping/cases_lost_writers.py`: `function_that_writes_a_file_for_each_block_outlives_a_worker` and `function_that_makes_a_cache_outlives_a_worker`.
