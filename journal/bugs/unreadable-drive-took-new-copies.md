# A drive that could read none of its few files took new copies

Kind: lost. State: fixed.

Found by the full CI, where `first_drive_whose_chunks_cannot_be_read_is_outlived` failed once. It passed in the run before, and in 12 more.

## How it showed, and why

A drive counts as sick once 16 of its files cannot be read, and that case's drive has 12. So it was still given copies, which counted until a sample met them. A machine that went within those seconds left a new save unreadable.
The failed run did not say which save it had lost, so this cause is inferred. The new case shows it in three runs of three.

## Fix

While a drive has any file that cannot be read, a page of each new chunk file is read back before the write counts. One that fails goes to another drive.
At first [a file of several pieces did not](large-file-did-not-go-round-a-bad-drive.md), [another drive's copy was removed too soon](copy-removed-before-its-successor-was-read-back.md), and [the check ended once the bad files had gone](drive-forgot-that-it-could-not-read.md).
To call a drive sick once all its samples fail would have retired a nearly empty drive for one bad sector.

## Cost

Only a drive with a bad file pays: one read for each file, and small files are synced singly. [A model tester](../readings/testing-three-late-fixes.md) found that a save of 500 small arrays then took 6.4 to 7.1 s, against 3.7 to 4.6 s, on a shared machine. One of 92 MiB took no longer.

## Test

`tests/io/store/cases_sick_drives.py`: `drive_whose_few_chunks_cannot_be_read_is_given_no_copy_that_counts`.
