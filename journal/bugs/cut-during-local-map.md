# A cut during `local_map` is not recovered from

Kind: promise. State: fixed.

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

A rank that times out in under 6 s listens until then, so that a cut can show. That once made every short timeout late. *To listen for only 2 s failed:* four cuts of four then ended the job.
Nor can the waiting rank decide by testing its own links, as the late rank may be held up by a cut between two other machines.
But there is quick proof the other way: a rank that is *at work* when another has timed out is late, whatever the links do.
So the waiting rank sends `Overdue`, the driver passes it to every agent, and one that sees a rank at work reports the failure at once.

## Cost

The workers are started again, where other operations would wait for the link. If no rank is at work, a `timeout` of under 6 s is reported only after 6 s. The call fails even if the late rank has come meanwhile. Heartbeats have one more field.

## Tests

tests/cluster/cases_clusters.py: `cut_during_local_map_is_recovered_from`.
And, marked `long`: `cut_during_local_map_with_a_short_timeout_is_recovered_from`.
tests/api/test_local_map.py: `test_a_short_timeout_holds_on_a_mesh_that_recovers`. tests/cluster/test_blame.py: the test on a link that was just silent.
tests/driver/recovery/cases_signals.py: `short_timeout_of_local_map_is_reported_in_time_on_a_mesh_that_recovers`.
