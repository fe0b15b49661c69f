# A drive was trusted again once its unreadable files had been removed

Kind: lost. State: fixed.

Found by a model, from a model tester's lead on [the read-back of new chunks](unreadable-drive-took-new-copies.md).

## How it showed, and why

A drive could read none of its few chunks. Their saves were removed, two more were made, and the other machine was stopped. Neither could be loaded.
New files were read back only while some file was known to be bad, and one that had gone counted as healed.

The lead was that repair deletes the last bad file when it moves a large one to another drive. That alone lost nothing in six runs, since an unreadable `zarr.json` stayed behind.

## Fix

After a failed read, a drive reads back its new files until one has passed and no bad one is left.

A server that restarts still forgets this. A drive with no chunk to sample is then like one that has only just failed, and its first copies count until a check meets them. The checks are 2 s apart.

## Cost

A drive that has recovered reads back one more file, or one more batch of small ones. It was not timed, and no other model has tested the fix.

## Test

`tests/io/store/cases_read_back.py`: `drive_whose_unreadable_chunks_have_been_removed_is_given_no_copy_that_counts`.
