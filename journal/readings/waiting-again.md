# A third reading of waiting, signals and recovery

Read: all of `driver/recovery`, `driver/{foreign,interrupts,program,mesh}.py`, `net/{signals,catching,sockets,watchdog}.py`, the agent, the session,
Slurm's job and step, and how workers leave cancelled work. Ray's holder and MPI were not read.

## What broke

| What | Now |
|---|---|
| Many small uploads, or a release while a disk was away, cost a persisted array its only copy | [Fixed](../bugs/only-copy-was-dropped.md) |
| The error of a signal's handler was mostly swallowed in `persist`, `release` and a recovery | [Fixed](../bugs/signal-taken-for-a-fault.md) |
| Holding signals back removed a handler that a C library had put in front of the script's | Fixed there too |
| A job's overtime was forgotten each time that Slurm was asked again | [Fixed](../bugs/late-recovery-taken-for-futile.md), and tested only with a stand-in for Slurm's answer |
| A replay did not count imports, and blamed a full disk on the sources | [Fixed](../bugs/replay-forgot-imports-and-blamed-sources.md) |

## What held

- About 50 random programs of 45 steps, which mixed uploads, `persist` with the file removed, writes in place, functions, saves, loads, releases, kills,
  Ctrl-C and alarms, with and without a store, a tight limit and a short lineage. Every live array was right.
- Twelve kinds of array persisted under four limits, on a mesh that recovers. Each that fitted its limit outlasted its file and a worker.
- About 500 alarms at random moments, after the fix. One was lost in a finaliser, which was then fixed too.
- A driver that a real Slurm requeued with no warning, in a loop of saves, carried on from its last save. Its checkpoints stayed in the store, as the documents say.
  It is now `a_driver_that_is_requeued_unwarned_carries_on`.
- Ctrl-C and a dead worker during a trial, under `bdb` and `cProfile`: the tracer was put back, and later breakpoints were hit. So did a handler of asyncio's work. Coverage was not tried.

## Tests that had never been seen to fail

`the_shell_of_a_pilot_is_the_last_to_be_ended` fails if the shell keeps its standard error. The guard against raising inside xarray's locks now has
`test_a_failure_is_not_raised_while_xarray_takes_one_of_its_locks`, which fails without it.

## A fourth reading, of those fixes

Read: all that they changed, with `net/signals.py`, `driver/foreign.py` and `driver/recovery` whole. It found no lost data and no wrong answer.

| What broke | Now |
|---|---|
| An alarm that was sent again after its handler had gone ended the script | [Fixed](../bugs/signal-taken-for-a-fault.md) |
| A handler that a handler had set was undone; wrappers piled up; an `Unwinding` reached the script; asyncio heard signals twice | Fixed there too |
| On an older kernel, two short cuts reset a link that would have lived, and `deadline=math.inf` failed the mesh | [Fixed](../bugs/short-cut-on-an-older-kernel.md) |
| `persist` refused an empty array, and a large copy on the driver hid a dead worker | [Fixed](../bugs/persist-is-a-cache.md) |
| xarray's opening on another thread hid a dead worker | [Fixed for Zarr](../bugs/driver-did-not-watch-while-busy.md), and open for NetCDF |

What held:

- Ctrl-C, an alarm, `cancel`, a dead worker and a full disk in the middle of the copy that xarray's `persist` makes. The dataset was right afterwards, also after a refusal.
- Eight kinds of array persisted on a mesh that recovers, spilled or not, with and without a store. Each that fitted outlasted its file and a worker.
- With the older kernel's path forced: 30 links with a zero window for 55 s, the same with a cut, and 30 that were cut at random for most of 70 s. None was reset.
- 20,000 alarms at random moments of reads and waits, after the fixes. Each reached the script as itself.

The third reading changed no test's body. It only added tests, and took the mark off two cases that now pass.
`test_a_damaged_copy_on_the_drivers_disk_is_never_used` now gives a stand-in for the program where it gave None, and asks the same.
