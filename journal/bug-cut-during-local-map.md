# A cut during `local_map` is not recovered from

Kind: promise. State: partly fixed.

## How it showed

Two machines were cut apart for 35 s under `on_failure="recover"`. The script got "local_map timed out", and
no recovery.

## Cause

Ranks count all waiting against `timeout`, and a timeout is taken for the user's own mistake, which would
happen again.

## Fix

While the driver is waiting for a cut link, it takes the cut for the cause of such a failure, and recovers. A
real mistake is met again afterwards. A timeout that comes before the cut has been noticed, as one shorter
than the deadline does, is still blamed on the function.

## Cost

The workers are started again, where other operations would wait for the link.

## Tests

tests/cluster/cases_clusters.py: `cut_during_local_map_is_recovered_from`.
Still open there: `cut_during_local_map_with_a_short_timeout_is_recovered_from`.
