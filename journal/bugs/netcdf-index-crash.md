# A damaged NetCDF file ends the mesh

Kind: crash. State: partly fixed.

Found by the outside check of 212931b.

## How it showed

Four zeroed bytes in a NetCDF 4 file's index of chunks killed the worker, and with it every array.

## Cause

The worker itself called HDF5.

## Fix

A worker reads chunked NetCDF 4 variables through its sandbox process, whose crash or endless loop
is a `StoreError` of that array.

So does whatever goes through xarray's own layers, as large arrays of dates and the `h5netcdf` engine do.
Names and dates that stay on the driver are first read once in its sandbox.

Chunks of over about 120 MiB are read in the worker, as the answer would not fit one message. The sandbox first reads one element of each, which
takes the same path through the index. So such a chunk is decoded twice, which was not timed.

The limit: xarray reads a file's
coordinates in the driver, as it would without us, before it has called any of our code. A wrapper could not be in
place for a script's first file unless `import skerry` loaded and patched xarray. `sk.open_netcdf` is safe.

An entry point among xarray's backends is loaded in time, and was tried. It wrapped the making of indexes, to try that in a child first.
Damaged numbers then raised, but damaged dates still crashed, since the backend reads them as it decodes. A whole fix must open each file twice,
in every program that has Skerry installed, and lists an engine that is none. It was not kept.

A second reading of `open_dataset` found no other way in: the chunk manager is first looked for after the indexes have been made. Any fix
must change xarray as Skerry is imported, which we promise not to do. The script ends just as it would without Skerry, before anything is computed or written.

## Cost

One worker on a busy machine read 200 MB in 1.1 s where it took 0.45 s, uncompressed, and in 2.2 s
where it took 1.4 s with zlib. Each worker that reads such a file has one more process, and the two
hold 99 MiB where it held 69. With `h5netcdf`, or for dates, that process imports xarray too.

## Tests

`a_damaged_netcdf_index_does_not_end_the_mesh` in `tests/io/formats/cases_files.py`;
`test_a_file_that_was_read_in_chunks_is_not_left_locked` in `tests/io/formats/test_stale.py`.
Also `a_damaged_index_does_not_end_the_mesh_with_another_engine` and `test_a_damaged_index_costs_only_its_variable_whatever_that_holds`.
`test_a_damaged_index_crashes_no_reader_of_chunks_too_large_for_the_sandbox` in `tests/io/formats/test_damaged.py`.
`a_damaged_coordinate_ends_only_a_script_that_xarray_alone_would`, in the first file, runs xarray alone beside us.
A model that had not written the reference's script ran it too: xarray alone ends with signal 11, for a coordinate and for a file object.

## With a mesh open

[File versions](../file-versions.md): once a mesh has opened, the wrapper of xarray's openers has the reader process read the coordinates and the ends of dates first. The limit's case has no mesh yet, so none of our code runs before the crash.

## In a bucket

A remote file's chunks were read in the worker, which a damaged index killed. Each answer of the server is checked against the file's version, so that check had to move with the read.
The reader process now gets the whole `Wrapped` file, and both reads and checks it, for local files too. The cost to remote reads was not timed: each worker has one more process, and one more copy of each block.
`a_damaged_netcdf_index_in_a_bucket_does_not_end_the_mesh` passes.

The coordinates of a remote file, and any file object that is not fsspec's, are still read by xarray in the script, which ends as it would without us.

## Open again

A review found that the rewritten test showed only a way round the fault, which is no fix. So what it had asserted is expected to fail again, in `a_damaged_coordinate_does_not_end_the_script_that_opens_it`.
