# A large file that failed its read-back did not go to the disk's other drive

Kind: promise. State: fixed.

Found by a model tester, who was checking [the read-back of new chunks](unreadable-drive-took-new-copies.md), which brought it in. No release had it.

## How it showed, and why

In a store of two machines, one had a sound drive and one that could read none of its few chunks. A save whose files had several pieces raised "a: [Errno 5] Input/output error".
A file stays on the drive that it began on, and was read back only after its last piece.

## Fix

The first piece is read back too, while the server still has it and can give it to another drive.
To keep large files off any drive with a bad file was weighed, but one bad sector would then have filled the other drives.

A drive that begins to fail in the middle of a file still fails that copy. A store of three machines then uses another disk, and one of two refuses the save.

## Cost

A drive with a bad file reads one more page for each large file. It was not timed, and no other model has tested the fix.

## Test

`tests/io/store/cases_read_back.py`: `large_save_on_two_machines_goes_round_a_drive_whose_few_chunks_cannot_be_read`.
