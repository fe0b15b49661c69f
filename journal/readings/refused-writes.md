# Trying the refusal of a write on its line

We tried to break [this fix](../bugs/write-refused-late.md), and its last resort, `fit_keeping_nothing`. We found no wrong value, internal error or hang, and changed no code.

## What we ran

| What | Result |
|---|---|
| 1,584 dry runs of a write and a read under six limits, with the fix and at e7555b1 | None that ran is refused now. None fits under one limit and is refused under a larger |
| 3,924 random dry runs of up to four writes or other lines, on both | 507 late refusals now come on the write's line, and 78 programs that were refused now run. 12 that ran are refused |
| 437 random programs on real meshes, beside NumPy, with users' functions, Zarr, saves, pauses and killed workers | Every value was right. The last resort saved a batch in 123, of which 20 also lost a worker |
| Two `out=` arrays, xarray's `+=`, dates and other dtypes, and a function that gives other values each time | No worse than at e7555b1 |

## What the fix costs

Eleven of the 12 go on to overwrite the whole array without having read it. The other writes `x[...] = x.T` twice.
Loops of writes with `spill=False` took up to about twice as long, or half a second more for 100 quick ones. One that reversed a large array on each turn took 0.6 s for its twelfth, against 0.1.

## What it leaves

The maximum of a very long window still [costs the array that it is written into](../bugs/write-refused-late.md), with spill on. 212931b ran that program.
A write to an array that has not been computed yet is not planned. So after a pause, in which the array is computed, a mesh can refuse on the write's line what a dry run refuses at the read.

## Not shown

The last resort never saved a batch on a mesh that can spill, in 56 random programs and one made for it. We did not try a small spill disk.
By the code, the second of two `out=` arrays can be refused after the first has been written to. We could not make that happen.
