# Audit of a function that exits ends the script

Kind: crash. State: partly fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

K44. P20 and P112. Rare: a library that ends its process unless it has been set up, as
Fortran does by STOP, in a script that passes `setup=` and does not call it.

Expected: the workers' result, or an error. Got: the script ends with status 0, and says
nothing.

Cause: `difference` in shipping/checks/audit.py runs the function in the script's own process.

## What has been tried

If the mesh has `setup=`, each line's function is first called in a forked copy of the script, which can change no file. If that ends within 2 s without returning, the audit is inconclusive: `"auto"` gives the workers' result, and any other setting refuses.
It costs a fork, and one more block or 2 s, for each line that applies a function on such a mesh.

A script with threads of its own is not forked, since OpenBLAS stops its pool at a fork, and a thread that is using it can hang. That is still open. A library that gives up only later, or only for another block, is not caught either.

## Tests

`tests/shipping/cases_functions.py`: `audit_of_a_function_that_exits_ends_the_script`.
Expected to fail: `audit_of_a_function_that_exits_ends_a_script_that_has_threads`.
