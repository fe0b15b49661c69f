# Ctrl-C loses a finished array whose file has gone

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

Ctrl-C came during a `local_map` of 15 s. The workers were replaced after 10 s, and a finished array whose
scratch file had been removed was gone for good.

## Cause

Before replacing workers, the driver asked only whether the lineage had been cut. It trusted files to be
there, and users' functions to repeat.

## Fix

Workers are replaced unasked only if no finished value depends on a file or a user's function, other than
through a checkpoint or a pinned save. A look at the files would not do, as they can go before they are read
again. Otherwise each operation raises until the workers stop, and names those lines. `mesh.recover()`
replaces them on the user's word.

## Cost

Availability: with such arrays, a function that never stops now needs `mesh.recover()` after Ctrl-C.

## Tests

tests/driver/recovery/cases_hangs.py: `ctrl_c_replaces_workers_and_loses_a_finished_array`.
tests/driver/recovery/test_kept_arrays.py:
`test_workers_are_replaced_only_on_request_if_a_function_made_a_finished_array`.
