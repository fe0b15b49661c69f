# A dead worker goes unreported while the driver plans or opens a file

Kind: hang. State: partly fixed.

## How it showed

A long loop on an unread file was planned for a minute, and a worker's death was reported only afterwards.
`open_zarr` of a file that did not answer waited for ever.

## Cause

Only a wait for the workers, or for the store, looked at the mesh.

## Fix

`Program.look` raises if the mesh has failed or closed, or its work has been cancelled. A plan of 256 calls or
more, and the opening of a file, run on a thread while the caller calls that every second. A plan that is left
behind stops after its present pass. An opening in which nothing arrives for 22 s raises `StoreError`. The
removal of old checkpoints looks too.

The trial of a function stays on the main thread, and a signal breaks into it. What still does not look is a
trial on another thread, which no signal reaches, and the calls that xarray itself makes to open a file, which come
before any of ours.

At first a NetCDF file's progress was counted in the kernel's ticks of 10 ms, so a slow one that kept answering
could be given up. It is now counted in nanoseconds.

## Cost

A thread for each long plan and each opening, which was not timed. A file that gives nothing for 22 s, as one
on tape may, must be opened again.

## Tests

tests/driver/recovery/cases_hangs.py: `long_plan_hides_a_dead_worker`, `hung_file_hides_a_dead_worker`.
tests/driver/cases_core.py: `a_lost_worker_goes_unnoticed_while_a_long_loop_on_a_file_is_planned`.
tests/driver/recovery/test_waiting.py: the two on a silent file, the one on a slow file, and the one on a trial.
tests/driver/recovery/cases_signals.py: `trial_of_map_blocks_hides_a_dead_worker`,
`trial_of_xarrays_map_blocks_hides_a_dead_worker`. Still open there:
`xarrays_own_open_of_a_hung_file_hides_a_dead_worker`, `trial_on_another_thread_hides_a_dead_worker`.
