# SciPy from tables and a few mechanisms

## The problem

Of the ordinary jobs that an ocean lab tried, seven used SciPy, and six of those gathered or raised: `filtfilt`,
`welch`, p-values of `pearsonr`, `gaussian_filter`, `interp1d`, `label` and `cg`. `apply_gufunc` and `map_overlap` could
plan most of them, but each user had to know a function's core dimensions, halo and result types.

Timings are seconds on three cores of a machine whose load was 35 to 165, so only large ratios mean much. They are from
`benchmarks/analyses/everyday_scipy.py`, with every answer checked.

## What was chosen

**The form of a result comes from one trial line.** A table of shapes and dtypes for 200 functions would have been wrong
somewhere, and would age. The driver calls SciPy on one made-up line of the real length, which also raises SciPy's own
errors. The table says only which arguments are operands, and where new dimensions go. Results are taken apart and rebuilt
generically, so they keep their types. A worker shows SciPy a transposed view, so `axis`, `zi` and `keepdims` need no rewriting.

- Two trials, with batches of 1 and 2, would have removed that last column, for up to nine times the cost. Not built.
- Made-up data failed for functions with a domain (`multigammaln`, `interp1d` at points). Those are tried on no elements.
- Matrices are tried at small sizes in the same order, since a trial at real size is the whole job.
- Gaps change some results' dtypes. A second trial has a gap, and only if the two differ is the data asked.

**Gaps.** SciPy goes line by line if any line has one. Workers put lines with equal counts together, and compute land once.
`ttest_ind` with 2% gaps took 0.11-0.18, against 1.28-1.65 for SciPy and 1.59-1.68 for Dask. Three tests choose one method for
all lines by the ties in any. For short samples each block gets one more line, which has what the whole array has.

**Filters see the real edges.** Padding once in the mode is wrong for a filter of several passes, such as an opening, or a
derivative with a constant border. So only "wrap" is given anything beyond the edge.

**`uniform_filter` takes whole lines,** at the price of an all-to-all. Its running sum keeps earlier rounding, and turns the
rest of a line to NaN, so no halo gives SciPy's answer. Running extremes and ranks also remember NaN. SciPy calls that
undefined, so they keep their halos, but with fixed blocks, so that fusion changes no bit. They cannot stream floats.

**Labels.** Boxes would need the objects sorted by their first element to get SciPy's numbers. With slabs, the workers' order
is that order, for one all-to-all of booleans. Passing minima between neighbours until nothing changes takes as many
rounds as an object has crossings, and gathering the faces' graph is about 3e8 edges at 3 TB, by estimate. A tree that passes
on only what touches its outer faces has neither fault.

**Solvers run SciPy's own iteration,** in a copy of the function with a few names replaced. Ten rewritten solvers would have been
ten chances to stop at another step. The price is a dependence on private names, which the patch's fingerprint and a check guard.

## Each change by itself

| Change | Before | After | Floor: SciPy over three cores |
|---|---|---|---|
| A plain pickle, and not a user's captured function: 1 ms less for each block, and 7 for each call. `sosfiltfilt` | 0.20-0.21 | 0.12-0.16, but 0.23-0.42 in a later run | 0.07 |
| The same, for a small `welch` | 0.016-0.021 | 0.009-0.012 | 0.003 |
| Halos in one exchange. Before, in 05da6a55, `pad` stored a copy first. Measured with the last change: `gaussian_filter` | 0.25-0.34 | 0.16-0.23 | 0.06 |
| A range of labels needs no search: `sum_labels` | 0.29-0.38 | 0.05-0.06 | 0.02 |
| `cg` waits once a step, and not three times, on two workers | 0.85-1.15 | 0.66-0.76 | 0.05 |

Dask's threads remain up to 2.5 times as quick on most of these at 96 MB, and are as slow or slower at 1 MB. A 3-D filter
does about twice the arithmetic, since blocks of 2 MB have thick halos. A small `cg` takes 7 ms a step, which is mostly waiting for
collectives on shared cores. None of that was pursued.

## What went wrong

About 5,000 random calls of the filters, beside SciPy's, found these:

- With unsorted `axes`, SciPy's functions disagree on which size, origin or sigma goes with which axis. Such calls now take the
  largest reach on all of them. A first fix took the largest sum, and not the sum of the largest, and was still wrong.
- SciPy 1.17's repeated binary morphology corrupted the heap, in the script and in a worker, in calls with structures larger than the
  array. With `brute_force=True`, which gives the same answer, it did not. We always pass that.
- One NaN makes every line of a cubic `interp1d` NaN in SciPy, so our answer depended on the blocks. It is now SciPy's.

`label` first had SciPy write into its result in one call. When that was spilled it failed its checksums, since such a file must be
written in parts. A slab is now labelled in up to eight stretches.

`istft` gives times whose length follows the batch, and `epps_singleton_2samp` fails on some shapes of batch, so neither is in the table.
From an archive of maps, `detrend` and `sosfiltfilt` along time at 3 TB plan to spill, and take 25 s to plan. That was not looked into.
