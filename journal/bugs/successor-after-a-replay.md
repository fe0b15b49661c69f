# Successors failed once a restart had replayed a function

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed

After one restart, each later loss restarted all the workers, though a live array needed the only function that they had run. P130 promises a successor.

## Cause

A successor [repeats only needed calls](successor-rolled-files-back.md), which are known by their nodes' serials. A replay makes nodes of its own.

## Fix

A replay's call is recorded under the serial of the node that it repeats.

## Cost

None is known.

## Tests

`tests/driver/recovery/cases_repeats_and_locks.py`: `successor_repeats_a_needed_function_that_a_restart_has_replayed`.
