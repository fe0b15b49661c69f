# SciPy calls that had worked by reading were refused, or wrong

Kind: wrong. State: fixed.

Found by the first fresh test of `skerry.scipy`, which ran 204 calls after `sk.compat.enable()`, there and at 1df7273.

| What showed | Cause | Fix |
|---|---|---|
| `boundary="circular"` was wrong at the edges | It is another name for "wrap" | It is listed |
| `welch` with `detrend=lambda s: s - s.mean()` differed | The function saw a block, and not all lines | It is left to SciPy |
| `tmax` of integers cast NaN to an integer | SciPy gives floats only if some line has nothing within the limit | The data is asked |
| `fftconvolve(mode="same")` failed if `in1` broadcast | SciPy crops the batch too | It is left to SciPy |
| `tmean(sst, (10, 30))` and periodic splines raised | The made-up line was invalid, and so may a block be | Trials that suit them, and one more line in each block |
| `kstest(x, "norm", args=(x.mean(), x.std()))` recursed | Arrays inside a tuple were not read | They are |
| `norm.cdf` of no elements recursed | Only some patches stood aside for a declined call | All do |
| `roots`, `c`, `splev`, pickling and setting attributes of interpolators | They were only recipes | One line gets SciPy's object. Others read, or record the setting |
| `iterations=-1`, `exact=True`, `method=`, settings for each line, masks, `spilu` | Refusals ignored the size | SciPy takes what is small enough to read. Above that, the advice stands |
| With `SCIPY_ARRAY_API`, `special.erf` dropped a `DataArray`'s labels | It was unwrapped before the ufunc | The ufunc gets it whole |

The kind is "our way fails where SciPy's would not". So any `ValueError`, `TypeError` or `IndexError` at the call now gives SciPy the
last word, if the arrays can be read. The price is that a bad call reads up to 64 MiB before it raises, and that a solver
whose callback raises one of those starts once more.

## Tests

`tests/scipy/test_small_calls.py`, and the script in `tests/scipy/test_names.py`.
