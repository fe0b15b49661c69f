# A job's own file hid a bare mount point

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

A job wrote a Zarr store under a missing mount, and then saved there. The save was confirmed, and the mount later hid it.

## Cause

The folder was looked at only at the first save, when it was no longer empty.

## Fix

It is also looked at when the mesh opens. [Files that are there before that](first-save-under-an-unlisted-mount.md) still hide it.

## Cost

One listing for each mesh that has a folder as its store.

## Tests

- `tests/io/store/cases_moves_and_copies.py`: `save_under_a_missing_mount_is_refused_though_the_job_has_written_a_file_there`
