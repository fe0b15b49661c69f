# A script that is suspended in a request to S3 is told that the store has stopped answering

Kind: crash. State: fixed.

Found by one of those who [checked the promises](../promise-checks.md).

## How it showed

In [a check of the promises](../promise-checks.md) (seed 5005), a driver with `on_failure="recover"` was suspended for 20 s, just after it had begun a load
from a store in S3. When it woke the load raised `StoreError`, though the bucket had been answering others all along. That breaks P21, P14 and P5. Nothing was lost.

## Cause

`Bucket` gives obstore a timeout of 20 s, and 10 s for retries, by a clock that runs while the process is stopped. The library's own watchdogs
count only the time for which they were awake.

## Fix

A request to a store's bucket that times out is made again, unless this process was awake for 8 s of its silence. The deadline
on the driver's requests for a Zarr store is now a `Watchdog`, like the others.

A script that was suspended for 15 s as it published still raised, as its lease had lapsed, and left a store that it was replacing half deleted. It now writes a lease
under a new name, and goes on if the old one is still there and has not been marked as taken over. And obstore does not repeat a deletion that has timed out, nor anything after three minutes.
So a request of the protocol that fails after a suspension is made again, once the lease has been checked.

## Cost

A short-lived thread for each request to a store's bucket.

## Tests

`tests/history/cases_suspended_driver.py`: `driver_that_is_suspended_in_a_request_to_s3_fails_nothing`,
`deadline_of_a_request_to_an_object_store_stops_while_the_driver_is_suspended`.
`tests/io/formats/test_leases.py`: `test_a_suspended_writer_that_nobody_has_overtaken_goes_on`, `test_a_request_that_timed_out_while_the_script_was_suspended_is_made_again`,
`test_a_lease_that_was_taken_over_and_given_back_is_not_taken_again`.
