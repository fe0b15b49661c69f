# A release gave up arrays whose files had gone

Kind: lost. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed

A file was opened, saved and deleted. `release()` returned True, another mesh saved over the name, and the array was lost. With no save, the release alone lost it.

## Cause

`secure` in driver/recovery/policy.py passed over whatever was a copy of a file, with no look at the file. It also passed over a saved array that a cancellation had left pending.

## Fix

A release first asks whether those files are as they were, and loads such pending arrays. They are then checkpointed as any other is.

Cost: a release looks at the files of each opened array that the workers hold. It may now return False for want of a store.

## Tests

The three `release_...` cases in `tests/driver/recovery/cases_releases.py`.
