# Arrow's CSV and ORC writers overwrote older files in a dry run's block

Kind: lost. State: fixed.

Found by a model, in reading the guards of Arrow's other writers.

## Cause

They open files in C, which raises no audit event, and nothing wrapped them.

## The fix

`write_csv`, `ORCWriter`, `output_stream` and `create_memory_map` now report their targets.

`OSFile`, `CSVWriter` and `LocalFileSystem` are immutable compiled classes, so they cannot be wrapped, and a subclass under the same name would fail `isinstance` for what Arrow itself returns.
Nor can a compiled function be reached that the script imported by name before its first dry run. The manual lists these among what only `sk.explain` stops.

## Tests

`test_neither_a_program_nor_arrow_may_change_an_older_file`, in `tests/tools/test_dry_runs.py`.
