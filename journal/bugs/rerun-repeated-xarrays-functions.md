# A rerun reused nothing after `xr.apply_ufunc`

Kind: promise. State: fixed.

Found by [a fresh test of resuming](../readings/resuming-successors-and-chunks.md).

Under `resume=`, a function given to `xr.apply_ufunc` had another key in the second run, with nothing edited. The values were right, but all that followed was computed again.

## Cause

A snapshot lists the packages that the script has imported, and a key leaves that list out. But the wrapper for xarray holds the user's snapshot within its own, where the list stayed.
The first run's audit imports `threadpoolctl`, and a rerun has no audit.

## Fix

A snapshot within another is treated as the outer one is.

## Test

`tests/driver/recovery/test_resuming.py::test_what_the_script_has_imported_is_no_part_of_a_function_within_another`
