# A cut during `local_map` is not recovered from

Kind: promise. State: partly fixed.

Found by the outside check of 212931b.

## How it showed

Two machines were cut apart for 35 s under `on_failure="recover"`. The script got "local_map timed out", and
no recovery.

## Cause

Ranks count all waiting against `timeout`, and a timeout is taken for the user's own mistake, which would
happen again.

## Fix

While the driver is waiting for a cut link, it takes the cut for the cause of such a failure, and recovers. A
real mistake is met again afterwards. Ranks also report a link that has been silent for two looks, long before the deadline, and that counts as the cause too.
The driver keeps such a doubt for 6 s, since a timeout may be reported just as the link comes back. It excuses only a timeout, and not a mesh that has taken too much memory.

## Cost

The workers are started again, where other operations would wait for the link. On a mesh of several machines that recovers by
itself, a `timeout` of under 6 s is reported up to 6 s after the wait began, since a cut cannot be told from a late rank any sooner. The call fails even if that rank has come meanwhile. Heartbeats have one more field.

## Tests

tests/cluster/cases_clusters.py: `cut_during_local_map_is_recovered_from`.
And, marked `long`: `cut_during_local_map_with_a_short_timeout_is_recovered_from`.
tests/api/test_local_map.py: `test_a_short_timeout_holds_on_a_mesh_that_recovers`. tests/cluster/test_blame.py: the test on a link that was just silent.
The late report is still open, since to report sooner would make a cut end the job, which is worse. That was tried: with 2 s in the place of 6 the case passes, but four cuts of four ended the job,
where all four are now recovered from. Nor can the waiting rank decide by testing its own links, as the late rank may be held up by a cut between two other machines. Expected to fail, in tests/driver/recovery/cases_signals.py:
`short_timeout_of_local_map_is_reported_in_time_on_a_mesh_that_recovers`.
