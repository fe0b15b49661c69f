# A dead worker goes unreported while the driver plans or opens a file

Kind: hang. State: partly fixed.

Found by the outside check of 212931b.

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

Other people's code is the business of `driver/foreign.py`. On the main thread a signal breaks into it, 5 s after the
failure at the latest. That goes for the trial of a function, for an argument that is slow to be converted or pickled, and for xarray's own `open_...` functions, which run before any of
our code: the mesh's thread knows from their frames that they will give it their arrays. No signal reaches another thread,
so a trial there runs on a thread of its own, whose operations the caller does for it, and which can be left behind.

At first such a trial hung if it waited for the mesh or asked for an array's `flags`, which take the lock without being operations. The caller now does
those too. And a slow opening could get the error of a failed mesh, though it was for a dry run or named another mesh in `from_array_kwargs`.
The main thread now checks that before it raises, and does not raise inside xarray's locks.

A thread for every trial was rejected. Functions that set handlers would no longer run, and one that Ctrl-C had left behind
would go on using libraries, such as HDF5, that two threads must not share. So one call into compiled code that ignores signals
is still waited for, as is xarray's own opening of a NetCDF file on another thread than the main one. A call that holds the interpreter's lock stops every thread, so no thread could help there.

On such a thread, the opening of a Zarr store waits for zarr's loop, so the mesh's thread gives that wait its error after 5 s. It cannot ask which block the other thread is in, so it does that only
if the opening names the mesh, or no other is open or entered. To wrap xarray's `open_...` functions would cover the rest, but the patches are not on until xarray has had one of our arrays.

A call that only waits for a program, as `os.system` does, is now ended as Ctrl-C would end it: if the main thread has not taken the signal after 5 s,
that one program and its descendants are killed.

At first a NetCDF file's progress was counted in the kernel's ticks of 10 ms, so a slow one that kept answering
could be given up. It is now counted in nanoseconds.

## Cost

A thread for each long plan and each opening, which was not timed. A file that gives nothing for 22 s, as one
on tape may, must be opened again. The driver handles SIGURG from the first mesh on, unless the script does. It is sent only once a mesh has failed, and
programs that the script starts do not inherit the handler.

## Tests

tests/driver/recovery/cases_hangs.py: `long_plan_hides_a_dead_worker`, `hung_file_hides_a_dead_worker`.
tests/driver/cases_core.py: `a_lost_worker_goes_unnoticed_while_a_long_loop_on_a_file_is_planned`.
tests/driver/recovery/test_waiting.py: the two on a silent file, the one on a slow file, and the one on a trial.
tests/driver/recovery/cases_signals.py: `trial_of_map_blocks_hides_a_dead_worker`,
`trial_of_xarrays_map_blocks_hides_a_dead_worker`. So are
`xarrays_own_open_of_a_hung_file_hides_a_dead_worker`, `xarrays_own_open_on_another_thread_hides_a_dead_worker` and `trial_on_another_thread_hides_a_dead_worker`.
tests/driver/recovery/test_foreign_code.py. `trial_in_compiled_code_hides_a_dead_worker` is for `os.system`.
`xarrays_own_open_of_netcdf_on_another_thread_hides_a_dead_worker` is for a system call.
Still open, in cases_signals.py: `trial_in_one_long_call_to_c_hides_a_dead_worker`.

## Openings, by their wrappers

xarray's openers are now wrapped whenever a mesh is open, so all the reading of frames for openings that is described above has gone. The wrapper knows
which mesh is meant, on any thread. On the main thread it is watched as a trial is. On another, each file that is given by its path or URL is opened on a thread that can be left behind, unless the caller holds a lock that it will need.

The first form handed the opening's operations to the caller, as a trial's are. Its tests passed, but a lazy array asks whether xarray has called it, and would have had the wrong answer in `preprocess=`. So the thread does its own operations.

An opening that was left behind stops before it opens or describes another file, even if the mesh has recovered, since xarray describes without HDF5's lock. One that hung
in the middle of describing finishes that file at the thaw.

The second form moved the whole of `open_mfdataset` to that thread, `preprocess=` included. A tester found what that broke: the function read the default of a
`threading.local` (a sum of 12 for 120), hung on an `RLock` that its caller held, and could not use its caller's SQLite connection. So the user's code now stays on
the caller's thread. A file moves only if its name and options are plain data and its backend is xarray's own. If other backends are installed and none is named,
xarray's own are first asked, on a thread, whether they take it. The tests are in tests/driver/recovery/cases_openings.py.

That costs a thread or two for each file that xarray opens, which was not timed. And off the main thread, a dead worker is reported only after these have returned:
`preprocess=`, the listing of a URL's wildcard, and an opening through a file object, a store of the user's class, another backend or an option that is not plain data.

The listing of a local wildcard moves too, as do the stores of zarr, Icechunk and fsspec, which zarr reads on its own thread in any case. See tests/driver/recovery/test_hung_openings.py.
To move a plain file object would gain nothing: the thread that was left behind would hold its lock, and the `with` that closes it would hang.

## A process for each trial

Only that could leave a call that holds the interpreter's lock. A bare fork was tried in a script, beside a mesh of one worker, on a busy machine:

| Function | In the fork |
|---|---|
| Nothing | 26 to 30 ms |
| scikit-learn's `KMeans` | 66 ms |
| The same, once the script has used it | Hung until it was ended at 10 s, as OpenMP's threads are not forked |
| One that calls `sk.exp` | `MeshError` |

That would trade a late error for a hang with no fault at all, so it was not built. A trial on a worker would wait behind all queued work, and a dry run has none. The audit must run in the script's process in any case.

## Why the rest is a limit

No error can reach a thread that is in one call to C. In plain Python an alarm that was due after 0.1 s was handled 3.0 s after the call began, when it returned. A model that had not written that script ran it and agreed.
The case has become `stated_dtype_spares_the_script_a_long_call_to_c`. Code of the user's that hangs on another thread than the main one cannot be signalled either.

## Open again

A review found that the rewritten test showed only a way round the fault, which is no fix. So what it had asserted is expected to fail again, in `trial_in_one_long_call_to_c_hides_a_dead_worker`.
