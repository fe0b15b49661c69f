# Holding a function to the files of its call

[The last section](#one-bit-and-no-history) has today's design. The others describe the one that it replaced.

## The problem

A script wrote a settings file, applied a function that read it, and did the same with 2 and 3. NumPy gives 1, 2, 3. We gave 3, 3, 3 in silence, since a function runs only when its result is needed.
Some 690 lines watched for rarer changes, by four means: Python's audit events, counts of `read` calls, a forked copy under `seccomp`, and `fanotify`. They compared one read with the next, and never with the call.
Five known wrong answers lay in the gaps between them.

## The options

| Design | Why it was or was not chosen |
|---|---|
| Run every function on its line | It is right, and the least code. But one point of a 511 MiB archive then took 2.6 s for 0.2 s in an earlier study, and a mean spilled 512 MiB. It is kept for kernels that cannot do the last design |
| Run one real block on the line, and all of them if that opens a file | It gives 1, 2, 3, but waits at every call, and a table that nobody changes would no longer stream. A file that only a later block opens still needs the last design, whole. Not built |
| Run on the line once a function is known to open files | In the example nothing is read until the loop has ended, so nothing is known in time. Not built |
| Refuse any input that has changed since the call | Chosen. The example raises twice and gives 3, or gives 1, 2, 3 with `persist()` |

## The design

A worker's first user's function puts a `seccomp` filter on all its threads, which its programs inherit. The kernel then holds each call that uses a file's name until a *watcher* process has noted the file's version and ctime.
It cannot be a thread, as h5py and `dlopen` open files while they hold the interpreter's lock. One watcher for a machine, in the agent, would add no process, but would answer every worker's imports in turn. That was not measured.

A version that a result needs must date from before the call, once the function's own changes are taken away. One sighting that proves this serves all the others, so a small file may be written again as it was.
The mark of the call is itself a ctime: a file is touched until its time moves on. That separates a write just before the call from one just after it, with no allowance for coarse clocks. If the current folder is not local, a temporary file there gives the server's own clock.
A machine's clock is corrected by as much as one round trip proves it wrong. The replay of a stored result is held by its digests instead.

## Changes that no log shows

A lost worker takes its log with it, and the kernel reports no write through a map. Both made a function's own change pass for another's, and so refused ordinary jobs.

| Option | Why it was or was not chosen |
|---|---|
| Send each change to the driver before it is made | It is exact, but costs a round trip for each file, and does nothing for maps. Not built |
| Accept any change while the blocks were running | Workers start while the script goes on, so the script's own 2 and 3 would pass |
| Accept any change while the script waits | A later call's function could then rewrite an earlier one's input unnoticed, with no fault at all |
| Accept it while the script waits, and only with a second sign | Chosen for maps. Such a change follows none of the script's lines, so NumPy too might have met it. It was chosen for losses too, and gave wrong answers |

For a map, the sign is that the file changed during every block that had it open.

For a loss, the sign was that a worker began after the function was sent, and that the change lay between the two. That proved who had made the *last* change, and said nothing of an earlier one.
A script rewrote a table from 1 to 2 after the call. A worker then made a cache of it, replaced it, or added a line to it, and was lost. All three replays gave 2, where NumPy gives 1.

| Option | Why it was or was not chosen |
|---|---|
| Excuse only files that the function goes on to replace | It keeps a NetCDF file for each block working. But a function that reads a table and writes it back looks the same, and stays wrong |
| Excuse only files that were born while the lost worker ran | A rename gives a table a new birth, and a cache has one |
| Have the watcher deny a write once its block has read something newer than the call | It is exact only for plain files, and needs the clocks on every worker. Not built |
| Excuse nothing | It is exact. But it refused a function that only asks whether a file is there, such as its own mark that a block is done, or a signal from outside. Four tests that had long passed failed |
| Excuse only the existence of a file that was born while the script waited for the lost worker | Chosen. A function may see its own marks with no loss too, and no contents are trusted |

The price is that [a replay which opens what a lost worker has left is refused](bugs/lost-workers-files-refuse-the-replay.md). Only a report of each change before it is made would be both exact and lenient.

## Tables that a module keeps

A call may open no file because another has filled a module's cache. So each unfinished call also answers for what others read, if both use a declared module or are the same function with the same arguments.
Holding every call to every other's files would refuse a loop that writes a new file for each call. For the same reason a file that was made after the call is passed over, unless both conditions hold.
If the earlier call has not run at all, the later one is refused too, since NumPy would have filled the cache at the earlier.

## What it costs

On a machine with a load of 36 for its 32 cores, so the figures are rough. Each job is the best of five, with 400 chunks of 160 kB on two workers.

| | Before | After |
|---|---|---|
| A function that reads nothing | 0.45 s | 0.42 s |
| One that reads a text file for each chunk | 0.48 s | 0.67 s |
| One that opens a NetCDF file for each chunk | 0.38 s | 0.76 s |
| An `open` inside a function | 3 µs | 49 µs |
| An `open` elsewhere on that worker | 3 µs | 15 µs |
| Each block that uses no file; each that uses one | | 3 µs; 128 µs |
| Each call, in the script; starting a watcher | | 0.13 ms; 70 ms |

The source did not shrink. It grew by over 300 lines, mostly for deletions, folders and clocks, which the old code did not judge at all.

## Wrong guesses

- **That a folder's ctime would do for a missing file.** Libraries look for `.ncrc` or `matplotlibrc` in the current folder, where the job's output goes too. So that folder and home are listed at each call, as is any that has had a function refused.
- **That only the user's code lists folders.** MetPy's import, which xarray's first write sets off, lists the current one.
- **That a test for existence is simply an input.** Some twenty tests have a function wait for a file, as users' may. A call now depends on its last test only. It may see a new answer if the old one was seen too, and no finished call has used that.
- **That a block is one call.** It may be of many chunks or lines, so the watcher is told of each.
- **That `makedirs(exist_ok=True)` reads nothing.** It tests for the folder, which another call may have made. Folders that lead only to outputs are now passed over.
- **That all threads can take a filter together.** On a local mesh MPI's have one of their own, so every function ran on its line, and a test hung. There the watcher starts with the worker.

A held call fails with `EINTR` under a signal that does not restart it, and an import would take that for a missing module. So the signal of a cancellation now restarts calls, and another is sent only to a worker that is asleep elsewhere. This is from reading, and was not seen.

## What nothing shows

- A folder that is renamed into place and then has an entry changed, if the folder above has changed too and was not listed at the call.
- Another's change to a file during the very block that writes it.
- A flag that comes or goes while all the first calls that test for it are still running.
- A change within the error of the clock of a file server that holds neither the current folder nor one that has had a function refused.
- Where times are in whole seconds, a change between the call and its `persist()` in one second. Without `persist()`, all of that second is refused.
- A write through a map that another process holds, or on `tmpfs`, to a page that it has already written.
- What a package has kept of a file from an earlier call, or a listed one from a later call of another function.
- A cached table that was replaced by a move, in a folder that was not listed at the call, if the two calls differ.
- A change during every block that has the file open with `"r+"`, while the script waits.

NFS, Lustre, Yama, ARM and kernels before 6.13 were not run. The tests imitate a wrong clock, whole seconds, and a kernel without `seccomp`.

## One bit and no history

An hour's testing found [eleven more ways past the judging](bugs/ways-past-the-judging-of-files.md). It also did harm: it [lost committed rows](bugs/watcher-dropped-sqlites-locks.md), and [made a shell miss files](bugs/held-calls-failed-in-a-shell.md).
So the dates, clocks, listings and excuses were deleted, and the watcher's code went from 1,109 lines to 788.

| Option | Why it was or was not chosen |
|---|---|
| Mend each | Every mend so far had been a new excuse, and had hidden another change |
| Run every function on its line | One point of a file's function takes 0.9 s for 0.1 s below, and that grows with the archive. Chosen for `pure=False` |
| Refuse a lazy function that touches anything outside | Chosen as the default. `pure=True` is lazy and unwatched, since its word is that nothing is read |

The rest was decided as follows.

- **A touch is denied, and not only noted.** Otherwise a listed package could cache the late file for the next function, and a refused function could destroy an output. A test for a file and an append are let through, so that whoever waits for a file goes on. A function that keeps trying is let through after 2 s, and its worker then refuses all others.
- **A refusal sticks** to the function's snapshot and to its declared packages, either of which may have cached a fallback.
- **Only calls from the worker's own C library are held,** so no program that it starts is ever slowed or interrupted. Starting one is itself the touch.
- **Imports are not watched,** as `setup` is not. Refusing a module that loads a table would gain nothing, since `pure=False` imports it no earlier. [One that the script lacks is now watched](bugs/late-import-reads-a-later-table.md). What those and `local_map` leave open is found by comparing the descriptors, maps and children before and after.
- **A dataset that a function holds stays lazy,** since each read of it is checked against its version already.

### Wrong guesses

- **That every write could be denied.** A case whose other thread waits for the function's marker then never ended.
- **That a function could wait for the worker's own requests.** That was dropped unbuilt, as each block would have waited out a round trip. Libraries' threads go unwatched while the worker has requests on them, and a function waits only if it hands work to a thread.
- **That packages read their settings only as they are imported.** Numba looks for `.numba_config.yaml` at each compilation, and `importlib_metadata` lists the import path. Each was refused until a test showed it.
- **That `/proc` is always the system's.** A worker that lacks the script's folder goes there, so a relative name looked like one of its own.

### What it costs

Each is the best of five, with 400 chunks of 160 kB on two workers, old and new in turn, twice. The machine was shared, with a load of about 90 for its 32 cores, so only the large differences mean anything.

| | Before | After |
|---|---|---|
| The mean of a function that reads nothing | 2.29, 1.22 s | 1.16, 0.82 s |
| One point of that | 0.24, 0.22 s | 0.15, 0.11 s |
| The mean of one that reads a file for each chunk | 2.10, 1.47 s | 0.92, 0.63 s |
| One point of that | 0.15, 0.08 s | 0.88, 0.97 s |
| An empty `local_map`, the best of twenty | 33, 24 ms | 40, 43 ms |

With `pure=False` every function's result is stored whole, so one that is larger than memory needs spill.

### What is still unseen

- A call that does not go through the C library, as Go's do not.
- A request by obstore or Icechunk on a connection that the worker has kept, or on their own threads while the worker has requests under way.
- Data that is kept among the installed packages, or in `/etc`. The tests keep their probes there; see `tests/support/probes.py`.
- [A trial's writes through C](bugs/trial-writes-through-c.md), and [a worker's other folder of the same name](bugs/worker-has-another-folder-of-that-name.md).

### Tests

`tests/shipping/test_late_files.py`, `cases_outside.py`, `cases_left_open.py`, `cases_lost_writers.py` and `cases_kept_tables.py`, and `older_kernel_runs_a_function_on_its_line` in `tests/shipping/cases_unseen.py`.
