# A sound disk was given up because 512 workers called it at once

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

A load onto 16 x 32 workers raised that the store had stopped answering, though its disk was
answering all the while.

## Cause

The server greets its callers in turn, and a caller had 8 s for its whole handshake. With 1,024
callers on four cores, 376 had not even been greeted by then.

## Fix

Each step of a handshake counts as a sign of life, for up to three times the caller's patience. That
alone was not enough, as the back of the queue hears nothing. So a worker also allows 30 ms for each
worker of its mesh, up to 13 s, when it opens a link to a disk. The slowest link then took 12 s of
its 21. Signs of life before the greeting would be better, but older releases would take them for a
stranger.

## Cost

A mesh of 512 workers takes 21 s in place of 8 to give up a silent disk to which it has no link yet.
Reads and writes go to another disk meanwhile, if there is one. Such waits at first added up;
see bug-waits-for-disks-add-up.md.

## Tests

`tests/cluster/cases_scale.py`: `a_sound_disk_is_not_given_up_because_many_workers_call_it`, which
needs `--thorough`. `tests/net/test_rpc.py`:
`test_a_handshake_that_is_slow_but_keeps_moving_is_waited_for`,
`test_a_caller_at_the_back_of_a_crowd_waits_to_be_greeted`.
