# A delayed NetCDF write that failed left blanks, or spoilt the old file

Kind: lost. State: partly fixed.

## How it showed

- `save_mfdataset(compute=False)` raised at one dataset. Blank templates were left in place of the files before it, and a second try deleted the old ones.
- In a dataset that also had Dask's variables, the old file was deleted once ours were written, though Dask's then failed. If ours failed, the old file came back,
  and Dask's tasks went on to write in it.
- A script that ended before it computed the write deleted the old file as it ended.
- A template with no old file was never synced. It stayed if it could not be made, and its write returned though the file had been replaced.

## Cause

Each template was guarded alone, only if there was an old file, and only for the task that wrote our arrays. The old file's folder was held by a generator, which Python closes as it ends.

## Fix

Every template is a `Template`. If `save_mfdataset` raises, all that it made are taken back. Dask's variables are filled by the same task as ours, on threads that have all ended when it does.
The old file's folder is held by callbacks, which nothing calls at exit.

That is not done under a Dask `Client` or its scheduler of processes. There we write while the client is pickling the graph and holds its own lock, so it cannot be asked
to compute. To compute Dask's part on the script's own threads would fail for data that lies on Dask's workers.

## Cost

Dask's variables of a delayed NetCDF write are computed after ours, and share no tasks with other delayed calls. A descriptor stays open for each new template until it is filled.
A delayed write raises if its new file has been replaced or renamed, as one over an old file did.

## Tests

`tests/io/formats/test_leftovers.py`, all with `template` or `dask` in their names. `tests/io/formats/cases_writes.py`:
`the_old_file_comes_back_if_a_dask_clients_part_of_a_template_fails`, which is expected to fail.
