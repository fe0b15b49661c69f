# What a lost worker's blocks wrote has their replay refused

Kind: promise. State: partly fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

With `on_failure="recover"`, a function writes one NetCDF file or Zarr store for each block, or makes a cache of weights. One worker is killed. The mesh recovers, and the read then raises that the function has read a changed file.
It does so under `persist()`, which the error advises. All three gave the right answer at 12385896. A scratch file that `np.save` writes still does.

The function's own changes reach the driver only with a verdict, so they are lost with the workers. The writers look at an old output before they replace it, and that then passes for another's change.

## The fix

A change [is taken for the lost worker's](../files-of-functions.md#changes-that-no-log-shows) if the script was waiting, or if the function replaces that file anyway.

## What is left

Workers start by themselves once the script pauses. A cache that one makes then, before it is lost, cannot be told from a file that the script has made after the call. So it is still refused, and `persist()` at once avoids that.
To accept any file that was absent at the call would let a fault turn that refusal into a wrong answer. The cure is for workers to report their changes as they make them, for which they have no message yet.

## Tests

Expected to fail, in `tests/shipping/cases_lost_writers.py`: `cache_outlives_a_worker_that_made_it_while_the_script_went_on`.

These pass: `function_that_writes_a_file_for_each_block_outlives_a_worker` and `function_that_makes_a_cache_outlives_a_worker`.
