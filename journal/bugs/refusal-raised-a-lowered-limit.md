# A refused operation undid a lowered memory limit for good

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

The script caught the `PlanError` of an operation that fitted no limit. The limit was then back at its first value, and no later kill lowered it.

## Cause

Each doubling was recorded as what the job needs, though nothing had run. A model who then read all the callers found the same in a refused batch and a refused replay.
A write in place was also admitted after one doubling, without being planned again.

## Fix

An operation's own line and a write's admission judge by the highest limit, and raise none. Only a real batch or replay raises it, and puts it back if it is refused all the same.

## Cost

None.

## Tests

`refused_work_leaves_a_lowered_limit_low`, in `tests/driver/recovery/cases_ways_back.py`.
