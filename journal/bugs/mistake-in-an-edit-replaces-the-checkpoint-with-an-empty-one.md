# Mistake in an edit replaces the checkpoint with an empty one

Kind: promise. State: open.

Found by a model tester who wrote none of the library.

## How it shows, and why

A long job dies near its end. A check is added at the top of its script, and raises. That run
replaces the checkpoint, so the third does all the work again.

P222: a checkpoint "stays after an exception", and "the second run skips the finished work".
docs/resuming.md: "You may edit the script between runs".
It takes plain use: the usual round of debugging.

Expected: the third run moves nothing. Got: it moves as much as the first.

Cause: driver/recovery/resuming/job.py `may_checkpoint` protects the old checkpoint only while
the latest call is one that was passed. One new call ends that, and a checkpoint then has none
of the earlier run's calls, reads or values that this run has yet to reach.

## What has been tried

No fix is in the library.

## Tests

`tests/driver/recovery/cases_reruns.py`: `mistake_in_an_edit_replaces_the_checkpoint_with_an_empty_one`.
