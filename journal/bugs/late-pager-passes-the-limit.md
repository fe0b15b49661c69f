# Work on spill passes the limit if the pager is late

Kind: promise. State: partly fixed.

Found by a developer who went through [the ledger of loosened tests](../suspects-ledger.md).

## How it showed

With the thread that lets go of spilled pages stopped, as it may seem on a busy machine, a function over 137 MiB of spill grew a worker by 170 MiB under a limit of 8.
Before Linux 6.7, time series of spilled maps grew it by 91. The test of time series did not check the limit on such a kernel.

## Cause

The digest of a function's result was taken in one call over all of it, and so was that of its replicas. A window's block was copied in one call.
And what a strided view would map was counted in pages of 4 KiB, though without `userfaultfd` each fault maps 64.

## Fix

Digests and blocks are taken a few MiB at a time, and views are counted by what this kernel would map.

Still open: a compiled loop reads its tile where it lies. On an older kernel, a tile that takes a little from over a thousand maps can pass the limit until the pager looks.
The pages are those of a file, so the system can take them back. Copying such tiles out first would change how every stage binds its inputs, and was not tried.

## Cost

On an older kernel, a few more strided blocks are copied. That was not timed.

## Tests

`tests/io/formats/test_spill.py`: `test_the_limit_holds_on_an_older_kernel_with_a_late_pager`. Expected to fail, in `tests/plan/cases_bounds.py`:
`a_long_window_over_spilled_maps_needs_the_pager_on_an_older_kernel`.
