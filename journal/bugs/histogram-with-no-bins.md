# A histogram with no bins raised, once its loop was compiled

Kind: crash. State: fixed.

Found by the tester who wrote [this review](../readings/formulas-and-loops.md).

## How it showed

`np.histogram(x, [1.0])` gave an empty result at first, as NumPy does, and later an `IndexError`.

## Cause

The compiled way adds the values on the last edge to the last bin, and there was none.

## Fix

It adds them to a slice.

## Tests

`tests/worker/test_formulas.py`: `test_histograms`.
