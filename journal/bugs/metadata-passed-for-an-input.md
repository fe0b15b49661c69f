# A worker's check of versions passed for the function's own reading

Kind: promise. State: fixed.

Found by running tests/api on [the installed wheel, with the oldest versions allowed](../with-no-pins.md).

## How it showed

A function that only makes a file of its own was refused at a later read, as one that "reads something whose version Skerry cannot know".
The first guess was the older Python, but the wheel did the same on 3.14. From a checkout it did so only if the function named NumPy. 444eece did not.

## Cause

Since 2d3fad5b, a package that has a `__getattr__`, as NumPy and Skerry do, is known by the metadata beside it. A worker first read that as it unpickled the function, inside the first block.
So every installed package's `RECORD`, and their folder, counted as the function's inputs. Those reads also had the block traced, in a copy of the worker that may change no file, where this function failed.
A checkout has no metadata beside it, which hid this from the test.

## Fix

A worker reads the metadata beside the modules that it has before it begins to watch its first block. That of a folder from which only the function imports is still read within the block, as the import's own files are.

## Cost

Each worker reads the metadata once, even if its functions name no package. That was not timed.

## Tests

`test_a_function_may_make_what_it_looks_for[numpy]`, in `tests/api/test_checksums.py`, fails without the fix.
