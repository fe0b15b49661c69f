# Explaining a job, or a dry run of it, destroys its real output

Kind: lost. State: partly fixed.

## How it showed

`skerry explain job.py` replaced the job's Zarr output with NaN, and a dry run's append lengthened a
real store. A save was really made from an `OrderedDict`, from joblib's processes, or of arrays that
were opened before a dry run's block. The other way round, a real save returned with nothing saved:
in another thread, or after `sk.explain` had left a stand-in in the job's cache. `load()` left zeros
in the user's dataset, `with mesh:` closed the real store, and `setflags` changed the real array.

## Cause

A dry run was a flag of one mesh, or of one thread, that each writer had to remember. Stand-ins
never ended, and shared the real mesh's store.

## Fix

`driver/looks.py` knows which code is within a dry run's block or an explanation, and follows it
into threads, pools and processes. Saves, shares and file writes all ask `check_write`, and writes
in place ask `check_change`. A real mesh is refused within a look, and a dry run outside one. xarray
gets an in-memory overlay of its Zarr target, and never opens a NetCDF one. Stand-ins are closed as
the explanation ends, and what `load()` stored is undone.

A second reading found four more ways. A template of NumPy's or Dask's data still cleared the last
output: always in a dry run's block, and in an explanation until xarray had met one of our arrays. So
a look now has xarray's writers wrapped as it begins, and a block spares whatever exists, and logs
that. A fork server's children had its environment, so they wrote during a look or refused after
one; each is now told as it starts, as is any child of `subprocess`'s, whatever its `env`. And `ds["sst"] -= 1` on a dataset that xarray had chunked left a
stand-in in the user's dataset; while explaining, that now stays in place, on the twin.

A third reading found four more. A child process that had used none of our names had no guard on
xarray, so its template cleared the last output: now `import skerry` sets the guard if `SKERRY_LOOKING`
is set, and a pool's task or a fork server's child brings it along. A zip file was taken for a new
place. Dask's delayed write to an imagined store, computed after the look, returned with nothing
written; it now raises. And a script that made its own input in two steps, or in an empty temporary
file, lost the write; a look may now add to a place that it has itself made, though never clear it.

Python's own writers still destroyed things: a script's `shutil.rmtree(output)`, `open(table, "w")`, `np.save` or zarr's
`mode="w"`. `driver/look_files.py` now has one rule for them: what was there before the look is neither changed nor
removed. An audit hook enforces it, however the function was reached. A hook can only refuse, which would end the
explanation of every script that writes over its last plot, so the usual functions are wrapped to pretend, as are
`netCDF4.Dataset` and `h5py.File`. New files are
real, since C libraries and other programs must be able to read them. An explanation removes them as it ends, each
whole and only if it is just as the look left it. That takes away templates too.

A program that a look starts also inherits a mark in its timer slack, which belongs to the starting thread and
outlasts `env -i`. A Zarr store that cannot make a read-only copy of itself was taken for an empty one, and is now
read through a wrapper. Zarr's event loop belonged to whichever look had started it, even as it served real jobs.
joblib was not followed if the job itself first imported it. A daemon that `skerry explain` had started went on pretending
after the command had ended; it now refuses.

A fourth reading found that pretending had made one thing worse. A job that moved or copied a file to a backup, and then had `cdo`
write over it, lost its only copy, since the backup was pretended or removed. So programs are now started from a thread with a seccomp
filter (`driver/look_programs.py`), and the look's record answers each call that would change a file: a write gets the private copy,
and a removal is only noted. If a program outlives the look, a small process answers its calls until it ends. Landlock was set aside
for this, since it has rules only for what exists: a program could either write over old files in a folder, or make no new one there.

Whatever lay in a folder that the look had made was taken for its own, so its `rmtree` removed what a real job had put there. Now only
what it has made is. An explanation removed a download whose path the job remembered, and the real run failed. A file now stays if it was finished
before anything was pretended, and then read. `Dataset`, `File` and `os.system` are also replaced in the user's modules that have
imported them by name. zarr and fsspec wrote to S3, and are now refused (`driver/look_remote.py`; tried with obstore on an imitation
of S3, and with a stand-in for s3fs).

A fifth reading found more ways through that filter:

- A program that outlasted the look was let do anything, even to a file whose backup had been pretended. It is now refused any change to files
  that are not its own, unless it has left our session, as a daemon does.
- A write through a new hard link, as after `cp -al`, changed the old file. The link first gets a copy of its own.
- `os.posix_spawn`, `os.spawn*` and `multiprocessing.Process` started programs unwatched, and a script's `atexit` functions ran after `skerry explain`'s look had ended.
- `pool.map(os.system, commands)` failed, as the wrapper did not pickle.
- `mv file folder` lost the look's file, since a rename that must not replace anything was pretended to succeed.
- A program that had asked to die with its parent, as Ray's do, died with the look's thread. That thread now waits for its children, and Ray's are not watched.

Still open:

- A job that is handed to a running server, as by `ssh`, inherits nothing from the look.
- Other C libraries in this process raise no audit events. A filter cannot be lifted from the caller's thread, and a library that
  holds the interpreter's lock would wait for ever for our answer. Other clients of remote storage are not seen either.
- Programs are unwatched before Linux 5.9, or if `os.exec*`, Ray, a C library or a spawned child that has not imported Skerry starts them. Their changes of modes and times are real.
- A program that outlasts the look in a session of its own, as by `setsid`, may then change anything.
- New files of a block, of a child process, of a C library, of an import and of `tempfile` stay.

## Cost

New refusals: writing or changing a real array inside a dry run's block, and writing a dry run's
array outside one. While a look is open, `Thread.start` and the pools' `submit` are wrapped, and
`SKERRY_LOOKING` is set for child processes. A job can no longer open, in a dry run, the Zarr store
that it has only pretended to write. xarray stays wrapped after a look. In a dry run's block, NumPy's
data no longer replaces or changes a file through xarray: a table that an earlier block began is left
as it is, with a line in the log. A process that was started during a look, even by another thread, is
refused such a write, and loads the whole library at `import skerry`.

`open`, those two classes and a dozen functions of `os` are wrapped while a look is open, and the audit hook stays for the life of the process. `os.open`,
`os.truncate` and `np.memmap` may not write to an old file in a look, nor may a child process. A file that an explanation has opened
for writing is closed as it ends, and what it has made is gone, unless that was its input.
A report that a block writes over the last one is left out too, with a line in the log: nothing tells it from the job's output.

The stand-ins for `Dataset` and `File` are not classes, so `type(x) is Dataset` is false during a look, and xarray then refuses an open
`Dataset` that comes with `group=`. What a C library or a pool has put in the look's folder is removed only in pretence.

A helper that a look starts, and that a real job goes on using, gets `EROFS` for old files unless it has a session of its own.
A program that a look starts cannot gain privileges, as `sudo` does, and waits for the driver at each change of a file. A look refuses
even a new remote place to zarr and fsspec, unless xarray is writing it.

## Tests

`tests/tools/test_looks.py`, `test_look_files.py` and `test_look_remote.py`; the cases on looks in `tests/tools/cases_crossings.py`;
`explaining_a_script_leaves_its_last_output_alone` and `a_dry_run_appends_nothing` in
`tests/io/formats/cases_files.py`.
Expected to fail, in `tests/tools/cases_crossings.py`: `a_c_library_that_is_not_wrapped_changes_nothing_in_a_look` and
`a_job_that_a_look_hands_to_a_running_server_writes_nothing`, `a_job_that_a_look_leaves_running_in_a_session_of_its_own_changes_nothing`,
`a_report_that_a_block_writes_replaces_the_last_one` and `an_open_netcdf_file_has_its_own_class_in_a_look`; and in `cases_files.py`, `another_client_of_s3_deletes_nothing_in_a_look`.
