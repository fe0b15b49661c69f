# Arrow really writes in a look, if its file system is named in other ways

Kind: lost. State: open.

Found by a tester of the mends to looks at Icechunk and Arrow.

## How it shows

Each of these destroyed old data under `sk.explain`, which breaks P42. 212931b has it too.

- On S3, `write_dataset` and `copy_files` with a `PyFileSystem` around one of fsspec's file systems.
- On this machine, `write_table` and `write_dataset` with a `SubTreeFileSystem`, and `write_table` with `filesystem="file://..."`.
- On this machine, `copy_files`, `csv.CSVWriter` and `ipc.new_stream`.

## Cause

`look_remote.check_arrow` does not look inside a `PyFileSystem`, and Arrow calls that on threads that belong to no look.
`look_files.write_by_arrow` takes only a `LocalFileSystem`, or none, to be local, and lets any other pass. `copy_files` is checked only for a remote destination.
The last two writers are not in `ARROWS_WRITERS`, and so belong also to [the known issue](bug-looking-writes.md) about C libraries.

## What a fix needs

None has been tried. *A fix is left to try:* refuse every file system that is not known to be harmless, where now only those known to be remote are. Guard a local `copy_files`, and add the two writers.

## Tests

`arrow_deletes_nothing_from_s3_through_a_python_file_system_in_a_look` and
`arrow_spares_a_local_file_in_a_look_however_it_is_named` in `tests/io/formats/cases_files.py`.
