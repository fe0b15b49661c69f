# A spectrum's segments passed the memory limit

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

`welch` of 8 MiB took a worker 817 MiB under a limit of 300.

## Cause

Its workspace was taken to be in proportion to its line, whatever the overlap and the padding.

## Fix

The segments' size is worked out. A worker takes as many lines as have 32 MiB of them, and a larger line is counted in the plan.

## Cost

More calls of SciPy's. That was not timed.

## Tests

`a_spectrum_with_overlapping_segments_passes_the_memory_limit`, `tests/scipy/test_stand_ins.py`.
