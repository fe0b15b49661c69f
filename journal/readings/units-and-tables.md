# Trying the fixes to Pint, Matplotlib, deques and Numba's tables

We read those fixes, and the guard on attached SQLite databases. We ran about 40 small scripts on two workers, with the fixes and at e7555b1, and compared each function with the script's own answer.

## What broke

| | |
|---|---|
| A Numba function with a table was refused when applied again, if it called a registered helper or took 7 s to compile | [Fixed](../bugs/numba-array-changed-in-place.md) |
| One that reads its table through `flat` is refused | [Open](../bugs/sample-reads-past-a-table.md) |
| A package's deque had the worker's order, and gave a wrong answer | [Refused if a sample shows it](../bugs/cache-sent-without-its-order.md) |
| A named tuple that is replaced in a package is lost | [Fixed](../bugs/named-tuple-not-sent.md) |
| A quantity is refused though nothing converts it | [Open](../bugs/quantity-refused-needlessly.md) |

## What the samples cost

Each application is tried afresh. Twenty of a small function took 6 to 10 s with Matplotlib or Pint, and 14 s with a Numba table, where they took under 1 s. The machine was busy.

## What held

xclim's conversions, cf-xarray's `Sv` and `psu`, and application registries with a file of their own, another system, a context or a unit defined again, each in turn on one mesh.
Paths, colour maps, contours, dates and saved figures, with no stray file. The epoch, after `rcdefaults` too. Numba's tables with signatures, `cache`, `parallel`, inlining, rows, columns and arrays of indices.

An attached database kept its rows, through a link and in WAL mode too, and so did rows that were not committed. Attaching with `mode=ro` allows scratch tables only while no other connection has that file open for writing.

## Trying the mends

Another developer tried the mends to Numba's tables and to deques on two workers, and ran the same at e7555b1 and 212931b. Eleven shapes of Numba function with a table ran twice each, and none was refused needlessly.
With the table changed in place, all eleven were wrong before, and nine are now refused. One with `parallel=True`, and one that is called beside an unrelated ufunc, are [still wrong](../bugs/numba-array-changed-in-place.md).
A deque that is rotated, nested or used as a stack is refused where it was wrong, and a log and a pool still run. An emptied deque and a subclass are [now tried too](../bugs/named-tuple-not-sent.md).
The unit `m s-1` [raises on a worker](../bugs/cf-units-not-imported.md) unless the function imports `cf_xarray.units`.

## Leads

- A unit of another registry with a prefix, such as `mSv`, seems to be left to the sample alone.
- A function that the script had not compiled before its first application needs no sample for its arrays, as later changes are seen by their digests.
- MetPy was not installed.
