# One changed file keeps a whole mesh from recovering

Kind: promise. State: fixed.

Found by a developer who settled [these suspects](../suspects-looks-and-reads.md).

## How it showed

With `on_failure="recover"`, a worker was lost after some live array's file had changed. The recovery was refused, and
no array could be read. The fault checker excused that 25 times.

## Cause

A replay was all or nothing.

## Fix

An automatic recovery leaves the arrays from that source pending, and logs it. Each is tried again when it is needed, and
raises `StoreError` without keeping the error, so a file that was only away for a while costs nothing. The checker's excuse has gone.

`recover()` on a mesh that does not recover by itself still refuses, and names the array. So does any recovery in which a
user's function was given another worker's part of the missing data, since its result then differs.

## Cost

None.

## Tests

`test_a_file_that_has_gone_costs_a_recovery_only_its_own_arrays` in `tests/io/formats/test_persist.py`.
