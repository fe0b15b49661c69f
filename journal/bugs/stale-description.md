# A file that was replaced after opening is decoded with the old scale

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

A packed file was opened, replaced and then chunked. Its 10s or 20s read as 200.

## Cause

The packing came from xarray's old handle, and the stamps from the path, only as the array was
chunked.

## Fix

An array that joins the mesh later than it was opened is checked. For NetCDF, the file at the path
must be one that this process has open. If an old one is open as well, the handle's description must
be the new file's. Descriptors miss a file that was written over, closed first or moved aside, so the
dtype, scale, offset, fill values, units and calendar that xarray's layers decode with must also be those now stored. If
no layer masks or scales, the variable must have known of any fill or scale that a lately changed file has. For Zarr, the stored metadata and packing must be those in hand, though the array
may have grown.

A replacement with the same description goes unseen where xarray itself would read the new values
(Zarr, or a handle that it has closed), or where both files are open.

A file's stamp could miss a change within one tick of the file system's clock, which on Lustre is a second.
It is now taken only once that tick has passed, and includes the inode, where all machines agree on it.

The same 200 came by six more ways, none of which was watched at all or well enough:

- A file that xarray was handed open, by fsspec or obstore, as our own page advises for an object store. A local one is now
  known by its path. A remote one has its ETag for a stamp, which must also be the one that it had when it was opened.
- A Zarr store behind fsspec, replaced by files with the same sizes and times. A local one is now stamped as any folder is.
  A store whose path is empty was never stamped, since its keys were looked for under a slash.
- A store of references, as Kerchunk makes. Each chunk now has the stamp of the file that it lies in.
  One that the references hold themselves has none: in Parquet it is not listed, and was at first refused as changed.
- A file that another engine reads. The path that `open_dataset` was given with `chunks=` is now stamped, so it must be there for the workers too.
- A file that was opened with `diskless=True`, which workers open again by name.
- A file that was opened undecoded and then closed. If it has changed since the script began, the scale, offset and fills that the variable
  carries must be those now stored.

What is left over HTTP is in [bug-server-tells-no-version](server-tells-no-version.md).

## Cost

A remote NetCDF file takes one more request for each read, and a store of references one for each remote file as each array is opened.
A script that writes a file, opens it undecoded, closes it, changes its scale by hand and only then chunks it is refused.
So is one that gives a `missing_value` by hand to a variable of such a file that has no `_FillValue`.

A later `chunk()` reads each Zarr variable's metadata once more, and each NetCDF variable's (4 ms), and raises `StoreError` for a
replaced file. It also does so if the file has changed since the script began, was opened with `mask_and_scale=False`, and has
had its packing attributes deleted by hand. Opening a file that has only just been written waits for up to one tick.

## Tests

`a_file_replaced_after_opening_is_not_decoded_with_the_old_scale` in
`tests/io/formats/cases_files.py`; `tests/io/formats/test_stale.py`, whose last tests are on those ways.
Also `a_closed_file_that_is_replaced_is_not_masked_with_the_old_fill`, in the first file.
