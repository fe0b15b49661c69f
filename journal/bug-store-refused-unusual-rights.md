# Stores with unusual rights, which used to take saves, refused them

Kind: crash. State: fixed.

## How it showed

Ann could no longer save in her own store once she was not in its group, as after leaving it, or in a job that lacks her other groups.
And where people with the umask 0 shared a folder like `/tmp`, all but the first were refused. Both worked at 212931b.

## Cause

Both came with [the checks against colleagues](bug-store-led-outside.md). Linux clears a folder's set-group-ID bit when someone outside its group
changes its mode, so the next folder down had Ann's own group, and was taken for one that had been moved in. The second check ignored the umask.

## Fix

A folder of one's own, in another of one's own whose group one could not have passed on, counts as the store's. Another person's `.skerry` is
written to if the umask would have let anybody write there.

## Cost

None.

## Tests

`tests/cluster/cases_security.py`: `folders_of_unusual_rights_take_saves_as_they_did`.
