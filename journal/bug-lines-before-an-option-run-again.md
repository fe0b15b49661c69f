# Every worker repeats what a module does before it sets an option

Kind: wrong. State: partly fixed.

## How it showed

A module added a row to a table, wrote to SQLite or ran a program, and further down set an installed package's option.
Each worker then did the first again, or the function was refused.

## Cause

Workers [ran the module as far as the option](bug-options-set-at-import.md), with its package's `__init__.py`, and all of it
if the option was set by a helper. The guard on imports allows appending, and does not see SQLite.

## Fix

`ops/shipping/slicing.py` picks the statements that the option may depend on, by the global names that they use, and only
those are run. It keeps a statement if in doubt: any that uses the same package or an object that the option's line uses,
and all of the user's other modules that this one imports, if it needs any. A `with` block is no longer taken for a setting.

What is left is an append, or a change to a database, among those statements, or in a module that workers must import since
something in it cannot be sent. Refusing every append would stop each module that opens a log, which works.

## Cost

None.

## Tests

`tests/api/test_options_set_at_import.py`. `tests/api/cases_shipping.py`, as a known bug:
`row_that_an_imported_module_appends_is_not_repeated`.
