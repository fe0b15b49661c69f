# A change to a listed package's insides that touches no audited block

Kind: wrong. State: a limit, and not a bug of ours.

Found by the study of the known bugs, and kept by design.

## How it showed

A script set `colorsys.ONE_THIRD`, and a function used `colorsys` on one line in 40,000. The workers computed that line with the usual value, and nothing raised.

## Cause

[Workers get only the documented settings](../declared-imports.md) of a listed package, and the audit computes only a sample of the blocks again. The same holds for what a script sets in
the C library, or a listed package's, through `ctypes`. `Mesh(setup=...)` makes the answer right, and `audit="all"` refuses it.

## What has been tried

Sending every float among the globals of each module that the function holds made both cases pass. It was not kept, because it gives a new wrong answer: the script's untouched value overrides what `setup=` has set on the workers.
With `audit=0`, and `ONE_THIRD` set only there, a function gave 0.5 for 0.7. Sending them only where there is no `setup=` would avoid that, but would mend little more than these two cases, and not a table, a class's attribute, or a module that is reached through another.

Comparing instead of sending is more promising than I had guessed. With xarray, SciPy, Arrow and pyproj loaded there were 9,066 scalar globals, and a grouping, an interpolation and a write changed only `tempfile.tempdir`.
But one survey took 88 ms, which every application would pay, and nothing says which of them describe the machine or the process and so should differ. It was not built.

No survey can close the whole kind, since state in C cannot be listed. Only computing every block in the script, at the time of the call, would.

## A change that is undone before the read

That is now refused. Each call notes the constants of the listed modules that its function names, and the first verdict compares them with the script's own. So nothing need be known of a worker's, and no survey of all modules is made.
Constants are floats, and public integers, strings and flags. Modules that have settings or describe the process are left out. A table, a class's attribute, a function, or a module that is reached only through another is not compared.

## Why the rest is a limit

State in C cannot be listed, so only computing a block in the script shows it, and only while the change lasts. To do that for every block at the call would end streaming, which a function that reads no file must keep.

## Tests

In `tests/shipping/cases_changing_inputs.py`: `change_to_a_listed_packages_insides_that_is_undone_before_the_read_is_noticed`, `patch_round_a_call_is_refused_for_a_function_that_was_imported_by_name`,
`change_to_a_listed_packages_insides_is_refused_by_a_whole_audit_and_sent_by_setup` and `passing_change_to_a_listed_packages_insides_is_refused_by_persist`.
