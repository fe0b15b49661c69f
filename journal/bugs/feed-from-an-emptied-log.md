# A recovery never ended once a log had given way to spill

Kind: hang. State: fixed.

Found by a model tester.

## How it showed

A worker was killed, and the script waited for ever.

## Cause

The log's server hung up at the failed read, and the follower dialled again without limit.

## Fix

A log that has given way or failed a read counts as lost, so its feed is refused and everyone restarts.

## Cost

None.

## Tests

- `recovery_never_ends_once_a_log_has_given_way_to_spill`
