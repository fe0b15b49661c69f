# A load that meets a throttled bucket has no pin for a while

Kind: promise. State: fixed. A gap of a few seconds is left, which saving.md states.

Found by the tester who wrote [this review](../readings/tiles-scalars-and-sites.md).

## How it shows

A bucket answers writes with 503 while `load` runs, and then recovers. `load` returns after 15 s. Another job saves over the name 4 s later.
The loaded array, which did not fit in memory, then raises `StoreError`: "no sound copy of chunk ... is left". P46 says that it stays readable.
No value is wrong, and the name's current version is whole.

212931b and e6a87bc do the same, and give up on the pin after about a second. Between those and [the fix for unwritable buckets](unwritable-bucket-could-not-be-loaded.md), such a load was refused.

## Cause

`Pins.pin` takes any refusal for a store that may only be read, and goes on in silence. The pin is then made by the next renewal, which comes every 20 s.

## Fix

A pin that has timed out is tried again at once, in the background. That try lasts 15 s, with pauses of up to 2 s, and the next begins 5 s after it.
The load cannot simply be refused, as a bucket that is full for good answers in the same way. So a gap is left, which no client can close: another job's removal may be the first write to get through.

## Tests

`tests/io/store/cases_store.py`: `load_that_met_a_throttled_bucket_outlives_its_name`. It puts the renewal off, so that only the new try can make the pin.
