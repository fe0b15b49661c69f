# A writer could miss that a worker had been given up

Kind: wrong. State: fixed.

Found by a model tester, by reading.

## How it showed

While one successor had taken over and another was still starting, a Zarr draft reported no stray workers. It would have been published with no fence against the old machine. No file was seen to be spoilt.

## Cause

Writers compared `mesh.recoveries`, which counts successions that overlap once, at the end of the last.

## Fix

Each writer compares `Mesh._turnover`, which changes as each successor takes over. `tests/io/formats/test_strays.py` tests that of NetCDF, and of an array that is added to a store. The chunks of a region are always moved one by one.

## Cost

None.

## Tests

`tests/driver/recovery/test_epochs.py`: `test_a_writer_knows_of_a_successor_while_another_is_still_starting`.
