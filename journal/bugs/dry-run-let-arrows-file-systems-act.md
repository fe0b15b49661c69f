# Arrow's maps, compressed streams and file systems changed files in a dry run

Kind: lost. State: fixed.

Found by a model tester, who saw `CompressedOutputStream` and `memory_map` do it. The rest came from searching Arrow's sources for every place that opens a file to write.

## Cause

They open or remove the file in C, and most are methods of classes that Python will not let anyone change.

## Fix

`_assign` in integrations/patching.py changes such a class's dictionary, as its own extension would. That reaches every instance, such as the one that `FileSystem.from_uri` makes in C.
It does not work for special methods, so `CompressedOutputStream` gets [a stand-in](dry-run-let-arrows-classes-overwrite.md), and still escapes if it was imported by name earlier.

Cost: two more patches, from the first dry run on. An older file cannot be mapped with `"r+"` in the block, even to read it.

## Tests

`tests/tools/test_dry_runs.py`: 14 more jobs of `test_neither_a_program_nor_arrow_may_change_an_older_file`, and `test_arrows_file_system_may_read_older_files_and_change_its_own`.

## Since

The guards for other libraries have gone, as [a bare block is now refused](../bare-dry-runs.md).
