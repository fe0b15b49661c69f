# A script that is suspended in a request to S3 is told that the store has stopped answering

Kind: crash. State: open.

## How it showed

In [a check of the promises](promise-checks.md) (seed 5005), a driver with `on_failure="recover"` was suspended for 20 s, just after it had begun a load
from a store in S3. When it woke the load raised `StoreError`, though the bucket had been answering others all along. That breaks P21, P14 and P5. Nothing was lost.

## Cause

`Bucket` gives obstore a timeout of 20 s, and 10 s for retries, by a clock that runs while the process is stopped. The library's own watchdogs
count only the time for which they were awake.

## Fix

None yet. A request that timed out while this process was not running could be made again. Reading and writing Zarr in S3 has obstore's
timeouts too, and was not tried.

## Cost

None.

## Tests

`tests/history/cases_found.py`: `driver_that_is_suspended_in_a_request_to_s3_fails_nothing`.
