# A restored disk took one that had been replaced since for a copy's

Kind: promise. State: fixed. No release had it.

Found by running lives of a store in the model, with and without [the third ground for suspicion](left-behind-disk-met-one-that-stayed.md). Each step was a move, an emptied disk, a new drive or a restore, and then a save by any majority.
The new ground alone refused 34 of 729 lives of two disks and three steps, and 6 of 2,704 lives of three disks and two steps. Every one had a restore.

## How it showed

Disk b was replaced by an empty one in another folder, and took a save with c while a was off. Then c was restored from an older backup. With all three up, the store was refused, as "b came from another folder than c".
The error advises taking the copy's disks away, and b had the only record of that save.

## Cause

c knew b at its old place. A refill forgets a disk's places, so b seemed never to have been there.

## Fix

With its first place, a seat notes its epoch in `places_since`. With each other disk's place, it notes its epoch in `met_in`.
A refill begins a new epoch, so a witness that met the name in an earlier one knew the disk that was replaced, and the third ground does not apply.

The first fix took the witness's present epoch in place of `met_in`. The new case then failed 2 times in 36 under load. If c catches up from a before b has started, it has the new epoch and b's old place. Both tests now take that order.

Comparing the two disks' present epochs would need no new field. But what a move left behind may have changed its roster too, and would then pass.

## What is left

A disk that was replaced under an earlier release has no such note. A backup from before that replacement can still accuse it.

## Tests

- `tests/io/store/cases_copies_left_behind.py`: `disk_restored_from_before_another_was_replaced_is_no_witness_against_it`.
- `tests/io/store/test_protocol_model.py`: `test_a_restored_disk_is_no_witness_against_one_that_was_replaced_since`.
