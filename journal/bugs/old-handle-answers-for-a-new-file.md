# A NetCDF file that was copied over and opened again gave its old values

Kind: wrong. State: fixed.

Found by a model tester of 444eece.

## How it showed

The mean of a file of twos was 1, and the workers kept its lock.

## Cause

HDF5 answers a new handle from the caches of any older one of that inode. The version was that of the file, and not of the handle. An error of the reader process made a cycle that kept old handles open, but a shard that is still being read does so too.

## Fix

`reading/handles.py` notes the versions at which each handle was opened, and closes those of changed files before any other is opened. The cycle is gone. The reader process also works in its caller's folder, where it had stayed in its first and followed relative links from there.

## Cost

A `stat` for each open file, at each call of the reader process.

## Tests

- `a_netcdf_file_that_is_copied_over_and_opened_again_gives_its_new_values`
- `relative_link_in_hdf5_gives_the_values_of_an_earlier_folder`
- `test_a_file_that_is_copied_over_is_read_anew_while_an_old_handle_is_open`
