# A file that was replaced while it was being opened gave new values with the old scale

Kind: wrong. State: fixed.

Found by a tester of the connectors.

## How it showed

One program replaced a packed forecast three times a second, while another opened and read it. About one read in sixty gave 200 for 20,
or 1 for 10, with no error. That went for NetCDF and Zarr, through xarray and through `sk.open_netcdf` and `sk.open_zarr`.
With the same packing, the new values came beside the old coordinates.

## Cause

A file is described first, and stamped afterwards, by its path. Nothing compared the two, so a file that arrived in between passed every later check.
[bug-stale-description](stale-description.md) had covered only a later `chunk()`, and its check too came before the stamps.

## Fix

What was described is compared with what is stored once the stamps have been taken. A change after that is seen by the stamps.

- `Watched` ends by calling `File.check_is_current`. A Zarr array reads its metadata again, and a zip file must be the one that is open.
  A NetCDF variable that we described is described again, if the file's stamp is not what it was just before.
- xarray has no hook at the end of opening, so its last variable to be chunked stands for one. The packing, the indexes, and the scalars,
  dates and names on the driver must then be those now stored. A NetCDF file is spared this if xarray's descriptor is still that of the path,
  and the file has not changed since the script began.
- The attributes of a Zarr group or [a NetCDF file](copied-over-while-opening.md), and of its variables, must be those now stored too, unless it has grown or gained a variable.
  xarray's own append writes the attributes first, so a Zarr group is given 1.4 s to grow. Without that, a reader beside an appender was refused about once in fifty.
- A file of `open_mfdataset(parallel=True)` brings a stamp from a Dask `Client`'s worker, with what xarray read there. If the stamp has changed when it arrives,
  the driver makes the same comparisons. For Zarr the stamp is that of the array's first chunk, so it misses a new store in which that is absent too, or has the same ETag.
  Such a NetCDF variable keeps the shape that xarray described, where it used to take that of a file that had grown meanwhile.
- The last variable was left out if it held dates, and is now compared too.
- A later `chunk()` repeats its check if the file's stamp changed meanwhile.
- A NetCDF file that was absent as it was chunked had no stamp at all. It now has that of an absent file, so no successor is read in its place.

Only as many elements are compared as were opened, so an append does no harm, even one that is made in a copy of the file.
A replacement that cannot be told from an append, or that differs only in its values, gives the new values.

## What is left

Another engine's file is watched only from the time that it is stamped, so its new values can come beside its old coordinates.
The case is `a_file_replaced_as_another_engine_opens_it_is_not_mixed_with_the_old`.

We tried having the engine open a file a second time, if it had changed since the script began, and comparing the coordinates. That caught the replacement, but broke sound work.
An engine that holds a lock on its file raised `BlockingIOError`, and one that touches its file had every read refused. Both give the right answer without it, so it was left out.
A stamp from before the engine is called would tell a new file from a replaced one, but none of our code runs before a script's first opening.

Within a dry run or `explain` the coordinates and scalars are not compared, since xarray may have been given a private copy there.
They are compared again in a daemon thread that has outlived its look (`a_file_replaced_as_a_daemon_that_a_look_has_started_opens_it_is_not_mixed_with_the_old`).

## Cost

Opening a Zarr array reads its metadata once more. Opening a dataset also reads its indexes, its strings and its group's metadata once more.
With [its scalars](scalars-read-unchecked.md), a local dataset of 20 arrays and 10 scalars opened in 225 ms against 89. As a NetCDF file it took 78 ms against 66,
or 205 against 62 if it had been written since the script began. Those are medians of 15 on a busy machine.

On S3, a store of 10 arrays and 10 scalars took 83 requests to open against 18, or 107 in Zarr's version 2.
A NetCDF file that has been written since the script began is opened once more for each group, so such a tree of 60 groups took 2.9 s against 0.3.
[A later reading](../readings/opening-checks.md) mended three kinds of sound file that the check refused, and a greater delay.

A Zarr group whose attributes are edited just as it is being opened, by anything but an append, is refused after 1.4 s, and must be opened again.

## Tests

`tests/io/formats/test_opening.py`, which makes each change just before a variable is stamped. The expected failure is in `cases_opening.py`, beside it, as are
`a_file_replaced_on_its_way_from_a_dask_client_is_not_mixed_with_the_old` and `only_an_append_is_let_pass_on_the_way_from_a_dask_client`.

## How it was closed

[File versions](../file-versions.md): the version is noted before any engine opens the file, and the opening is repeated if it has changed. The comparisons above are gone. What xarray reads before a process's first mesh is [a bug of its own](opened-before-any-mesh.md).
