# Every worker repeats what a module does as it is imported

Kind: wrong. State: fixed.

Found by the reader who wrote [this review](../readings/preamble-fixes.md).

## How it showed

A module added a row to a table, wrote to SQLite or ran a program. Each worker did that again, or the function was refused.

## Cause

Workers ran a module's lines to [set its options](options-set-at-import.md), and they import a module of which something cannot
be sent. The guard on that allowed appending, and did not see SQLite.

## Fix

No line is run for an option any more. During an import that remains, a file that is opened to append to leads nowhere, and it is
put back afterwards, so a log gets its later lines. Any other write to an existing file [is refused](module-run-again.md).

The function is refused if an import that the driver has run connects to a server, unless the protocol says that it only reads. That is so of
`GET`, `HEAD` and `OPTIONS` through `http.client`, which urllib and requests use, of netCDF4's OPeNDAP, and of looking up a name. A call in C shows only if the import fails without it; the rest is part of [that bug](module-run-again.md).

## Cost

A module that workers import is refused if it writes to SQLite, or appends to a file from C. It is also refused if it needs a server in any other
way, even only to read or to check a licence, which ran rightly before. The connection must be opened inside the function.
That stays, since nothing tells a query from a request that changes something, and even a bare connection must not be repeated.

## Tests

`tests/api/test_options_set_at_import.py`. `tests/api/test_shipping.py`: `test_an_imported_module_logs_its_set_up_once_and_its_work_always`,
`test_an_import_on_a_worker_calls_no_server`. `tests/api/test_imports_that_read.py`.
`tests/shipping/cases_import_effects.py`: `row_that_an_imported_module_appends_is_not_repeated`,
`call_that_an_imported_module_makes_to_a_server_is_not_repeated`.
