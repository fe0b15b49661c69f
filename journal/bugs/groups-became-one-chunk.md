# Periods and groups became one chunk

Kind: wrong. State: partly fixed.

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

## Still failing

Another model tester found two more ways, which 444eece has too. No fix has been tried, for lack of time. They are in `tests/integrations/cases_coarsened_chunks.py`:

- `function_gets_dasks_blocks_of_padded_weeks`: `_in_rows` in api/chunks.py is not Dask's rule for uneven chunks.
- `function_gets_dasks_blocks_of_years_by_months`: `reshaped` labels only the first of the new dimensions.
