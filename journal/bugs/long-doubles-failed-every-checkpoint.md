# One array of long doubles failed every checkpoint of `resume=`

Kind: promise. State: fixed.

Found by a model tester, by reading.

## How it showed

While such an array of over 4 MiB was live, a second run did all the work again.

## Cause

A job's checkpoint is one save, and Zarr has no such type.

## Fix

A checkpoint holds their bytes as integers. The first fix only left them out, but another tester showed that `release()` then still gave False.

## Cost

One more copy of each such shard, as it is written or read. Not timed.

## Tests

`tests/driver/recovery/cases_own_operations_and_stops.py`: `live_long_doubles_leave_the_other_arrays_their_checkpoint`.
`tests/driver/recovery/cases_kept_copies.py`: `job_with_a_large_long_double_array_is_checkpointed` and `long_doubles_come_back_from_a_release_with_all_their_digits`.
