# Explaining a job, or a dry run of it, destroys its real output

Kind: lost. State: fixed.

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

It cannot follow a job through Slurm or `ssh`, a process with an emptied environment, or a home-made
pool that was already running. Python's own `open` and `np.save` still write.

## Cost

New refusals: writing or changing a real array inside a dry run's block, and writing a dry run's
array outside one. While a look is open, `Thread.start` and the pools' `submit` are wrapped, and
`SKERRY_LOOKING` is set for child processes. A job can no longer open, in a dry run, the Zarr store
that it has only pretended to write.

## Tests

`tests/tools/test_looks.py`; the first seven cases of `tests/tools/cases_crossings.py`;
`explaining_a_script_leaves_its_last_output_alone` and `a_dry_run_appends_nothing` in
`tests/io/formats/cases_files.py`.
