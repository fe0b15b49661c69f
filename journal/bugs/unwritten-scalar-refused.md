# A new file with a variable that was never written was taken to have been replaced

Kind: promise. State: fixed.

Found by a tester of the last fixes to opening files.

## How it showed

A NetCDF 4 file was written after the script had begun, with fills turned off, and with a scalar `crs` that had attributes but no value. Opening it for Skerry raised `StoreError`.
It ran at e7555b1 and at 212931b.

## Cause

Scalars, dates and names are [read again in the sandbox](copied-over-while-opening.md), and compared. For storage that was neither written nor filled, netCDF4 returns whatever was in memory, so no two readings agree.

## Fix

If the readings differ, h5py is asked in the sandbox whether the variable is never filled and has parts that are not stored. If so, it is checked by its stamp, as it was at e7555b1.

## Cost

A copy over the file goes unnoticed if such a variable is the only one that it changes, of those that are compared. An index with such parts is refused, as it was before.

## Tests

`test_a_new_file_may_have_variables_that_were_neither_written_nor_filled` and the test after it, in `tests/io/formats/test_opening.py`.
