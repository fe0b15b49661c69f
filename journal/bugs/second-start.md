# A second order to start was obeyed

Kind: hang. State: fixed.

Found by the long form of a fuzzer.

## How it showed

The long form of `test_a_mesh_that_hears_nonsense_from_its_driver` failed once, and its report was lost. In another run, workers that had been sent a damaged second `Start` waited 25 s for MPI.
That would pass the test's 30 s on a busy machine, so it is the likely cause, but that is inferred. A third run, before the fix, passed. No sound driver sends one.

## Cause

An agent passed on any `Start`, and a worker then dropped its arrays and made new links.

## Fix

An agent that has been started leaves, and says why.

## Cost

None.

## Tests

tests/fuzzing/test_control.py: `test_a_second_start_ends_the_mesh_at_once`.
