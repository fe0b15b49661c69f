# Daily files that were opened in chunks of a day became one chunk

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

After `open_mfdataset(..., chunks={"time": 1})`, a function was given all days at once. A variable of one chunk got no labels, as xarray asks for that whenever a file has no chunks, and the join then had none.

## Fix

The wrappers of the openers and of `chunk` know what the user asked for. They label each dimension that was given a length, or -1. At first -1 was left out, and a file of over 64 MiB that was opened so was cut along that dimension for `apply_ufunc`.
To label every such variable would have `to_zarr` write a whole file as one chunk. So with no `chunks=` it is xarray's join that labels its own dimension, with one chunk for each part. That also gives xrft its segments.
Only arrays that xarray has opened or chunked are joined so. Those that a user has wrapped stand for NumPy's.

## Parts of over 64 MiB

To label those too was tried. With two files of 96 MB under a limit of 64 MiB, `to_zarr` then spilled everything where it had streamed, and `apply_ufunc` with a core dimension was refused.
So such a join notes its *parts* beside its labels (`api/chunks.py`). They pass to results by the same rules, but `chunks` does not show them, so no writer sees them.
`map_blocks`, `blockwise` and xrft's segments turn them into labels. So do `apply_ufunc`, `apply_gufunc` and `map_overlap` wherever they go by chunks.
`blockwise` keeps a dimension whole if `adjust_chunks` lists one length for it, as that was worked out from the array's `chunks`.

At first a label hid the parts of its dimension. But xarray makes arrays with the `chunks` that it is shown, such as the mask of `reindex`, and those then hid them. Now only a `rechunk` of that dimension does.
Forty-five of xarray's calls were compared with the same calls on small files, and gave the same blocks.

`apply_ufunc` with core dimensions still cuts a large array with no chunks as it likes, as it does one large file, and as docs/packages.md says.

## How it was closed

The parts made `map_blocks` disagree with `chunks`, and `map_overlap`, `blockwise` and `apply_gufunc` with Dask. Each attempt to mend one broke another.
They are deleted, and joined files of any size show as chunks. See [the design](../chosen-chunks.md).

## Cost

`to_zarr` writes the chunks of small files, as it does with Dask. A function of blocks needs room on a worker for one file.

## Tests

`tests/io/formats/test_asked_chunks.py`, and `a_function_gets_one_of_several_large_files_that_were_given_no_chunks` in `tests/io/formats/cases_filters_and_bounds.py`.
In `tests/integrations/cases_blocks_of_large_files.py`, `gufunc_of_chunks_gets_one_large_file_at_a_time`. Also `tests/integrations/cases_joined_large_files.py`.
