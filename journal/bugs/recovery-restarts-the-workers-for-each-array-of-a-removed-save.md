# Recovery restarts the workers for each array of a removed save

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

A dict of 20 arrays is saved, and its name is then removed, or saved over by another job.
After one lost worker, all the workers are started 21 times. It is logged and counted as one.

P221: each recovery "is logged and counted", and "five attempts that get nowhere" raise. P7: a
state of some hundreds of arrays would keep a cluster restarting for an hour, with no warning.
It takes an ordinary fault.

Expected: at most five starts. Got: 21. The values are right.

Cause: driver/recovery/supervisor.py `_revive` learns of one `SourceGone` from each attempt, and
gives up that attempt's workers, though all these sources are of one version.

## Fix

A replay that finds one source gone tries all its others in the store before it gives up its workers. Each is tried for itself: one damaged array must not cost a version's others.

## Cost

In that case the sound ones are read twice.

## Tests

`tests/driver/recovery/cases_recoveries.py`: `recovery_restarts_the_workers_for_each_array_of_a_removed_save`.
