# `verify` passed a store that one more lost machine would destroy

Kind: lost. State: fixed.

Found by the outside check of 212931b.

## How it showed

With one of two voters replaced under a new name, `repair` and `verify` printed "ok", though every
record was on one machine. A name whose only record was damaged was left out in silence, and could
be neither removed nor saved over. If such a disk refilled another, the name seemed never to have
been saved.

## Cause

Only chunks were counted, and a disk dropped damaged records from its listing.

## Fix

`Catalog.record_risk` asks, for each name, whether its record is on two machines, whether enough
voters would be left to read it without any one machine, and whether a voter has lost it or its list of readers. `ls`,
`verify` and `repair` report that, with what to do, and the servers log it. Disks name their damaged
records, so a name that has only those is listed as lost, a load says that it is damaged, and `rm
--force` removes it.
So is a name that has chunks and no record at all, which a load used to call never saved.

A replacement under a new name still gets no records until somebody runs `repair --forget`: one
voter of two cannot know that the other is gone for good.

## Cost

A load of a name that was never saved lists each disk's versions.
Two more rounds for each name that is listed. A disk's answer to `entries` has one more field, which
older releases ignore. `verify` now exits with 1 while a voter of three is away and has not yet lost
its vote.

## Tests

`tests/io/store/cases_store.py`: `store_that_verifies_outlives_its_next_lost_machine`,
`verify_fails_for_a_save_whose_record_is_damaged`. `tests/io/store/test_risks.py`:
`test_one_damaged_record_of_several_fails_verify_until_it_is_repaired`,
`test_a_name_with_no_sound_record_is_shown_and_can_be_removed`,
`test_a_save_whose_record_has_been_deleted_is_not_taken_for_one_never_made`,
`test_a_damaged_list_of_readers_is_a_risk_until_it_is_repaired`.
