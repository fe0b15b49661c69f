# `np.errstate(over="raise")` was ignored

Kind: wrong. State: fixed.

Found by a model tester, from other libraries' reports.

## How it showed

A script asked for an overflow of singles to be raised, so as to fall back on doubles. It got infinity. `np.seterr`, the other three errors and the modes `"call"` and `"log"` were ignored too.

## Cause

Workers compute later, and ignore every floating-point error.

## Options

| Option | Why not |
|---|---|
| Wait at each step, and read the workers' flags | A compiled loop computes lanes that it discards, and a sum adds in another order than NumPy's. Both would raise where NumPy does not, and send the script down a wrong branch |
| Raise if a result is not finite | NaN on land is no error, and an underflow leaves no trace |
| Refuse every operation | Reading or slicing a result inside the block would fail for no reason |
| **Refuse the steps that could signal** | Chosen |

## Fix

`api/float_errors.py` is shown each plan of an operation that begins under such settings. A rule is refused unless it is known to be quiet.
A user's function already ran under the settings. A ufunc of floating scalars is tried by NumPy in the script, since `scipy.optimize.line_search` traps errors round its cost's values.
A quiet step may still cast a scalar, as `x32 < 1e300` does, and at first that went unreported. NumPy now runs such a step on empty arrays with the real scalars, and a sample of a `linspace`.
xarray and flox only ever ignore errors, which lets their steps run.

`"warn"` and `"print"` do not change what a script computes, and are still ignored. So a warning that a filter would turn into an error is not raised.

## Cost

`np.geterr()` takes 750 ns, so its answer is remembered for each of NumPy's settings objects. The check then takes 110 ns an operation.
A script that begins with `np.seterr(all="raise")` is refused at its first sum.

## Tests

`tests/api/test_float_errors.py`.
