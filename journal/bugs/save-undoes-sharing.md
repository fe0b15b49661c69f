# A save that was committing undid `sk.share`

Kind: security. State: fixed.

Found by the outside check of 212931b.

## How it showed

`sk.share(name, [])` returned while a job was committing that name, and Bob could still read it. A new reader
was lost in the same way.

## Cause

The readers were a part of the save's record. A save copied them, and then committed with a higher stamp than
the one that `share` had taken.

## Fix

The readers have a record of their own, under the owner's name `skerry-readers/<key>`, which is committed as
any other is. It has no arrays, so it passes for a removed name. Servers and clients go by it wherever it
exists, and otherwise by the save's record, as in an older store. The first save after a removal empties it.

At first a disk that had missed a revocation went by its old readers even for later saves, and gave out their tickets
until a repair. Now a save copies the readers from their own record, and a disk whose readers are older than the save
gives a ticket only if that copy agrees. That went by two drivers' clocks, so it failed if the one that had shared the name
was ahead. A save now takes a stamp above that of its readers.

## Cost

Two more reads of the voters for each save, one for a load of another's, and two more rounds for
`share`. No format or message has changed, but older releases do not know what the record means. Once a name
has been shared by this release, the servers
refuse an older client's `share` of it. A `skerry node` cluster cannot tell, so its clients must be upgraded with it.

## Tests

`tests/io/cases_disks.py`: `a_save_does_not_undo_a_revocation`. `tests/io/store/test_standalone.py`:
`test_sharing_outlasts_a_save_that_is_committing_but_not_a_removal`,
`test_a_disk_that_missed_a_revocation_gives_no_ticket_for_a_later_save`,
`test_nor_does_it_if_the_name_was_shared_by_a_machine_whose_clock_is_ahead`.
