# Arrow's `OSFile` and `CSVWriter` overwrote files in a dry run

Kind: lost. State: fixed.

Found by the developer who guarded Arrow's other writers.

## Cause

They open the file in C, and their methods cannot be replaced.

## Fix

From the first dry run on, each name stands for a subclass whose call reports the opening and then makes the original (`_made_by` in integrations/patching.py). `isinstance` answers as for the original.

Cost: `type(file) is pa.OSFile` is then false. A class that was imported by name earlier is still not stopped, as docs/explain.md says.

## Tests

`tests/tools/test_dry_runs.py`: `test_neither_a_program_nor_arrow_may_change_an_older_file` and `test_arrows_files_work_as_ever_in_and_after_a_dry_run`.
