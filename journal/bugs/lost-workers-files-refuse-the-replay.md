# What a lost worker's blocks wrote has their replay refused

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

With `on_failure="recover"`, a function writes one NetCDF file or Zarr store for each block, or makes a cache of weights. One worker is killed. The mesh recovers, and the read then raises that the function has read a changed file.
It does so under `persist()`, which the error advises. All three gave the right answer at 12385896. A scratch file that `np.save` writes still does.

The function's own changes reach the driver only with a verdict, so they are lost with the workers. The writers look at an old output before they replace it, and that then passes for another's change.

## The fix

It is now a stated limit, with a refusal that says what to do. We first took a change for the lost worker's if the script was waiting, or if the function replaced that file anyway.
That [gave wrong answers](../files-of-functions.md#changes-that-no-log-shows), since the lost worker's write can hide one of the script's.

A function that deletes its old output before it writes that is replayed as before, and so is one whose cache the script has made. To accept the others, workers would have to report their changes as they make them, for which they have no message.

## Tests

`tests/shipping/cases_lost_writers.py`. Its writers and caches accept the right answer or this refusal, and `function_that_deletes_its_old_file_first_outlives_a_worker` only the answer.
