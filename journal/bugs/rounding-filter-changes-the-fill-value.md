# A Zarr filter that rounds turns gaps into numbers

Kind: lost. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

With `BitRound` or `Quantize` and a `_FillValue` such as 1e20, gaps are read back as numbers near it. The filter rounds the fill value too, and `filters.assign` does not see that.
444eece and xarray alone lose them likewise.

## Fix

`assign` passes the numbers that stand for gaps, `missing_value` too, through the filters that round: `BitRound`, `Quantize`, `AsType` and `FixedScaleOffset`.
If one comes back changed, a write is refused whose chunks would store it, whether it is in the data or in the rest of a chunk.
Data with no gaps is written, and so is a chunk that is all gaps, which zarr does not store. To round the attribute instead would not serve a region or an append, and would change what the user asked for.

A lossy compressor, such as ZFP, or a filter of the user's own, is not checked.

## Cost

With such a filter and a fill value that is a number, each assignment makes a tiny array in memory. If the filter changes that number, it also reads the chunks that it touches. Neither was timed.

## Tests

`gap_stays_one_through_a_filter_that_rounds`, in `tests/io/formats/cases_gaps_in_filters.py`, and `tests/io/formats/test_rounded_gaps.py`.
