# Work on spill passes the limit if the pager is late

Kind: promise. State: fixed.

Found by a developer who went through [the ledger of loosened tests](../suspects-ledger.md).

## How it showed

With the thread that lets go of spilled pages stopped, as it may seem on a busy machine, a function over 137 MiB of spill grew a worker by 170 MiB under a limit of 8.
Before Linux 6.7, time series of spilled maps grew it by 91. The test of time series did not check the limit on such a kernel.

## Cause

The digest of a function's result was taken in one call over all of it, and so was that of its replicas. A window's block was copied in one call.
And what a strided view would map was counted in pages of 4 KiB, though without `userfaultfd` each fault maps 64.

## Fix

Digests and blocks are taken a few MiB at a time, and views are counted by what this kernel would map.

A compiled loop reads its tile where it lies, so a tile that took a little from over a thousand maps still passed the limit until the pager looked.
Now a stage whose tile `spill.gathered` would copy runs on NumPy, which gives the same bits, and each operand is gathered first. The window of 1,500 maps grows a worker by 50 MiB under a limit of 8.

## Cost

On an older kernel, a few more strided blocks are copied, and such a stage is not compiled. That was not timed.

## Tests

`tests/io/formats/test_spill.py`: `test_the_limit_holds_on_an_older_kernel_with_a_late_pager`. In `tests/plan/cases_bounds.py`:
`a_long_window_over_spilled_maps_needs_the_pager_on_an_older_kernel` and `formulas_of_series_from_spilled_maps_need_the_pager_on_an_older_kernel`.
