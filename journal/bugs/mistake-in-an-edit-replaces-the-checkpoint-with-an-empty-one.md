# Mistake in an edit replaces the checkpoint with an empty one

Kind: promise. State: fixed.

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

## Fix

A run makes no checkpoint unasked until it has made a third as many calls as the last one, or has worked for five minutes. `release()` still makes one.

To carry the old checkpoint's arrays into each new one was rejected: every edit would add to its size and time.

## Cost

An edited run that dies so early does that work again. One that raises later than that still replaces the old checkpoint.

## Tests

`tests/driver/recovery/cases_reruns.py`: `mistake_in_an_edit_replaces_the_checkpoint_with_an_empty_one`.
