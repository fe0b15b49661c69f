# A disk that a move left behind passed for the store's, beside one that had stayed

Kind: lost. State: fixed.

Found by a full CI run of 12385896, in which `one_disk_that_a_move_of_two_left_behind_is_refused` failed. Run 60 at a time on 32 cores, it had failed 25 times in 240.

## How it showed

Disks a and b were copied to new folders, and c stayed. A name was removed in the old folders of a and b, and a was then started on its old one. Now and then the removal spread, and the save was deleted.

## Cause

[The check for such a disk](disk-that-a-move-left-behind.md) needed a witness that had itself moved, which here was only b. If a's repair looked at the store after c's server was up and before b's was,
it found a majority with no witness in it. It then told c that a was in its old folder, and spread the removal.

## Fix

No disk is told of a place that its holder has not noted. So if a witness knows a name at a place where that disk has never been, the disk is not the one that the witness last worked with. That is now a
third ground for suspicion, and needs no move of the witness's. As before, a suspect is refused only if it has a record that the others lack.

The model checker came first. `left_behind` moves any disks, uses any majority of the old ones, and then starts any mixture in two steps, with a repair after each. On the old code it gave this very ordering for three disks, and another for four.

Two stronger rules were weighed, and not built:

- **Suspect a disk that has noted the place, but never met the witness from it.** That would catch a copy's disks that are put into the store's new folders and start first. But 12385896 leaves such seats in a sound store, if a voter was away for a move, and that store could be refused after an upgrade.
- **A random mark for each start of a server, in place of the folder.** It would tell copies under the same path too. But every disk that is restored in place would then be a suspect, and each restart would cost two synced writes on every voter.

## What nobody can know

A disk that was off for the move, and ever since, has nothing to tell the two sides by. It joins whichever it meets first. That is under the limits.

## Cost

A disk that is restored from before its move, and then takes saves while a second voter is off, is refused when it meets only that voter. Starting the third ends the refusal.

## Tests

- `tests/io/store/cases_copies_left_behind.py`: `disk_that_a_move_left_behind_is_refused_by_one_that_stayed` steers the ordering, and failed without the fix.
- `tests/io/store/test_protocol_model.py`: `test_what_a_move_left_behind_is_refused_whichever_machines_start_first`.
