# A disk that missed the end of a change of roster answered loads with an old version

Kind: wrong. State: fixed.

Found by a tester of the operator's tools.

## How it showed

A pair of voters, A and B, was taking in C. A crashed after it had accepted the new roster, and before that was installed. B and C went on, and a save returned.
A load that later reached only A gave the old version, or said that nothing was saved.

The model then showed the same when a pair grows to five, and when voters are replaced. It tried loads with only one disk missing before.

## Cause

A disk that has accepted a next roster takes no more writes, but it answered reads as if its roster were still current. One disk of a pair is enough for a read.

## Fix

A read is refused if it hears of a next roster, and a majority of that roster's members are not known to have stayed behind. Only they could have committed.
A blank disk does not count as having stayed behind, since a change marks every disk that it finds. The rule is in `protocol/handover.py`.
Every read of records applies it, so it covers loads, listings, `verify` and the collection of garbage.
A change applies it too, or it would refill an emptied disk with the old records. Disks that are given to `--forget` are not counted.

## Cost

Nothing on disk has changed. The answers to `read` and `entries` have one more field, which earlier releases ignore. With earlier servers, only the survey's seats are checked.
Earlier clients still have the bug.

While a change is unfinished, a read may take one more round. If two or more of the new members are then away or blank, loads may be refused although nothing newer was saved.
They work again when those return, or after `repair --forget`.

## Tests

`tests/io/store/test_protocol_model.py`: `test_no_disks_give_an_old_version_after_a_change_is_cut_short`. The other scenarios now load from every subset of the disks.
`tests/io/store/test_lost_disks.py`: `test_a_disk_that_missed_the_end_of_a_change_does_not_answer_alone`, `test_a_change_that_was_cut_short_bears_one_loss_and_two_can_be_forgotten`.
