# Trying the fixes to `persist()`, to stores' URLs and to tuples that a worker keeps

We ran the same scripts with the fixes and at e7555b1, and many at 212931b too. They persisted datasets of four engines, with a variable below and above 256 MiB, and applied 49 small packages and 20 real packages' options on a worker.

## What the fixes broke

| | |
|---|---|
| `persist()` raised for a variable that the script never used, if it was damaged, gone, only planned or in an Icechunk session | [Fixed](../bugs/persist-leaves-a-plain-variable.md) |
| A short NetCDF variable was scrambled if it was chunked after `persist()` | [Fixed](../bugs/persist-leaves-a-plain-variable.md) |
| A huge variable was refused once its NetCDF file had been added to, or removed or replaced while open | [That check is undone](../bugs/persist-leaves-a-plain-variable.md) |
| A huge variable of Zarr is refused once it has been written back, and so is a template of it over another file | [Kept, as a cost](../bugs/persist-leaves-a-plain-variable.md) |
| A named tuple stays behind if other code assigns to a key or an attribute of its name, as it did at e7555b1 | [Partly fixed](../bugs/named-tuple-not-sent.md) |
| A named tuple that is replaced after a package's Numba function froze it reaches the workers | [Partly fixed](../bugs/packages-numba-constant.md) |

## What was wrong before

All three leads of [the last reading](replaced-values.md) are wrong answers: [the reversed list](../bugs/reordered-list-not-sent.md), [the constant slice](../bugs/is-on-a-copied-value.md) and [the number that means "open"](../bugs/copied-state-loses-its-ties.md).
A host other than `localhost` [is still taken for a folder](../bugs/url-taken-for-a-folder.md).

## What held

Trees, a `DataArray`'s coordinates, closed files, pickles, dry runs, `explain`, and writes back to the same file gave the right values. So did packed values, dates and strings under several selections.
A store in a mistaken folder that already exists is still used. `skerry store ls`, `verify` and `repair` say that there is no store at a mistaken URL, and make nothing.
No real package's option was worse than at e7555b1. Two did not reach a worker, as at 212931b: joblib's number of jobs, and a changed named colour of Matplotlib's, which the sample can show.
