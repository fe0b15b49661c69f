# An error that does not come again stops a recovery

Kind: promise. State: fixed.

Found by the reader who wrote [this review](../readings/waiting-fixes.md).

## How it showed

A function failed for lack of a file, and its result stayed in a variable. The file was then made. After `release()`,
or a worker's death, no array of the mesh could be read, since "a function gave another result".

## Cause

The driver kept a digest of the blanks that stand in for a value with a fault, and held the replay to it.

## Fix

Such a value has no digest, as nobody can have read it. It gets one from the first replay in which it is sound.

## Cost

None.

## Tests

tests/driver/recovery/test_kept_arrays.py: `test_an_array_whose_error_does_not_come_again_costs_no_other_its_values`.
