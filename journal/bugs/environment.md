# A function sees another environment than the script's

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

A variable was stale if the function read it through `expandvars`, if it had been removed, or on Ray if it was
set before Skerry was imported.

## Cause

Only additions since the import were sent, only to code that named `environ`, and they were never undone.

## Fix

The whole environment goes with each function, removals too, and holds only while it runs. Left out are the
variables that pin a worker's bits, those that describe its machine, and credentials that the code does not
name. Those are told by a name such as `CDSAPI_KEY`, in either case, or by a value such as a URL with a password.

## Cost

Each function's pickle is larger by the size of the environment, which a cluster's workers now see.

## Tests

`tests/api/test_shipping.py`: `test_credentials_go_only_to_a_function_that_names_them`.
`tests/api/cases_values.py`: `function_sees_a_variable_however_it_reads_it`.
`tests/driver/recovery/cases_hangs.py`: `function_sees_a_variable_that_was_unset`.
`tests/cluster/cases_clusters.py`: `function_on_a_cluster_sees_a_variable_set_before_the_import`.
