# A Zarr filter that rounds turns gaps into numbers

Kind: lost. State: open.

Found by a model tester who wrote none of the library.

## How it showed, and why

With `BitRound` or `Quantize` and a `_FillValue` such as 1e20, gaps are read back as numbers near it. The filter rounds the fill value too, and `filters.assign` does not see that.
444eece and xarray alone lose them likewise.

No fix has been tried, for lack of time. `assign` could refuse a block that holds a fill value which the filters change, as it does for `Delta`.

## Still failing

`gap_stays_one_through_a_filter_that_rounds`, in `tests/io/formats/cases_gaps_in_filters.py`.
