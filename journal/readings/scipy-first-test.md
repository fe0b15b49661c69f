# The first fresh test of `skerry.scipy`

A model that had not written it read the code, and compared it with SciPy 1.17.1 and xarray on three workers. `linalg` was left out.

| What was tried | Calls | Found |
|---|---|---|
| Signals and statistics: arguments shaped like the batch, gaps, ties, samples of 7 to 24, five dtypes | 622 | `"circular"`, and `fftconvolve` that broadcasts |
| Random extremes, ranks and grey morphology, a quarter NaN, with every mode, origins and unsorted axes | 1,038 after the last fix | [Extremes near land](../bugs/extremes-near-land.md) |
| Scripts' calls after `sk.compat.enable()`, here and at 1df7273, with and without `SCIPY_ARRAY_API` | 204, four ways | [About 40 that had worked](../bugs/scipy-calls-that-had-worked.md), and [Akima](../bugs/akima-depends-on-other-lines.md) |
| `interp` and `sel` at points: falling and datetime coordinates, NaN, NaT, outside | 204 | One difference, below |
| Sparse matrices in seven formats, changed in place or sharing buffers | 111 | Nothing |
| Filters, a test and `label` on 7 x 500 x 600 with land, cut two ways | 18 | Nothing |
| `label`, `sum_labels` and `maximum`, with a worker killed at four moments | 4 | Nothing |
| One line of the source broken, to see the author's tests fail | 9 | All nine failed |

Differences that were left:

- With times in seconds and points in nanoseconds, xarray gives NaN for NumPy's arrays. We give the interpolated values.
- SciPy's `convolve` may choose a transform, which spreads one NaN everywhere. Ours never does.
- `minimum_position` of one label with a NaN raises `IndexError` in SciPy. We give the NaN's place.
- A `Dataset` of float32 with falling latitudes differed by 2e-6 in values of up to 50, where only one dimension was interpolated.
  That is single precision, and an older path.

The slow plan did not show. From a Zarr archive of 14,600 whole maps, on 16 x 32 workers with 7 GiB, a dry run of `detrend` took 0.09 s, and
with `sosfiltfilt` 0.12 s. The second plans to spill the array once. Other chunks and formats were not tried.
