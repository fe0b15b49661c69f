# An Icechunk store that could be written could not be read

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

Opening it raised Icechunk's "You must opt-in to pickle", as the store was sent as it was. A repository in memory failed on the workers, whose copies were empty.

## Fix

A copy is taken as the array is opened, with the changes that are not yet committed, and workers only read it. Icechunk 1's own `fork` refuses such changes.
If the copy cannot find its snapshot, the array is read at once, as any store that cannot be sent is.

## Cost

The driver reads the snapshot once more for each array that it opens.

## Tests

`tests/io/formats/test_writable_icechunk.py`.
