# A delayed NetCDF write that failed left blanks, or spoilt the old file

Kind: lost. State: fixed.

Found by the reader who wrote [this review](../readings/writers-again.md).

## How it showed

- `save_mfdataset(compute=False)` raised at one dataset. Blank templates were left in place of the files before it, and a second try deleted the old ones.
- In a dataset that also had Dask's variables, the old file was deleted once ours were written, though Dask's then failed. If ours failed, the old file came back,
  and Dask's tasks went on to write in it.
- When one of its files could not be filled, the rest stayed blank, and their old files were deleted.
- A template took the place of a file or a Zarr store that a variable of Dask's, or one with no chunks, had yet to read. The write returned, with blanks.
- In a folder that was also a Zarr group, a write to that group deleted the old file as the litter of a swap. Its folder is now named `skerry-old-file-…`.
- A script that ended before it computed the write deleted the old file as it ended.
- A template with no old file was never synced. It stayed if it could not be made, and its write returned though the file had been replaced.

## Cause

Each template was guarded alone, only if there was an old file, and only for the task that wrote our arrays. The old file's folder was held by a generator, which Python closes as it ends.

## Fix

Every template is a `Template`. If `save_mfdataset` raises, all that it made are taken back, and so are those of the same call or graph that are still unfilled when one cannot be filled.
A variable with no chunks is read before a template replaces its file. One of Dask's has the write refused, as ours do, if xarray's reader can be seen in its graph. Dask's variables are filled by the same task as ours, and all of Dask's tasks have ended when it does, on threads or on a `Client`.
The old file's folder is held by callbacks, which nothing calls at exit.

## Cost

Dask's variables of a delayed write are computed after ours, and share no tasks with other delayed calls. A descriptor stays open for each new template until it is filled.
A delayed write raises if its new file has been replaced or renamed, as one over an old file did.

## Tests

`tests/io/formats/test_leftovers.py`, all with `template` or `dask` in their names. `tests/io/formats/cases_writes.py`:
`the_old_file_comes_back_if_a_dask_clients_part_of_a_template_fails`.
