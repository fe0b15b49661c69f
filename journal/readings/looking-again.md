# Reading the looks again

Read whole: `driver/looks.py`, `look_files.py`, `look_programs.py`, `look_remote.py`, `dry_writing.py`, `imagined.py`, the filter in
`rehearsals.py`, `skerry explain`, and `running.py` and `twins.py` of `tools/explaining`. What broke is in [the bug's entry](../bugs/looking-writes.md).

## What held

Thirty ordinary scripts were run under `skerry explain` at 212931b, and now under the command, `sk.explain` and a block. These ran as before:
`copytree`, tar and zip archives, file locks, `shelve`, shared memory, managers, a Dask client, Numba's cache, matplotlib, signal handlers, git, gcc,
asyncio's subprocesses, h5netcdf, gsw and a new Icechunk repository.

## Whether the tests can fail

28 guards were broken, one at a time, and the test of each was run. 22 failed. Three more passed only because a later guard does the same work, and fail on
the source from before their fix: those on `atexit`, on a zip file, and on a program's own environment. The other three pass there too:

- `test_but_not_change_what_a_real_job_has_put_there_since` and `test_a_program_that_starts_after_a_look_is_not_marked` show that a fix does not go too far.
- `test_zarrs_own_thread_serves_a_real_job_though_a_look_started_it` holds with or without its guard, since each of zarr's tasks has its caller's context.

A second reader made sure that each can fail. The first fails without the check on `mode="w"`. Its other half has three guards, so
`test_nor_what_it_had_itself_made_before_a_real_job_wrote_there` now tries two of them alone. The second now also starts its program from the caller's thread, and fails if the mark
is left there. The third fails if zarr's threads are put in whichever look is open. No code of a job's runs in that thread's own context, so no test can tell whether `_start` passes it over.

## Changed tests

`test_a_daemon_may_write_once_the_command_that_started_it_has_ended` asked for the very write that
`a_job_that_a_look_leaves_running_in_a_session_of_its_own_changes_nothing` forbids. It now asks that the daemon may make a new file, and is told why it may change no old one.
What it used to ask is the case `a_server_that_a_look_has_started_may_write_for_a_real_job`.

A second reader agrees. The two cases make the same calls, and the new test is as strict in the other direction: it checks the old file, the new one and the message, for two ways to start.

The tests that asked for a block's report to replace the last one went with that fix. `test_a_block_that_is_never_left_leaves_no_marker` now checks that such a block is ended.

## A second reading

What broke is under the seventh reading in the bug's entry. These held under `skerry explain`, run with no capabilities: pools of all three kinds, Dask's schedulers and a local cluster,
Arrow's datasets, matplotlib with no cache, `tempfile`, SQLite, shared memory, hard and symbolic links, and the death of the judge. Yama could not be tried, nor another user.
The examples gave the same totals as at 212931b, and six larger scripts, two of them with Numba, ended as they did there.

`a_file_that_was_open_before_a_look_gets_no_zeros` was not tried again. Refusing zeros while any old file is open for writing would refuse each script that has a log or a database open.

## A third reading

What broke, and what was tried for each open case, is under the eighth reading in the bug's entry. One job was run in a block, under `sk.explain` and for real, twice over, with one event loop,
one pool of threads and one Dask client for all six. It also used Dask's threads, zarr, and `os.system` through joblib. No look changed a file through those, and each real run did. Ray was not run.

`skerry explain` of the reanalysis read twice as much as at 212931b because a block kept its frame, and not because of handlers for errors. What the Pangeo analyses move
has grown by 4%, which is [the cost of an exact spread](../bugs/spread-by-group.md).

`test_a_block_keeps_its_table_of_sizes_but_not_the_jobs_template` now asks for `stats()` before it adds its line. Without that, its calls are those of a list of finished years.

The judge needs nothing but the standard library and ours, so it starts even where NumPy is only on `PYTHONPATH`. A test now keeps that so, and fails if the judge imports NumPy.
