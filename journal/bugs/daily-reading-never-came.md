# The daily reading of every chunk needed one process to last a day

Kind: promise. State: fixed.

Found by a developer who settled [these suspects](../suspects-store.md).

## How it showed

A damaged chunk stayed so under heads that were restarted daily, and under any local meshes that were closed sooner.

## Cause

Each process counted the day from its own start.

## Fix

The voters keep the time of the last reading, as the age of a file `.skerry-scrubbed`. A folder or a bucket has no second copy to mend from,
so it is still read only by a mesh that has been open for a day. A process that has read it all waits a day, even if it could not tell the disks.

## Cost

Two new requests, which older servers refuse harmlessly. A reading that is cut short begins again with the next mesh or head.

## Tests

`tests/io/store/test_risks.py`: `test_the_daily_reading_needs_no_process_to_last_a_day`, `test_the_daily_reading_is_not_repeated_where_it_cannot_be_noted`.
