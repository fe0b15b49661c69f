# A script that prints its results succeeds after its mesh has failed

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

`f"{total:.1f}"` gave `Array(float64[] ..., failed)`, and the script ended with status 0.

## Cause

`str` and `format` shared the notebook's way of reading, which turned a `MeshError` into a line in the log.
The trial of a function in xarray's `apply_ufunc` also dropped a `MeshError` or a cancellation, and fell back
on the stated dtype.

## Fix

`str` and `format` of a small array are reads, and raise if the mesh has failed or closed. Only `repr` and a
notebook's display do without the values. The trial lets those two errors through.

## Cost

`print(x)` of a small array raises after its mesh has closed. Use `repr(x)` to see how it lay.

## Tests

tests/driver/cases_whole_scripts.py: `a_script_that_formats_its_results_fails_when_a_worker_dies`.
tests/driver/recovery/test_caught_failures.py: `test_the_text_of_a_number_raises_once_its_mesh_has_closed`.
