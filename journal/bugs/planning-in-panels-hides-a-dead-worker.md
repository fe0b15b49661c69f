# Planning in panels hides a dead worker

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P6. An ordinary fault: a worker is killed while the driver, which shares its core with two
busy programs, plans 32 operations. No error comes within 30 s. The driver was then in `divide`,
in `driver/passes/panels/copying.py`.

The source's chunks are all absent, so it takes no room. The control has a short plan.

## Fix

Only batches of 256 calls were planned on a thread that can be left behind. Now so is every attempt to fit a batch into memory, however short it is.

## Cost

A thread for each such attempt. Not timed.

## Tests

`tests/driver/recovery/cases_deadlines.py`: `planning_in_panels_hides_a_dead_worker`.
