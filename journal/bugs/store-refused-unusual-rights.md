# Stores with unusual rights, which used to work, were refused

Kind: crash. State: fixed.

Found by the reader who wrote [this review](../readings/store-again.md).

## How it showed

Ann could no longer save in her own store once she was not in its group, as after leaving it, or in a job that lacks her other groups.
And where people with the umask 0 shared a folder like `/tmp`, all but the first were refused. Nobody could load from a folder that they might enter, but not list. All worked at 212931b.

## Cause

The first two came with [the checks against colleagues](store-led-outside.md). Linux clears a folder's set-group-ID bit when someone outside its group
changes its mode, so the next folder down had Ann's own group, and was taken for one that had been moved in. The second check ignored the umask.
The third came from listing the folder to tell its kind.

## Fix

A folder of one's own, in another of one's own whose group one could not have passed on, counts as the store's if it has the set-group-ID bit, which the store gives it. Another person's `.skerry` is
written to if the umask would have let anybody write there. A folder that cannot be listed is plain if it has the records of one.

## Cost

None.

## Tests

`tests/cluster/cases_security.py`: `folders_of_unusual_rights_take_saves_as_they_did`.
