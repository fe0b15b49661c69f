# A module that a function imports may read a later table

Kind: wrong. State: open.

Found by a model tester who wrote none of the library.

## How it shows, and why

A function imports a module of a declared package, which the script has not imported, and that module reads a table as it is imported. The script changes the table between the call and the read.
The result has the later table, with no error. Imports are not watched, and the worker and the audit both make this one late. `pure=False` gives NumPy's answer.

No fix has been tried. Watching such imports would refuse every package that reads its own settings as it is imported.

## Tests

`module_that_a_function_imports_has_the_table_of_the_call`, in `tests/shipping/cases_packages_places.py`, is an expected failure.
