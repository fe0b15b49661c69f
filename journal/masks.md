# Masked arrays are refused as operands

## The problem

netCDF4 gives a masked array for every read, even if nothing is masked, so `x * area` with such an `area` is an ordinary line.
NumPy's product is then a masked array. A later division by zero, or a NaN in a quotient, is masked, and sums and means skip it.

Skerry followed that with a second array for the mask, and a table of what each operation does to it: 407 lines, and hooks in five other files.
Twelve entries in `bugs/` came from it. Three stayed open, because NumPy's own answer depends on whether it happens to hold an array for a mask that hides nothing:
`std` of `[nan, 3]` is 0 with `mask=False`, and NaN with `nomask`.

## Options

| Option | Outcome |
|---|---|
| Go on tracking | Of 49 expressions that a model tester tried, 10 differed from NumPy's. Each fix had brought another exception, and two attempts at assignment were undone |
| Take an array with nothing masked for a plain one | This was the first design. `(sst / dx).mean()` is then NaN or infinite where NumPy's is finite, with no error |
| Refuse every masked array, everywhere | It also stops `sk.asarray(file["sst"][:])` and `np.where(depth > 0, x, np.nan)`, whose NumPy results are plain and equal to ours |
| **Refuse it as an operand, and convert it if nothing is masked** | The same tester found none of the 49 to differ, and 47 refused. `area.filled(np.nan)` mends each |

The last was chosen. `wrappers.refuse_masks` is asked at the boundary of every operation but the conversions, and by `as_array` for the operands of a user's function.
A Dask array is judged by the type of its chunks.

## Cost

`x * area` needs `.filled(np.nan)`, or `set_always_mask(False)` on the file. Code that reads through xarray needs nothing, since xarray fills what it reads.

`area * x`, with the masked array first, never reaches Skerry. `np.ma` reads `x`, within the limit on implicit reads, and gives its own right answer, as it did before.

## A wrong guess

A key with masked elements was expected to be refused. It never was, and need not be: NumPy too goes by what lies beneath the mask.
