# A function gets the blocks that `chunks` shows

## The problem

[Chunks that nobody had chosen](chosen-chunks.md) gave way when they made a block of over 64 MiB. We had taken `input_core_dims` for a statement that no other dimension matters.
Code written for Dask relies on whatever is whole in `.chunks`, so [a script that was right on a sample was wrong on the archive](bugs/apply-ufunc-cut-one-chunk.md). Two more faults changed results in silence:
[blocks were dropped](bugs/map-blocks-kept-the-first-block.md), and [masks became floats](bugs/masks-became-floats.md).

## Blocks

| Option | Outcome |
|---|---|
| Cut only a block that would not fit | Not built. The answer would then depend on the memory limit |
| Cut if the core dimension is in several chunks, where Dask would raise or cut too | Not built. NumPy is the reference, and it cuts nothing |
| The blocks that `chunks` shows, but for a vectorized function or a tested list | Chosen |

The list is `api/line_functions.py`. It has common functions of NumPy and SciPy, if their `axis` is a core dimension, and those that the tested packages apply. A test runs every entry on cut blocks.
A function is known by its identity, or by where it is defined if it is a closure, so a user's wrapper that has copied its name is not taken for it.

An array with no chunks at all may still be cut by `sk.apply_gufunc` and `sk.map_overlap`. They have no reference that takes the whole array, their signature or `depth` says just where a cut is harmless, and every large array that Skerry makes is without chunks.
xarray's `apply_ufunc` gives such an array as one block.

My first refusal caught the planner's error, and added the advice. For an archive that error comes only when the result is read, so the advice was lost. The call now refuses what no plan could hold, which is twice a block and its results.

### Comparing a block with its halves

After `median`, `quantile`, `interp` and some other steps, our `chunks` are not Dask's. A sample that ran a function on a block and on its halves could refuse some that depend on their blocks.
Of 425 pairs of a step and a chunking in `tests/integrations/test_blocks_after_steps.py`, 90 differ from Dask. Only in 9 do we cut a dimension that Dask leaves whole, and in each of those it was cut before the step too, and `chunks` shows the cut.
So it was not built. It would call functions on blocks that their users never asked for, refuse iterations that stop at a tolerance, and prove nothing when it passed.

## Dimensions that a function takes away

Comparing all the blocks' results is not enough: `count("time")` is 10 in every block of ten days, and 40 for NumPy. So a dimension that all the result's data lack is given whole, which is NumPy's answer.

At first it was enough that one new variable lacked it. A model tester showed that `.assign(crs=0)` then joined the user's chunks in silence, which changed 180 of 240 values, and made an archive one block.
So where some data keep the dimension, the blocks stay as they were asked for, and the variables that lack it are compared across them.
For a new variable, the function is also run on the first two blocks joined, since only that tells a count from a constant. One that raises there is not held to it, for it may need whole years.
With `pure=False` that call is not made, since the function may write a file for each block. A count that all blocks agree on then stands, as it does with Dask.

My first try ran half of the first block, within the same call, to save a pass and its memory. A second model tester found that it [shared the block's memory](bugs/half-block-shared-its-memory.md),
that half of one day is empty, so that a range came out as 0 and a land mask was refused, and that it made the other variables raise too.

A coordinate that the input had, and that would be too large to keep for every block, is compared between the first two. [That leaves a hole](bugs/replaced-coordinate-is-sampled.md).

## Dtypes

A user's function is not tried where a dtype is stated, [for good reasons](bugs/doubles-rounded-to-stated-singles.md), so another kind of number is refused. A vectorized one may still give `0` among its floats, as it may for NumPy.
A package's function under `xr.map_blocks` cannot take empty arrays, and its user cannot mend its template. Its dtypes are taken from its first real block, which is then computed twice.

## Cost

These are three runs of each in turn, with answers checked, on 16 workers of a quiet machine. The archive has 722 MiB of singles, with ten maps to a chunk. The first column is from before the faster stages that came between the two.

| Seconds | bb67c6d8 | Now |
|---|---|---|
| A user's function along time, with no chunks chosen | 1.18, 1.06, 1.00 | **4.27, 4.09, 4.08** |
| The same after `.chunk(lat=5)` | 1.41, 1.30, 1.20 | 1.28, 1.21, 1.30 |
| `np.median` along time, with no chunks chosen | 1.02, 1.02, 1.04 | 0.92, 0.79, 0.89 |
| `map_blocks` of a user's function, with a template | 1.26, 0.64, 0.64 | 0.73, 0.67, 0.66 |
| xclim's `fire_season` | 2.53, 2.33, 2.18 | **3.73, 3.31, 3.31** |

The first now runs on one worker, as it would with Dask, and is refused on an archive that one worker cannot hold. So is a stencil over joined files if one file is too large.
The figures for a small archive were not kept.
