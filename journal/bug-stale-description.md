# A file that was replaced after opening is decoded with the old scale

Kind: wrong. State: fixed.

## How it showed

A packed file was opened, replaced and then chunked. Its 10s or 20s read as 200.

## Cause

The packing came from xarray's old handle, and the stamps from the path, only as the array was
chunked.

## Fix

An array that joins the mesh later than it was opened is checked. For NetCDF, the file at the path
must be one that this process has open. If an old one is open as well, the handle's description must
be the new file's. For Zarr, the stored metadata and packing must be those in hand, though the array
may have grown.

A replacement with the same description goes unseen where xarray itself would read the new values
(Zarr, or a handle that it has closed), or where both files are open. It is then decoded rightly. If
xarray has closed the handle, and the packing differs, it decodes wrongly by itself too, and so do
we.

## Cost

A later `chunk()` reads each Zarr variable's metadata once more, and raises `StoreError` for a
replaced file.

## Tests

`a_file_replaced_after_opening_is_not_decoded_with_the_old_scale` in
`tests/io/formats/cases_files.py`; `tests/io/formats/test_stale.py`.
