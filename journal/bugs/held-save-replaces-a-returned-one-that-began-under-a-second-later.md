# Held save replaces a returned one that began under a second later

Kind: lost. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P45, saving.md: the later save wins, and if the store cannot tell, the last to arrive raises.

Trigger: in a folder, A waits for a dead writer's lock and is suspended. B begins 0.6 s after A,
and returns. A wakes, and replaces B in silence. (Control: 1.5 s.) Cause: a folder has no shared
`heard`, and order.stays_below raises only if later_by > _TOGETHER.

The same gap made `test_a_driver_that_is_suspended_in_its_commit_blocks_nobody` fail by chance: a driver that was suspended as it reserved its stamp raised.

## Fix

The second of grace is gone. A disk keeps in each entry when it first heard of the latest saves, and when it took the record, by its machine's steady clock. That replaces the table in each server's memory, so it works for folders and buckets, and outlasts a server's restart. A saver that was held up within its round asks again, as a slow round's ages tell little. On an only disk, a record that the saver's own first read did not show cannot have returned before, whichever machine wrote it. Otherwise the save raises. The model checker has both new steps.

## Cost

About 130 bytes in each entry, which earlier releases ignore. In a folder or a bucket, a save raises if it is held up before its first read while another machine makes a whole save of that name.

## Tests

`tests/io/store/cases_held_saves.py`: `held_save_replaces_a_returned_one_that_began_under_a_second_later`.
