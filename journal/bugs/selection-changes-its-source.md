# A write to a selection changes the data set

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

`winter = ds.sst.sel(...); winter -= 273.15` changed `ds`, which it does not with Dask or without chunks. A
write to an unstacked array changed the stacked one.

## Cause

Our arrays have NumPy's views, and xarray treats every chunked array as if it were Dask's, which has none.

## Fix

What the chunk manager makes is *lazy*, and so is whatever is computed from that (`api/lazy.py`), so
`open_mfdataset` is covered. A view that xarray takes of a lazy array leaves its family, and xarray's `x -= y`
makes a new array. Arrays that the user wrapped keep NumPy's views. `unstack` copies, by one more patch to
xarray. A few results share writes as they do without chunks, and unlike Dask's; docs/xarray.md lists them.

## Cost

Once an array is lazy, each operation looks through its operands. A script that relied on writing through such
a selection now gets xarray's behaviour.

`unstack` needed one more patch of xarray. So `MOST_PATCHES`, in `tests/compat/test_neighbours.py`, went from 50 to 51,
though it is meant only to fall.

## Tests

tests/api/adapters/cases_adapters.py: `write_to_a_selection_from_a_file_spares_the_data_set`.
tests/api/cases_values.py: `write_to_an_unstacked_array_spares_its_source`.
tests/api/adapters/test_as_without_us.py: the tests on writes.
