# Loaded version that is removed on full disks is never repaired

Kind: lost. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P46, P211: a loaded version stays readable, and is repaired, though its name is removed.

Trigger: `rm` is run while the disks are full. Then room is made, one machine is lost, `repair`
exits with 0, and a second is lost. `ls` never shows the old version, which keeps its room.
Cause: `Disk._accept` writes `retired/` outside the lock, so without the ballast, and
`_after_a_commit` swallows ENOSPC. Repair knows a pinned old version only by that file.

## Fix

A listing makes the record again from the version's manifest, if a pin names a replaced version of which no disk has one. That also covers a power cut between the commit and that file. Using the ballast was rejected: each such removal would use up some of the room that `rm` needs.

## Cost

Every listing reads the pins. A version of format 1 has no manifest, and still needs the file.

## Tests

`tests/io/store/cases_operators.py`: `loaded_version_that_is_removed_on_full_disks_is_never_repaired`.
