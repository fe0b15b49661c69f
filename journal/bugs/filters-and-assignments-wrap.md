# Differences, `sk.to_zarr`'s filters and Dask's `store` wrapped values

Kind: wrong. State: fixed.

Found by a model developer, who followed another's lead.

## How it showed, and why

A `Delta` filter with a narrow `astype` wrapped a large step, and shifted the rest of the chunk. With floats, one NaN made NaN of all that followed it.
Nor was `Quantize` checked, nor any filter by `sk.to_zarr`, and `dask.array.store` wrapped 40000 into `int16`. The check was an elementwise step that each writer had to remember to add.

## Fix

`filters.assign` checks wherever a block is handed to zarr, and the step is gone. Blocks for h5py and netCDF4 are checked too, unless the target has attributes by which it may be packed.

No elementwise check can judge a difference. A check within the codec was considered, but that cannot tell padding, which may wrap harmlessly, from data. So the chunks are read back.
Floats must only stay finite: the rounding of their differences is what the filter was chosen for. A target with no draft has already been changed when that raises.

## Cost

Chunks with a narrowing or floating `Delta` are read before and after they are written. Not timed.

## Tests

`tests/io/formats/test_filters.py`.

A NumPy array or a mapped file as the target of `store` was at first left out. See `test_store_does_not_wrap_values_in_a_mapped_file` in `tests/compat/test_dask_calls.py`.
