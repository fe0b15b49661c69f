# A purge of old files cut a disk off from its further drives

Kind: promise. State: fixed.

Found by a tester of the operator's tools.

## How it showed

After a scratch area's purge, a server with two `--data` folders refused its usual command, and advised giving the second up.
Given only the first, it served without the second, and that day's saves were LOST.

## Cause

`.node` and `folders` are written once, so like [the roster](purged-roster.md) they were the oldest files. And a further drive was known for one only by its `.node`.

## Fix

A server renews their dates once they are an hour old, whenever it lists its versions, as it does for every commit and every look by repair.
A folder whose `versions` holds only versions is taken for a further drive, even with no `.node`.

## Cost

Two more `lstat`s on each drive for such a listing. A server that is off for longer than the purge allows still loses these files, along with all its chunks: give it all its folders, and its `--name`, again.

## Tests

`tests/io/store/test_standalone.py`: `test_further_drives_outlast_the_loss_of_old_files`.
