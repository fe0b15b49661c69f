# Ctrl-C during `to_netcdf` on a busy machine hangs the script

Kind: hang. State: fixed.

Found by one of those who [checked the promises](../promise-checks.md).

## How it showed

In [a check of the promises](../promise-checks.md) at 212931b (seed 4404), a handler of SIGALRM raised during `to_netcdf`. The call never
ended, and Ctrl-C did not end it. It was in `NetCDF4DataStore.close`, waiting for xarray's lock, which its own thread had left held.

## Cause

`interrupts.held_back(only_in=...)` put off a signal that lands in xarray's backends, by having a timer send it again 10 ms later.
On a busy machine that can be before `Timer.start` has returned. The innermost known frame is then `_send_again`'s, which counts as our
own code, so the user's handler runs at once, in the middle of xarray's locking. The case hangs with such a delay, and passes without it.

## Fix

A NetCDF file is now written on [a thread of its own](write-to-a-silent-store.md), where no signal lands, and `only_in` is gone.

## Cost

None.

## Tests

`tests/history/cases_interrupted_writes.py`: `signal_on_a_busy_machine_leaves_no_netcdf_lock_held`.
