# Reading the fixes for options set at import

We read `preambles.py`, `importing.py`, `harmless.py`, the filters of warnings in `snapshots.py`, and `worker/files_read.py`.

## What held

Modules that set options of Dask, pint, Numba, threadpoolctl and Matplotlib gave the driver's results, as at 212931b. One of
them also seeded NumPy, drew a number and opened a log. We did not kill a worker while its files were being watched.

## What broke

- [Other work before an option](../bugs/lines-before-an-option-run-again.md) was done again or refused.
- [Options and filters](../bugs/options-set-at-import.md) were lost in four ways, of which one is open.
- [Caches](../bugs/cache-taken-for-a-change.md) were taken for changed data.
- The guard let through a line that made a NetCDF file anew, if the line also named `xr`. Now only `xr.Dataset` itself is spared.

## Changed tests

The "warnings" way of setting an option had been changed to a tuple of categories, and is as strict.
`change_that_spares_the_first_block_is_noticed` had lost only its mark.

We changed two. `test_harm_that_comes_before_the_option_is_refused` asked for a refusal where the module now runs rightly and
harms nothing, which a new test checks. It now has the option depend on the harm, with the same assertions. The test that asks
git has its option depend on the answer, or git would no longer be run.

A second reader checked the two tests that this reading changed, and found them as strict.
