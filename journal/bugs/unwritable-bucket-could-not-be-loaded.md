# Nothing could be loaded from a bucket that took no writes

Kind: promise. State: fixed.

Found by a tester of the fixes to the store.

## How it showed

A bucket answered every write with 507 or 503, as a full or degraded server may, and served reads as usual. `load` said that the store had stopped answering.
It had worked until [a bucket's requests were repeated for 15 s](passing-error-taken-for-a-lost-copy.md), which no release has had.

## Cause

A load writes a pin, and goes on without one if that is refused. But a request that has been repeated for so long counts as silence, and a silent store ends the load.

## Fix

If a bucket is silent after a pin, it is given 2 s to answer a read. If it does, the load goes on without its pin, as from any store that may only be read.

## Cost

Each load from such a bucket waits 15 s for its pin. One from a bucket that falls silent just then fails 2 s later than it did.
A load during a passing refusal [has no pin for a while](throttled-load-has-no-pin.md), as in 212931b.

## Tests

`tests/io/store/test_surroundings.py`: `test_a_bucket_that_takes_no_writes_can_still_be_loaded_from`.
