# `skerry explain` deletes the tags of expired Icechunk snapshots

Kind: lost. State: fixed.

Found by a tester of the mends to looks at Icechunk and Arrow.

## How it shows

A script calls `expire_snapshots(..., delete_expired_tags=True)` on an old local repository. `skerry explain` really deletes the tags, although it says that it has left the snapshots as they were.
The next real collection of garbage no longer has those tags to keep their snapshots for. That breaks P42. 212931b has it too.

## Cause

Icechunk deletes a tag by making a new file, which the kernel allows. [`delete_tag` is refused](look-commits-to-icechunk.md) for that reason,
but `expire_snapshots` is not in `look_icechunk._BY_A_NEW_FILE`.

## Fix

It is now in that list.

## Cost

The plan of such a job ends at that call.

## Tests

`an_explained_script_that_expires_snapshots_deletes_no_tag` in `tests/io/formats/cases_files.py`.
