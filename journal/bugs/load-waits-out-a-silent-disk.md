# A load waits for a silent disk to time out, if the other copy's disk has just been slow

Kind: promise. State: fixed.

Found by the developer who asked why `test_no_worker_waits_for_a_silent_disk_to_time_out` [fails by chance](../readings/store-surroundings.md).

## How it showed

One disk's server is paused during a load, and the server with the other copies is paused for the first 1.5 s. In seven runs of seven the load took 8.4 s or so, where it takes under 1 s without the second pause.
It gave no error. But [saving.md](../../docs/store.md#limits) says that a slow disk is passed over, and that a load asks the other copy.

A busy machine can probably do the same. That test, which is `long`, failed with the same sign once in about 70 runs in which only one server was paused.

## Cause

A `Courier` asked last both a disk that has overdue requests and one that has just been late, and kept their usual order. So the silent disk was again asked before the sound one.
Its two earlier requests had taken both of the `HEDGES`, so this one could not be hedged, and waited out `rpc.SILENCE`.

## Fix

Among the disks that are asked last, one that still has overdue requests now comes after one that has answered.

## Cost

None.

## Tests

`a_reader_passes_over_a_silent_disk_though_the_other_was_once_slow` in `tests/io/store/cases_store.py`.
It gives a `Courier` requests that only sleep, so that their order is sure.
