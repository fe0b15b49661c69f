# A NetCDF write lost the old file, or what another program wrote

Kind: lost. State: fixed.

Found by the outside check of 212931b.

## How it showed

`mode="r+"` dropped every other variable. An append took the file from under a program that had it open. A power cut
after an append left an empty file. `latest/../sst.nc` replaced another file. `compute=False` put a template over its
own source. A `save_mfdataset` that was imported early left NaN when it failed.

## Cause

The draft was a copy only for mode "a", took no lock, was not synced, and resolved its path otherwise than xarray does.
Two ways into the writer went round it.

## Fix

`io/formats/file_drafts.py`. Every mode but "w" copies the old file, and holds HDF5's lock on it until the rename. The
workers and the driver sync the draft, which is renamed under a claim. If the mesh recovered meanwhile, the draft is
first copied, so that a worker that wakes has only a nameless file open. The files of an early `save_mfdataset` are
written together through drafts. A template over a source is refused.

A template is filled where it lies, but the file that it replaces is kept until then, and comes back if that fails
(`test_a_delayed_netcdf_that_fails_brings_the_old_file_back`).

`mode="a"` with `compute=False` wrote in the only copy, so a failure left old variables half overwritten. Its template is
now a copy too. One that joins a file which this script still has open, or has yet to fill, is written in place.
That is refused for NetCDF 3, where two delayed appends each laid the file out in their own way. They lost one of the new
variables, as they do with Dask, and could turn the old ones to garbage.

NetCDF 3 has no lock, so an append took the file from under its writer, even the script's own delayed write. The append
now asks the kernel for a lease, which it grants only if no process has the file open for writing, in any container or
account. Where it will not say, as on NFS, the append looks in `/proc`. It asks again just before the rename, and for NetCDF 4 too,
whose lock is often turned off.

A writer on another client of a file server still cannot be seen, and loses what it writes after our rename. To append in
place was tried, with xarray's own writer and that of the case. The other writer put its old header back as it closed, so the variable whose append had returned was gone.
Nor can the old variables keep their places, as the header grows over the first of them. And all that we can see of the file is the same with that writer as without.
Only a refusal of every such append would save it, and that would stop all those that are sound.

No other fix is possible. That writer takes no lock and has yet to write, so our machine sees the same bytes, times and locks with it as without, and must act alike in both cases.
An append that returns must leave a longer header under the file's name. If that is in a new inode, the other's writes go to the old one. If it is in the same inode, the other
writes by the old layout, over variables that have moved, and may put its old header back. Both were tried, and both lose data. A header with room to spare would avoid the move, but not that last step.

## Cost

A sync for each file. An append to a file that is open for writing is refused. A delayed append copies the file.

## Closed by refusing

Since no append can be safe beside a writer that cannot be seen, we now refuse it. NetCDF 3 is appended to only on a listed local file system, and only if the kernel will say whether it has a writer.
An overlay is not listed, as its layers can be written from beneath. The same goes for NetCDF 4 where there are no locks. The error says to merge and write with `mode="w"`.
A program on another machine that has turned HDF5's lock off is still not seen. The case below that was expected to fail now passes; see also `tests/io/formats/test_netcdf_staged_writes.py` and `make nfs`.

## Tests

`tests/io/formats/cases_files.py`: `netcdf_mode_r_plus_keeps_the_other_variables`,
`netcdf_append_takes_no_file_from_a_program_that_is_writing_it`, `a_delayed_netcdf_write_spares_its_own_source`,
`save_mfdataset_is_guarded_however_it_was_imported`. `tests/io/cases_disks.py`:
`a_power_cut_after_a_netcdf_append_spares_the_old_variables`, `netcdf_write_goes_where_xarray_reads`.
`tests/io/formats/test_crossed_writes.py`: `test_a_delayed_netcdf_append_that_fails_leaves_the_old_file`,
`test_an_append_takes_no_netcdf_3_template_from_its_delayed_write`,
`test_delayed_appends_to_netcdf_3_must_take_turns`, `test_an_append_takes_no_file_that_was_opened_while_it_ran`. `cases_files.py`:
`netcdf_3_append_takes_no_file_from_a_writer_on_this_machine`,
`netcdf_3_append_takes_no_file_from_a_writer_on_another_machine`, whose writer is only in another container, and
`netcdf_3_append_takes_no_file_from_a_writer_that_its_kernel_cannot_see`, which is expected to fail.
