# Every worker repeats what a module does as it is imported

Kind: wrong. State: partly fixed.

## How it showed

A module added a row to a table, wrote to SQLite or ran a program. Each worker did that again, or the function was refused.

## Cause

Workers ran a module's lines to [set its options](bug-options-set-at-import.md), and they import a module of which something cannot
be sent. The guard on that allowed appending, and did not see SQLite.

## Fix

No line is run for an option any more. During an import that remains, a file that is opened to append to leads nowhere, and it is
put back afterwards, so a log gets its later lines. Any other write to an existing file [is refused](bug-module-run-again.md).

A call to a server is still repeated. We cannot tell one that changes something from one that does not, and an open connection is
a usual reason for the import, so refusing would stop work that is right.

## Cost

A module that workers import is refused if it writes to SQLite, or appends to a file from C.

## Tests

`tests/api/test_options_set_at_import.py`. `tests/api/test_shipping.py`: `test_an_imported_module_logs_its_set_up_once_and_its_work_always`.
`tests/api/cases_shipping.py`: `row_that_an_imported_module_appends_is_not_repeated`, and as a known bug,
`call_that_an_imported_module_makes_to_a_server_is_not_repeated`.
