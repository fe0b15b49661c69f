# A resumed job waited for its store as it opened, and its save was then refused

Kind: promise. State: fixed.

Found by a model tester, in the fix of [the late look](late-look-passed-for-the-opening.md).

## How it showed

A job with `resume=` was run again while its disk servers restarted, or its bucket stalled, for 9 s. The mesh opened once the store was back. Its save over the last run's result was refused, "since it could not read the store as it opened".

## Cause

The mesh's one look gave up after 4 s. Taking the job's name then waited for the store, and nothing looked again.

## Fix

If the first look failed, such a mesh looks again once it has its name. `sk.Mesh` has not returned by then, so what it finds was there as it opened. A sound store costs nothing.

## Test

`job_that_waited_for_its_store_as_it_opened_replaces_what_was_there`, in `tests/io/store/cases_leave_to_replace.py`.
