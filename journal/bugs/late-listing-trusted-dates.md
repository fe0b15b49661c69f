# The late listing trusted our clock, folders' dates and versioned buckets

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library, and in part by a model that read the code.

## How it showed, and why

With the script's clock 3 s ahead, a chunk that was deleted from a folder after the opening read as the fill value, as the opening was dated by our clock and the deletion by the folder's.
An array that was moved into its folder's replacement gave the other version's values through its links. In a versioned S3 bucket, the deletion of a chunk's latest version brought back an older one, whose date passed.
The rules about folders' dates also refused absent chunks after an append.

## The fix

A folder is listed as it is opened. A bucket is listed late only if its own dates show every write. [The design's entry](../late-listing.md#the-third-design-no-folders-date-and-no-second-clock) has the options and the cost.
A chunk that a server forbade at a late look is now asked about again by the next read.

## Tests

`tests/io/formats/cases_large_arrays.py`, and `test_an_older_version_that_a_deletion_brings_back_raises` with its neighbours in `tests/io/formats/test_late_listing.py`.
