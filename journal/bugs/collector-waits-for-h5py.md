# Opening remote NetCDF hung if fsspec's thread collected garbage of h5py's

Kind: hang. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

One `open_dataset` from a server that compresses never returned. A reader holds h5py's lock while it waits for fsspec's thread. If that thread collects one of h5py's objects,
it waits for the lock, and the request's time limits stop with it. The garbage came from our second look at the file, which accepted a compressed answer and failed.

## Fix

That look asks for plain bytes, as the first does. And since the script may leave such garbage too, a request over HTTP is given up once fsspec's loop has been still for 22 s.
The deadline alone did not end the tester's case within its 45 s.

s3fs then hung in the same way. So the request of any file system that has a loop is made on a helper, which can be left behind. That costs a thread for each block, and was not timed.

## Tests

`tests/io/formats/cases_collecting.py`: `opening_netcdf_from_a_server_that_compresses_ends`, `opening_remote_netcdf_ends_though_the_script_has_left_garbage_of_h5pys`, `opening_netcdf_through_s3fs_ends_though_there_is_garbage_of_h5pys`.
