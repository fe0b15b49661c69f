# One record on a bad sector took its whole disk out of every listing

Kind: promise. State: fixed.

Found by a tester of the operator's tools.

## How it showed

One record on one of three servers gave EIO. It was never mended, and once another machine was replaced nobody could save.
In a folder store it stopped `ls`, `verify` and `rm --force`. The error did not name the file. 212931b does the same.

## Cause

Only a wrong checksum counted as damage, so any other error in one file failed the disk's whole answer.

## Fix

On a server's or a node's disk, a record that gives EIO twice running is damaged, and is mended from the other disks as any such is. Elsewhere the error names the file.

In a folder, a listing now passes over such a record, as over a damaged one. `ls`, `verify` and `repair` show its save as not checked, with the file's name.

## Why a folder's record is never written over

A disk writes over a damaged record as soon as a stamp is reserved for it. In a folder that is the only copy, and a network file system's passing error looks just
like a bad sector, so the same rule would lose saves. A reservation does not say whether `rm --force` made it, so that needs a change to the protocol, which was not tried.
The roster is left out too, as an error there may be the whole drive's. Such a disk counts as absent. Either way, deleting the file that the error names ends it.

## Cost

An error that lasts for two reads and then passes counts as that disk's one fault, until it is mended.

## Tests

`tests/io/store/cases_store.py`: `record_on_a_bad_sector_is_mended_from_the_other_disks`,
`record_on_a_bad_sector_hides_no_other_name_in_a_folder` and `error_that_passes_costs_a_folder_nothing_whatever_was_run_meanwhile`.
