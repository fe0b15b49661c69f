# A reading of the fixes that the first readings made

Read: what [the reading of the store](store-fixes.md) and [that of looks](looking-fixes.md)
changed, and the merge of a save's readers with its cuts in `Catalog.saving`.

## What held

- 20 saves of an unevenly cut array to three servers. Each was shared while it ran, and then a server was killed, or
  one to three were paused for up to 14 s. Every save returned, and loaded with its new readers with each server off in turn.
- By reading alone: a cancelled write cannot pass for a finished one, a second attempt's silent disks, and the pins that repair keeps.
- 112 ways to open a packed NetCDF file and chunk it later raised no false alarm of a replaced file.
- A persisted dataset replaced its own Zarr store rightly, also as a template.
- A real mesh's workers belong to no look, though `Popen` is wrapped as they start.

## What broke

All are fixed, and told in [the entry on looks](../bugs/looking-writes.md).

- A template cleared the last output from a child process, and in a zip file.
- Dask's delayed write to Zarr, made in a look and computed after it, returned with nothing written.
- A look that made its own input in two steps, or in an empty temporary file, lost the write.

NumPy's data still does not replace, within a look, what was there before it or what the look itself wrote. That is
logged in a dry run's block. It cannot be told from a template, and to raise would end the sizing of every job that has one.

## Changed tests

`test_a_driver_that_hears_nonsense_from_an_agent` is as strict. Its launcher's `end_last_session` does nothing, as a real
launcher's does before its first session, and each trial has a new launcher. Its trials and assertions are unchanged.
