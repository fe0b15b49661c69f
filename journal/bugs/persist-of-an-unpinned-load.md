# An array that was persisted from a read-only store went with its version

Kind: lost. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed

`sk.load(name).persist()` returned. The owner then saved over the name, other arrays took its memory, and it could not be read.

## Cause

`reads_files` took every load to be pinned, so no copy was kept.

## Fix

A load with no pin counts as a file.

## Cost

Such a `persist()` makes a copy, on the driver's disk if need be, or is refused for want of room. Not timed.

## Tests

`tests/driver/recovery/cases_kept_copies.py`: `array_persisted_from_a_read_only_store_outlives_its_version`.
