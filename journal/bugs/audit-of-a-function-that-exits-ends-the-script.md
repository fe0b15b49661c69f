# Audit of a function that exits ends the script

Kind: crash. State: open.

Found by a model tester who wrote none of the library.

## How it shows, and why

K44. P20 and P112. Rare: a library that ends its process unless it has been set up, as
Fortran does by STOP, in a script that passes `setup=` and does not call it.

Expected: the workers' result, or an error. Got: the script ends with status 0, and says
nothing.

Cause: `difference` in shipping/checks/audit.py runs the function in the script's own process.

## What has been tried

No fix is in the library.

## Tests

`tests/shipping/cases_functions.py`: `audit_of_a_function_that_exits_ends_the_script`.
