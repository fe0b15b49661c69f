# A replay left the checkpoints that it had superseded

Kind: promise. State: fixed.

Found by CI, as a chance failure of `test_a_job_ends_though_no_workers_last_as_long_as_its_replay`.

## How it showed

The store held four checkpoints where three may be, in 20 of 78 runs under load.

## Cause

A replay checkpoints its progress and discards what that supersedes. But the mesh still counts as failed then, so the removal gave up, and nothing tried again before the next checkpoint.

Two guesses were wrong: that pins were only slow to go, and that four was the true bound. A model that read the code refused the second.

## Fix

A discard that a failure has cut short is done once the mesh is back.

## Tests

That test, unchanged.
