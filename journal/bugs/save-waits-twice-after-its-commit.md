# A save waits twice for a bucket that fails just after the commit

Kind: promise. State: fixed.

Found by the tester who wrote [this review](../readings/store-surroundings.md).

## How it shows

A bucket takes a save's commit and then fails. `save` returns after 31 s if the server has died, and after 40 s if it is silent. The save has succeeded, and loads rightly once the bucket is back.
P51 gives a disk 20 s, and any fault should be over for the caller within 30 s.

## Cause

After a commit, `Disk._accept` [looks at the roster's age](purged-roster.md), and suppresses any error. So the fleet does not learn that the bucket is silent,
and waits for it again as it clears up the old version.

## Fix

The disk keeps a timeout that it meets after a commit, and raises it at the next call. So the commit stands, and the fleet still learns that the bucket is silent.
The look at the pins, which comes just before, had the same fault.

## Tests

`a_bucket_that_falls_silent_just_after_a_commit_is_waited_for_only_once` in `tests/io/store/cases_store.py`, which is `long`.
