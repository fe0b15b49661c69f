# Arrow really writes in a look, if its file system is named in other ways

Kind: lost. State: fixed.

Found by a tester of the mends to looks at Icechunk and Arrow.

## How it shows

Each of these destroyed old data under `sk.explain`, which breaks P42. 212931b has it too.

- On S3, `write_dataset` and `copy_files` with a `PyFileSystem` around one of fsspec's file systems.
- On this machine, `write_table` and `write_dataset` with a `SubTreeFileSystem`, and `write_table` with `filesystem="file://..."`.
- On this machine, `copy_files`, `csv.CSVWriter` and `ipc.new_stream`.

## Cause

`look_remote.check_arrow` did not look inside a `PyFileSystem`, and Arrow calls that on threads that belong to no look.
`look_files.write_by_arrow` took only a `LocalFileSystem`, or none, to be local, and let any other pass. `copy_files` was checked only for a remote destination.
The last two writers were not wrapped.

## Fix

`look_files.beneath_arrows` follows a file system through subtrees, URLs and the wrappers between Arrow and fsspec, to the one that does the work.
A local one has the usual rule, and one in memory is let be. Any other is refused, where before only those known to be remote were.
`copy_files`, `CSVWriter`, `new_stream`, `output_stream`, `memory_map` and `create_memory_map` are now guarded as the other writers are.

## Cost

In a look, Arrow's writers are refused a file system that we do not know, such as the user's own handler or one of fsspec's caches, even for a new local file.
`copy_files` is refused an old folder that is not empty, as `write_dataset` is.

## Tests

`arrow_deletes_nothing_from_s3_through_a_python_file_system_in_a_look` and
`arrow_spares_a_local_file_in_a_look_however_it_is_named` in `tests/io/formats/cases_files.py`.
The tests of Arrow in `tests/tools/test_look_handles.py`.
