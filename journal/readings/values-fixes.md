# Reading the fixes to values

A second reader went through the changes to views, xarray's adapters, products, linear algebra, assignments and NaNs'
signs, and ran scripts on them beside NumPy, Dask and 212931b.

## What broke

| What | Kind | New? | Where it is told |
|---|---|---|---|
| Under `vectorize=True`, `h**0.5` of a negative gave 1e-16, and `1 / h` of a zero raised | wrong | Yes | [bug-blocks-share-their-arguments](../bugs/blocks-share-their-arguments.md) |
| `map_blocks` no longer streamed a file that had any coordinate without an index | crash | Yes | [bug-map-blocks-coordinates](../bugs/map-blocks-coordinates.md) |
| Reading a view changed the bits of its later sums, if its base moved and moved back | promise | Yes | [bug-bits-that-varied](../bugs/bits-that-varied.md) |
| `to_zarr` of an array and a scalar from one file raised | crash | No | [bug-scalar-beside-an-array](../bugs/scalar-beside-an-array.md) |
| The signs of a complex square's NaNs depended on the tiles | promise | No | [bug-nan-signs-by-tile](../bugs/nan-signs-by-tile.md) |
| `interp` of `float32` by a polynomial of order 8 or more stayed `float32` | wrong | No | [bug-small-differences](../bugs/small-differences.md) |

All are fixed. One refusal is new and stays: a block's coordinate of floats does not fit a template's of integers.

## What held

- About 90 selections and 40 computed results, each with up to eleven ways of writing, beside Dask. Nothing lost its
  laziness on the way. The differences that remain are in docs/xarray.md; a broadcast or a window is read-only, as NumPy's is.
- `persist` of ten kinds of selection, with the file then deleted.
- 321 programs of the campaign on new seeds, and 1,343 random ones of whole assignments, through views and aliases, of files, partials and broadcasts.
- 65 expressions over NaNs and zeros of both signs in four dtypes, fused and not, whole and selected.
- About 150 edge cases of products, fits, factorisations, `einsum`, diagonals and `interp`.
- Calling, inspecting and shipping a function whose code was redirected. `map_blocks` that was imported by name before the
  patch cannot be pickled by plain `pickle`.

## Tests that the fixes changed

- `MOST_PATCHES`, 50 to 51, is **looser**, against its own comment. The patch mends a wrong answer, and the only other
  way is to recognise one of xarray's frames. Two others [have since been retired](../bugs/xarray-needs-dask.md), and it is 50 again.
- The tests that now invert a batch of one are as strict. They need an error that comes at a read, and assert what they did.
- The warm-up in `test_three_dimensions_on_an_odd_mesh` keeps the bounds, and moves under 1 MiB. It leaves out only
  what a worker's first link costs once.
- `long_axis` in `archived.py` is the last draw, so every seed keeps its program, and a third gain a policy that reaches more code.
- The runner of cases has the same processes, folders and limits as the one that they were written for, and its expected
  failures are strict. A skipped case does not fail it. No body in the cases on values, adapters, the core or bounds was changed.
