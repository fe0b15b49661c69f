# Answers that differ where the reference is at fault, or arbitrary

Kind: wrong. State: a limit, and not a bug of ours.

Found by a model tester.

## How it showed

| Call | The reference | Ours |
|---|---|---|
| `first(skipna=True)` of dates by group | NaT, as flox ignores `skipna` if numbagg is installed | The first date, as without it |
| `interp` at times in another unit | NaN in xarray 2026.9 | The values, as in 2026.12 |
| `fligner` of two constant samples | 0 / 0, as rounding leaves it | NaN |
| `tf2zpk` by the Array API | Roots in one order | The same in another, which SciPy chooses |
| `coarsen().mean()` of halves | Singles if numbagg is installed | Halves, as without it |
| The sign of `slogdet` beside NaN | As BLAS pivots | Either sign. Both logarithms are NaN |
| `std` or `var` of a column with NaN, after a product with an array whose `mask=False` | 0 | NaN |
| `hypot` of infinity and a signalling `float32` NaN | NaN, as the C library chooses | Infinity, as both give for a quiet NaN |

## Cause

See the table.

## What was done

Two have ended. `tf2zpk` gives NumPy's order now that `sk.roots` exists, and [a masked operand is refused](../masks.md).

The other six are limits. One model wrote a script for each that uses no mesh, and another ran it and agreed. These are with NumPy 2.4.6, SciPy 1.17.1 and xarray 2026.9:

| Call | What the reference alone gives |
|---|---|
| `first` of dates | NaT with flox, and 2001 without |
| `interp` | 4.5 for an instant in seconds, and NaN for the same instant in nanoseconds |
| `fligner` | A p-value of 0, 1 or NaN, by the length of the constant samples alone |
| `coarsen` | Singles with numbagg, and halves without |
| `slogdet` | Another sign for the transpose, in 7 matrices of 15 |
| `hypot` | NaN beside a single's infinity, and infinity beside a double's |

The script for `hypot` set a signalling NaN against a quiet one, which shows no fault: they are different inputs, and IEEE 754 lets them differ. The row above is the second model's check, with one input.
It is the weakest of the six. It has since been fixed, by a test of bits that follows the C library. `hypot` of a million singles now takes 10.4 ms of a processor against 8.3, in three turns on a shared machine.

## Tests

`tests/scipy/test_references_at_fault.py` holds our answers to ones from elsewhere. Also `tf2zpk_gives_its_roots_in_numpys_order_by_the_array_api`.
