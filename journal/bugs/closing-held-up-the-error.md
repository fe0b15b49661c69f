# The end of the `with` block holds up the error

Kind: hang. State: fixed.

Found by the outside check of 212931b.

## How it showed

A machine was paused with its disk. The error was raised after 17 s, and left the block after 45.

## Cause

Closing waited for the lost disk at each step of removing each checkpoint, and then for the pins and the
repair.

## Fix

The store is closed on a thread. `close` waits 5 s for it if the mesh has failed or an exception is on its
way, and otherwise 25 s. The thread goes on after that, and the process beside the driver removes whatever is
left.

## Cost

With a slow disk, checkpoints may outlast `close()`.

## Tests

tests/driver/recovery/cases_hangs.py: `error_is_held_up_by_the_end_of_the_with_block`.
