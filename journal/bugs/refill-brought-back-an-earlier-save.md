# Refilling or forgetting a disk wrote an earlier save's record over a damaged one

Kind: lost. State: fixed.

Found by a tester of the fixes to changes of roster, from a lead of their author's.

## How it showed

One of three servers missed a save. A second was then emptied, and the third's record was damaged, or gave EIO for a while. Loads gave the earlier save, `verify` passed,
and the later one's chunks were removed. `repair --forget` with the second also put the earlier record back. It takes three faults at once. 212931b loses the save too.

## Cause

[A record's doubt](stale-record-over-a-damaged-one.md) stopped a change of the roster only while a voter was away and not forgotten.

## Fix

It stops every change. The error says to start any disk that is away, or else to delete the damaged files.

## Cost

Every change of the roster lists the records once more. An abandoned save's chunks raise the doubt too. So with those, a damaged record of that name and an emptied disk,
the disk is not refilled, and saves of any name can be refused, until the damaged file is deleted.

## Tests

`tests/io/store/cases_store.py`: `error_in_a_record_brings_back_no_earlier_save_as_a_disk_is_refilled` and `error_in_a_record_brings_back_no_earlier_save_as_a_disk_is_forgotten`.
