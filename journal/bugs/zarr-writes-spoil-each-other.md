# A late, slow or doubled Zarr write destroyed a good one

Kind: lost. State: fixed.

Found by the outside check of 212931b.

## How it showed

A paused machine woke and overwrote a later write. A slower append overwrote a quicker one that had returned. Two
replacements left nothing. Two jobs that added variables mixed up their time axes, or undid each other's attributes.
Workers wrote on after a handler had raised `TimeoutError`. A store that was its own source lost values when a worker
died, when a NumPy variable was written first, or when it came by way of Dask. A failed append's chunks showed up in a
later template.

## Cause

Workers, and xarray itself for NumPy variables, wrote straight to the final keys. Each mode had a guard of its own, and
`r+` and regions had none.

## Fix

One protocol. Every chunk goes to a draft in its array's folder (`io/formats/staging.py`), and metadata is held in
memory (`metadata_last.py`). Only the driver publishes, under a claim (`trees.py`): an `flock` on a file system, and a
lease in an object store. Under the claim it refuses if the array has been changed, merges attributes, and redoes chunks
that another job has partly written meanwhile. Metadata is prepared in full before any is put in place, and an append
leaves a record by which the next writer undoes it if it was cut off. A template blanks whatever lies beyond the old
end. Workers are stopped whatever exception leaves the wait for them.

Variables that two jobs may both lengthen, which are coordinates and NumPy variables, must get the same values from both.
At first only their lengths were compared, so the second append silently replaced the first. A delayed write now checks
its array's compressors and fill value too, and a write counts as its own source if it reads any array that it changes.

Two writes in the default mode, `"w-"`, that both found no store could both return, and the later put its coordinates on
the other's variables. Such a write now shares no variable, so the later is refused. With `mode="a"` the later still
replaces the coordinates that both have made, as it would if it had begun later.

A lease [cannot stop a request](late-copy-in-an-object-store.md) that a paused driver had already begun, and nothing keeps out a program that does not use
Skerry.

## Cost

Room for old and new chunks at once. A sync and a rename for each chunk, or a copy within an object store. With two
workers on a busy machine, 400 MB took 1.2 s as a new store (0.4 s before) and 0.8 s with `r+` (0.3 s); 4,000 tiny
chunks took 13 s (7 to 9 s). Ctrl-C waits for publishing. Of two appends at once, the first to finish now succeeds.

## Tests

`tests/io/formats/cases_files.py`: `a_paused_machine_writes_nothing_when_it_wakes`,
`a_write_that_returned_is_not_overwritten_by_a_slower_one`, `two_replacements_at_once_leave_the_one_that_returned`,
`two_jobs_that_add_variables_keep_the_dates_right`, `no_worker_goes_on_writing_once_a_timeout_has_been_raised`,
`a_write_in_place_is_finished_after_a_worker_dies`, `a_numpy_variable_is_not_written_before_its_old_values_are_read`,
`a_source_that_came_by_way_of_dask_is_not_overwritten_as_it_is_read`, `a_failed_appends_chunks_never_become_later_data`,
`an_append_that_fails_as_it_commits_leaves_the_old_length`. `tests/io/cases_disks.py`:
`adding_a_variable_does_not_undo_another_jobs_attributes`. `tests/driver/recovery/cases_hangs.py`:
`machine_that_wakes_writes_over_a_finished_file`. All of `tests/io/formats/test_publishing.py`, which cuts off, fails
and interrupts each kind of write at each step. `tests/io/formats/test_crossed_writes.py`.
