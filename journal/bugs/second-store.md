# Blank machines that started first founded a second store

Kind: lost. State: fixed.

Found by the outside check of 212931b.

## How it showed

After a cluster's head got a new disk, it said that nothing was saved until the others had joined.
With one more blank machine a save founded a second store, and then nothing loaded.

## Cause

A store was called new if all the *listed* disks were blank. A cluster listed only those that had
joined, and a `disks://` store left out any that had been silent in the operation before.

## Fix

Silent disks stay in the list, and are only passed over. A cluster's store is new only once every
host in `--head`, and at least two machines, have shown a blank disk; until then `survey` raises
`Unfounded`, which a job waits out for its deadline. If several heads are listed, the head founds
the store as soon as it can, so that one that dies before the first save stops nothing.

For a cluster whose every listed head is blank, see bug-every-head-blank.md.

## Cost

A new cluster cannot save or load until all its heads have been up together once. A cluster of one
machine says that it cannot be sure, where it used to say that nothing is saved.

## Tests

`tests/io/store/cases_store.py`: `empty_machines_that_start_first_do_not_found_a_second_store`.
`tests/cluster/cases_heads.py`: `blank_machines_that_start_first_found_no_second_store`,
`blank_head_does_not_say_that_nothing_is_saved`. `tests/io/store/test_one_store.py`:
`test_a_disk_that_stays_silent_is_never_taken_for_blank`.
