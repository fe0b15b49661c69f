# Suspected wrong values

Tests are in tests/api/test_hard_values.py, unless a file is named.

| Suspect | Verdict | Evidence |
|---|---|---|
| `zipf(1.05)` | Not real | It follows the exact distribution: `test_extreme_parameters_give_the_exact_distributions` |
| `beta(1e-3, 5)`, and `beta` of tiny parameters | Real, [fixed](bugs/small-differences.md) | The same test |
| Linear algebra, `cov` and `multiply.outer` drop chunk labels | Real, [fixed](bugs/function-gets-other-chunks.md) | `test_linear_algebra_keeps_the_chunks_of_its_batch`, in adapters/test_as_without_us.py |
| A fused `where` rounds a huge integer twice | Real, [fixed](bugs/bits-that-varied.md) | `test_where_rounds_a_huge_integer_once` |
| A complex product by group depends on the tile | Real, fixed there too | `test_a_complex_product_by_group_has_the_same_bits_in_a_tile_of_any_width` |
| A rolling `median`'s dtype, and `std` of singles near 1e20 | Not real | Ours are NumPy's. Only bottleneck or numbagg gives xarray others |
| A tiny spread of singles comes out as zero | Real, [fixed](bugs/spread-by-group.md) by group and for large maps | The two tests on a tiny spread |
| The sign of a rolling sum's NaN | Real, [fixed](bugs/nan-signs-by-tile.md), with four siblings | The tests listed there |
| `pinv` of long singles keeps rounding | Real, [fixed](bugs/inaccurate-fits.md) | `test_pinv_of_a_long_matrix_tells_rounding_from_a_small_column` |
| The collector decides a layout, or bits | Real, [fixed](bugs/bits-that-varied.md) for sums and for products | The tests on whether a base was collected |
| A view over 200 deep comes back in C order | Not real now | No depth makes a checkpoint, and a node that is cut keeps its traits. After 750 views and a kill, a product, a sum and `flags` were the same |
| `maximum.at` with overflow, and a product's overflow | Real, [fixed](bugs/errors-that-never-came.md) | `test_a_scalar_that_does_not_fit_leaves_the_array_as_it_was`, `test_a_zero_absorbs_branches_that_overflow` |
| The sign of a quantile that is zero | Not a wrong value | The two are equal, and NumPy's own depends on how it partitions |
| Machines with different NumPy or Python | Not real | They are refused by name: `machine_with_another_numpy_is_refused`, and [a real Python 3.13](suspects-shipping.md) |

The tapers are in [suspects-limit](suspects-limit.md), `setflags` in [suspects-looks-and-reads](suspects-looks-and-reads.md), and `_mimic` in [suspects-waiting](suspects-waiting.md).

## Sweeps beside NumPy and Dask

- About 330 expressions of xarray in ten kinds of data, with gaps, infinities and NaT. Where flox and NumPy disagree, as on the spread of a
  group with an infinity or on `any` of NaN, we give NumPy's. Medians and quantiles of durations are refused.
- Chunks are Dask's wherever the user asked for them. They differ where Dask chooses its own: after `rolling`, `interp`, `pad`, `reindex` and a group-by.
- 33 fits and factorisations of 20 tall matrices, scaled from 1e-310 to 1e303 or lacking rank. They found [the cut-off](bugs/inaccurate-fits.md) and [a hang](bugs/svd-of-an-infinity.md).
- Every NumPy function of one or two arrays, for shared memory, masked operands and some 60 keywords. Only `gradient`, and functions of times, [dropped a mask](bugs/small-differences.md).
- Seven uses of a view after each of eight writes, with its base kept, collected early or collected late, gave the same bits.
