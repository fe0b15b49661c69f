# Damage to spill during a median, a sort of zeros or `repeat` ended a worker, or hung it

Kind: hang. State: fixed.

Found by a model developer, by reading. Another overwrote the spill files at ten moments of each of 17 operations, and so found `repeat` too.

## How it showed

The mesh failed with `IndexError` in a median, or `ValueError` in `repeat` or in a sort of negative zeros. If a count of repeats had become huge, the worker never finished. No value was wrong.

## Cause

Each read a size back from the disk, and used it before the check that follows the step.

## Fix

A median's members all see how many elements are left, and raise together if there are too few. A sort gives a sign to every zero that it finds, and leaves the rest to its sum of bits.
`repeat` notes the damage, and sends no more, once its counts fall or pass their total.

## Cost

One more comparison for each count that is on disk. Not timed.

## Tests

`tests/io/formats/test_damaged_spill.py`: `test_so_does_a_line_that_is_blanked_between_the_passes_of_its_median`, `test_so_does_a_run_that_gains_zeros_as_it_is_sorted` and `test_so_does_a_count_of_repeats`.
