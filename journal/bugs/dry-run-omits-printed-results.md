# A dry run leaves out what is printed, or written to NetCDF

Kind: wrong. State: fixed.

Found by a model's [reading of the sandbox](../readings/sandbox.md).

## How it showed

Each job reads an archive of 176 GiB on 16 workers of 1 GiB, with no spill.

| Job | It was said to | Now |
|---|---|---|
| `print((2 * x).mean())`, in a function | Read nothing, with a peak of 0 | One pass, 198 MiB |
| `(2 * ds).to_netcdf(...)`, even with `past_reads` | Read under a thousandth of it | One pass |
| A sort that cannot fit, written to NetCDF | Fit in 346 MiB | Refused |
| A mean over time, written to NetCDF | Read it twice | One pass |
| Returning `(2 * x)[::2]` from `sk.explain` | Have a peak of 0 | 247 MiB |

## Cause

Printing planned nothing, and the result was dropped before anything counted it. `to_netcdf` planned a read of one element, and that selection was pushed down to the file.
The last job's steps belonged to none of the user's calls, so their memory was charged to nobody.

## Fix

Printing a small array and writing NetCDF both plan the pass that `stats()` plans for an unfinished result. In a block `to_netcdf` is now a write like any other, so `past_writes=True` goes past it.
The last call is charged with steps that have no other.

## Tests

`test_and_a_result_that_is_used_and_then_dropped`, and the one before it, in `tests/tools/test_dry_runs.py`.
