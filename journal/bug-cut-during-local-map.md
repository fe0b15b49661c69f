# A cut during `local_map` is not recovered from

Kind: promise. State: fixed.

## How it showed

Two machines were cut apart for 35 s under `on_failure="recover"`. The script got "local_map timed out", and
no recovery.

## Cause

Ranks count all waiting against `timeout`, and a timeout is taken for the user's own mistake, which would
happen again.

## Fix

While the driver is waiting for a cut link, it takes the cut for the cause of such a failure, and recovers. A
real mistake is met again afterwards. Ranks also report a link that has been silent for two looks, long before the deadline, and that counts as the cause too.

## Cost

The workers are started again, where other operations would wait for the link. On a mesh of several machines that recovers by
itself, a `timeout` of under 6 s counts as 6 s, since a cut cannot be told from a late rank any sooner. Heartbeats have one more field.

## Tests

tests/cluster/cases_clusters.py: `cut_during_local_map_is_recovered_from`.
And, marked `long`: `cut_during_local_map_with_a_short_timeout_is_recovered_from`.
