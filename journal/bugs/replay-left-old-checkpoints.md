# A replay left the checkpoints that it had superseded

Kind: promise. State: fixed.

Found by CI, as a chance failure of `test_a_job_ends_though_no_workers_last_as_long_as_its_replay`.

## How it showed

The store held four checkpoints where three may be, in 20 of 78 runs under load.

## Cause

A replay checkpoints its progress and discards what that supersedes. But the mesh still counts as failed then, so the removal gave up, and nothing tried again before the next checkpoint.

The test later failed once more, by a second cause that had been dismissed. A checkpoint's pin was removed on a thread, and its chunks stayed until then. With that thread slowed by 1.5 s, ten checkpoints piled up.

It was a wrong guess that four was the true bound. A model that read the code refused it.

## Fix

A discard that a failure has cut short is done once the mesh is back. A discard takes the pin away itself, which costs one more request to each disk.

## Tests

That test, unchanged, and `test_old_checkpoints_go_however_slow_the_thread_that_unpins_is`.
