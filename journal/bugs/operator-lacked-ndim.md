# `lsqr` and `lsmr` raised with SciPy 1.18

Kind: crash. State: fixed.

Found by a model tester.

## How it showed

`'_Operator' object has no attribute 'ndim'`.

## Cause

They now read that. Our operator inherits nothing, so a new attribute raises, and cannot pass it by.

## Fix

It has `ndim`.

## Cost

None.

## Tests

`lsqr_and_lsmr_run_with_scipy_1_18`, `tests/scipy/test_parameters.py`.
