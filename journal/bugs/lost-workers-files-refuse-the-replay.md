# What a lost worker's blocks wrote has their replay refused

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

With `on_failure="recover"`, a function writes one NetCDF file or Zarr store for each block, or makes a cache of weights. One worker is killed. The mesh recovers, and the read then raises that the function has read a changed file.
It does so under `persist()`, which the error advises. All three gave the right answer at 12385896. A scratch file that `np.save` writes still does.

The function's own changes reach the driver only with a verdict, so they are lost with the workers. The writers look at an old output before they replace it, and that then passes for another's change.

## The fix

We first took a change for the lost worker's if the script was waiting, or if the function replaced that file anyway. That [gave wrong answers](../files-of-functions.md#changes-that-no-log-shows), since the lost worker's write can hide one of the script's.
It then stood as a refusal, and five cases were loosened to accept that.

Such a function now takes [`pure=False`](../files-of-functions.md#one-bit-and-no-history), runs at its call, and is not watched. A replay is held to the first results by their checksums.

## Tests

`tests/shipping/cases_lost_writers.py`, which demands the answer again.
