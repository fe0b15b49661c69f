# A machine behind a slow link took healthy disks for silent, and the save began again

Kind: hang. State: fixed.

Found by a model developer, while timing [a save with one slow machine](../slow-machines-in-a-save.md).

## How it showed

The slow machine reported "no answer for 8 s" from up to seven healthy disks. When one file met two of those, the attempt failed, and all the machines wrote everything again. Three such attempts raised `StoreError`.
It may also explain the three slow saves in [an earlier entry](../bytes-of-a-save.md).

## Cause

A caller counted only a socket's becoming ready as a sign of life. One flow among many on a full link can need over 8 s to drain the kernel's buffer, and the server cannot answer before it has the whole piece.

## The fix

`Watchdog.wait` also counts a fall in the bytes that the peer has yet to acknowledge. It looks only after a whole tick without readiness, so quick calls pay nothing.
A stopped peer's kernel takes in a bufferful, and the count of its silence begins after that.

## Test

`test_a_peer_is_not_silent_while_it_takes_in_what_the_kernel_still_holds` in `tests/net/test_rpc.py`.
