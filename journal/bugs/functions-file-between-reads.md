# A file that a function opens in C changes between two reads that share no element

Kind: wrong. State: fixed.

Found by the author of the checksums, and given its case in [the reading of the audit](../readings/audit.md).

## How it showed

A function added a number from a NetCDF file to the rows above 1,000 of an array that was not stored. Row 5 was read, the file was changed, and row 1,500 came from the new file.
No element ever has two values, but the array mixes two versions of the file. 1df7273 refused the second read, as its workers watched a function's files.

## Cause

Checksums compare only elements that are computed twice. One earlier block is audited again at each read, which notices only a change that matters to that block.
Versions are kept only of the files that an audited block opens through Python, and netCDF4 opens its own in C.
`persist()` on the result makes it right.

## What has been narrowed

The wrappers by which a dry run hears of netCDF4's and h5py's files now raise Python's own audit event, so the audit hears of them too. That closed the case above, which is now
`test_so_they_do_if_the_file_is_opened_in_c`. Other C libraries are left, and so are files that only unaudited blocks open. The failing case now uses Arrow's reader.

## The fix

Workers now note the files of every block of an unstored result, and the driver keeps their versions. Python's audit event names most. The kernel's count of a thread's reads says whether a block
read anything else, and if it may have, a forked copy computes it again under a seccomp filter that reports each open (`system/opens.py`). The audit's own noting is gone.

| Option | Verdict |
|---|---|
| Refuse a second read of any function that reads unnamed files | pyproj reads its database at each call, so ordinary work would be refused |
| A filter on the worker itself, for good | Exact, with no second computation. But every later open would need a live supervisor, and could be interrupted by a signal |
| Trace the 1st, 2nd, 4th... reading block, as 1df7273 did | Built first. The new test missed a file that one block in ten opens in C |
| **Trace every block whose numbers of files and reads have not been seen with only Python's files** | Chosen. A function that opens files in C costs twice its time, unless its result is stored |

What has no version is outside this, and the manual says so: a server, and a file that C code only maps. So are files opened in C where the kernel has no such filter (before Linux 5.5).

## Tests

`file_opened_in_c_that_changes_between_reads_of_other_elements_is_noticed`, `test_so_they_do_if_few_blocks_open_it_and_none_is_audited`, and `tests/test_opens.py`.
