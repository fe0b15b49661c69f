# A delayed NetCDF write fills a file that another writer has put in its template's place

Kind: lost. State: fixed.

Found by a developer, in the course of fixing other bugs.

## How it showed

A script made a template with `compute=False`. Plain xarray then wrote another year to that path, and returned. The delayed write returned too, and left its own values under the other year's dates.

## Cause

A template is known by its inode's number. If xarray has closed it, as it does under a Dask `Client` or with over 128 files open, and it is deleted, the next file can be given that number.
And the libraries of NetCDF write over a file by emptying it, which keeps the inode. HDF5 refuses that while the template is open, but NetCDF 3 has no lock.

## Fix

The template is held by a descriptor until it is filled, so no file made on this machine gets its number. Skerry's own writes, and any that rename, were always noticed.

To refuse every template that has changed was tried, and it refused a second group's delayed write, which joins the first's file. So a delayed write now notes checksums of its own variables
and their coordinates, and raises if they differ when it comes to fill them (`api/adapters/pending_fills.py`, `io/formats/contents.py`). They are read from the file, and not through the library's open handle.
Other variables and groups may come and go. A rewrite that leaves those bytes as they were is not noticed. Nor is any in NetCDF 4 if h5py is missing.

Four siblings went with it:

- SciPy wrote the whole template again as it closed, over whatever was there by then. Its handle now writes nothing until the fill begins.
- An append to a NetCDF 3 template by plain xarray moved the variables, and the open handle then filled their old places. It is now opened again.
- Another writer's unfilled template has the same bytes as ours. If it was packed otherwise, we filled it and the values read wrongly. Each variable's `scale_factor`, `add_offset`, `_FillValue`, `missing_value` and `_Unsigned` are now noted too,
  with the `units` and `calendar` of dates and durations. Other units do not change how the values are decoded, so a script may still correct those.
- The templates of SciPy and h5netcdf were partly left in a buffer, and SciPy's held stray memory. They are now written out, and a new file of SciPy's holds fill values.

## What is left

A NetCDF 4 template that is still open holds HDF5's lock. If a program ignores that and writes over the file, the delayed write is refused. But HDF5 writes its first block again as it closes,
whether or not the write was ever computed, and the other file then cannot be opened. That is HDF5's own handle, which plain xarray keeps open in the same way.

We tried pointing the library's descriptor at a scratch file upon the refusal. That saved the copied file. But all of a process's handles of one file share that descriptor, so a second group's delayed write
then returned with its values in the scratch file. That is worse, and it was left out.

Two more fixes were then tried, each with netCDF4 and with h5netcdf, and both were left out.

**To close every template as soon as it is made**, and to close xarray's readers of it before it is filled. That saved the copied file, and a template that xarray had open could still be filled.
But it gave up HDF5's lock, and five kinds of script that are right today failed:

- Plain xarray, which the lock had kept out, put a template of its own there with another `scale_factor`. The delayed write returned, and its values read wrongly. We now check for that.
- The write failed if the script had the template open through netCDF4 or h5py, as HDF5 will not open for writing what it has open for reading.
- An append by plain xarray failed while the script was looking at the template, for the same reason.
- The write failed if a viewer in another process had opened the template meanwhile.
- An append of ours, which had been refused, took the template's place, so that it could not be filled.

**To point the descriptor at a scratch file only while our handle closes**, if the template has been written over, and to point it back if another handle still needs it. A second group's write was then right.
But a variable that the script was adding through a handle of its own was lost, with no error until it was read, as our close sent its metadata to the scratch file. An append in place that fills the template's
variables is enough to bring that about, as it cannot be told from a copy. And it saved the copy only with h5netcdf, and not if xarray's cache had closed the template first, or a reader held the last handle.

So while HDF5 has the file open for writing, its last close writes in it, and we control neither when that comes nor whose changes go with it. If it does not have it open, the lock and the shared handle are gone. We know of no third way.

## Cost

One more descriptor for each template, until it is filled. The variables of a NetCDF 3 template are read twice, and so are those of NetCDF 4 that an append is to replace. New ones of NetCDF 4 take no room, and are not read.
A delayed write is refused if another library has meanwhile changed its variables, their packing or units of time, their coordinates or the coordinates' units or calendar, or has added records to them in NetCDF 3.
That includes an append by plain xarray that has the same two-dimensional coordinate as the template, and so fills it.

Under a `Client` we no longer open the template again once xarray has closed it. So a script that has a NetCDF 4 template open to look at it cannot fill it, as with Dask's arrays.
To keep it open would expose it to the damage above.

## The third way

There was one: close the template, and do not fill it where it lies. xarray now makes it in a draft, which is closed and renamed. The delayed write copies it to another draft,
checks that copy, points xarray's opener there, fills it, and renames it if the template is unchanged. No library has the public file open for writing, so nothing is lost any more.
A template's identity passes to each copy that we put in its place, so a second group or an append of ours does not orphan it.

Of the five scripts that closing had broken, a reader in this process or another no longer stops the fill, nor does an append of ours. Plain xarray still cannot append while the script has the template open to read, as with any file.
A fill is refused, and may be tried again, while another writer has the template open. A reader that opened the template goes on seeing the template.

Each fill, and each group that joins a template, copies the file. In return the workers can now fill it, where the driver had to. On one busy machine, a delayed write of 80 MB took 0.34 s against 0.20, as the best of three.

An append that fills one of the template's coordinates no longer stops the write. The copy is filled, and takes the template's place only if the bytes of that coordinate are then what they were.
A compressed one may be encoded otherwise by our workers, and is then still refused. See `tests/io/formats/test_netcdf_staged_writes.py`.

## Tests

`tests/io/formats/test_leftovers.py`: `test_a_file_is_not_taken_for_the_template_whose_number_it_has_been_given`, `test_a_template_that_has_been_written_over_is_not_filled`,
`test_a_template_that_is_packed_otherwise_is_not_taken_for_ours`, `test_nor_is_one_that_is_decoded_otherwise`,
`test_a_template_may_be_given_attributes_that_leave_its_values_as_they_are`, `test_a_second_group_is_not_filled_once_it_has_been_written_over`, `test_a_netcdf_template_may_be_added_to_before_it_is_filled`.
`tests/io/formats/cases_writes.py`: `a_delayed_write_does_not_fill_a_netcdf_file_that_was_written_over_its_template`, and
`an_open_netcdf_4_template_does_not_damage_a_file_that_was_copied_over_it`.
Also `a_coordinate_that_an_append_has_filled_does_not_stop_a_delayed_write` and `a_template_that_is_being_looked_at_can_be_filled_under_a_client`.
