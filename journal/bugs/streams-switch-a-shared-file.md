# A load could fail on a file system with large blocks

Kind: crash. State: fixed.

Found by a reading of the direct reads, and then seen on ext4 with sectors and blocks of 16 KiB: of 1,995 cold reads of one file by eight threads, one failed with `EINVAL`.
A load reports that as a failing disk, and a folder has no other copy to turn to.

## Cause

Chunks begin at multiples of 4 KiB, so such a file system refuses most direct reads. The reader then took `O_DIRECT` off the open file, and tried again.
But streams share that open file, and the next one put the flag back, at times between the first one's change and its read.

## Fix

A file is kept open twice, once each way, as it already was. Neither is switched back now: a read that is refused goes to the other.
A draft has one writer, so it may still be switched. The same 1,995 reads then passed, which at that rate proves little; the test forces the order.

## Test

`tests/io/store/test_streams.py::test_streams_share_a_file_whose_blocks_are_too_large_for_direct_reads`
