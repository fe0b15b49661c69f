# Periods and groups became one chunk

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

After `.chunk(time=1).resample(...).mean()`, `groupby` or `coarsen`, a function of one map was given all the maps. The groups' dimension had no label, and a reshape dropped chunks that were not whole rows.

## Fix

flox is asked for its cohorts, which are Dask's chunks. A reshape that splits a dimension gives each row to the chunk in which it ends. An index of several dimensions keeps chunks of one.

Of 26 operations under four chunkings, the chunks still differ where Dask cuts anew to even out its tasks: `rolling`, `interp`, `stack`, `unstack`, upsampling, and the inner dimensions of a reshape.
Nobody asked for those chunks, and they change with Dask's version.

## Cost

A search for cohorts on the driver. `to_zarr` writes these chunks, as it does with Dask.

## Tests

`test_a_function_gets_dasks_blocks_of_periods_and_groups` in `tests/integrations/test_chunks.py`.

## How it was closed

Another model tester found two more differences, after `coarsen` of uneven chunks and after its `construct`. They are in `tests/integrations/cases_coarsened_chunks.py`.
All such chunks are now marked as guesses, which a function of blocks refuses. See [the design](../chosen-chunks.md).
