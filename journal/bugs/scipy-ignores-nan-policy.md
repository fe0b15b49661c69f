# SciPy ignores `nan_policy` on our arrays

Kind: wrong. State: fixed.

Found by an outside trial of ordinary jobs.

## How it showed

With `SCIPY_ARRAY_API=1`, `ttest_ind(a, b, nan_policy="omit")` gave NaN wherever a line had a gap. Of 204 calls, three to each of 68 functions, 107 were wrong in silence and 22 raised.
The default policy was wrong too: `kruskal`, `wilcoxon`, `trim_mean` and others ranked NaN as a number.

## Cause

SciPy 1.17's decorator takes `nan_policy` out of the keywords, and then refuses it for other libraries' arrays only if it is still among them.

## Options

- Have SciPy take our arrays for lazy ones, for which it does raise. It would still drop a policy that is passed by position, rank NaN under the default, and refuse `keepdims`. Not built.
- Refuse any sample with a gap. Every map with land has some. Not built.
- For the default policy, compute all lines at once and then blank those with gaps. This was tried. `mannwhitneyu` raised, and by SciPy's source a test that chooses its method by the ties in all lines could differ.
- Chosen: the decorator still lines the samples up, and calls a function of ours. That waits to learn if there is any gap. If so, the workers call SciPy's own function on each line, as SciPy does for NumPy's arrays.

The functions are changed in place, since a script has usually imported them by name before its mesh opens. Functions with no `axis` of their own, such as `linregress` and `kendalltau`, raised `TypeError` and now work.

## Cost

One more pass over the samples. With gaps and the default policy, a call of Python for each line, where there had been one for all. Neither was timed.

## Tests

`tests/api/adapters/test_scipy_stats.py`.

## The rest of SciPy

1,226 calls of the plain functions of `stats`, `signal`, `ndimage`, `special`, `fft`, `integrate`, `linalg` and `cluster.vq`, with and without a gap, were compared with NumPy's. 1,171 agreed and 53 raised.
`tf2zpk` and `sos2zpk` differed. The first was traced: it gives the same roots in another order, as SciPy builds its own companion matrix for a namespace with no `roots`.
