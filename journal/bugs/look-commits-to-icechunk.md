# `skerry explain` committed to an Icechunk repository

Kind: lost. State: fixed.

Found by a tester of the connectors.

## How it showed

A job wrote a template to a repository in S3 with `mode="w"`, committed it, and then wrote its values. Its explanation really made the first
commit and stopped before the second, so the main branch had no variable. 212931b has it too.

## Cause

Icechunk writes from Rust, with a client of its own, and no guard knew of it. The same went for Arrow's writers when given an object store,
and for those of fsspec's remote file systems that are not asynchronous, such as FTP and SFTP.

## Fix

`driver/look_icechunk.py` refuses each change to a repository, a session or its store. The exceptions are a repository in memory, a local one that the look has made,
and in `skerry explain` any local one, since there the kernel spares old files. A new branch, a new or deleted tag and a saved
configuration are refused there too, as each takes effect by a new file. A relative name is the look's own only from the folder in which it was made. `to_icechunk` of our arrays ends the plan as a read does.
`driver/look_remote.py` refuses the other clients, and Arrow's `copy_files`. A writer's file system may be Arrow's, fsspec's or a URL,
and a function that the user's own module has imported by name is guarded too.

The methods of Arrow's own file system objects, such as `S3FileSystem.delete_dir`, are compiled and cannot be wrapped. They remain under
[the known issue](looking-writes.md) about C libraries. Of the file systems that are not asynchronous, only Arrow's and FTP's were tried, and FTP's without a server.

## Cost

A dry run's block can no longer commit NumPy's data to an old repository. Nor can a look make a repository in an object store.
The plan of a job that makes a branch or a tag in an old repository ends there.

## Tests

`tests/tools/test_look_remote.py`: from `test_nor_does_arrow` to `test_a_write_of_our_arrays_to_icechunk_is_still_planned`.
