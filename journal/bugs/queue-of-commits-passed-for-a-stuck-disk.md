# A queue of commits passed for a stuck disk

Kind: promise. State: fixed.

Found by a model helper, who looked for why `test_writers_who_keep_taking_the_lock_from_one_another_lose_no_update` had once failed under heavy load. That failure's message was not kept, so this cause is likely and not proved.

## How it showed

With 0.3 s added to each sync, that test's four threads raised "the disk is stuck" in one run of two, though a commit ended every 0.6 s. With 0.1 s, a thread waited 5 s behind three others whose turns took 0.2 s each.

## Cause

The threads of one process waited for a plain lock, and gave up after 15 s. A thread that let go of it could take it again before a waiting one had woken, and the others' commits did not count as signs of life. A busy server with a slow drive could refuse a save in the same way.

## Fix

`Queue`, in `io/store/disks/stalls.py`, serves the threads in the order that they came, and gives up only if one turn lasts for 15 s. A turn costs 3.5 µs instead of 2.4, on a shared machine.

## Tests

`test_a_long_queue_of_commits_is_no_stuck_disk` and `test_a_commit_behind_a_stuck_one_is_refused_and_leaves_the_queue`, in `tests/io/store/test_waits.py`. The first fails without the fix.
