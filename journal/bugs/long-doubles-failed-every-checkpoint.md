# One array of long doubles failed every checkpoint of `resume=`

Kind: promise. State: fixed.

Found by a model tester, by reading.

## How it showed

While such an array of over 4 MiB was live, a second run did all the work again.

## Cause

A job's checkpoint is one save, and Zarr has no such type.

## Fix

Those arrays are left out, and so are computed again.

## Cost

None.

## Tests

`tests/driver/recovery/cases_own_operations_and_stops.py`: `live_long_doubles_leave_the_other_arrays_their_checkpoint`.
