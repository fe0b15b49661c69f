# A module that a function imported could read a later table

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

A function imported a module of a declared package, which the script had not imported, and that module read a table as it was imported. The script changed the table between the call and the read.
The result had the later table, with no error. Imports were not watched, and the worker and the audit both made this one late.

## The fix

NumPy would have run such a module at the call, so it is watched as a part of the function. A touch raises, and says that the script could import the module first.
The imports of listed packages, and of modules that the script had at the call, are still not watched. The script then has the earlier table, so the audit can notice the difference.

To import the module in the script at the call was weighed, and not built. A function may set something before its import, and would then get another answer in silence.

I had feared that this would refuse every package that reads its settings. Of 25 real packages that were imported under the watch, with the listed packages' own folders allowed as usual, 24 touched nothing. netCDF4 looked for a file of settings, and it is listed.
It costs one pass over the names of the script's modules for each call on a mesh with `imports=`.

## Tests

In `tests/shipping/cases_packages_places.py`: `module_that_a_function_imports_has_the_table_of_the_call`, `late_import_of_an_installed_module_is_refused_until_the_script_imports_it` and `late_import_that_reads_no_table_is_no_touch`.
