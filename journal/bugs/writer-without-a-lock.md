# An append took a NetCDF 4 file from a writer that had no lock

Kind: lost. State: fixed.

Found by a model tester of 444eece.

## How it showed

A model went on writing to a file that had no name.

## Cause

Where the kernel cannot tell of writers, we trusted a lock that clusters often turn off.

## Fix

HDF5 also sets a flag in the superblock, which is now read. On NFS that shows only once the writer's machine has sent it. To search `/proc` would have missed other accounts and machines.

## Cost

A file whose writer was killed must be opened and closed once, as the error says.

## Tests

- `a_netcdf_4_append_takes_no_file_from_a_writer_whose_lock_is_off`
